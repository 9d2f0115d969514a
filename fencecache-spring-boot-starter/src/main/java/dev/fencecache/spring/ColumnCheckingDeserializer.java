package dev.fencecache.spring;

import static java.lang.reflect.Modifier.isFinal;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.SetterlessProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an object that has no column for one of its type's properties, or a column for a field
 * that is no property. Jackson would leave the field null, 0 or false, which looks like the row's
 * value.
 */
final class ColumnCheckingDeserializer extends DelegatingDeserializer {
  /** Wraps the deserializer of each class that has properties. */
  static final class Modifier extends BeanDeserializerModifier {
    @Override
    public JsonDeserializer<?> modifyDeserializer(
        DeserializationConfig config,
        BeanDescription description,
        JsonDeserializer<?> deserializer) {
      return deserializer instanceof BeanDeserializerBase
          ? new ColumnCheckingDeserializer(deserializer, findHiddenFields(config, description))
          : deserializer;
    }

    /**
     * Returns the name of each field that Jackson neither sets nor is told to ignore, by column.
     */
    private static Map<String, String> findHiddenFields(
        DeserializationConfig config, BeanDescription description) {
      var knownNames = new HashSet<String>();
      for (BeanPropertyDefinition property : description.findProperties()) {
        // Jackson also sets a private field that has a visible getter.
        if (property.couldDeserialize() || property.hasField()) {
          knownNames.add(property.getInternalName());
        }
      }
      knownNames.addAll(description.getIgnoredPropertyNames());
      knownNames.addAll(
          config
              .getAnnotationIntrospector()
              .findPropertyIgnoralByName(config, description.getClassInfo())
              .getIgnored());
      var fieldNames = new HashMap<String, String>();
      for (AnnotatedField field : description.getClassInfo().fields()) {
        List<String> columnNames =
            ColumnAliasIntrospector.listAliases(field.getName(), /* needsColumnAlias= */ true)
                .toList();
        if (description.findAnySetterAccessor() == null
            && !field.isTransient()
            && !isFinal(field.getModifiers())
            && !config.getAnnotationIntrospector().hasIgnoreMarker(field)
            && Collections.disjoint(columnNames, knownNames)) {
          columnNames.forEach(name -> fieldNames.put(name, field.getName()));
        }
      }
      return fieldNames;
    }
  }

  private final Map<String, String> hiddenFieldsByColumn;

  // Computed at the first use, when the delegate has been resolved.
  private volatile @Nullable List<String> requiredNames;

  private ColumnCheckingDeserializer(
      JsonDeserializer<?> delegate, Map<String, String> hiddenFieldsByColumn) {
    super(delegate);
    this.hiddenFieldsByColumn = hiddenFieldsByColumn;
  }

  @Override
  protected JsonDeserializer<Object> newDelegatingInstance(JsonDeserializer<?> delegate) {
    return new ColumnCheckingDeserializer(delegate, hiddenFieldsByColumn);
  }

