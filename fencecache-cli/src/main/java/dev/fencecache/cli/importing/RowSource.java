package dev.fencecache.cli.importing;

import java.io.IOException;
import java.util.function.Consumer;

/** A file of rows that can be read repeatedly. */
interface RowSource {
  /** Passes each row to {@code consumer}, and throws {@link InputException} at the first error. */
  void readRows(Consumer<Row> consumer) throws IOException;
}
