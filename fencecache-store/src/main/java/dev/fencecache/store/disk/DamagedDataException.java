package dev.fencecache.store.disk;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.Objects;

/** Reports a file that is missing, unreadable, truncated or fails its checksum. */
public final class DamagedDataException extends IOException {
  DamagedDataException(Path file, String problem) {
    super("file=" + file + " is damaged: " + problem);
  }

  /** Classifies the failure of a read from an open file: only an interruption is not damage. */
  static IOException classifyReadFailure(Path file, IOException failure) {
    return failure instanceof ClosedChannelException
        ? failure
        : new DamagedDataException(
            file, Objects.requireNonNullElse(failure.getMessage(), "it is truncated"));
  }
}
