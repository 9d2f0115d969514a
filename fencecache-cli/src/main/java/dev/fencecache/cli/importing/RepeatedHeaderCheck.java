package dev.fencecache.cli.importing;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes where a further export starts in concatenated CSV files. A line is a header if it
 * starts with a byte order mark, has the key column's name or half of the other columns' names, or
 * has only names below a column of numbers.
 */
final class RepeatedHeaderCheck {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** After a byte order mark, the parser takes the quotes of a cell for text. */
  private static final Pattern MARKED_QUOTES = Pattern.compile("^\uFEFF\"(.*)\"$");

  private static final Pattern NUMBER = Pattern.compile("[-+]?\\d[\\d.,]{0,63}");
  private static final Pattern COLUMN_NAME = Pattern.compile("[\\p{L}_][^\\n]{0,127}");

  /** One number does not show that its column has only numbers. */
  private static final int MIN_NUMERIC_ROW_COUNT = 2;

  private final CsvHeader header;
  private final String keyName;
  private final List<String> otherNames;
  private final boolean singleHeader;

  /** The columns in which every row so far has a number. */
  private final BitSet numericColumns = new BitSet();

  private long rowCount;

  /** Checks one pass over a file. With {@code singleHeader}, only a byte order mark counts. */
  RepeatedHeaderCheck(CsvHeader header, int keyIndex, boolean singleHeader) {
    this.header = header;
    this.singleHeader = singleHeader;
    keyName = header.names().get(keyIndex);
    otherNames = header.listNamedColumns().stream().filter(name -> !name.equals(keyName)).toList();
    numericColumns.set(0, header.names().size());
  }

  /**
   * Returns whether {@code cells} repeat the header. Throws {@link InputException} for any other
   * header.
   *
   * @param previousCells the preceding record that is not blank; empty for the first
   */
  boolean isRepeatedHeader(long lineNumber, List<String> cells, List<String> previousCells) {
    boolean hasMark = cells.getFirst().startsWith(BYTE_ORDER_MARK);
    String evidence = singleHeader ? null : findEvidence(cells);
    if (!hasMark && evidence == null) {
      recordRow(cells);
      return false;
    }
    List<String> names = normalizeNames(cells);
    // In a file of one column, a repeated header has the same bytes as a key.
    if (names.equals(normalizeNames(header.names()))
        && !hasOtherPadding(cells)
        && (hasMark || names.size() > 1)) {
      if (header.lineNumber() > 1
          && names.size() > 1
          && normalizeNames(previousCells).size() == 1) {
        throw new InputException(
            lineNumber,
            "the line above this repeated header looks like a title; import each export separately");
      }
      return true;
    }
    throw new InputException(
        lineNumber,
        hasMark
            ? "another export starts here, whose first line differs from the header on line %d; import each export separately"
                .formatted(header.lineNumber())
            : "this line may be the header of another export, since it has %s; import each export separately, or pass --single-header if line %d is the only header"
                .formatted(evidence, header.lineNumber()));
  }

  private boolean hasOtherPadding(List<String> cells) {
    char delimiter = header.delimiter();
    String line =
        cells.stream()
            .map(cell -> cell.replace(delimiter, '_'))
            .collect(Collectors.joining(String.valueOf(delimiter)));
    return !header.padded() && CsvHeader.isPadded(line, delimiter);
  }

  /** Returns why {@code cells} look like a header, or null. */
  private @Nullable String findEvidence(List<String> cells) {
    if (containsName(cells, keyName)) {
      return "the cell \"" + keyName + "\"";
    }
    // A header has no number, which ends the search at the first cells of most rows.
    if (!cells.stream().allMatch(cell -> cell.isEmpty() || COLUMN_NAME.matcher(cell).matches())) {
      return null;
    }
    List<String> sharedNames =
        otherNames.stream().filter(name -> containsName(cells, name)).toList();
    if (!sharedNames.isEmpty() && 2 * sharedNames.size() >= otherNames.size()) {
      return "the column names " + sharedNames;
    }
    int numericIndex = numericColumns.nextSetBit(0);
    return rowCount >= MIN_NUMERIC_ROW_COUNT
            && numericIndex >= 0
            && numericIndex < cells.size()
            && !cells.get(numericIndex).isEmpty()
        ? "only text, and every row above has a number in column \"%s\""
            .formatted(header.names().get(numericIndex))
        : null;
  }

  private void recordRow(List<String> cells) {
    rowCount++;
    for (int index = numericColumns.nextSetBit(0);
        index >= 0;
        index = numericColumns.nextSetBit(index + 1)) {
      if (index >= cells.size() || !NUMBER.matcher(cells.get(index)).matches()) {
        numericColumns.clear(index);
      }
    }
  }

  private static boolean containsName(List<String> cells, String name) {
    return cells.stream().anyMatch(cell -> isName(cell, name));
  }

  private static boolean isName(String cell, String name) {
    // The length spares large cells the regular expression, and leaves room for padding.
    return cell.length() >= name.length()
        && cell.length() < name.length() + 64
        && ColumnMapping.stripSpace(cell).equalsIgnoreCase(name);
  }

  /** Returns the cells in lower case, without surrounding space and trailing empty cells. */
  private static List<String> normalizeNames(List<String> cells) {
    return cells.reversed().stream()
        .map(cell -> ColumnMapping.stripSpace(MARKED_QUOTES.matcher(cell).replaceFirst("$1")))
        .dropWhile(String::isEmpty)
        .map(name -> name.toLowerCase(Locale.ROOT))
        .toList()
        .reversed();
  }
}