  @Override
  public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer transformer) {
    return newDelegatingInstance(getDelegatee().unwrappingDeserializer(transformer));
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    boolean isObject =
        parser.hasToken(JsonToken.START_OBJECT)
            || parser.hasToken(JsonToken.FIELD_NAME)
            || parser.hasToken(JsonToken.END_OBJECT);
    if (!isObject
        || !(getDelegatee() instanceof BeanDeserializerBase bean)
        || bean.getValueInstantiator().canCreateUsingDelegate()) {
      return super.deserialize(parser, context);
    }
    var recorder = new NameRecordingParser(parser);
    Object value = super.deserialize(recorder, context);
    var missingNames = new LinkedHashSet<>(getRequiredNames(bean));
    for (String columnName : recorder.names) {
      SettableBeanProperty property = bean.findProperty(columnName);
      if (property != null) {
        missingNames.remove(property.getName());
        if (!columnName.equals(property.getName())
            && recorder.names.contains(property.getName())
            && hasAliasBesideColumn(property)) {
          throw JsonMappingException.from(
              parser,
              "the value has both column=%s of @Column and its alias=%s in type=%s; remove @JsonAlias, or one column from the view"
                  .formatted(property.getName(), columnName, handledType().getName()));
        }
      } else if (hiddenFieldsByColumn.containsKey(columnName)) {
        throw createHiddenFieldError(parser, hiddenFieldsByColumn.get(columnName));
      }
    }
    if (bean.getPropertyCount() == 0 && !hiddenFieldsByColumn.isEmpty()) {
      throw createHiddenFieldError(parser, Collections.min(hiddenFieldsByColumn.values()));
    }
    if (!missingNames.isEmpty()) {
      throw JsonMappingException.from(
          parser,
          "the value lacks columns=%s of type=%s; add them to the view, or declare their properties @Nullable or Optional"
              .formatted(missingNames, handledType().getName()));
    }
    return value;
  }

  /** Jackson would choose between the two columns by their order. */
  private static boolean hasAliasBesideColumn(SettableBeanProperty property) {
    return !ColumnAliasIntrospector.listJpaColumnNames(property.getMember()).isEmpty()
        && property.getAnnotation(JsonAlias.class) != null;
  }

  private JsonMappingException createHiddenFieldError(JsonParser parser, String fieldName) {
    return JsonMappingException.from(
        parser,
        "cannot set field=%s of type=%s; give it a setter, @JsonProperty or @JsonIgnore"
            .formatted(fieldName, handledType().getName()));
  }

  private List<String> getRequiredNames(BeanDeserializerBase bean) {
    List<String> names = requiredNames;
    if (names == null) {
      var properties = new ArrayList<SettableBeanProperty>();
      bean.properties().forEachRemaining(properties::add);
      names =
          properties.stream()
              .filter(ColumnCheckingDeserializer::isRequired)
              .map(SettableBeanProperty::getName)
              .toList();
      requiredNames = names;
    }
    return names;
  }

  private static boolean isRequired(SettableBeanProperty property) {
    return !(property instanceof SetterlessProperty)
        && !property.isIgnorable()
        && property.getInjectableValueId() == null
        && !property.getType().hasRawClass(Optional.class)
        && !isNullable(property.getMember());
  }

  private static boolean isNullable(@Nullable AnnotatedMember member) {
    if (member != null && member.getMember() instanceof Field field) {
      return hasNullableAnnotation(field, field.getAnnotatedType());
    } else if (member != null && member.getMember() instanceof Executable executable) {
      Parameter parameter =
          executable
              .getParameters()[
              member instanceof AnnotatedParameter creator ? creator.getIndex() : 0];
      return hasNullableAnnotation(executable, parameter, parameter.getAnnotatedType());
    }
    return false;
  }

  /** {@code elements} must include the declaration's type, which has JSpecify's annotation. */
  static boolean hasNullableAnnotation(AnnotatedElement... elements) {
    return Stream.of(elements)
        .flatMap(element -> Stream.of(element.getAnnotations()))
        .anyMatch(annotation -> annotation.annotationType().getSimpleName().equals("Nullable"));
  }

  /** Records the field names of the object that the delegate is in. */
  private static final class NameRecordingParser extends JsonParserDelegate {
    final Set<String> names = new LinkedHashSet<>();
    private int depth;

    NameRecordingParser(JsonParser delegate) throws IOException {
      super(delegate);
      if (hasToken(JsonToken.FIELD_NAME)) {
        names.add(delegate.currentName());
      }
    }

    @Override
    public JsonToken nextToken() throws IOException {
      JsonToken token = delegate.nextToken();
      if (token == JsonToken.FIELD_NAME && depth == 0) {
        names.add(delegate.currentName());
      } else if (token != null && token.isStructStart()) {
        depth++;
      } else if (token != null && token.isStructEnd()) {
        depth--;
      }
      return token;
    }

    @Override
    public JsonToken nextValue() throws IOException {
      JsonToken token = nextToken();
      return token == JsonToken.FIELD_NAME ? nextToken() : token;
    }

    @Override
    public JsonParser skipChildren() throws IOException {
      if (hasToken(JsonToken.START_OBJECT) || hasToken(JsonToken.START_ARRAY)) {
        depth--;
      }
      return super.skipChildren();
    }
  }
}
