package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortReservationTest {
  @Test
  void givesDistinctPortsBelowTheEphemeralRange() {
    try (var first = PortReservation.reserve(2000);
        var second = PortReservation.reserve(2000)) {
      assertThat(Stream.concat(first.getPorts().stream(), second.getPorts().stream()))
          .hasSize(4000)
          .doesNotHaveDuplicates()
          .allMatch(port -> port < 16_384);
    }
  }
}
