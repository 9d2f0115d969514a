package dev.fencecache.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.workload.traffic.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpSenderTest {
  private final List<Runnable> tasks = new ArrayList<>();
  private final List<Request> sent = new ArrayList<>();
  private final CatchUpSender sender = new CatchUpSender(tasks::add, sent::add);

  @Test
  void takesOnlyOverdueReads() {
    assertThat(sender.offerRequest(createRead(0), 1999)).isFalse();
    assertThat(sender.offerRequest(new Request.Commit(0, 0, 0, List.of(), false), 5000)).isFalse();
    assertThat(sender.offerRequest(createRead(0), 2000)).isTrue();

    sender.sendRemainingRequests();
    sender.sendRemainingRequests();

    assertThat(sent).hasSize(1);
    assertThat(tasks).isEmpty();
  }

  @Test
  void sendsEachTakenReadOnceAndTakesNoneWhileBusy() {
    var taken = new ArrayList<Request>();
    for (int index = 0; index < 300; index++) {
      Request read = createRead(index);
      if (sender.offerRequest(read, 5000)) {
        taken.add(read);
      }
    }
    sender.sendRemainingRequests();
    assertThat(sender.isBusy()).isTrue();

    tasks.forEach(Runnable::run);

    assertThat(sent).hasSize(128).isEqualTo(taken);
    assertThat(sender.isBusy()).isFalse();
  }

  private static Request createRead(long scheduledMicros) {
    return new Request.Read(0, 0, scheduledMicros, new int[] {1});
  }
}
