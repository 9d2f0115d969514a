package dev.fencecache.postgres.jdbc;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import org.postgresql.Driver;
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

  private final Properties properties;

  public DriverSocketFactory(Properties driverProperties) {
    properties = new Properties(driverProperties);
    PGProperty.SSL_FACTORY.set(properties, properties.getProperty(TLS_FACTORY_PROPERTY));
  }

  /** Connects with this factory, which wraps the {@code sslfactory} of {@code url}. */
  static Connection openConnection(String url, Properties defaults) throws SQLException {
    String className = DriverSocketFactory.class.getName();
    var properties = new Properties(defaults);
    properties.setProperty(
        TLS_FACTORY_PROPERTY,
        PGProperty.SSL_FACTORY.getOrDefault(
            Objects.requireNonNull(Driver.parseURL(url, defaults))));
    PGProperty.SOCKET_FACTORY.set(properties, className);
    // Only a later parameter overrides one of the URL.
    String parameter = (url.contains("?") ? "&" : "?") + "sslfactory=" + className;
    return Objects.requireNonNull(new Driver().connect(url + parameter, properties));
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public OutputStream getOutputStream() throws IOException {
        return new TimeZoneFilter(super.getOutputStream());
      }
    };
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    try {
      factory = SocketFactoryFactory.getSslSocketFactory(properties);
    } catch (PSQLException e) {
      throw new IOException(e.getMessage(), e);
    }
    return new FilteredTlsSocket(
        (SSLSocket) super.createSocket(socket, host, port, autoClose), factory);
  }
}
