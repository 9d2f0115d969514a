package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.ViewTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** The versions that reads give the keys of a listing that is behind. */
class ListingBypassIT extends ListingFixture {
  private static final String KEY = "listing:8:1:1";

  @Test
  void raisesVersionOfUnwrittenListWithoutKeepingSummary() throws SQLException {
    installViews(LISTING_VIEW);
    TestOrigin origin = startOriginWithFrequentCleanup();
    awaitListings(origin);
    var versions = new ArrayList<Long>();
    Runnable readVersion =
        () -> versions.add(ViewTemplate.unmarkVersion(origin.read(KEY).version()));
    readVersion.run();
    Connection stall = stallRebuild(origin);

    readVersion.run();
    readVersion.run();
    awaitCleanup(origin);
    readVersion.run();
    stall.commit();
    awaitListings(origin);
    readVersion.run();
    awaitCleanup(origin);

    assertThat(countRows("write_summary")).as("summaries after reads").isZero();
    assertThat(ViewTemplate.unmarkVersion(origin.read(KEY).version()))
        .isEqualTo(versions.getLast());
    insertProducts(6, 6, 8);
    awaitListings(origin);
    readVersion.run();
    stallRebuild(origin);
    readVersion.run();
    readVersion.run();
    assertThat(versions).isSorted().doesNotHaveDuplicates();
  }

  private Connection stallRebuild(TestOrigin origin) throws SQLException {
    Connection stall = beginTransaction("SELECT FROM fencecache.listing FOR KEY SHARE");
    runSql("VACUUM FULL offer");
    origin.probe();
    return stall;
  }

  private void awaitCleanup(TestOrigin origin) {
    TestOrigin.waitUntil(() -> origin.canProbe() && countRows("outbox") == 0);
  }

  private long countRows(String table) {
    return queryLong(
        connection, "SELECT count(*) FROM fencecache.%s WHERE key = '%s'".formatted(table, KEY));
  }
}
