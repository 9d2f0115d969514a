package dev.fencecache.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.failover.ExclusionSnapshot;
import dev.fencecache.postgres.failover.FailoverState;
import dev.fencecache.postgres.failover.Watermark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverStateFileTest {
  @TempDir Path directory;

  @Test
  void loadsSavedState() {
    var state =
        new FailoverState(
            Map.of(
                "primary-1@db:5432/shop",
                new ExclusionSnapshot(Long.MAX_VALUE, 2, Map.of("replica-1", 3L))),
            "20.5",
            2,
            Set.of("10.5"),
            new Watermark(7, 8, List.of(5L)),
            Watermark.NONE,
            Map.of("primary-1@db:5432/shop", "{\"standbys\": []}"));
    var file = new FailoverStateFile(directory);

    file.saveState(state);
    file.getLastWrite().join();

    assertThat(new FailoverStateFile(directory).getState()).isEqualTo(state);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{", "{}", "null"})
  void ignoresDamagedFile(String contents) throws IOException {
    Files.writeString(directory.resolve("postgres-failover.json"), contents);

    assertThat(new FailoverStateFile(directory).getState()).isEqualTo(FailoverState.EMPTY);
  }
}
