package dev.fencecache.postgres.jdbc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * Removes the parameter {@code TimeZone} from a connection's startup message. The driver always
 * sends the JVM's zone, and only a superuser can then find out the zone of the server's
 * configuration, which defaults, triggers and times without an offset must use.
 */
final class TimeZoneFilter extends FilterOutputStream {
  /** The length and the protocol version. A request for encryption has nothing else. */
  private static final int HEADER_BYTES = 8;

  private static final short MAJOR_VERSION = 3;

  private boolean isStarted;

  TimeZoneFilter(OutputStream stream) {
    super(stream);
  }

  /** The driver buffers each message, and writes it with one call. */
  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (!isStarted && length > HEADER_BYTES) {
      isStarted = true;
      ByteBuffer message = ByteBuffer.wrap(bytes).slice(offset, length);
      if (message.getInt(0) == length && message.getShort(Integer.BYTES) == MAJOR_VERSION) {
        byte[] filtered =
            new String(bytes, offset, length, ISO_8859_1)
                .replaceFirst("(?s)^(.{8}(?:[^\0]+\0[^\0]*\0)*?)TimeZone\0[^\0]*\0", "$1")
                .getBytes(ISO_8859_1);
        out.write(ByteBuffer.wrap(filtered).putInt(filtered.length).array());
        return;
      }
    }
    out.write(bytes, offset, length);
  }
}
