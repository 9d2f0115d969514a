package dev.fencecache.workload.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.transport.PortReservation;
import dev.fencecache.workload.log.RunClock;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

class PostgresNodeIT {
  @Test
  void takesNoLossBoundFromCheckpointAfterPromotion() throws Exception {
    try (var ports = PortReservation.reserve(2);
        var primary =
            LocalServer.createPrimary(
                ProcessBuilder::start, ports.getPorts().get(0), List.of("autovacuum = off"))) {
      primary.start();
      try (LocalServer standby = primary.createStandby(ports.getPorts().get(1))) {
        primary.crash();
        var clock = new RunClock(System.nanoTime());
        standby.start();
        // A checkpoint's time has whole seconds.
        clock.sleepUntil(2_000_000);

        try (Connection connection = standby.openConnection()) {
          long lossStartMicros =
              PostgresNode.promoteServer(connection, clock, () -> standby.runSql("CHECKPOINT"));

          assertThat(lossStartMicros).isNegative();
        }
      }
    }
  }
}
