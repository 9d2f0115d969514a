package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UserTimeoutHandlerTest {
  private final List<Integer> timeouts = new ArrayList<>();
  private final EmbeddedChannel channel =
      new EmbeddedChannel(new UserTimeoutHandler(timeouts::add));

  @Test
  void clearsTimeoutBeforeFirstKeepaliveProbeAndRestoresItOnFlush() {
    channel.freezeTime();
    for (int flushCount = 0; flushCount < 10; flushCount++) {
      channel.flush();
      advanceSeconds(15);
    }
    assertThat(timeouts).containsExactly(4000);

    advanceSeconds(40);
    assertThat(timeouts).containsExactly(4000, 0);

    channel.flush();
    assertThat(timeouts).containsExactly(4000, 0, 4000);
  }

  private void advanceSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }
  }
}
