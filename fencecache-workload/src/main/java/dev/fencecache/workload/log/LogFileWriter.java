package dev.fencecache.workload.log;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Appends records to a log file from within the runner's own process. Thread-safe. */
public final class LogFileWriter implements AutoCloseable {
  private final LogEncoder encoder = new LogEncoder();
  private final OutputStream output;

  public LogFileWriter(Path file) throws IOException {
    output = new BufferedOutputStream(Files.newOutputStream(file), 1 << 20);
  }

  public synchronized void appendRecord(LogRecord record) {
    ByteBuffer encoding = encoder.encodeRecord(record);
    try {
      output.write(encoding.array(), encoding.arrayOffset(), encoding.limit());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }
}
