package dev.fencecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Topology;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedHostTest {
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

  @Test
  void hasCapacityToStartOnlyAFewNodesOfAHostThatIsNotCrowded() {
    assertThat(SharedHost.hasCapacityToStart(createConfig(PROCESSOR_COUNT), 1)).isTrue();
    assertThat(
            SharedHost.hasCapacityToStart(createConfig(PROCESSOR_COUNT), 2 + PROCESSOR_COUNT / 8))
        .isFalse();
    assertThat(SharedHost.hasCapacityToStart(createConfig(PROCESSOR_COUNT + 1), 1)).isFalse();
  }

  private static ClusterConfig createConfig(int cacheCount) {
    var ports = Stream.iterate(10_000, port -> port + 1).iterator();
    return ClusterConfig.builder()
        .members(new Topology(3, 0, 1, cacheCount, 0).createLoopbackMembers(ports))
        .build();
  }
}
