package dev.fencecache.workload.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.local.LocalServer;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LocalServerIT {
  /** On three CPUs, two samplers that wait for the server's lock occupy the whole pool. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void crashesWhileEveryThreadOfTheCommonPoolIsBlocked() throws Exception {
    try (var group = new ServerGroup(0)) {
      LocalServer server = group.startPrimary(0);
      int threadCount = ForkJoinPool.getCommonPoolParallelism();
      var blockedThreads = new CountDownLatch(threadCount);
      var release = new Semaphore(0);
      try {
        for (int index = 0; index < threadCount; index++) {
          ForkJoinPool.commonPool()
              .execute(
                  () -> {
                    blockedThreads.countDown();
                    release.acquireUninterruptibly();
                  });
        }
        blockedThreads.await();

        server.crash();

        assertThat(server.listProcesses()).isEmpty();
      } finally {
        release.release(threadCount);
      }
    }
  }
}
