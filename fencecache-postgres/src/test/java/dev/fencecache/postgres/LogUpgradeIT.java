package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A log whose origin of format 5 has skipped writes. */
class LogUpgradeIT extends PostgresFixture {
  private static final int SKIPPED_WRITE_COUNT = 50;
  private static final String OLD_CLEANUP_SQL =
      """
      SET fencecache.is_own_write = on;
      UPDATE fencecache.history SET checkpoint_position = (SELECT max(position) FROM fencecache.batch),
                                    slot_counts = array_fill(0, ARRAY[%d]);
      SELECT fencecache.truncate_log(1000);
      RESET fencecache.is_own_write
      """
          .formatted(Key.SLOT_COUNT);

  @Test
  void repairsSlotCountsAndCachesWithoutEndingHistory() throws IOException, SQLException {
    installOldFormat(5);
    runSql("SELECT fencecache.append_batch(0, 0)");
    for (int index = 0; index < SKIPPED_WRITE_COUNT; index++) {
      runSql("UPDATE product SET price = price + 1 WHERE id = 1");
    }
    runSql("SELECT fencecache.append_batch(0, 0)");
    runSql(OLD_CLEANUP_SQL);
    var checkpoint =
        new LogPosition(
            queryLong(connection, "SELECT id FROM fencecache.history"),
            queryLong(connection, "SELECT checkpoint_position FROM fencecache.history"));

    installTables();

    assertThatThrownBy(() -> runSql(OLD_CLEANUP_SQL)).hasMessageContaining("slot_counts");
    TestOrigin origin = startPrimaryOrigin();
    assertThat(origin.probe().historyId()).isEqualTo(checkpoint.historyId());
    assertThat(origin.listInvalidations(checkpoint)).contains("product:*", "price:*");
    assertThat(origin.readOutbox(checkpoint).records())
        .isNotEmpty()
        .allMatch(record -> record.slotSequence() > SKIPPED_WRITE_COUNT);
  }
}
