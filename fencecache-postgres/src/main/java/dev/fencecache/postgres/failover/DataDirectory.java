package dev.fencecache.postgres.failover;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The data directory of a server on this host. Before a promoted server accepts a write, it durably
 * deletes {@code standby.signal} and creates its timeline's history file. The directory therefore
 * shows whether a promotion has happened even while the server is down.
 */
public record DataDirectory(Path path) {
  private static final Pattern HISTORY_FILE = Pattern.compile("([0-9A-F]{8})\\.history");

  /** Returns null unless the server runs on this host and this process may read its directory. */
  public static @Nullable DataDirectory find(Connection connection) throws SQLException {
    // pg_settings has no row for a setting that the role may not read.
    Row row =
        Sql.queryRow(
            connection,
            Sql.wrapInTransaction(
                """
                SELECT pg_backend_pid() AS pid, inet_client_port() AS client_port,
                       (SELECT setting FROM pg_settings WHERE name = 'data_directory') AS path
                """));
    long backendPid = row.getLong("pid");
    Path backend = Path.of("/proc", Long.toString(backendPid));
    try {
      Path path =
          (row.isNull("path") ? backend.resolve("cwd") : Path.of(row.getString("path")))
              .toRealPath();
      // Another host can have a server with the same path. The local process is this connection's
      // backend only if its title has the connection's port.
      String title = Files.readString(backend.resolve("cmdline"), ISO_8859_1);
      String lockFile = Files.readString(path.resolve("postmaster.pid"), ISO_8859_1);
      boolean isSameServer =
          title.contains("(" + row.findString("client_port") + ")")
              && ProcessHandle.of(backendPid)
                  .flatMap(ProcessHandle::parent)
                  .filter(postmaster -> lockFile.startsWith(postmaster.pid() + "\n"))
                  .isPresent();
      return isSameServer ? new DataDirectory(path) : null;
    } catch (IOException | InvalidPathException e) {
      return null;
    }
  }

  /** Returns the highest timeline that the server knows, or 0 unless it is a standby. */
  long readStandbyTimeline() {
    // The signal file comes first: if it is recreated after a promotion, the history file exists.
    if (!Files.exists(path.resolve("standby.signal"))) {
      return 0;
    }
    try (Stream<Path> files = Files.list(path.resolve("pg_wal"))) {
      return files
          .map(file -> HISTORY_FILE.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .mapToLong(name -> Long.parseLong(name.group(1), 16))
          .max()
          .orElse(1);
    } catch (IOException | UncheckedIOException e) {
      return 0;
    }
  }
}
