package dev.fencecache.postgres.schema;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.fencecache.postgres.schema.Selection.Filter;
import dev.fencecache.postgres.schema.Selection.SortKey;
import dev.fencecache.postgres.schema.ViewOptions.ReferenceOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the JSON file that declares views. Invalid input throws {@link IllegalArgumentException},
 * naming the line or the field.
 */
public final class ViewFile {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(
              JsonReadFeature.ALLOW_JAVA_COMMENTS,
              JsonReadFeature.ALLOW_YAML_COMMENTS,
              JsonReadFeature.ALLOW_TRAILING_COMMA)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();
  private static final Pattern VIEW_NAME = Pattern.compile("[\\p{L}\\p{N}_./-]{1,128}");
  private static final Pattern SORT_KEY = Pattern.compile("(?is)(.+?)(?:\\s+(?:asc|(desc)))?");

  private ViewFile() {}

  public static List<ViewOptions> readViews(Path file) {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException("views=" + file + " is a directory");
    }
    try {
      return parseViews(Files.readAllBytes(file));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static List<ViewOptions> parseViews(byte[] json) {
    Field root;
    try {
      root = new Field("the file", "", MAPPER.readTree(json));
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      throw new IllegalArgumentException(
          (location == null ? "" : "line " + location.getLineNr() + ": ") + e.getOriginalMessage(),
          e);
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    root.checkNames("views");
    Field views = root.getField("views");
    if (views.listFields().isEmpty()) {
      throw views.createError("an object with at least one view");
    }
    return views.listFields().stream().map(ViewFile::parseView).toList();
  }

  private static ViewOptions parseView(Field view) {
    view.checkNames(
        "table", "key", "columns", "embed", "reference", "list", "where", "order_by", "limit");
    if (!VIEW_NAME.matcher(view.name).matches()) {
      throw view.createError("named with 1 to 128 letters, digits and characters of \"_./-\"");
    }
    Field list = view.getField("list");
    if (list.isPresent() && !list.value.isBoolean()) {
      throw list.createError("true or false");
    }
    for (Field option : List.of(view.getField("order_by"), view.getField("limit"))) {
      if (option.isPresent() && !list.value.booleanValue()) {
        throw option.createError("used with \"list\": true");
      }
    }
    Field key = view.getField("key");
    return parseRows(
        view, key.isPresent() ? key.toKeyColumns() : List.of(), list.value.booleanValue());
  }

  private static ViewOptions parseEmbed(Field embed) {
    embed.checkNames("table", "on", "columns", "reference", "where", "order_by", "limit");
    return parseRows(embed, embed.getField("on").toKeyColumns(), true);
  }

  private static ViewOptions parseRows(Field rows, List<String> keyColumns, boolean isList) {
    Field columns = rows.getField("columns");
    Field order = rows.getField("order_by");
    return new ViewOptions(
        rows.name,
        rows.getField("table").toText(),
        keyColumns,
        isList,
        new Selection(
            columns.isPresent() ? columns.toTexts() : null,
            rows.getField("where").listFields().stream().map(ViewFile::parseFilter).toList(),
            order.isPresent()
                ? order.toTexts().stream().map(ViewFile::parseSortKey).toList()
                : List.of(),
            parseLimit(rows.getField("limit"))),
        rows.getField("reference").listFields().stream().map(ViewFile::parseReference).toList(),
        rows.getField("embed").listFields().stream().map(ViewFile::parseEmbed).toList());
  }

  private static ReferenceOptions parseReference(Field reference) {
    reference.checkNames("view", "on");
    return new ReferenceOptions(
        reference.name,
        reference.getField("view").toText(),
        reference.getField("on").toKeyColumns());
  }

  private static Filter parseFilter(Field filter) {
    if (filter.value.isContainerNode() || filter.value.asText().contains("\0")) {
      throw filter.createError("one constant without NUL characters, or null");
    }
    return new Filter(filter.name, filter.value.isNull() ? null : filter.value.asText());
  }

  private static SortKey parseSortKey(String text) {
    Matcher matcher = SORT_KEY.matcher(text);
    return matcher.matches()
        ? new SortKey(matcher.group(1), matcher.group(2) != null)
        : new SortKey(text, false);
  }

  private static @Nullable Integer parseLimit(Field limit) {
    if (!limit.isPresent()) {
      return null;
    } else if (!limit.value.isInt() || limit.value.intValue() < 1) {
      throw limit.createError("a positive integer");
    }
    return limit.value.intValue();
  }

  /** A value with its path in the file. */
  private record Field(String path, String name, JsonNode value) {
    boolean isPresent() {
      return !value.isMissingNode();
    }

    Field getField(String fieldName) {
      return new Field(
          path.equals("the file") ? fieldName : path + "." + fieldName,
          fieldName,
          value.path(fieldName));
    }

    /** Returns the fields of an object, or none if it is missing. */
    List<Field> listFields() {
      if (isPresent() && !value.isObject()) {
        throw createError("an object");
      }
      return value.properties().stream().map(entry -> getField(entry.getKey())).toList();
    }

    void checkNames(String... expectedNames) {
      for (Field field : listFields()) {
        if (!List.of(expectedNames).contains(field.name)) {
          throw new IllegalArgumentException(
              "%s is an unknown field; expected one of %s"
                  .formatted(field.path, List.of(expectedNames)));
        }
      }
    }

    String toText() {
      if (!value.isTextual()) {
        throw createError("a string");
      }
      return value.textValue();
    }

    List<String> toTexts() {
      List<String> texts =
          value
              .valueStream()
              .filter(JsonNode::isTextual)
              .map(JsonNode::textValue)
              .distinct()
              .toList();
      if (!value.isArray() || texts.size() < value.size()) {
        throw createError("an array of distinct strings");
      }
      return texts;
    }

    List<String> toKeyColumns() {
      if (toTexts().isEmpty()) {
        throw createError("an array of at least one column");
      }
      return toTexts();
    }

    IllegalArgumentException createError(String expected) {
      return new IllegalArgumentException(
          path + (isPresent() ? "" : " is missing; it") + " must be " + expected);
    }
  }
}
