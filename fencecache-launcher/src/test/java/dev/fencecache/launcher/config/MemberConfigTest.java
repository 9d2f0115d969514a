package dev.fencecache.launcher.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberConfigTest {
  @ParameterizedTest
  @CsvSource({"0.0.0.0, b, 0.0.0.0", "10.0.0.1, a, 10.0.0.1", "10.0.0.1, b,"})
  void inheritsOnlyABindHostThatAppliesToTheNewHost(
      String bindHost, String newHost, String expectedBindHost) {
    var previous =
        new MemberConfig("cache-1", Role.CACHE, "a", bindHost, null, 1, 2, false, null, null);
    MemberConfig moved =
        MemberConfig.create("cache-1", Role.CACHE, newHost, List.of(3, 4).iterator());

    assertThat(moved.inheritBindHost(previous).bindHost()).isEqualTo(expectedBindHost);
  }
}
