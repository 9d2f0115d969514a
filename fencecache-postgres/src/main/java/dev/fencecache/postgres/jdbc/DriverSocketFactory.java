package dev.fencecache.postgres.jdbc;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import org.postgresql.PGProperty;
import org.postgresql.core.SocketFactoryFactory;
import org.postgresql.ssl.WrappedFactory;
import org.postgresql.util.PSQLException;

/**
 * Creates the driver's TCP and TLS sockets, each with a {@link TimeZoneFilter}. The driver
 * instantiates it by name for each connection, and calls only the methods that it overrides.
 */
public final class DriverSocketFactory extends WrappedFactory {
  private static final String TLS_FACTORY_PROPERTY = "fencecache.sslfactory";
  private static final String SOCKET_FACTORY_PROPERTY = "fencecache.socketFactory";

  private final Properties properties;

  public DriverSocketFactory(Properties driverProperties) {
    properties = (Properties) driverProperties.clone();
    PGProperty.SSL_FACTORY.set(properties, properties.getProperty(TLS_FACTORY_PROPERTY));
    PGProperty.SOCKET_FACTORY.set(properties, properties.getProperty(SOCKET_FACTORY_PROPERTY));
  }

  /**
   * Makes a connection with {@code properties} use this factory, which wraps its {@code sslfactory}
   * and {@code socketFactory}.
   */
  static void registerFactory(Properties properties) {
    String className = DriverSocketFactory.class.getName();
    properties.setProperty(TLS_FACTORY_PROPERTY, PGProperty.SSL_FACTORY.getOrDefault(properties));
    PGProperty.SSL_FACTORY.set(properties, className);
    Object socketFactory = properties.put(PGProperty.SOCKET_FACTORY.getName(), className);
    if (socketFactory != null) {
      properties.put(SOCKET_FACTORY_PROPERTY, socketFactory);
    }
  }

  @Override
  public Socket createSocket() throws IOException {
    if (PGProperty.SOCKET_FACTORY.isPresent(properties)) {
      try {
        return new FilteredSocket(SocketFactoryFactory.getSocketFactory(properties).createSocket());
      } catch (PSQLException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
    Socket socket =
        new Socket() {
          @Override
          public OutputStream getOutputStream() throws IOException {
            return new TimeZoneFilter(super.getOutputStream());
          }
        };
    // Closing discards unsent statements. Otherwise a TLS socket would wait for a blocked writer.
    socket.setSoLinger(true, 0);
    return socket;
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    try {
      factory = SocketFactoryFactory.getSslSocketFactory(properties);
    } catch (PSQLException e) {
      throw new IOException(e.getMessage(), e);
    }
    Socket transport = socket instanceof FilteredSocket filtered ? filtered.getDelegate() : socket;
    return new FilteredTlsSocket(
        (SSLSocket) super.createSocket(transport, host, port, autoClose), factory);
  }
}
