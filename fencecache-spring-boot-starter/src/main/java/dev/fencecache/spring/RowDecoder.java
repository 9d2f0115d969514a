package dev.fencecache.spring;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.springframework.context.ApplicationContext;
import org.springframework.util.ConcurrentLruCache;

/** Maps the JSON of a row or view to an object. Thread-safe. */
final class RowDecoder {
  private static final int MAX_MAPPER_COUNT = 64;

  private final List<com.fasterxml.jackson.databind.Module> discoveredModules =
      ObjectMapper.findModules();
  private final List<com.fasterxml.jackson.databind.Module> moduleBeans;
  private final SimpleModule entityModule = new SimpleModule();
  private final ObjectMapper defaultMapper;
  private final ConcurrentLruCache<Set<String>, ObjectMapper> mappersByShadowedAliases =
      new ConcurrentLruCache<>(MAX_MAPPER_COUNT, this::createMapper);

  RowDecoder(List<com.fasterxml.jackson.databind.Module> moduleBeans, ApplicationContext context) {
    entityModule.setDeserializers(new EntityDeserializer.Factory(context));
    this.moduleBeans = moduleBeans;
    defaultMapper = createMapper(Set.of());
  }

  TypeFactory getTypeFactory() {
    return defaultMapper.getTypeFactory();
  }

  <T> Optional<T> decodeValue(byte[] json, JavaType type) throws IOException {
    ObjectMapper mapper = selectMapper(json);
    try (var parser = new SignedByteParser(mapper.createParser(json))) {
      T value = mapper.readValue(parser, type);
      // FAIL_ON_TRAILING_TOKENS would also apply to the nested reads of a custom deserializer.
      if (parser.getParsingContext().inRoot() && parser.nextToken() != null) {
        throw new JsonParseException(parser, "text follows the JSON value");
      }
      return Optional.ofNullable(value);
    }
  }

  private ObjectMapper selectMapper(byte[] json) throws IOException {
    try (JsonParser parser = defaultMapper.createParser(json)) {
      Set<String> aliases = ColumnAliasIntrospector.findShadowedAliases(parser);
      return aliases.isEmpty() ? defaultMapper : mappersByShadowedAliases.get(aliases);
    }
  }

  private ObjectMapper createMapper(Set<String> shadowedAliases) {
    return JsonMapper.builder()
        .annotationIntrospector(new ColumnAliasIntrospector(shadowedAliases))
        // The last registration wins, also for a bean of a discovered module's class.
        .disable(MapperFeature.IGNORE_DUPLICATE_MODULE_REGISTRATIONS)
        .addModules(discoveredModules)
        .addModule(new JdbcTimeModule())
        .addModule(entityModule)
        .addModule(new SimpleModule().setDeserializerModifier(new JpaPropertyVerifier()))
        .addModules(moduleBeans)
        .addModule(
            new SimpleModule().setDeserializerModifier(new ShadowedAliasModifier(shadowedAliases)))
        // A later modifier runs first, so the check sees the names that the one above has restored.
        .addModule(
            new SimpleModule().setDeserializerModifier(new ColumnCheckingDeserializer.Modifier()))
        .propertyNamingStrategy(new ColumnNamingStrategy(PropertyNamingStrategies.SNAKE_CASE))
        .disable(
            DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
            DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .enable(
            DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
            DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .build();
  }
}
