package dev.fencecache.workload.postgres;

import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.Session;
import dev.fencecache.postgres.jdbc.Sql;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Times an update of the table {@code cached}, and the two reads that follow it in its session. */
record OwnWriteBenchmark(Connection connection, FenceCacheClient client, int rowCount) {
  // Exceeds the minimum interval between probes, as the edits of one user do.
  private static final Duration PAUSE = Duration.ofMillis(3);
  private static final String UNWRITTEN_KEY = "cached:1";

  /** Prints the medians of one run. */
  void printLatencies(Duration duration, PrintWriter output) throws SQLException {
    Session session = client.openSession();
    var writeNanos = new ArrayList<Long>();
    var writtenReadNanos = new ArrayList<Long>();
    var unwrittenReadNanos = new ArrayList<Long>();
    for (long runStartNanos = System.nanoTime();
        System.nanoTime() - runStartNanos < duration.toNanos(); ) {
      long id = ThreadLocalRandom.current().nextLong(rowCount - 1) + 2;
      LockSupport.parkNanos(PAUSE.toNanos());
      long startNanos = System.nanoTime();
      Sql.runStatements(connection, "UPDATE cached SET price = ? WHERE id = ?", startNanos, id);
      long writtenAtNanos = System.nanoTime();
      session.recordDatabaseCommit();
      String value = session.get("cached:" + id).decode(Codec.UTF_8);
      long readAtNanos = System.nanoTime();
      session.get(UNWRITTEN_KEY);
      unwrittenReadNanos.add(System.nanoTime() - readAtNanos);
      writtenReadNanos.add(readAtNanos - writtenAtNanos);
      writeNanos.add(writtenAtNanos - startNanos);
      if (value == null || !value.contains(Long.toString(startNanos))) {
        throw new IllegalStateException(
            "id=" + id + " has value=" + value + " after price=" + startNanos);
      }
    }
    output
        .printf(
            Locale.ROOT,
            "write_ms=%.3f written_read_ms=%.3f ratio=%.1f unwritten_read_ms=%.3f%n",
            findMedianMillis(writeNanos),
            findMedianMillis(writtenReadNanos),
            findMedianMillis(writtenReadNanos) / findMedianMillis(writeNanos),
            findMedianMillis(unwrittenReadNanos))
        .flush();
  }

  private static double findMedianMillis(List<Long> nanos) {
    return nanos.stream().sorted().toList().get(nanos.size() / 2) / 1e6;
  }
}
