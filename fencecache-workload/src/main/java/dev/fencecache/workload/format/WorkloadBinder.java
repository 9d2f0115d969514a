package dev.fencecache.workload.format;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.type.LogicalType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a document to {@link WorkloadFile}, with errors that name the field's path and value. */
final class WorkloadBinder {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
              DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .withCoercionConfig(
              LogicalType.Textual,
              config ->
                  Stream.of(CoercionInputShape.values())
                      .filter(shape -> shape != CoercionInputShape.EmptyString)
                      .forEach(shape -> config.setCoercion(shape, CoercionAction.Fail)))
          .build();

  private WorkloadBinder() {}

  static WorkloadFile bindDocument(JsonNode document) {
    FieldChecks.checkField(document.isObject(), "the workload must be a JSON object");
    try {
      return MAPPER.treeToValue(convertWholeNumbers(document.deepCopy()), WorkloadFile.class);
    } catch (JsonMappingException e) {
      throw new InvalidWorkloadException(describeError(e, document), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets an integer field be written as {@code 3e6}. */
  private static JsonNode convertWholeNumbers(JsonNode node) {
    if (node instanceof ObjectNode object) {
      object.properties().forEach(field -> field.setValue(convertWholeNumbers(field.getValue())));
    } else if (node instanceof ArrayNode array) {
      for (int index = 0; index < array.size(); index++) {
        array.set(index, convertWholeNumbers(array.get(index)));
      }
    }
    return node.canConvertToExactIntegral() && node.canConvertToLong()
        ? LongNode.valueOf(node.asLong())
        : node;
  }

  private static String describeError(JsonMappingException error, JsonNode document) {
    var path = new StringBuilder();
    JsonNode value = document;
    for (JsonMappingException.Reference step : error.getPath()) {
      String name = step.getFieldName();
      path.append(name == null ? "[" + step.getIndex() + "]" : (path.isEmpty() ? "" : ".") + name);
      value = name == null ? value.path(step.getIndex()) : value.path(name);
    }
    if (error.getCause() instanceof InvalidWorkloadException violation) {
      return path + (path.isEmpty() ? "" : ".") + violation.getMessage();
    }
    if (error instanceof UnrecognizedPropertyException unknown) {
      return path
          + " is not supported here; the supported fields are "
          + unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
    }
    if (value.isMissingNode()) {
      return path + " is required";
    }
    return path
        + (value.isValueNode() ? "=" + value : "")
        + " must be "
        + describeType(
            error instanceof MismatchedInputException mismatch ? mismatch.getTargetType() : null);
  }

  private static String describeType(@Nullable Class<?> type) {
    if (type == null) {
      return "a smaller value of the documented type";
    }
    if (type.isEnum()) {
      return "one of "
          + Stream.of(type.getEnumConstants())
              .map(constant -> EnumNames.formatName((Enum<?>) constant))
              .toList();
    }
    if (Set.of(int.class, long.class, Integer.class, Long.class).contains(type)) {
      return "an integer";
    }
    if (type == double.class || type == Double.class) {
      return "a number";
    }
    if (type == String.class) {
      return "a string";
    }
    if (type == Boolean.class) {
      return "true or false";
    }
    return List.class.isAssignableFrom(type) || type == SizeHistogram.class
        ? "a list"
        : "a JSON object";
  }
}
