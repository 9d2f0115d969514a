package dev.fencecache.cli.importing;

import java.io.IOException;
import java.io.LineNumberReader;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/**
 * The header of a CSV file: the first line that names the key's column. It determines the
 * delimiter.
 *
 * @param padded whether the header has spaces around its names; only then are the spaces around
 *     cells layout and not data
 * @param names the column names; a column without one has an empty string
 */
record CsvHeader(long lineNumber, char delimiter, boolean padded, List<String> names) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_LINE_NUMBER = 20;

  /**
   * Finds the header, below any title lines. With a null {@code delimiter}, tries the usual ones.
   */
  static CsvHeader find(TextFile file, ColumnMapping mapping, @Nullable Character delimiter)
      throws IOException {
    CsvHeader widest = new CsvHeader(1, ',', false, List.of());
    try (var reader = new LineNumberReader(file.openReader())) {
      for (String line = reader.readLine();
          line != null && reader.getLineNumber() <= MAX_LINE_NUMBER;
          line = reader.readLine()) {
        long titleWidth = widest.listNamedColumns().size();
        for (char candidate : delimiter == null ? DELIMITERS : List.of(delimiter)) {
          var header =
              new CsvHeader(
                  reader.getLineNumber(),
                  candidate,
                  isPadded(line.replaceAll("\"[^\"]*\"", "_"), candidate),
                  splitLine(line, candidate));
          int width = header.listNamedColumns().size();
          // A line below one that is as wide is data, even if a cell equals the key column's name.
          if (width > titleWidth && mapping.findKeyIndex(header.names) != ColumnMapping.NOT_FOUND) {
            header.checkDistinctNames();
            return header;
          }
          if (width > widest.listNamedColumns().size()) {
            widest = header;
          }
        }
      }
    }
    if (widest.names.isEmpty()) {
      throw new InputException(1, "the file has no header line");
    }
    throw mapping.createMissingKeyError(widest.lineNumber, widest.names);
  }

  static boolean isPadded(String line, char delimiter) {
    return line.contains(delimiter + " ") || line.contains(" " + delimiter);
  }

  /** Returns the format of the records, which reads an empty cell without quotes as null. */
  CSVFormat getFormat() {
    return createFormat(delimiter, padded).builder().setQuoteMode(QuoteMode.ALL_NON_NULL).get();
  }

  List<String> listNamedColumns() {
    return names.stream().filter(name -> !name.isEmpty()).toList();
  }

  private void checkDistinctNames() {
    var seenNames = new HashSet<String>();
    for (String name : listNamedColumns()) {
      if (!seenNames.add(name)) {
        throw new InputException(lineNumber, "the header has the column \"" + name + "\" twice");
      }
    }
  }

  private static CSVFormat createFormat(char delimiter, boolean padded) {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(delimiter)
        .setIgnoreSurroundingSpaces(padded)
        .get();
  }

  private static List<String> splitLine(String line, char delimiter) throws IOException {
    try (CSVParser parser = CSVParser.parse(line, createFormat(delimiter, /* padded= */ true))) {
      return parser.stream()
          .flatMap(record -> record.stream())
          .map(ColumnMapping::stripSpace)
          .toList();
    } catch (UncheckedIOException e) {
      // The quotes of this line do not fit this delimiter.
      return List.of();
    }
  }
}
