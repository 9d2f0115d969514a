package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListingChunkSizeTest {
  private final ListingChunkSize chunkSize = new ListingChunkSize();

  @Test
  void shrinksAfterEitherTimeoutButNotAfterOtherFailure() {
    chunkSize.recordFailure(new SQLException("lock timeout", "55P03"));
    assertThat(chunkSize.getRowCount()).isEqualTo(1000);
    chunkSize.recordFailure(new SQLException("statement timeout", "57014"));
    assertThat(chunkSize.getRowCount()).isEqualTo(125);
    chunkSize.recordFailure(new SQLTimeoutException("no answer", "08006"));
    assertThat(chunkSize.getRowCount()).isEqualTo(15);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 32000", "0, 20, 10000", "500, 20, 1000", "0, 20000, 100", "0, 5000000, 1"})
  void settlesAtSizeThatCostOfStepAllows(
      long fixedMillis, long microsPerRow, int expectedRowCount) {
    for (int index = 0; index < 20; index++) {
      chunkSize.recordSuccess(
          Duration.ofMillis(fixedMillis).toNanos() + 1000 * microsPerRow * chunkSize.getRowCount());
    }

    assertThat(chunkSize.getRowCount()).isEqualTo(expectedRowCount);
  }
}
