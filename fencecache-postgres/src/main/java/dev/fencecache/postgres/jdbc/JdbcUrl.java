package dev.fencecache.postgres.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;
import org.postgresql.util.PGPropertyUtil;

/** The address and credentials of one PostgreSQL instance. Its string form has no credentials. */
public final class JdbcUrl {
  /** Starts the {@code application_name} of the origins' sessions, and of no command's. */
  public static final String ORIGIN_NAME = "fencecache-origin";

  private static final String DEFAULT_NAME = "fencecache";
  private static final int CONNECT_TIMEOUT_SECONDS = 2;
  private static final List<Logger> PARSER_LOGGERS =
      List.of(
          Logger.getLogger(Driver.class.getName()),
          Logger.getLogger(PGPropertyUtil.class.getName()));

  /**
   * Matches credentials before the parameters, and a password after a wrong separator. It would be
   * part of a name or setting, which errors repeat.
   */
  private static final Pattern MISPLACED_PASSWORD =
      Pattern.compile("(?is)^[^?]*(@|password=)|\\?.*[^&\\w]password=");

  /**
   * The driver's other parameters change timeouts, the server's selection or how statements run.
   */
  private static final Pattern ALLOWED_PARAMETER =
      Pattern.compile(
          """
          PG(HOST|PORT|DBNAME) | localSocketAddress | socketFactory.* | user | password
          | (ssl|gss|jaas|kerberos|sspi|scram|pem|authentication).* | useSpnego | channelBinding | requireAuth
          | ApplicationName | currentSchema | options | prepareThreshold | logServerErrorDetail
          """,
          Pattern.COMMENTS);

  static {
    // The driver logs a malformed URL or its parts, password included.
    PARSER_LOGGERS.forEach(logger -> logger.setLevel(Level.OFF));
  }

  private final String url;
  private final String host;
  private final int port;
  private final String databaseName;

  /** Throws {@link IllegalArgumentException} unless {@code url} names exactly one instance. */
  public JdbcUrl(String url) {
    Properties properties = Driver.parseURL(url, null);
    if (properties == null || MISPLACED_PASSWORD.matcher(url).find()) {
      throw new IllegalArgumentException(
          "a PostgreSQL URL must have the form"
              + " jdbc:postgresql://HOST:PORT/DATABASE?user=USER&password=PASSWORD");
    }
    this.url = url;
    this.host = Objects.requireNonNull(PGProperty.PG_HOST.getOrDefault(properties));
    if (host.contains(",")) {
      throw new IllegalArgumentException(
          "a PostgreSQL URL must name one instance, not hosts=" + host);
    }
    this.port = PGProperty.PG_PORT.getIntNoCheck(properties);
    this.databaseName = String.valueOf(PGProperty.PG_DBNAME.getOrDefault(properties));
  }

  /**
   * Opens a connection in auto-commit mode. Without a password in the URL, it uses {@code
   * PGPASSWORD} or the password file.
   *
   * @param socketTimeout the longest wait for a reply; zero for no limit
   */
  public Connection openConnection(Duration socketTimeout) throws SQLException {
    return openConnection(readAllowedParameters(), socketTimeout);
  }

  /** Like {@link #openConnection}, with {@link #ORIGIN_NAME} before the URL's own name. */
  Connection openOriginConnection(Duration socketTimeout) throws SQLException {
    Properties properties = readAllowedParameters();
    String name = PGProperty.APPLICATION_NAME.getOrDefault(properties);
    PGProperty.APPLICATION_NAME.set(
        properties, DEFAULT_NAME.equals(name) ? ORIGIN_NAME : ORIGIN_NAME + " " + name);
    return openConnection(properties, socketTimeout);
  }

  private static Connection openConnection(Properties properties, Duration socketTimeout)
      throws SQLException {
    boolean hasPrepareThreshold =
        properties.putIfAbsent(PGProperty.PREPARE_THRESHOLD.getName(), "0") != null;
    // With a negative threshold, the driver waits for the server between a transaction's
    // statements.
    PGProperty.PREPARE_THRESHOLD.set(
        properties, Math.abs(PGProperty.PREPARE_THRESHOLD.getInt(properties)));
    PGProperty.CONNECT_TIMEOUT.set(properties, CONNECT_TIMEOUT_SECONDS);
    PGProperty.SOCKET_TIMEOUT.set(properties, (int) socketTimeout.toSeconds());
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    // The detail of a constraint violation shows the whole row, uncached columns included.
    properties.putIfAbsent(PGProperty.LOG_SERVER_ERROR_DETAIL.getName(), "false");
    DriverSocketFactory.registerFactory(properties);
    Connection connection =
        Objects.requireNonNull(new Driver().connect("jdbc:postgresql://", properties));
    if (!hasPrepareThreshold) {
      enableNamedStatementsUnlessPooled(connection);
    }
    return connection;
  }

  /** Reads the password file and the service file again, so that a password can be rotated. */
  private Properties readAllowedParameters() throws SQLException {
    var defaults = new Properties();
    PGProperty.APPLICATION_NAME.set(defaults, DEFAULT_NAME);
    PGProperty.PASSWORD.set(defaults, System.getenv("PGPASSWORD"));
    Properties properties = Driver.parseURL(url, defaults);
    if (properties == null) {
      throw new SQLException("the service file no longer defines instance=" + this, "08001");
    }
    for (PGProperty property : PGProperty.values()) {
      if (!ALLOWED_PARAMETER.matcher(property.getName()).matches()) {
        properties.remove(property.getName());
      }
    }
    return properties;
  }

  /**
   * Behind a transaction pooler, a statement's name can denote another connection's statement. A
   * pooler announces a process id of its own. Closes {@code connection} after a failure.
   */
  private static void enableNamedStatementsUnlessPooled(Connection connection) throws SQLException {
    try {
      PGConnection driverConnection = connection.unwrap(PGConnection.class);
      Row server =
          Sql.queryRow(connection, Sql.wrapInTransaction("SELECT pg_backend_pid() AS pid"));
      if (server.getLong("pid") == driverConnection.getBackendPID()) {
        driverConnection.setPrepareThreshold(1);
      }
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  public String getHost() {
    return host;
  }

  public int getPort() {
    return port;
  }

  @Override
  public String toString() {
    return host + ":" + port + "/" + databaseName;
  }
}
