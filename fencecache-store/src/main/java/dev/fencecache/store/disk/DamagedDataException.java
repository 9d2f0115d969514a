package dev.fencecache.store.disk;

import java.io.IOException;
import java.nio.file.Path;

/** Reports a file that is missing, truncated or fails its checksum. */
public final class DamagedDataException extends IOException {
  DamagedDataException(Path file, String problem) {
    super("file=" + file + " is damaged: " + problem);
  }
}
