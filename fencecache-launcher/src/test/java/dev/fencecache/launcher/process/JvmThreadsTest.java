package dev.fencecache.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class JvmThreadsTest {
  @Test
  void findsThreadByTheStartOfItsName() {
    assertThat(listThreadIdsFrom("sample-worker", "other|sample-")).hasSize(1);
    assertThat(listThreadIdsFrom("second-example", "other|example")).isEmpty();
  }

  @Test
  void reportsNoCpuTimeForThreadThatHasExited() {
    assertThat(JvmThreads.readCpuNanos(Integer.MAX_VALUE)).isZero();
  }

  private static List<Integer> listThreadIdsFrom(String threadName, String namePattern) {
    return CompletableFuture.supplyAsync(
            () -> JvmThreads.listThreadIds(namePattern),
            Thread.ofPlatform().name(threadName)::start)
        .join();
  }
}
