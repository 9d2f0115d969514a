package dev.fencecache.postgres.jdbc;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;

/**
 * Adds a {@link TimeZoneFilter} to the socket of a URL's {@code socketFactory}, and forwards every
 * call that the driver makes.
 */
final class FilteredSocket extends Socket {
  private final Socket socket;

  FilteredSocket(Socket socket) {
    this.socket = socket;
  }

  Socket getDelegate() {
    return socket;
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new TimeZoneFilter(socket.getOutputStream());
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return socket.getInputStream();
  }

  @Override
  public void bind(SocketAddress address) throws IOException {
    socket.bind(address);
  }

  @Override
  public void connect(SocketAddress address, int timeoutMillis) throws IOException {
    socket.connect(address, timeoutMillis);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  @Override
  public boolean isClosed() {
    return socket.isClosed();
  }

  @Override
  public boolean isConnected() {
    return socket.isConnected();
  }

  @Override
  public int getSoTimeout() throws SocketException {
    return socket.getSoTimeout();
  }

  @Override
  public void setSoTimeout(int millis) throws SocketException {
    socket.setSoTimeout(millis);
  }

  @Override
  public boolean getTcpNoDelay() throws SocketException {
    return socket.getTcpNoDelay();
  }

  @Override
  public void setTcpNoDelay(boolean isEnabled) throws SocketException {
    socket.setTcpNoDelay(isEnabled);
  }

  @Override
  public boolean getKeepAlive() throws SocketException {
    return socket.getKeepAlive();
  }

  @Override
  public void setKeepAlive(boolean isEnabled) throws SocketException {
    socket.setKeepAlive(isEnabled);
  }

  @Override
  public int getSendBufferSize() throws SocketException {
    return socket.getSendBufferSize();
  }

  @Override
  public void setSendBufferSize(int byteCount) throws SocketException {
    socket.setSendBufferSize(byteCount);
  }

  @Override
  public int getReceiveBufferSize() throws SocketException {
    return socket.getReceiveBufferSize();
  }

  @Override
  public void setReceiveBufferSize(int byteCount) throws SocketException {
    socket.setReceiveBufferSize(byteCount);
  }
}
