package dev.fencecache.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.message.OriginMessage.ExclusionRequest;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExclusionSnapshotTest {
  @ParameterizedTest
  @CsvSource({"1, 50, false", "1, 51, true", "3, 50, true", "3, 0, true"})
  void ignoresOnlyCopiedExclusionOfEarlierSystem(long systemId, long micros, boolean expected) {
    var snapshot = new ExclusionSnapshot(systemId, 7, Map.of("replica-1", micros));
    var request = new ExclusionRequest(1, "replica-1", 2, 1, 50, 9, 9);

    assertThat(snapshot.hasUnreplicatedExclusion(request)).isEqualTo(expected);
  }
}
