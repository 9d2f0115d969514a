package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The parts of a view cost far more heap than their values. */
class ViewMemoryTest {
  private static final int PART_COUNT = 500;
  private static final int MIN_VIEW_BYTES = PART_COUNT * 250;
  private static final String VIEW_REPLY =
      joinLines("$" + (2 * PART_COUNT + 1), "[" + "1,".repeat(PART_COUNT - 1) + "1]");

  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final Caller caller = gateway.openResp(RedisWriteMode.COMMIT);
  private final List<String> partKeys =
      IntStream.range(0, PART_COUNT).mapToObj(index -> "part" + index).toList();

  @BeforeEach
  void createView() {
    partKeys.forEach(key -> client.putRow(key, "1"));
    client.putTemplate("view", partKeys.toArray(String[]::new));
    caller.sendCommands("GET absent");
    client.paused = true;
  }

  @Test
  void discardsPartsOfReplyThatWaitsForCaller() {
    var keyReferences = new ArrayList<WeakReference<Key>>();
    client.errorForKey =
        key -> {
          if (key.toString().equals("part0")) {
            keyReferences.add(new WeakReference<>(key));
          }
          return null;
        };
    caller.sendCommands("MGET view view");
    caller.setWritable(false);
    client.resume();
    client.lastReadCallback = null;
    System.gc();

    // The client's session floors hold the first instance of the key.
    assertThat(keyReferences.get(1).refersTo(null)).isTrue();
    assertThat(caller.receiveText()).isEmpty();
    assertThat(gateway.getBufferedBytes()).isLessThan(10_000);
    caller.setWritable(true);
    assertThat(caller.receiveText()).isEqualTo(joinLines("*2") + VIEW_REPLY.repeat(2));
  }

  @Test
  void countsAndBoundsPartsThatWaitBehindSlowCommand() {
    partKeys.forEach(key -> client.nearCacheKeys.add(Key.of(key)));
    caller.sendCommands("GET absent", "MGET" + " view".repeat(100));
    while (client.pendingCalls.size() > 1) {
      client.pendingCalls.removeLast().run();
    }
    assertThat(caller.receiveText()).isEmpty();
    assertThat(gateway.getBufferedBytes()).isBetween(2e6, 3e6);

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines("$-1", "*100") + VIEW_REPLY.repeat(100));
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void countsAndBoundsPartsThatWaitForReads() {
    caller.sendCommands("MGET" + " view".repeat(100));
    for (int count = 0; count < 100; count++) {
      client.pendingCalls.removeFirst().run();
    }
    assertThat(caller.receiveText()).isEmpty();
    assertThat(gateway.getBufferedBytes()).isBetween(2e6, 3e6);

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines("*100") + VIEW_REPLY.repeat(100));
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void readsEachKeyOfLongPipelineOnceWhateverTheOrderOfAnswers() {
    client.requirements.clear();
    caller.exchange("GET view\r\n".repeat(40));
    var replies = new StringBuilder();
    while (!client.pendingCalls.isEmpty()) {
      client.pendingCalls.removeLast().run();
      replies.append(caller.receiveText());
    }

    assertThat(replies.toString()).isEqualTo(VIEW_REPLY.repeat(40));
    assertThat(client.requirements).hasSize(40 * (1 + PART_COUNT));
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void countsPartsOfTransactionUntilItsReply() {
    caller.sendCommands("MULTI", "GET view", "EXEC");
    caller.setWritable(false);
    client.resume();
    caller.receiveText();
    assertThat(gateway.getBufferedBytes()).isGreaterThan(MIN_VIEW_BYTES);

    caller.setWritable(true);

    assertThat(caller.receiveText()).endsWith(VIEW_REPLY);
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void readsViewAgainIfOldestPartExpiresAfterPartsAreDiscarded() {
    client.putTemplate("pair", "part0", "part1");
    caller.sendCommands("GET pair");
    client.pendingCalls.removeFirst().run();
    client.pendingCalls.removeFirst().run();
    caller.setWritable(false);
    client.putRow("part0", "2");
    client.putRow("part1", "2");
    client.resume();
    client.stalenessFloor = client.position;

    caller.setWritable(true);

    assertThat(caller.receiveText()).isEqualTo(joinLines("$5", "[2,2]"));
  }
}
