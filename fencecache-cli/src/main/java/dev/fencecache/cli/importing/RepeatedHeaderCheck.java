package dev.fencecache.cli.importing;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Recognizes where a further export starts in concatenated CSV files. A line is a header if it
 * starts with a byte order mark or has a cell that equals the key column's name.
 */
final class RepeatedHeaderCheck {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** After a byte order mark, the parser takes the quotes of a cell for text. */
  private static final Pattern MARKED_QUOTES = Pattern.compile("^\uFEFF\"(.*)\"$");

  private final CsvHeader header;
  private final String keyName;
  private final boolean singleHeader;

  /** With {@code singleHeader}, a cell that equals the key column's name is data. */
  RepeatedHeaderCheck(CsvHeader header, int keyIndex, boolean singleHeader) {
    this.header = header;
    this.singleHeader = singleHeader;
    keyName = header.names().get(keyIndex);
  }

  /**
   * Returns whether {@code cells} repeat the header. Throws {@link InputException} for any other
   * header.
   *
   * @param previousCells the preceding record that is not blank; empty for the first
   */
  boolean isRepeatedHeader(long lineNumber, List<String> cells, List<String> previousCells) {
    boolean hasMark = cells.getFirst().startsWith(BYTE_ORDER_MARK);
    if (!hasMark && (singleHeader || cells.stream().noneMatch(this::isKeyName))) {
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
            : "this line may be the header of another export, since it has the cell \"%s\"; import each export separately, or pass --single-header if line %d is the only header"
                .formatted(keyName, header.lineNumber()));
  }

  private boolean hasOtherPadding(List<String> cells) {
    char delimiter = header.delimiter();
    String line =
        cells.stream()
            .map(cell -> cell.replace(delimiter, '_'))
            .collect(Collectors.joining(String.valueOf(delimiter)));
    return !header.padded() && CsvHeader.isPadded(line, delimiter);
  }

  private boolean isKeyName(String cell) {
    // The length spares large cells the regular expression, and leaves room for padding.
    return cell.length() < keyName.length() + 64
        && ColumnMapping.stripSpace(cell).equalsIgnoreCase(keyName);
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
