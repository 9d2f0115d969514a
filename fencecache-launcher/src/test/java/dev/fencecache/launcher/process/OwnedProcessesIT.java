package dev.fencecache.launcher.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnedProcessesIT {
  /** Starts and pauses a child, prints its pid, and waits to be killed. */
  static final class Owner {
    private Owner() {}

    public static void main(String[] arguments) {
      Process child = OwnedProcesses.start(new ProcessBuilder("sleep", "120"));
      Signals.pauseProcess(child.toHandle());
      System.out.println(child.pid());
      Polling.sleep(Duration.ofMinutes(2));
    }
  }

  @Test
  void killsAPausedChildAfterItsOwnerIsKilled() throws IOException {
    Process owner = JavaCommand.create(List.of(), Owner.class, List.of()).start();
    ProcessHandle child =
        ProcessHandle.of(Long.parseLong(owner.inputReader(UTF_8).readLine())).orElseThrow();

    owner.destroyForcibly();

    assertThat(Polling.waitUntil(Duration.ofSeconds(30), () -> child.info().command().isEmpty()))
        .isTrue();
  }
}
