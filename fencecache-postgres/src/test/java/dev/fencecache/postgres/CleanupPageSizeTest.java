package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CleanupPageSizeTest {
  private final CleanupPageSize pageSize = new CleanupPageSize();

  @ParameterizedTest
  @CsvSource({"1, 160000", "20, 50000", "1000, 10000"})
  void reachesRowCountThatTakesOneSecond(long rowMicros, int expectedRowCount) {
    runFullPages(1);

    runFullPages(rowMicros);

    assertThat(pageSize.getRowCount()).isEqualTo(expectedRowCount);
  }

  @Test
  void keepsRowCountAfterFastPageThatWasNotFull() {
    pageSize.recordSuccess(/* durationNanos= */ 1000, /* hasMore= */ false);

    assertThat(pageSize.getRowCount()).isEqualTo(CleanupPageSize.MIN_ROW_COUNT);
  }

  @Test
  void returnsToMinimumAfterFailure() {
    runFullPages(1);

    pageSize.recordFailure();

    assertThat(pageSize.getRowCount()).isEqualTo(CleanupPageSize.MIN_ROW_COUNT);
  }

  private void runFullPages(long rowMicros) {
    for (int index = 0; index < 5; index++) {
      pageSize.recordSuccess(1000 * rowMicros * pageSize.getRowCount(), /* hasMore= */ true);
    }
  }
}
