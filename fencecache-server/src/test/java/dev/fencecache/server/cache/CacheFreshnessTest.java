package dev.fencecache.server.cache;

import static dev.fencecache.server.cache.CacheFixture.KEY;
import static dev.fencecache.server.cache.CacheFixture.SAME_SLOT_KEYS;
import static dev.fencecache.server.cache.CacheFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.PrefixKeys;
import dev.fencecache.core.data.Signature;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.message.CacheMessage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Races between fills, invalidations and stream changes. Each starts with "v1" at position 1. */
class CacheFreshnessTest {
  private static final Key OTHER_KEY = Key.of("other");

  private final CacheFixture fixture = new CacheFixture(1);
  private final ScriptedUpstream upstream = fixture.upstream;
  private CacheFixture.Node node = fixture.startNode(1, SETTINGS).waitUntilReady();

  @BeforeEach
  void commitFirstVersion() {
    commitAndDeliver(KEY, "v1");
  }

  @Test
  void extendsHitThroughAppliedPosition() {
    node.fillWithoutLease(KEY, 1);
    commitAndDeliver(OTHER_KEY, "x");

    assertThat(node.sendGet(KEY, 2).getAnswer().validThrough()).isEqualTo(2);
    assertThat(node.sendGet(KEY, 2).getValue()).isEqualTo("v1");
  }

  @Test
  void grantsLeaseAtReaderFloorWhileStreamIsStalledAndHitsAfterwards() {
    node.fillWithoutLease(KEY, 1);
    upstream.commitWrite(OTHER_KEY, "x");

    assertThat(node.sendGet(KEY, 2).getLease().leaseFloor()).isEqualTo(2);
    fixture.deliverStream();
    assertThat(node.sendGet(KEY, 2).getValue()).isEqualTo("v1");
  }

  @Test
  void acceptsFillFromLaggingReplicaIfKeyWasNotWrittenSince() {
    commitAndDeliver(OTHER_KEY, "x");
    var holder = node.sendGet(KEY, 2);
    node.fillLease(holder, KEY, 1);

    assertThat(holder.getLease().leaseFloor()).isEqualTo(1);
    assertThat(holder.getLease().promisedThrough()).isEqualTo(2);
    assertThat(node.sendGet(KEY, 2).getValue()).isEqualTo("v1");
  }

  @Test
  void rejectsFillThatArrivesAfterStreamInvalidation() {
    var holder = node.sendGet(KEY, 1);
    commitAndDeliver(KEY, "v2");

    assertFirstVersionIsRejected(holder);
  }

  @Test
  void rejectsFillThatArrivesAfterWriterDeletedRow() {
    var holder = node.sendGet(KEY, 1);
    node.sendDelete(upstream.commitWrite(KEY, null));

    assertFirstVersionIsRejected(holder);
  }

  @Test
  void rejectsFillAfterItsFenceWasForgotten() {
    restartNode(SETTINGS.withFenceCapacity(2));
    var holder = node.sendGet(KEY, 1);
    commitAndDeliver(KEY, "v2");
    SAME_SLOT_KEYS.forEach(key -> commitAndDeliver(key, "x"));

    assertThat(node.getCount("forgotten_fences_total")).isPositive();
    assertFirstVersionIsRejected(holder);
  }

  @Test
  void rejectsFillAfterRestartThatReplayedTheWrite() {
    var holder = node.sendGet(KEY, 1);
    commitAndDeliver(KEY, "v2");
    restartNode(SETTINGS);

    assertFirstVersionIsRejected(holder);
  }

  @Test
  void rejectsFillAfterRestartThatNeverSawTheWrite() {
    var holder = node.sendGet(KEY, 1);
    commitAndDeliver(KEY, "v2");
    upstream.truncatedPosition = 2;
    restartNode(SETTINGS);

    assertFirstVersionIsRejected(holder);
  }

  @Test
  void rejectsFillAndDropsEntriesAfterEmptyPrefix() {
    node.fillWithoutLease(OTHER_KEY, 1);
    var holder = node.sendGet(KEY, 1);
    PrefixKeys.createKeys(new byte[0]).forEach(key -> upstream.commitWrite(key, null));
    fixture.deliverStream();
    node.fillWithoutLease(KEY, holder.getLease().leaseFloor());

    assertThat(node.sendGet(KEY, 0).getLease().leaseFloor()).isGreaterThan(1);
    assertThat(node.sendGet(OTHER_KEY, 0).getLease().leaseFloor()).isGreaterThan(1);
  }

  @Test
  void prefixInvalidationKeepsEntriesOfOtherPrefixes() {
    Key sibling =
        IntStream.iterate(0, id -> id + 1)
            .mapToObj(id -> Key.of(KEY + "/" + id))
            .filter(key -> key.getSlot() == OTHER_KEY.getSlot())
            .findFirst()
            .orElseThrow();
    node.fillWithoutLease(OTHER_KEY, 1);
    node.fillWithoutLease(sibling, 1);
    var holder = node.sendGet(KEY, 1);

    PrefixKeys.createKeys(KEY.getBytes()).forEach(key -> upstream.commitWrite(key, null));
    fixture.deliverStream();
    node.fillWithoutLease(KEY, holder.getLease().leaseFloor());

    assertThat(node.sendGet(OTHER_KEY, 0).getAnswer().validThrough())
        .isEqualTo(upstream.getPosition());
    assertThat(node.sendGet(sibling, 0).getLease().leaseFloor()).isGreaterThan(1);
    assertThat(node.sendGet(KEY, 0).getLease().leaseFloor()).isGreaterThan(1);
  }

