package dev.fencecache.spring;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.module.SimpleDeserializers;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.HashMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.context.ApplicationContext;

/**
 * Reads a JPA class through its {@link EntityMapping}. The class's Jackson annotations describe the
 * application's HTTP API, so they have no effect. Thread-safe.
 */
final class EntityDeserializer extends JsonDeserializer<Object> {
  // These are names, because JPA need not be on the class path.
  private static final Set<String> CLASS_ANNOTATIONS =
      Set.of(
          "jakarta.persistence.Entity",
          "jakarta.persistence.MappedSuperclass",
          "jakarta.persistence.Embeddable");

  /** Selects this deserializer for each JPA class and its subclasses. */
  static final class Factory extends SimpleDeserializers {
    private final transient ApplicationContext application;
    private final transient AutoAppliedConverters converters;

    Factory(ApplicationContext application) {
      this.application = application;
      converters = new AutoAppliedConverters(application);
    }

    @Override
    public @Nullable JsonDeserializer<?> findBeanDeserializer(
        JavaType type, DeserializationConfig config, BeanDescription description) {
      if (findPersistentClass(type.getRawClass()) != null) {
        return new EntityDeserializer(type, this);
      }
      // Jackson would ignore a mapping such as @Convert.
      AnnotatedClass members = description.getClassInfo();
      members.fields().forEach(field -> checkMember(field, description));
      members.memberMethods().forEach(method -> checkMember(method, description));
      return null;
    }

    private static void checkMember(AnnotatedMember member, BeanDescription description) {
      if (JpaAnnotations.findUnsupportedAnnotation(member.getAnnotated()) == null) {
        return;
      }
      // Jackson collects the ignored names together with the properties.
      description.findProperties();
      String name = ColumnAliasIntrospector.getPropertyName(member);
      if (!description.getIgnoredPropertyNames().contains(name)) {
        JpaAnnotations.checkElement(member.getAnnotated());
      }
    }
  }

  private final JavaType type;
  private final Factory factory;

  // Computed at the first use, so that a class is refused only if a value has an instance.
  private volatile @Nullable EntityMapping mapping;

  private EntityDeserializer(JavaType type, Factory factory) {
    this.type = type;
    this.factory = factory;
  }

  static boolean isPersistentClass(Class<?> type) {
    return !type.isRecord()
        && Stream.of(type.getAnnotations())
            .anyMatch(each -> CLASS_ANNOTATIONS.contains(each.annotationType().getName()));
  }

  /** Returns the first JPA class among {@code type} and its superclasses. */
  static @Nullable Class<?> findPersistentClass(@Nullable Class<?> type) {
    return type == null || isPersistentClass(type)
        ? type
        : findPersistentClass(type.getSuperclass());
  }

  @Override
  public boolean isCachable() {
    return true;
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    if (parser.isExpectedStartObjectToken()) {
      parser.nextToken();
    } else if (!parser.hasToken(JsonToken.FIELD_NAME)) {
      return context.handleUnexpectedToken(type, parser);
    }
    var columns = new HashMap<String, TokenBuffer>();
    for (; parser.hasToken(JsonToken.FIELD_NAME); parser.nextToken()) {
      String name = parser.currentName();
      parser.nextToken();
      columns.put(name, ColumnBuffer.copyValue(parser, context));
    }
    try {
      return getMapping().createEntity(columns, context);
    } catch (IllegalArgumentException | ReflectiveOperationException e) {
      throw JsonMappingException.from(
          parser,
          "cannot fill entity=%s as Hibernate does, so consider a record: %s"
              .formatted(
                  type.toCanonical(), e instanceof IllegalArgumentException ? e.getMessage() : e),
          e);
    }
  }

  private EntityMapping getMapping() throws NoSuchMethodException {
    EntityMapping current = mapping;
    if (current == null) {
      current = new EntityMapping(type, factory.application, factory.converters);
      mapping = current;
    }
    return current;
  }
}
