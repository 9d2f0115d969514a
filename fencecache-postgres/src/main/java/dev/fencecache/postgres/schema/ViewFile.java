package dev.fencecache.postgres.schema;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.fencecache.postgres.schema.Filter.Operator;
import dev.fencecache.postgres.schema.Selection.SortKey;
import dev.fencecache.postgres.schema.ViewOptions.AggregateOptions;
import dev.fencecache.postgres.schema.ViewOptions.AncestorOptions;
import dev.fencecache.postgres.schema.ViewOptions.JoinOptions;
import dev.fencecache.postgres.schema.ViewOptions.ReferenceOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
  private static final Pattern VIEW_NAME = Pattern.compile("[\\p{L}\\p{N}_./@-]{1,128}");
  private static final Pattern SORT_KEY =
      Pattern.compile("(?is)(.+?)(?:\\s+(?:asc|(desc)))?(?:\\s+nulls\\s+(first|last))?");
  private static final int DEFAULT_MAX_PAGE_COUNT = 20;
  private static final int DEFAULT_DEPTH = 10;
  private static final int MAX_DEPTH = 100;

  /** A step compares this many items of each changed list at most. */
  private static final int MAX_PAGED_ITEM_COUNT = 10_000;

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
        "table",
        "key",
        "columns",
        "embed",
        "reference",
        "join",
        "aggregate",
        "ancestors",
        "list",
        "where",
        "distinct",
        "order_by",
        "limit",
        "page_size",
        "max_pages");
    if (!VIEW_NAME.matcher(view.name).matches()) {
      throw view.createError("named with 1 to 128 letters, digits and characters of \"_./@-\"");
    }
    boolean isList = view.getField("list").toBoolean();
    for (String name : List.of("order_by", "limit", "page_size")) {
      if (view.getField(name).isPresent() && !isList) {
        throw view.getField(name).createError("used with \"list\": true");
      }
    }
    Field key = view.getField("key");
    if (!key.isPresent()) {
      return parseRows(view, null, null, isList);
    }
    return parseRows(view, isList ? key.toTexts() : key.toKeyColumns(), null, isList);
  }

  private static ViewOptions parseEmbed(Field embed) {
    embed.checkNames("table", "on", "columns", "reference", "where", "order_by", "limit");
    Field on = embed.getField("on");
    return on.value.isObject() && !on.value.isEmpty()
        ? parseRows(embed, on.listNames(), on.toFieldTexts(), true)
        : parseRows(embed, on.toKeyColumns(), null, true);
  }

  private static ViewOptions parseRows(
      Field rows,
      @Nullable List<String> keyColumns,
      @Nullable List<String> parentColumns,
      boolean isList) {
    return new ViewOptions(
        rows.name,
        rows.getField("table").toText(),
        keyColumns,
        parentColumns,
        isList,
        parseSelection(rows),
        rows.getField("reference").listFields().stream().map(ViewFile::parseReference).toList(),
        rows.getField("embed").listFields().stream().map(ViewFile::parseEmbed).toList(),
        rows.getField("join").listFields().stream().map(ViewFile::parseJoin).toList(),
        rows.getField("aggregate").listFields().stream().map(ViewFile::parseAggregate).toList(),
        rows.getField("ancestors").listFields().stream().map(ViewFile::parseAncestors).toList(),
        parsePaging(rows),
        parseDistinct(rows));
  }

  private static Selection parseSelection(Field rows) {
    Field columns = rows.getField("columns");
    List<String> sourceNames = listSourceNames(rows);
    List<String> columnNames = null;
    List<String> fieldNames = null;
    if (columns.value.isObject()) {
      columnNames = columns.toFieldTexts();
      fieldNames = columns.listNames();
    } else if (columns.isPresent()) {
      columnNames = columns.toTexts();
      fieldNames =
          columnNames.stream()
              .map(path -> JoinGraph.Column.parsePath(sourceNames, path).name())
              .toList();
    }
    return new Selection(
        columnNames,
        Objects.equals(fieldNames, columnNames) ? null : fieldNames,
        parseFilters(rows.getField("where")),
        parseSortKeys(rows),
        rows.getField("limit").findPositiveInteger());
  }

  /** Returns the names that can qualify a column. */
  private static List<String> listSourceNames(Field view) {
    var names = new ArrayList<String>();
    for (String kind : List.of("join", "aggregate")) {
      for (Field source : view.getField(kind).listFields()) {
        if (source.name.isEmpty() || source.name.contains(".") || names.contains(source.name)) {
          throw source.createError(
              "named without \".\", and unlike every other join and aggregate");
        }
        names.add(source.name);
      }
    }
    return names;
  }

  private static @Nullable Paging parsePaging(Field view) {
    Integer pageSize = view.getField("page_size").findPositiveInteger();
    Field maxPages = view.getField("max_pages");
    if (pageSize == null) {
      if (maxPages.isPresent()) {
        throw maxPages.createError("used with \"page_size\"");
      }
      return null;
    } else if (view.getField("limit").isPresent()) {
      throw view.getField("limit").createError("left out of a view with \"page_size\"");
    }
    int pageCount =
        Objects.requireNonNullElse(maxPages.findPositiveInteger(), DEFAULT_MAX_PAGE_COUNT);
    if ((long) pageSize * pageCount > MAX_PAGED_ITEM_COUNT) {
      throw view.getField("page_size")
          .createError(
              "at most %d divided by max_pages=%d".formatted(MAX_PAGED_ITEM_COUNT, pageCount));
    }
    return new Paging(pageSize, pageCount);
  }

  private static @Nullable Distinct parseDistinct(Field view) {
    Field distinct = view.getField("distinct");
    if (!distinct.isPresent() || (distinct.value.isBoolean() && !distinct.toBoolean())) {
      return null;
    } else if (view.getField("join").listFields().isEmpty()) {
      throw distinct.createError("used with \"join\"");
    } else if (distinct.value.isBoolean()) {
      return new Distinct(List.of(), List.of());
    } else if (!distinct.value.isObject()) {
      throw distinct.createError("true, or an object with on or order_by");
    }
    distinct.checkNames("on", "order_by");
    Field on = distinct.getField("on");
    return new Distinct(on.isPresent() ? on.toTexts() : List.of(), parseSortKeys(distinct));
  }

  private static JoinOptions parseJoin(Field join) {
    join.checkNames("table", "on", "ancestors");
    join.getField("ancestors").checkNames("on", "max_depth");
    return parseJoinedTable(join);
  }

  private static JoinOptions parseJoinedTable(Field join) {
    String tableName = join.getField("table").toText();
    Field on = join.getField("on");
    Field path = join.getField("ancestors");
    AncestorOptions ancestors = path.isPresent() ? parseAncestors(path) : null;
    if (on.value.isArray()) {
      return new JoinOptions(join.name, tableName, on.toKeyColumns(), null, ancestors);
    } else if (!on.value.isObject() || on.value.isEmpty()) {
      throw on.createError(
          "an object that maps columns of table=%s to those of the view's table or an earlier join"
              .formatted(tableName));
    }
    return new JoinOptions(join.name, tableName, on.listNames(), on.toFieldTexts(), ancestors);
  }

  private static AggregateOptions parseAggregate(Field aggregate) {
    aggregate.checkNames("table", "on", "where", "count", "sum", "min", "max", "avg");
    JoinOptions join = parseJoinedTable(aggregate);
    var outputs = new ArrayList<Aggregate.Output>();
    for (Aggregate.Function function : Aggregate.Function.values()) {
      Field field = aggregate.getField(function.getSqlName());
      if (function == Aggregate.Function.COUNT) {
        if (field.toBoolean()) {
          outputs.add(new Aggregate.Output(function, null));
        }
      } else if (field.isPresent()) {
        field.toTexts().forEach(column -> outputs.add(new Aggregate.Output(function, column)));
      }
    }
    if (outputs.isEmpty()) {
      throw aggregate.createError("an object with one of count, sum, min, max and avg");
    }
    return new AggregateOptions(join, parseFilters(aggregate.getField("where")), outputs);
  }

  private static ReferenceOptions parseReference(Field reference) {
    reference.checkNames("view", "on", "page");
    Field page = reference.getField("page");
    return new ReferenceOptions(
        reference.name,
        reference.getField("view").toText(),
        reference.getField("on").toTexts(),
        page.isPresent() ? String.valueOf(parseConstant(page, page.value)) : null);
  }

  private static AncestorOptions parseAncestors(Field ancestors) {
    ancestors.checkNames("on", "columns", "max_depth");
    Field maxDepth = ancestors.getField("max_depth");
    int depth = Objects.requireNonNullElse(maxDepth.findPositiveInteger(), DEFAULT_DEPTH);
    if (depth > MAX_DEPTH) {
      throw maxDepth.createError("at most " + MAX_DEPTH);
    }
    return new AncestorOptions(
        ancestors.name, ancestors.getField("on").toKeyColumns(), parseSelection(ancestors), depth);
  }

  private static List<Filter> parseFilters(Field where) {
    var filters = new ArrayList<Filter>();
    for (Field field : where.listFields()) {
      if (!field.name.equals("or") || !field.value.isArray()) {
        filters.addAll(parseColumnFilters(field));
        continue;
      } else if (field.value.size() < 2) {
        throw field.createError("an array of at least two objects");
      }
      for (int index = 0; index < field.value.size(); index++) {
        var alternative = new Field(field.path + "[" + index + "]", "", field.value.get(index));
        if (alternative.listFields().isEmpty()) {
          throw alternative.createError("an object with at least one column");
        }
        for (Field column : alternative.listFields()) {
          for (Filter filter : parseColumnFilters(column)) {
            filters.add(filter.withAlternative(index + 1));
          }
        }
      }
    }
    return filters;
  }

  private static List<Filter> parseColumnFilters(Field column) {
    if (!column.value.isObject()) {
      return List.of(Filter.ofEquality(column.name, parseConstant(column, column.value)));
    }
    List<String> symbols = Arrays.stream(Operator.values()).map(Operator::getSymbol).toList();
    column.checkNames(Stream.concat(symbols.stream(), Stream.of("or_null")).toArray(String[]::new));
    boolean acceptsNull = column.getField("or_null").toBoolean();
    var filters = new ArrayList<Filter>();
    for (Operator operator : Operator.values()) {
      Field operand = column.getField(operator.getSymbol());
      if (operand.isPresent()) {
        filters.add(
            new Filter(
                column.name, operator, parseOperand(operand, operator, acceptsNull), acceptsNull));
      }
    }
    if (filters.isEmpty()) {
      throw column.createError("a constant, null, or an object with one of " + symbols);
    }
    return filters;
  }

  private static List<String> parseOperand(Field operand, Operator operator, boolean acceptsNull) {
    if (operator == Operator.IN && (!operand.value.isArray() || operand.value.isEmpty())) {
      throw operand.createError("an array of at least one constant");
    }
    var values = new ArrayList<String>();
    for (JsonNode element : operator == Operator.IN ? operand.value : List.of(operand.value)) {
      String value = parseConstant(operand, element);
      if (value != null) {
        values.add(value);
      } else if (operator == Operator.IN || operator.isOrdering() || acceptsNull) {
        throw operand.createError("free of null; \"or_null\": true also accepts NULL");
      }
    }
    return values;
  }

  private static @Nullable String parseConstant(Field field, JsonNode value) {
    if (value.isContainerNode() || value.asText().contains("\0")) {
      throw field.createError("one constant without NUL characters, or null");
    }
    return value.isNull() ? null : value.asText();
  }

  private static List<SortKey> parseSortKeys(Field parent) {
    Field order = parent.getField("order_by");
    return order.isPresent()
        ? order.toTexts().stream().map(ViewFile::parseSortKey).toList()
        : List.of();
  }

  private static SortKey parseSortKey(String text) {
    Matcher matcher = SORT_KEY.matcher(text);
    if (!matcher.matches()) {
      return new SortKey(text, false);
    }
    boolean isDescending = matcher.group(2) != null;
    return new SortKey(
        matcher.group(1),
        isDescending,
        (isDescending ? "last" : "first").equalsIgnoreCase(matcher.group(3)));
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

    boolean toBoolean() {
      if (isPresent() && !value.isBoolean()) {
        throw createError("true or false");
      }
      return value.booleanValue();
    }

    @Nullable Integer findPositiveInteger() {
      if (isPresent() && (!value.isInt() || value.intValue() < 1)) {
        throw createError("a positive integer");
      }
      return isPresent() ? value.intValue() : null;
    }

    /** Returns the texts of an object's fields. */
    List<String> toFieldTexts() {
      return listFields().stream().map(Field::toText).toList();
    }

    List<String> listNames() {
      return listFields().stream().map(Field::name).toList();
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
