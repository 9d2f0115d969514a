package dev.fencecache.workload.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;

/** A buffered connection for protocols of lines and payloads. Not thread-safe. */
public final class BlockingSocket implements Closeable {
  private static final int BUFFER_BYTES = 16 * 1024;

  private final InputStream input;
  private final OutputStream output;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int readIndex;
  private int endIndex;

  private BlockingSocket(InputStream input, OutputStream output) {
    this.input = input;
    this.output = new BufferedOutputStream(output);
  }

  static BlockingSocket connectUnix(Path socketFile) throws IOException {
    SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socketFile));
    return new BlockingSocket(Channels.newInputStream(channel), Channels.newOutputStream(channel));
  }

  /** Connects with {@code timeout} for the connection and for each read. */
  public static BlockingSocket connectTcp(InetSocketAddress address, Duration timeout)
      throws IOException {
    var socket = new Socket();
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) timeout.toMillis());
      socket.connect(address, (int) timeout.toMillis());
      return new BlockingSocket(socket.getInputStream(), socket.getOutputStream());
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  public void flush() throws IOException {
    output.flush();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  void writeLine(String line) throws IOException {
    output.write((line + "\r\n").getBytes(ISO_8859_1));
  }

  void writeBytes(byte[] bytes) throws IOException {
    output.write(bytes);
  }

  /** Reads a line, and returns it without its CRLF. */
  String readLine() throws IOException {
    var line = new StringBuilder();
    while (true) {
      if (readIndex == endIndex) {
        readIndex = 0;
        endIndex = input.read(buffer);
        if (endIndex < 0) {
          throw new EOFException("the server closed the connection");
        }
      }
      byte next = buffer[readIndex++];
      if (next == '\n') {
        return line.substring(0, line.length() - 1);
      }
      line.append((char) (next & 0xff));
    }
  }

  byte[] readBytes(int length) throws IOException {
    var bytes = new byte[length];
    int bufferedCount = Math.min(length, endIndex - readIndex);
    System.arraycopy(buffer, readIndex, bytes, 0, bufferedCount);
    readIndex += bufferedCount;
    if (input.readNBytes(bytes, bufferedCount, length - bufferedCount) < length - bufferedCount) {
      throw new EOFException("the server closed the connection");
    }
    return bytes;
  }
}
