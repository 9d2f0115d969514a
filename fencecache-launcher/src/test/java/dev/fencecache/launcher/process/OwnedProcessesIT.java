package dev.fencecache.launcher.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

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
  @EnabledOnOs(OS.LINUX)
  void startsAChildInItsOwnSession() throws IOException {
    System.setProperty(OwnedProcesses.SEPARATE_SESSIONS_PROPERTY, "true");
    Process child = OwnedProcesses.start(new ProcessBuilder("cat", "/proc/self/stat"));
    System.clearProperty(OwnedProcesses.SEPARATE_SESSIONS_PROPERTY);

    String sessionId = child.inputReader(UTF_8).readLine().split(" ", -1)[5];

    assertThat(sessionId).isEqualTo(String.valueOf(child.pid()));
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
