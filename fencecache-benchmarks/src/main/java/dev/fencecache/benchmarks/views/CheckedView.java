package dev.fencecache.benchmarks.views;

import dev.fencecache.benchmarks.harness.InFlightWindow;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.postgres.local.LocalServer;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One view of the catalog, with the checksum of what the SQL join returns for each of its keys. */
final class CheckedView {
  private final String keyPrefix;
  private final String query;
  private final long[] checksums;

  /**
   * Takes the checksums of the present rows.
   *
   * @param query returns the value of the id that is its parameter
   */
  CheckedView(LocalServer server, String keyPrefix, String query, int keyCount)
      throws SQLException {
    this.keyPrefix = keyPrefix;
    this.query = query;
    checksums = new long[keyCount];
    String sql =
        "SELECT (%s) FROM generate_series(0, %d) key_id"
            .formatted(query.replace("?", "key_id"), keyCount - 1);
    try (Connection connection = server.openConnection();
        PreparedStatement statement = connection.prepareStatement(sql)) {
      connection.setAutoCommit(false);
      statement.setFetchSize(1000);
      ResultSet rows = statement.executeQuery();
      for (int id = 0; rows.next(); id++) {
        checksums[id] = computeChecksum(ByteBuffer.wrap(rows.getBytes(1)));
      }
    }
  }

  String getQuery() {
    return query;
  }

  int getKeyCount() {
    return checksums.length;
  }

  String formatKey(int id) {
    return keyPrefix + id;
  }

  void checkValue(int id, @Nullable ByteBuffer value) {
    if (value == null || computeChecksum(value) != checksums[id]) {
      throw new IllegalStateException(
          "the value of key=" + formatKey(id) + " differs from the SQL join's");
    }
  }

  /** Reads and checks the ids from {@code startId} up to {@code endId}. */
  void readRange(FenceCacheClient client, int startId, int endId) {
    var window = new InFlightWindow(64);
    for (int next = startId; next < endId; next++) {
      int id = next;
      window.waitForCapacity();
      window.addCall(
          client.getAsync(formatKey(id)), result -> checkValue(id, result.getValueBuffer()));
    }
    window.waitUntilEmpty();
  }

  private static long computeChecksum(ByteBuffer value) {
    var checksum = new CRC32C();
    checksum.update(value);
    return checksum.getValue();
  }
}
