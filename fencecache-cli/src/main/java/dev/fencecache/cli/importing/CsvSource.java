package dev.fencecache.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.server.admin.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Reads rows from CSV. Cells stay text: numbers and dates are never reinterpreted. */
final class CsvSource implements RowSource {
  private static final Pattern SCIENTIFIC_NOTATION =
      Pattern.compile("\\d([.,]\\d+)?[Ee]\\+\\d{2,3}");

  private static final Pattern SUMMARY_LABEL =
      Pattern.compile("(grand |sub)?totals?:?|sum:?", Pattern.CASE_INSENSITIVE);

  private final TextFile file;
  private final ColumnMapping mapping;
  private final CsvHeader header;
  private final @Nullable PostgresTarget target;
  private final int keyIndex;
  private final RepeatedHeaderCheck repeatedHeaders;
  private final int requiredCellCount;
  private final @Nullable String valueColumn;

  CsvSource(
      TextFile file,
      ColumnMapping mapping,
      CsvHeader header,
      boolean singleHeader,
      @Nullable PostgresTarget target) {
    this.target = target;
    this.file = file;
    this.mapping = mapping;
    this.header = header;
    List<String> namedColumns = header.listNamedColumns();
    int valueIndex = mapping.findValueIndex(header.lineNumber(), namedColumns);
    keyIndex = mapping.findKeyIndex(header.names());
    repeatedHeaders = new RepeatedHeaderCheck(header, keyIndex, singleHeader);
    requiredCellCount = header.names().indexOf(namedColumns.getLast()) + 1;
    valueColumn = valueIndex == ColumnMapping.NOT_FOUND ? null : namedColumns.get(valueIndex);
  }

  @Override
  public void readRows(Consumer<Row> consumer) throws IOException {
    long lineNumber = header.lineNumber() + 1;
    try (BufferedReader reader = file.openReader()) {
      for (long skippedCount = 0; skippedCount < header.lineNumber(); skippedCount++) {
        reader.readLine();
      }
      CSVParser parser = header.getFormat().parse(reader);
      List<String> previousCells = List.of();
      for (CSVRecord record : parser) {
        List<String> cells =
            record.stream().map(cell -> Objects.requireNonNullElse(cell, "")).toList();
        if (!cells.stream().map(ColumnMapping::stripSpace).allMatch(String::isBlank)) {
          if (!repeatedHeaders.isRepeatedHeader(lineNumber, cells, previousCells)) {
            consumer.accept(convertRecord(lineNumber, record, cells));
          }
          previousCells = cells;
        }
        lineNumber = header.lineNumber() + parser.getCurrentLineNumber() + 1;
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new InputException(
            lineNumber,
            "a quoted cell is not closed, or has text after its closing quote; a quote within a cell is written \"\"",
            e);
      }
      throw e;
    }
  }

  private Row convertRecord(long lineNumber, CSVRecord record, List<String> cells) {
    if (cells.size() < requiredCellCount) {
      throw new InputException(
          lineNumber,
          "the row has %d cells, but the header on line %d has %d columns"
              .formatted(cells.size(), header.lineNumber(), requiredCellCount));
    }
    var cellsByName = new LinkedHashMap<String, String>();
    for (int index = 0; index < cells.size(); index++) {
      String name = index < header.names().size() ? header.names().get(index) : "";
      if (!name.isEmpty()) {
        cellsByName.put(name, cells.get(index));
      } else if (!cells.get(index).isBlank()) {
        throw new InputException(
            lineNumber,
            "cell %d has no column name in the header on line %d; name the column, or quote cells that contain '%c'"
                .formatted(index + 1, header.lineNumber(), header.delimiter()));
      }
    }
    String key = ColumnMapping.stripSpace(cells.get(keyIndex));
    if (!key.isEmpty() && !key.equals(cells.get(keyIndex))) {
      throw new InputException(
          lineNumber,
          "key=\""
              + cells.get(keyIndex)
              + "\" starts or ends with a space; remove it, or import such a key from JSON Lines");
    }
    if (SCIENTIFIC_NOTATION.matcher(key).matches()) {
      throw new InputException(
          lineNumber,
          "key="
              + key
              + " is a number that a spreadsheet has rounded; format the column as text and export it again");
    }
    if (SUMMARY_LABEL.matcher(key).matches() && cellsByName.containsValue("")) {
      throw new InputException(
          lineNumber,
          "key="
              + key
              + " with empty cells looks like a summary row; delete the row, or fill its cells");
    }
    String fullKey = mapping.createRow(lineNumber, key, "").key();
    String byteaColumn = target == null ? null : target.findValueColumn(fullKey);
    if (byteaColumn != null && valueColumn != null) {
      String cell = record.get(header.names().indexOf(valueColumn));
      return mapping.createRow(lineNumber, key, PostgresTarget.decodeBytea(lineNumber, cell));
    } else if (byteaColumn != null && cellsByName.containsKey(byteaColumn)) {
      throw PostgresTarget.createWholeRecordError(lineNumber, byteaColumn);
    }
    if (valueColumn != null && !mapping.isTableColumn(target, lineNumber, key, valueColumn)) {
      return mapping.createRow(lineNumber, key, cellsByName.getOrDefault(valueColumn, ""));
    }
    var fields = new LinkedHashMap<String, Object>(cellsByName);
    if (target != null) {
      fields.replaceAll(
          (name, _) ->
              target.convertCell(
                  lineNumber, fullKey, name, record.get(header.names().indexOf(name))));
    }
    return mapping.createRow(lineNumber, key, new String(Json.formatCompact(fields), UTF_8));
  }
}