  @Test
  void servesNoEntryOfPrefixUntilSweepFreesIt() {
    node.fillWithoutLease(KEY, 1);
    node.fillWithoutLease(OTHER_KEY, 1);
    Key prefixKey = PrefixKeys.createKeys(KEY.getBytes()).get(KEY.getSlot());

    node.sendDelete(upstream.commitWrite(prefixKey, null));

    assertThat(node.sendGet(KEY, 0).getLease().leaseFloor()).isGreaterThan(1);
    assertThat(node.getEntryCount()).isEqualTo(2);
    fixture.advanceMillis(20);
    assertThat(node.getEntryCount()).isOne();
  }

  @Test
  void keepsEntryThatAlreadyIncludesTheInvalidatingWrite() {
    OutboxRecord write = upstream.commitWrite(KEY, "v2");
    node.fillWithoutLease(KEY, 2);
    node.fillWithoutLease(KEY, 1);
    node.sendDelete(write);
    fixture.deliverStream();

    assertThat(node.sendGet(KEY, 2).getValue()).isEqualTo("v2");
  }

  @Test
  void keepsLatestValueWhenWritersFillsArriveOutOfOrder() {
    OutboxRecord second = upstream.commitWrite(KEY, "v2");
    OutboxRecord third = upstream.commitWrite(KEY, "v3");
    node.sendMessage(
        new CacheMessage.Replace(fixture.createDelete(third), fixture.readSignedRow(KEY, 3)));
    node.sendMessage(
        new CacheMessage.Replace(fixture.createDelete(second), fixture.readSignedRow(KEY, 2)));
    fixture.deliverStream();

    assertThat(node.sendGet(KEY, 3).getValue()).isEqualTo("v3");
  }

  @Test
  void doesNotExtendEntryAcrossTruncatedRange() {
    node.fillWithoutLease(KEY, 1);
    upstream.commitWrite(KEY, "v2");
    upstream.truncatedPosition = 2;
    commitAndDeliver(OTHER_KEY, "x");
    fixture.advanceMillis(500);

    assertThat(node.sendGet(KEY, 1).getAnswer().validThrough()).isEqualTo(1);
    assertThat(node.sendGet(KEY, 2).getLease().promisedThrough()).isEqualTo(3);
  }

  @Test
  void invalidatesAbsenceLikeValue() {
    node.fillWithoutLease(OTHER_KEY, 1);
    assertThat(node.sendGet(OTHER_KEY, 1).getValue()).isNull();

    commitAndDeliver(OTHER_KEY, "");
    node.fillLease(node.sendGet(OTHER_KEY, 1), OTHER_KEY, 2);

    assertThat(node.sendGet(OTHER_KEY, 1).getValue()).isEmpty();
  }

  @Test
  void doesNotExtendEntryAcrossIntervalInWhichSlotWasLost() {
    upstream.sendMembership(CacheFixture.createMembership(1));
    fixture.advanceMillis(100);
    node.fillWithoutLease(KEY, 1);
    commitAndDeliver(KEY, "v2");
    assertThat(node.sendGet(KEY, 1).getAnswer().validThrough()).isEqualTo(1);

    upstream.truncatedPosition = 2;
    upstream.sendMembership(CacheFixture.createMembership(2, 1));
    fixture.advanceMillis(100);
    commitAndDeliver(OTHER_KEY, "x");

    assertThat(node.sendGet(KEY, 2).getLease().promisedThrough()).isEqualTo(3);
  }

  @Test
  void discardsStateOfPreviousHistory() {
    node.fillWithoutLease(KEY, 1);
    var oldFill = new CacheMessage.Fill(KEY, CacheMessage.NO_LEASE, fixture.readSignedRow(KEY, 1));
    node.sendGet(OTHER_KEY, 1);
    var waiter = node.sendGet(OTHER_KEY, 1);

    upstream.historyId++;
    assertThat(node.sendGet(KEY, 1).getErrorCode()).isEqualTo(ErrorCode.HISTORY_MISMATCH);
    fixture.advanceMillis(500);
    node.sendMessage(oldFill);

    assertThat(waiter.getErrorCode()).isEqualTo(ErrorCode.HISTORY_MISMATCH);
    assertThat(node.sendGet(KEY, 1).getLease().leaseFloor()).isEqualTo(1);
  }

  @Test
  void ignoresForgedFillAndDelete() {
    SignedAnswer signed = fixture.readSignedRow(KEY, 1);
    var forged = new SignedAnswer(signed.answer().extendThrough(99), signed.signature());
    node.sendMessage(new CacheMessage.Fill(KEY, CacheMessage.NO_LEASE, forged));
    node.sendMessage(
        new CacheMessage.Delete(
            upstream.historyId, new OutboxRecord(99, KEY, 2), new Signature(1, 2)));

    assertThat(node.sendGet(KEY, 1).getLease().leaseFloor()).isEqualTo(1);
  }

  private void commitAndDeliver(Key key, String value) {
    upstream.commitWrite(key, value);
    fixture.deliverStream();
  }

  private void restartNode(CacheSettings settings) {
    node.process.kill();
    node = fixture.startNode(1, settings).waitUntilReady();
  }

  private void assertFirstVersionIsRejected(RecordingConnection holder) {
    node.fillLease(holder, KEY, 1);

    assertThat(node.getCount("fills_total", "outcome", "rejected")).isEqualTo(1);
    assertThat(node.sendGet(KEY, 0).getLease().leaseFloor()).isGreaterThanOrEqualTo(2);
  }
}
