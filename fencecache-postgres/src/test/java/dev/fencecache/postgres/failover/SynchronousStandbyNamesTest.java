package dev.fencecache.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SynchronousStandbyNamesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          *                       | 1 |
          "*"                     | 1 |
          Pg1, *                  | 1 | pg1
          2 (pg1,pg2)             | 2 | pg1;pg2
          any 2(*)                | 2 |
          FIRST 3 ("a,""b)", 7)   | 3 | a,"b);7
          """)
  void parsesCountAndNames(String setting, long expectedCount, String expectedNames) {
    SynchronousStandbyNames parsed = SynchronousStandbyNames.parseSetting(setting);

    assertThat(parsed.confirmationCount()).isEqualTo(expectedCount);
    assertThat(parsed.names())
        .containsExactlyInAnyOrder(
            expectedNames == null ? new String[0] : expectedNames.split(";"));
  }
}
