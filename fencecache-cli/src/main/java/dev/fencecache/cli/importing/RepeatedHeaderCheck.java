package dev.fencecache.cli.importing;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Recognizes where a further export starts in concatenated CSV files, during one pass. */
final class RepeatedHeaderCheck {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** After a byte order mark, the parser takes the quotes of a cell for text. */
  private static final Pattern MARKED_QUOTES = Pattern.compile("^\uFEFF\"(.*)\"$");

  private static final Pattern NUMBER = Pattern.compile("-?[0-9][0-9.,]*");

  private final CsvHeader header;
  private final int keyIndex;

  /** By column, how many more cells had the length of the key's name than another nonzero one. */
  private final long[] sameLengthMargins;

  private boolean hasOnlyNumericKeys = true;

  RepeatedHeaderCheck(CsvHeader header, int keyIndex) {
    this.header = header;
    this.keyIndex = keyIndex;
    sameLengthMargins = new long[header.names().size()];
  }

  /**
   * Returns whether {@code cells} repeat the header. Throws {@link InputException} if they start an
   * export whose rows the first header would misread.
   *
   * @param previousCells the preceding record that is not blank; empty for the first
   */
  boolean isRepeatedHeader(long lineNumber, List<String> cells, List<String> previousCells) {
    String keyName = header.names().get(keyIndex);
    boolean hasMark = cells.getFirst().startsWith(BYTE_ORDER_MARK);
    boolean hasNumericKey = keyIndex < cells.size() && hasDigit(cells.get(keyIndex));
    if (!hasMark && cells.stream().noneMatch(cell -> isName(cell, keyName))) {
      recordRow(cells, hasNumericKey);
      return false;
    }
    List<String> names = normalizeNames(cells);
    List<String> expectedNames = normalizeNames(header.names());
    if (names.equals(expectedNames) && !hasOtherPadding(cells)) {
      if (header.lineNumber() > 1
          && names.size() > 1
          && normalizeNames(previousCells).size() == 1) {
        throw new InputException(
            lineNumber,
            "the line above this repeated header looks like a title; import each export separately");
      }
      if (names.size() == 1 && !hasMark && (previousCells.isEmpty() || !hasOnlyNumericKeys)) {
        throw new InputException(
            lineNumber,
            "this line can be a repeated header or a key; delete it, or if it is a key, rename the column on line %d and pass --key-column"
                .formatted(header.lineNumber()));
      }
      return true;
    }
    // One cell that equals the key column's name can be data, such as "id" among country codes.
    long sharedCount =
        names.stream()
            .distinct()
            .filter(name -> !name.isEmpty() && expectedNames.contains(name))
            .count();
    boolean interruptsNumericKeys =
        keyIndex < Math.min(cells.size(), previousCells.size())
            && hasDigit(previousCells.get(keyIndex))
            && !hasNumericKey
            && (hasOnlyNumericKeys || isName(cells.get(keyIndex), keyName));
    if (hasMark || (sharedCount > 1 && !hasNumericKey) || interruptsNumericKeys) {
      throw new InputException(
          lineNumber,
          "another export starts here, whose first line differs from the header on line %d; import each export separately"
              .formatted(header.lineNumber()));
    }
    if (!hasNumericKey && hasUnexpectedKeyName(cells) && !hasKeyAndNumber(cells)) {
      throw new InputException(
          lineNumber,
          "this line may be the header of another export, since it has the cell \"%s\"; import each export separately, or if it is a row, rename the key's column on line %d and pass --key-column"
              .formatted(keyName, header.lineNumber()));
    }
    recordRow(cells, hasNumericKey);
    return false;
  }

  private void recordRow(List<String> cells, boolean hasNumericKey) {
    hasOnlyNumericKeys &= hasNumericKey;
    int nameLength = header.names().get(keyIndex).length();
    for (int index = 0; index < Math.min(cells.size(), sameLengthMargins.length); index++) {
      if (!cells.get(index).isEmpty()) {
        sameLengthMargins[index] += cells.get(index).length() == nameLength ? 1 : -1;
      }
    }
  }

  /** Returns whether the key's name is in a column that does not hold codes of its length. */
  private boolean hasUnexpectedKeyName(List<String> cells) {
    String keyName = header.names().get(keyIndex);
    return IntStream.range(0, Math.min(cells.size(), sameLengthMargins.length))
        .anyMatch(index -> sameLengthMargins[index] <= 0 && isName(cells.get(index), keyName));
  }

  /** Returns whether a cell is a number and the key's cell is not the name of its column. */
  private boolean hasKeyAndNumber(List<String> cells) {
    return keyIndex < cells.size()
        && !isName(cells.get(keyIndex), header.names().get(keyIndex))
        && cells.stream().anyMatch(cell -> NUMBER.matcher(cell.strip()).matches());
  }

  private boolean hasOtherPadding(List<String> cells) {
    char delimiter = header.delimiter();
    String line =
        cells.stream()
            .map(cell -> cell.replace(delimiter, '_'))
            .collect(Collectors.joining(String.valueOf(delimiter)));
    return !header.padded() && CsvHeader.isPadded(line, delimiter);
  }

  private static boolean isName(String cell, String name) {
    // The length spares large cells the regular expression, and leaves room for padding.
    return cell.length() < name.length() + 64
        && ColumnMapping.stripSpace(cell).equalsIgnoreCase(name);
  }

  private static boolean hasDigit(String key) {
    return key.chars().anyMatch(Character::isDigit);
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
