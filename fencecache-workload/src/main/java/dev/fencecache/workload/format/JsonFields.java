package dev.fencecache.workload.format;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Typed access to one JSON object. Errors name the field's path, and unread fields are errors. */
final class JsonFields {
  private final JsonNode object;
  private final String path;
  private final Set<String> supportedNames = new LinkedHashSet<>();

  private JsonFields(JsonNode object, String path) {
    this.object = object;
    this.path = path;
  }

  /** Applies {@code parser} to {@code node}, and rejects any field that it did not ask for. */
  static <T> T parseObject(JsonNode node, String path, Function<JsonFields, T> parser) {
    if (!node.isObject()) {
      throw new InvalidWorkloadException(
          (path.isEmpty() ? "the workload" : path) + " must be a JSON object");
    }
    var fields = new JsonFields(node, path);
    T result = parser.apply(fields);
    for (var field : node.properties()) {
      if (!fields.supportedNames.contains(field.getKey())) {
        throw new InvalidWorkloadException(
            "%s is not supported here; the supported fields are %s"
                .formatted(fields.formatPath(field.getKey()), fields.supportedNames));
      }
    }
    return result;
  }

  boolean hasField(String name) {
    supportedNames.add(name);
    return object.has(name);
  }

  String getString(String name) {
    JsonNode value = getField(name);
    requireField(
        value.isTextual() && !value.asText().isEmpty(), name, "must be a non-empty string");
    return value.asText();
  }

  /** Returns false if the field is absent. */
  boolean getFlag(String name) {
    if (!hasField(name)) {
      return false;
    }
    requireField(getField(name).isBoolean(), name, "must be true or false");
    return getField(name).asBoolean();
  }

  double getNumber(String name, long min, long max) {
    JsonNode value = getField(name);
    requireField(
        value.isNumber() && value.asDouble() >= min && value.asDouble() <= max,
        name,
        "must be a number from " + min + " to " + max);
    return value.asDouble();
  }

  double getPositiveNumber(String name, long max) {
    double value = getNumber(name, 0, max);
    requireField(value > 0, name, "must be above 0");
    return value;
  }

  /** Returns a number from 0 to 1, or 0 if the field is absent. */
  double getShare(String name) {
    return hasField(name) ? getNumber(name, 0, 1) : 0;
  }

  long getLong(String name, long min, long max) {
    JsonNode value = getField(name);
    requireField(
        value.canConvertToExactIntegral()
            && value.canConvertToLong()
            && value.asLong() >= min
            && value.asLong() <= max,
        name,
        "must be an integer from " + min + " to " + max);
    return value.asLong();
  }

  int getInt(String name, int min, int max) {
    return (int) getLong(name, min, max);
  }

  <E extends Enum<E>> E getEnum(String name, Class<E> type) {
    List<String> names = Stream.of(type.getEnumConstants()).map(EnumNames::formatName).toList();
    int index = names.indexOf(getString(name));
    requireField(index >= 0, name, "must be one of " + names);
    return type.getEnumConstants()[index];
  }

  <T> T getObject(String name, Function<JsonFields, T> parser) {
    return parseObject(getField(name), formatPath(name), parser);
  }

  <T> List<T> getList(String name, Function<JsonFields, T> parser) {
    JsonNode array = getField(name);
    requireField(array.isArray(), name, "must be a list");
    return IntStream.range(0, array.size())
        .mapToObj(
            index -> parseObject(array.get(index), formatPath(name) + "[" + index + "]", parser))
        .toList();
  }

  /**
   * Parses an object that maps names to objects, in name order: the order of JSON keys has no
   * meaning.
   */
  <T> List<T> getNamedObjects(String name, BiFunction<String, JsonFields, T> parser) {
    return getObject(
        name,
        entries ->
            entries.object.properties().stream()
                .map(Map.Entry::getKey)
                .sorted()
                .map(key -> entries.getObject(key, fields -> parser.apply(key, fields)))
                .toList());
  }

  void requireField(boolean condition, String name, String constraint) {
    if (!condition) {
      JsonNode value = object.path(name);
      throw new InvalidWorkloadException(
          formatPath(name) + (value.isValueNode() ? "=" + value : "") + " " + constraint);
    }
  }

  JsonNode getField(String name) {
    requireField(hasField(name), name, "is required");
    return object.get(name);
  }

  private String formatPath(String name) {
    return path.isEmpty() ? name : path + "." + name;
  }
}
