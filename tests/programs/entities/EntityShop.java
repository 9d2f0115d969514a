package entities;

import dev.fencecache.spring.FenceCacheTemplate;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.hibernate.Hibernate;
import org.hibernate.Interceptor;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.boot.model.naming.CamelCaseToUnderscoresNamingStrategy;
import org.hibernate.boot.model.naming.Identifier;
import org.hibernate.engine.jdbc.env.spi.JdbcEnvironment;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.event.spi.EventType;
import org.hibernate.event.spi.PostLoadEventListener;
import org.hibernate.type.Type;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.dao.TypeMismatchDataAccessException;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** The application of test_spring_entities.py. It reads through Hibernate and the template. */
@RestController
@EnableAutoConfiguration
public record EntityShop(FenceCacheTemplate cache, EntityManagerFactory factory, DataSource dataSource) {
  /** Maps the field price to the column list_price. */
  public static final class ListPriceNamingStrategy extends CamelCaseToUnderscoresNamingStrategy {
    @Override
    public Identifier toPhysicalColumnName(Identifier name, JdbcEnvironment environment) {
      return name.getText().equals("price")
          ? Identifier.toIdentifier("list_price")
          : super.toPhysicalColumnName(name, environment);
    }
  }

  /** Changes the title of each ScalarTypes that Hibernate loads. */
  public static final class TitleInterceptor implements Interceptor {
    @Override
    public boolean onLoad(Object entity, Object id, Object[] state, String[] names, Type[] types) {
      if (entity instanceof ScalarTypes scalars) {
        scalars.title = "intercepted";
        state[List.of(names).indexOf("title")] = scalars.title;
      }
      return entity instanceof ScalarTypes;
    }
  }

  /** Has no method that runs during a load. */
  public static final class WriteInterceptor implements Interceptor {
    @Override
    public void postFlush(Iterator<Object> entities) {}
  }

  /** Reads an entity while this thread holds a connection, which can be the pool's only one. */
  @GetMapping("/title")
  String readTitleWhileHoldingConnection() throws SQLException {
    try (Connection connection = dataSource.getConnection()) {
      return cache.get("product:1", ScalarTypes.class).orElseThrow().title;
    }
  }

  /** Reads one entity from the cache, and through a session that has its own interceptor. */
  @GetMapping("/intercepted")
  Map<String, String> readTitleInInterceptedSession() {
    SessionFactory sessions = factory.unwrap(SessionFactory.class);
    try (Session session = sessions.withOptions().interceptor(new TitleInterceptor()).openSession()) {
      String expected = session.find(ScalarTypes.class, 1L).title;
      return Map.of("actual", cache.get("product:1", ScalarTypes.class).orElseThrow().title, "expected", expected);
    } catch (TypeMismatchDataAccessException e) {
      return Map.of("refusal", e.getCause().getMessage());
    }
  }

  @PostMapping("/listener")
  void addLoadListener() {
    PostLoadEventListener listener = event -> {};
    factory
        .unwrap(SessionFactoryImplementor.class)
        .getEventEngine()
        .getListenerRegistry()
        .getEventListenerGroup(EventType.POST_LOAD)
        .appendListener(listener);
  }

  public static void main(String[] arguments) {
    TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
    SpringApplication.run(EntityShop.class, arguments);
  }

  @GetMapping("/compare")
  Map<String, Object> readEntity(
      @RequestParam("type") String typeName,
      @RequestParam("prefix") String prefix,
      @RequestParam("id") long id)
      throws ClassNotFoundException {
    Class<?> type = Class.forName("entities." + typeName);
    Object actual;
    try {
      actual = describeValue(cache.get(prefix + ":" + id, type).orElseThrow());
    } catch (TypeMismatchDataAccessException e) {
      return Map.of("refusal", e.getCause().getMessage());
    }
    try (EntityManager entities = factory.createEntityManager()) {
      Object key = type == CompositeKey.class ? new CompositeKey.Key(id) : id;
      return Map.of("actual", actual, "expected", describeValue(entities.find(type, key)));
    }
  }

  /** Returns the class and content of {@code proxy}, as maps, lists and text. */
  private static Object describeValue(Object proxy) {
    Object value = Hibernate.unproxy(proxy);
    if (value == null) {
      return "null";
    } else if (value instanceof Collection<?> elements) {
      return elements.stream().map(EntityShop::describeValue).toList();
    } else if (value instanceof Map<?, ?> entries) {
      var descriptions = new TreeMap<Object, Object>();
      entries.forEach((key, element) -> descriptions.put(key, describeValue(element)));
      return descriptions;
    } else if (value.getClass().isArray()) {
      return IntStream.range(0, Array.getLength(value))
          .mapToObj(index -> describeValue(Array.get(value, index)))
          .toList();
    } else if (value instanceof Calendar calendar) {
      return calendar.toInstant() + " " + calendar.getTimeZone().getID();
    } else if (value instanceof Date date) {
      return date.getClass().getName() + " " + date + " " + date.getTime();
    } else if (value instanceof Enum || !value.getClass().getPackageName().equals("entities")) {
      return value.getClass().getName() + " " + value;
    }
    var fields = new TreeMap<String, Object>(Map.of("class", value.getClass().getName()));
    ReflectionUtils.doWithFields(
        value.getClass(),
        (Field field) -> {
          field.setAccessible(true);
          fields.put(field.getName(), describeValue(field.get(value)));
        });
    return fields;
  }
}
