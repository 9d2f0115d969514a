package dev.fencecache.spring;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Restores the aliases that {@link ColumnAliasIntrospector} omits from a whole value, in each
 * object that lacks their column.
 */
final class ShadowedAliasModifier extends BeanDeserializerModifier {
  private final Set<String> shadowedAliases;
  private final ColumnAliasIntrospector introspector = new ColumnAliasIntrospector(Set.of());

  ShadowedAliasModifier(Set<String> shadowedAliases) {
    this.shadowedAliases = shadowedAliases;
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> deserializer) {
    if (shadowedAliases.isEmpty()
        || !(deserializer.getDelegatee() instanceof BeanDeserializerBase bean)) {
      return deserializer;
    }
    Set<String> aliases =
        description.findProperties().stream()
            .map(BeanPropertyDefinition::getPrimaryMember)
            .filter(Objects::nonNull)
            .flatMap(member -> Stream.ofNullable(introspector.findPropertyAliases(member)))
            .flatMap(List::stream)
            .map(PropertyName::getSimpleName)
            .filter(alias -> shadowedAliases.contains(alias) && !bean.hasProperty(alias))
            .collect(Collectors.toSet());
    return aliases.isEmpty() ? deserializer : new RenamingDeserializer(deserializer, aliases);
  }

  /** Renames each of {@code aliases} to its column, unless the object has that column too. */
  private static final class RenamingDeserializer extends DelegatingDeserializer {
    private final Set<String> aliases;

    RenamingDeserializer(JsonDeserializer<?> delegate, Set<String> aliases) {
      super(delegate);
      this.aliases = aliases;
    }

    @Override
    protected JsonDeserializer<Object> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new RenamingDeserializer(delegate, aliases);
    }

    @Override
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer transformer) {
      return newDelegatingInstance(getDelegatee().unwrappingDeserializer(transformer));
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (parser.isExpectedStartObjectToken()) {
        parser.nextToken();
      } else if (!parser.hasToken(JsonToken.FIELD_NAME)) {
        return super.deserialize(parser, context);
      }
      var fields = new LinkedHashMap<String, TokenBuffer>();
      for (; parser.hasToken(JsonToken.FIELD_NAME); parser.nextToken()) {
        String name = parser.currentName();
        parser.nextToken();
        fields.put(name, context.bufferAsCopyOfValue(parser));
      }
      TokenBuffer renamed = context.bufferForInputBuffering(parser);
      renamed.writeStartObject();
      for (var field : fields.entrySet()) {
        String name = field.getKey();
        String columnName =
            aliases.contains(name) ? ColumnAliasIntrospector.toColumnName(name) : name;
        renamed.writeFieldName(fields.containsKey(columnName) ? name : columnName);
        renamed.append(field.getValue());
      }
      renamed.writeEndObject();
      try (var renamedParser = new SignedByteParser(renamed.asParserOnFirstToken())) {
        return super.deserialize(renamedParser, context);
      }
    }
  }
}
