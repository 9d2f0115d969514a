package dev.fencecache.cli.importing;

import org.jspecify.annotations.Nullable;

/** An error at a line of an input file. */
final class InputException extends IllegalArgumentException {
  InputException(long lineNumber, String problem) {
    this(lineNumber, problem, null);
  }

  InputException(long lineNumber, @Nullable String problem, @Nullable Throwable cause) {
    super("line " + lineNumber + ": " + problem, cause);
  }
}
