package dev.fencecache.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.simulatedruntime.database.PositionModel;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuditBatchCacheTest {
  private final AuditBatchCache cache = new AuditBatchCache();

  @Test
  void sendsEveryAuditTheRecordsThatARelayReceives() {
    var cluster = new OriginCluster(PositionModel.EXACT);
    LogPosition start = cluster.group.getHead();
    IntStream.range(0, 5000).forEach(index -> cluster.commitRow("product:" + index));
    List<RecordingPeer> peers =
        Stream.generate(() -> cluster.connectPeer("primary-1")).limit(4).toList();

    for (RecordingPeer peer : peers) {
      boolean isAudit = !peer.equals(peers.getFirst());
      peer.send(new StreamMessage.Subscribe(1, SlotSet.ALL, start, isAudit));
      cluster.runMillis(100);
      IntStream.range(0, 200).forEach(index -> cluster.commitRow("seller:" + index));
    }
    cluster.runMillis(500);

    List<OutboxRecord> expectedRecords = peers.getFirst().getRecords();
    assertThat(expectedRecords).hasSize(5800);
    assertThat(peers).allMatch(peer -> peer.getRecords().equals(expectedRecords));
  }

  @Test
  void sharesOnlyLargeBatchesOfTheSameHistory() {
    OutboxBatch shared = cache.addBatch(createBatch(1, AuditBatchCache.MIN_RECORD_COUNT));
    cache.addBatch(createBatch(2, AuditBatchCache.MIN_RECORD_COUNT - 1));

    assertThat(shared).isEqualTo(createBatch(1, AuditBatchCache.MIN_RECORD_COUNT));
    assertThat(cache.findBatch(new LogPosition(1, 1))).isSameAs(shared);
    assertThat(cache.findBatch(new LogPosition(2, 1))).isNull();
    assertThat(cache.findBatch(new LogPosition(1, 2))).isNull();
  }

  @Test
  void evictsTheOldestBatches() {
    IntStream.rangeClosed(1, 30).forEach(after -> cache.addBatch(createBatch(after, 12_000)));

    assertThat(cache.findBatch(new LogPosition(1, 1))).isNull();
    assertThat(cache.findBatch(new LogPosition(1, 25))).isNotNull();
  }

  private static OutboxBatch createBatch(long after, int recordCount) {
    List<OutboxRecord> records =
        IntStream.range(0, recordCount)
            .mapToObj(index -> new OutboxRecord(after + 1, Key.of("product:" + index), 1))
            .toList();
    return new OutboxBatch(1, after, after + 1, records);
  }
}
