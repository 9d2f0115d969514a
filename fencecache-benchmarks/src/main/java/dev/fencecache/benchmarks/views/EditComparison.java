package dev.fencecache.benchmarks.views;

import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.local.Pgbench;
import java.util.List;

/**
 * Compares the rate of two-row transactions on the tables of the views with that on equal tables.
 */
record EditComparison(CatalogSchema schema, LocalServer server, AlternatingRuns runs) {
  /** Holds the tables without triggers. */
  static final String PLAIN_SCHEMA = "plain";

  /** An edit of the rank also invalidates the listing, whose key many writers share. */
  void compareEdits() {
    for (String assignment : List.of("title = md5(title)", "rank = rank + 1")) {
      for (int connectionCount : List.of(8, 32)) {
        runs.compareRates(
            "edits/s of %s and price, %d connections"
                .formatted(assignment.replaceFirst(" .*", ""), connectionCount),
            () -> measureRate(PLAIN_SCHEMA, assignment, connectionCount),
            () -> measureRate("public", assignment, connectionCount));
      }
    }
  }

  private double measureRate(String schemaName, String assignment, int connectionCount) {
    String script =
        """
        \\set id random(0, %3$d - 1)
        \\set variant_id :id * %4$d
        BEGIN;
        UPDATE %1$s.product SET %2$s WHERE id = :id;
        UPDATE %1$s.variant SET price = price + 1 WHERE id = :variant_id;
        COMMIT;
        """
            .formatted(
                schemaName, assignment, schema.productCount(), CatalogSchema.VARIANTS_PER_PRODUCT);
    return Pgbench.measureRate(server, script, connectionCount, runs.runDuration());
  }
}
