package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.Key;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The parts of a view cost far more heap than their values. */
class ViewMemoryTest {
  private static final int PART_COUNT = 500;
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
    caller.sendCommands("GET absent", "MGET" + " view".repeat(400));
    while (client.pendingCalls.size() > 1) {
      client.pendingCalls.removeLast().run();
    }
    assertThat(caller.receiveText()).isEmpty();
    assertThat(gateway.getBufferedBytes()).isBetween(2e6, 3e6);

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines("$-1", "*400") + VIEW_REPLY.repeat(400));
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
    assertThat(gateway.getBufferedBytes()).isBetween(PART_COUNT * 15.0, PART_COUNT * 30.0);

    caller.setWritable(true);

    assertThat(caller.receiveText()).endsWith(VIEW_REPLY);
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void answersTransactionWhosePartObjectsWouldExceedBufferLimit() {
    caller.exchange("MULTI\r\n" + "GET view\r\n".repeat(300));
    caller.sendCommands("EXEC");
    // All roots arrive before any part.
    for (int count = 0; count < 300; count++) {
      client.pendingCalls.removeFirst().run();
    }
    assertThat(caller.receiveText()).isEmpty();
    assertThat(gateway.getBufferedBytes()).isLessThan(5e6);

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines("*300") + VIEW_REPLY.repeat(300));
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void readsElementAgainIfPackedPartIsOlderThanEarlierElement() {
    client.putTemplate("pair", "part0", "part1");
    client.putTemplate("single", "part1");
    caller.sendCommands("MULTI", "GET single", "GET pair", "EXEC");
    // The last element's root is sent first.
    Runnable firstElementRead = client.pendingCalls.removeLast();
    client.completeCallsInOrder();
    client.putRow("part1", "2");

    firstElementRead.run();
    client.resume();

    assertThat(caller.receiveText()).endsWith(joinLines("*2", "$3", "[2]", "$5", "[1,2]"));
  }

  @Test
  void readsSlowPartsConcurrentlyWithinSpareMemory() {
    startViewsWithOneSlowPart(100);

    // The connection's own limit admits 14 views.
    assertThat(client.pendingCalls).hasSizeGreaterThan(20);
    assertThat(gateway.getBufferedBytes())
        .isLessThan(EmbeddedGateway.LIMITS.maxBufferedBytes() * 0.3);
  }

  @Test
  void countsWaitBehindFailedViewInTimeout() {
    startViewsWithOneSlowPart(100);
    client.errorForKey = _ -> new UnavailableException("exceeded timeout_ms=3000");

    assertThat(completeCallsAfter(Duration.ofSeconds(1))).containsOnly(Duration.ofSeconds(2));
    assertThat(completeCallsAfter(Duration.ofSeconds(2))).containsOnly(Duration.ofMillis(100));
  }

  @Test
  void keepsDefaultTimeoutAfterWaitBehindSlowView() {
    startViewsWithOneSlowPart(100);

    assertThat(completeCallsAfter(Duration.ofSeconds(2))).containsOnly(Duration.ZERO);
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

  /** Pipelines views, and leaves only reads of the one part that the near cache lacks pending. */
  private void startViewsWithOneSlowPart(int viewCount) {
    partKeys.stream().skip(1).forEach(key -> client.nearCacheKeys.add(Key.of(key)));
    caller.channel().freezeTime();
    client.unpausedKeys.add(Key.of("view"));
    assertThat(caller.exchange("GET view\r\n".repeat(viewCount))).isEmpty();
  }

  /**
   * Completes the pending calls, and returns the timeouts of the reads that are sent as a result.
   */
  private List<Duration> completeCallsAfter(Duration delay) {
    caller.channel().advanceTimeBy(delay.toNanos(), TimeUnit.NANOSECONDS);
    client.requirements.clear();
    for (int count = client.pendingCalls.size(); count > 0; count--) {
      client.pendingCalls.removeFirst().run();
    }
    return client.requirements.stream()
        .map(ReadRequirement::timeoutNanos)
        .map(Duration::ofNanos)
        .toList();
  }
}
