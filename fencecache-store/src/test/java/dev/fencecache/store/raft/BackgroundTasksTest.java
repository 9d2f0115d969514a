package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BackgroundTasksTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void closeEndsTaskThatSwallowsFirstInterrupt() {
    var remainingInterrupts = new CountDownLatch(2);
    var tasks = new BackgroundTasks(error -> {});
    tasks.startTask(
        () -> {
          while (remainingInterrupts.getCount() > 0) {
            try {
              remainingInterrupts.await();
            } catch (InterruptedException e) {
              remainingInterrupts.countDown();
            }
          }
        });

    tasks.close();

    assertThat(remainingInterrupts.getCount()).isZero();
  }
}
