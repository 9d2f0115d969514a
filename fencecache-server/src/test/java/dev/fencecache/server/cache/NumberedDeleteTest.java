package dev.fencecache.server.cache;

import static dev.fencecache.server.cache.CacheFixture.KEY;
import static dev.fencecache.server.cache.CacheFixture.SAME_SLOT_KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.SlotRecords;
import dev.fencecache.core.message.CacheMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with "v1" cached and the relay stalled at position 1. */
class NumberedDeleteTest {
  private static final Key OTHER_KEY = SAME_SLOT_KEYS.getFirst();

  private final CacheFixture fixture = new CacheFixture(1);
  private final ScriptedUpstream upstream = fixture.upstream;
  private final CacheFixture.Node node =
      fixture.startNode(1, CacheFixture.SETTINGS).waitUntilReady();

  @BeforeEach
  void cacheFirstVersion() {
    upstream.commitWrite(KEY, "v1");
    fixture.deliverStream();
    node.fillLease(node.sendGet(KEY, 1), KEY, 1);
  }

  @Test
  void advancesToHeartbeatWhenAllDeletesArriveInAnyOrder() {
    List<OutboxRecord> writes =
        SAME_SLOT_KEYS.stream().map(key -> upstream.commitWrite(key, "x")).toList();
    writes.reversed().forEach(node::sendDelete);
    sendHeartbeats(15);

    assertThat(readAtLatestPosition().getValue()).isEqualTo("v1");
    assertThat(upstream.gapReadCount).isZero();
  }

  @Test
  void readsOnlyLostDeleteAndDoesNotAdvanceBeforehand() {
    upstream.commitWrite(KEY, "v2");
    OutboxRecord laterWrite = upstream.commitWrite(OTHER_KEY, "x");
    node.sendDelete(laterWrite);
    node.sendDelete(laterWrite);

    for (int heartbeatCount = 1; heartbeatCount <= 12; heartbeatCount++) {
      sendHeartbeats(1);
      if (heartbeatCount <= 2 || upstream.gapReadCount == 0) {
        assertThat(node.sendGet(KEY, 1).getAnswer().validThrough()).isEqualTo(1);
      }
    }

    assertThat(upstream.gapReadCount).isEqualTo(1);
    assertThat(readAtLatestPosition().getLease().leaseFloor()).isEqualTo(2);
  }

  @Test
  void appliesSharedRecordsOnlyFromItsOwnHistory() {
    var results = List.of(new SlotRecords(1, List.of(upstream.commitWrite(OTHER_KEY, "x"))));

    node.sendMessage(new CacheMessage.SharedRecords(upstream.historyId + 1, results));
    sendHeartbeats(1);
    assertThat(node.sendGet(KEY, 1).getAnswer().validThrough()).isEqualTo(1);

    node.sendMessage(new CacheMessage.SharedRecords(upstream.historyId, results));
    sendHeartbeats(15);
    assertThat(readAtLatestPosition().getValue()).isEqualTo("v1");
    assertThat(upstream.gapReadCount).isZero();
  }

  @Test
  void doesNotAdvanceWhileGapReadFails() {
    upstream.refusesGapReads = true;
    upstream.commitWrite(KEY, "v2");
    sendHeartbeats(30);

    assertThat(node.getCount("gap_repairs_total", "outcome", "failed")).isPositive();
    assertThat(node.sendGet(KEY, 1).getAnswer().validThrough()).isEqualTo(1);
  }

  @Test
  void startsNewStreamInsteadOfReadingLargeGap() {
    for (int writeCount = 0; writeCount < 5000; writeCount++) {
      upstream.commitWrite(KEY, "v2");
    }
    sendHeartbeats(15);
    assertThat(node.sendGet(KEY, 1).getAnswer().validThrough()).isEqualTo(1);

    node.fillWithoutLease(KEY, upstream.getPosition());
    node.sendDelete(upstream.commitWrite(OTHER_KEY, "x"));
    sendHeartbeats(1);

    assertThat(readAtLatestPosition().getValue()).isEqualTo("v2");
    assertThat(upstream.gapReadCount).isZero();
  }

  @Test
  void detectsGapAfterSequenceWindowWrappedAround() {
    for (int writeCount = 0; writeCount < 10_000; writeCount++) {
      node.sendDelete(upstream.commitWrite(OTHER_KEY, "x"));
      if (writeCount == 5000) {
        upstream.commitWrite(KEY, "v2");
      }
    }
    sendHeartbeats(1);

    assertThat(node.sendGet(KEY, 1).getAnswer().validThrough()).isEqualTo(1);
  }

  @Test
  void leavesGapsOfUnreadSlotToRelayWhenNoDeletesArrive() {
    sendHeartbeats(110);
    upstream.commitWrite(KEY, "v2");
    sendHeartbeats(20);

    assertThat(upstream.gapReadCount).isZero();
  }

  private RecordingConnection readAtLatestPosition() {
    return node.sendGet(KEY, upstream.getPosition());
  }

  private void sendHeartbeats(int count) {
    for (int index = 0; index < count; index++) {
      upstream.sendHeartbeats();
      fixture.advanceMillis(100);
    }
  }
}
