package dev.fencecache.server.cache;

import static dev.fencecache.server.cache.CacheFixture.KEY;
import static dev.fencecache.server.cache.CacheFixture.SAME_SLOT_KEYS;
import static dev.fencecache.server.cache.CacheFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with "v1" cached on a peer and the relay at position 1. */
class PeerRefillTest {
  private static final Key OTHER_KEY = SAME_SLOT_KEYS.getFirst();

  private final CacheFixture fixture = new CacheFixture(2);
  private final ScriptedUpstream upstream = fixture.upstream;
  private final CacheFixture.Node peer =
      fixture.startNode(1, SETTINGS.withFenceCapacity(4)).waitUntilReady();

  @BeforeEach
  void cacheFirstVersion() {
    upstream.commitWrite(KEY, "v1");
    fixture.deliverStream();
    peer.fillWithoutLease(KEY, 1);
  }

  @Test
  void servesNoSlotUntilEveryPageOfItIsCopied() {
    String value = "x".repeat(40_000);
    SAME_SLOT_KEYS.forEach(
        key -> peer.fillWithoutLease(key, upstream.commitWrite(key, value).position()));
    CacheFixture.Node node = startNodeWhilePeerIsPaused();
    assertThat(node.sendGet(KEY, 1).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);

    assertThat(findServedSlots(node).size()).isZero();

    finishCopy(node);

    assertThat(findServedSlots(node)).isNull();
    assertThat(SAME_SLOT_KEYS).allMatch(key -> node.sendGet(key, 1).getValue().equals(value));
  }

  @Test
  void continuesNumberedDeletesOfPeerWhileRelayIsStalled() {
    peer.sendDelete(upstream.commitWrite(OTHER_KEY, "x"));
    CacheFixture.Node node = fixture.startNode(2, SETTINGS).waitUntilReady();

    node.sendDelete(upstream.commitWrite(SAME_SLOT_KEYS.getLast(), "x"));
    upstream.sendHeartbeats();
    fixture.advanceMillis(10);

    assertThat(node.sendGet(KEY, 3).getValue()).isEqualTo("v1");
    assertThat(node.sendGet(OTHER_KEY, 3).getLease().leaseFloor()).isEqualTo(2);
  }

  @Test
  void servesAtOnceAndLaterCopiesDeletesThatItMissed() {
    CacheFixture.Node node = fixture.startNode(2, SETTINGS);
    fixture.advanceMillis(100);
    SlotSet servedSlots = findServedSlots(node);
    Key firstSlotKey =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> Key.of("key:" + index))
            .filter(key -> servedSlots.contains(key.getSlot()))
            .findFirst()
            .orElseThrow();
    node.fillWithoutLease(firstSlotKey, 1);
    assertThat(node.sendGet(firstSlotKey, 1).getAnswer().validThrough()).isEqualTo(1);

    peer.sendDelete(upstream.commitWrite(firstSlotKey, "x"));
    fixture.advanceMillis(3000);

    assertThat(node.sendGet(firstSlotKey, 1).getLease().leaseFloor()).isEqualTo(2);
  }

  @Test
  void copiesTheSlotsThatPreferItFirst() {
    CacheFixture.Node node = fixture.startNode(2, SETTINGS);
    fixture.advanceMillis(100);

    assertThat(Arrays.stream(findServedSlots(node).toArray()))
        .isNotEmpty()
        .allMatch(Placement.of(fixture.membership).findOwnedSlots("cache-2")::contains);
  }

  @Test
  void rejectsEntryThatPeerHasNotInvalidatedYet() {
    CacheFixture.Node node = startNodeWhilePeerIsPaused();
    node.sendDelete(upstream.commitWrite(KEY, "v2"));

    assertThat(finishCopy(node).sendGet(KEY, 1).getLease().leaseFloor()).isEqualTo(2);
  }

  @Test
  void doesNotExtendOwnEntryOverWriteWhoseFencePeerForgot() {
    peer.sendDelete(upstream.commitWrite(KEY, "v2"));
    SAME_SLOT_KEYS.forEach(key -> peer.sendDelete(upstream.commitWrite(key, "x")));
    upstream.sendHeartbeats();
    CacheFixture.Node node = startNodeWhilePeerIsPaused();
    node.fillWithoutLease(KEY, 1);

    assertThat(finishCopy(node).sendGet(KEY, 1).getAnswer().validThrough()).isEqualTo(1);
  }

  @Test
  void stopsAskingPeersWhenMostAreStartingToo() {
    var cluster = new CacheFixture(40);
    var requests = new ArrayList<Message>();
    for (int number = 2; number <= 40; number++) {
      cluster
          .network
          .startProcess("cache-" + number)
          .listen(
              (connection, request) -> {
                requests.add(request);
                connection.send(
                    new ControlMessage.Failure(request.callId(), PeerRefill.PENDING_ERROR));
              });
    }

    cluster.startNode(1, SETTINGS).waitUntilReady();

    assertThat(requests).hasSizeBetween(1, 10);
  }

  @Test
  void servesEmptyWhenPeerIsSilent() {
    peer.process.pause();
    CacheFixture.Node node = fixture.startNode(2, SETTINGS);
    fixture.advanceMillis(3000);

    assertThat(node.sendGet(KEY, 1).getLease().leaseFloor()).isEqualTo(1);
  }

  @Test
  void servesNewHistoryWithoutWaitingForPeer() {
    CacheFixture.Node node = fixture.startNode(2, SETTINGS).waitUntilReady();
    peer.process.pause();

    upstream.historyId++;
    assertThat(node.sendGet(KEY, 1).getErrorCode()).isEqualTo(ErrorCode.HISTORY_MISMATCH);
    fixture.advanceMillis(100);

    assertThat(node.sendGet(KEY, 1).getLease().leaseFloor()).isEqualTo(1);
  }

  @Test
  void stopsCopyingSlotsThatItNoLongerTracks() {
    CacheFixture.Node node = startNodeWhilePeerIsPaused();
    upstream.sendMembership(CacheFixture.createMembership(1, 1));
    fixture.advanceMillis(10);

    peer.process.resume();
    fixture.advanceMillis(5000);

    assertThat(node.getCount("fills_total", "outcome", "stored")).isZero();
  }

  private static SlotSet findServedSlots(CacheFixture.Node node) {
    return node.sendMessage(new ControlMessage.Ping(1))
        .getReply(ControlMessage.CacheStatus.class)
        .copiedSlots();
  }

  private CacheFixture.Node startNodeWhilePeerIsPaused() {
    peer.process.pause();
    CacheFixture.Node node = fixture.startNode(2, SETTINGS);
    fixture.advanceMillis(300);
    return node;
  }

  private CacheFixture.Node finishCopy(CacheFixture.Node node) {
    peer.process.resume();
    return node.waitUntilReady();
  }
}
