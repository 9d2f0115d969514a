package dev.fencecache.server.cache;

import static dev.fencecache.server.cache.CacheFixture.KEY;
import static dev.fencecache.server.cache.CacheFixture.SAME_SLOT_KEYS;
import static dev.fencecache.server.cache.CacheFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a holder and a waiter on a lease with floor 1 that promises position 2. */
class LeaseTest {
  private final CacheFixture fixture = new CacheFixture(1);
  private final ScriptedUpstream upstream = fixture.upstream;
  private final CacheFixture.Node node =
      fixture.startNode(1, SETTINGS.withMaxLeaseCount(8)).waitUntilReady();
  private RecordingConnection holder;
  private RecordingConnection waiter;

  @BeforeEach
  void grantLease() {
    upstream.commitWrite(KEY, "v1");
    upstream.commitWrite(Key.of("other"), "x");
    fixture.deliverStream();
    holder = node.sendGet(KEY, 2);
    waiter = node.sendGet(KEY, 2);
    assertThat(waiter.isWaiting()).isTrue();
  }

  @Test
  void grantsLeaseWhileAnotherConnectionHoldsAllTheRest() {
    var stalled = new RecordingConnection();
    for (int index = 1; index <= 20; index++) {
      node.cache.onMessage(
          stalled, new CacheMessage.Get(index, Key.of("cold:" + index), upstream.historyId, 2));
    }

    assertThat(node.sendGet(Key.of("other"), 2).getLease().promisedThrough()).isEqualTo(2);
  }

  @Test
  void holdsReleasedReadUntilItsConnectionIsWritable() {
    node.fillLease(holder, KEY, 2);
    upstream.commitWrite(Key.of("other"), "y");
    RecordingConnection reader =
        node.sendMessage(new CacheMessage.Get(1, KEY, upstream.historyId, 3, 1024, false, true));
    reader.writable = false;

    fixture.deliverStream();
    assertThat(reader.getReplies()).singleElement().isInstanceOf(CacheMessage.StreamWait.class);

    reader.writable = true;
    fixture.advanceMillis(5);
    assertThat(reader.getReplies()).last().isInstanceOf(CacheMessage.Hit.class);
  }

  @Test
  void sharesOneCopyOfEntryAmongWaitersWithHigherFloor() {
    upstream.commitWrite(Key.of("other"), "y");
    fixture.deliverStream();
    node.sendGet(KEY, 3).getLease();
    var firstWaiter = node.sendGet(KEY, 3);
    var secondWaiter = node.sendGet(KEY, 3);

    node.fillLease(holder, KEY, 2);

    assertThat(firstWaiter.getValue()).isEqualTo("v1");
    assertThat(firstWaiter.getAnswer().validThrough()).isEqualTo(3);
    assertThat(secondWaiter.getAnswer().value()).isSameAs(firstWaiter.getAnswer().value());
  }

  @Test
  void answersWaiterOfVoidedLeaseOnlyThroughPromisedPosition() {
    upstream.commitWrite(KEY, "v2");
    fixture.deliverStream();
    node.fillLease(holder, KEY, 1);

    assertThat(waiter.getValue()).isEqualTo("v1");
    assertThat(waiter.getAnswer().validThrough()).isEqualTo(2);
  }

  @Test
  void sharesSuccessorLeaseAmongReadersThatArriveAfterInvalidation() {
    node.sendDelete(upstream.commitWrite(KEY, "v2"));
    var successor = node.sendGet(KEY, 2);
    var laterWaiter = node.sendGet(KEY, 2);
    node.fillLease(holder, KEY, 1);
    assertThat(laterWaiter.isWaiting()).isTrue();

    node.fillLease(successor, KEY, 3);

    assertThat(successor.getLease().leaseFloor()).isEqualTo(3);
    assertThat(laterWaiter.getValue()).isEqualTo("v2");
  }

  @Test
  void doesNotShareEarlierFillWithWriterWhoseDeleteWasLost() {
    upstream.commitWrite(KEY, "v2");
    var writer = node.sendGet(KEY, 3);
    var secondRead = node.sendGet(KEY, 3);
    node.fillLease(holder, KEY, 2);

    assertThat(writer.getLease().leaseFloor()).isEqualTo(3);
    assertThat(secondRead.isWaiting()).isTrue();
  }

  @Test
  void passesLeaseToWaiterIfFillIsBelowLeaseFloor() {
    node.fillLease(holder, KEY, 0);

    assertThat(waiter.getLease().leaseFloor()).isEqualTo(1);
  }

  @Test
  void passesLeaseToWaiterWhenHolderDisconnects() {
    node.cache.onClose(holder);

    assertThat(waiter.getLease().leaseId()).isNotEqualTo(holder.getLease().leaseId());
  }

  @Test
  void passesInheritedLeaseOnAndSkipsWaitersThatDisconnected() {
    var disconnectedWaiter = node.sendGet(KEY, 2);
    var lastWaiter = node.sendGet(KEY, 2);

    node.cache.onClose(holder);
    node.cache.onClose(disconnectedWaiter);
    node.cache.onClose(waiter);

    assertThat(disconnectedWaiter.isWaiting()).isTrue();
    assertThat(lastWaiter.getLease().leaseId()).isGreaterThan(waiter.getLease().leaseId());
  }

  @Test
  void answersWaitersFromSlowFillAfterLeaseTimedOut() {
    var secondWaiter = node.sendGet(KEY, 2);
    node.sendDelete(upstream.commitWrite(KEY, "v2"));
    fixture.advanceMillis(160);
    node.fillLease(holder, KEY, 1);

    assertThat(waiter.getLease().leaseFloor()).isEqualTo(3);
    assertThat(secondWaiter.getValue()).isEqualTo("v1");
  }

  @Test
  void sendsValueAboveWaitersLimitOnlyIfItWasNotStored() {
    var limitedGet = new CacheMessage.Get(1, KEY, upstream.historyId, 2, 1, /* hitOnly= */ false);
    var voidedWaiter = node.sendMessage(limitedGet);
    node.sendDelete(upstream.commitWrite(KEY, "v2"));
    var successor = node.sendGet(KEY, 2);
    var laterWaiter = node.sendMessage(limitedGet);

    node.fillLease(holder, KEY, 1);
    node.fillLease(successor, KEY, 3);

    assertThat(voidedWaiter.getValue()).isEqualTo("v1");
    assertThat(laterWaiter.getReply(CacheMessage.LargeValue.class).callId()).isEqualTo(1);
  }

  @Test
  void answersWaiterFromFillWithoutLease() {
    node.fillWithoutLease(KEY, 1);

    assertThat(waiter.getAnswer().validThrough()).isEqualTo(2);
  }

  @Test
  void refusesOldWaitersAndLetsNewOneRetryWhenDatabaseIsOverloaded() {
    fixture.advanceMillis(30);
    var newWaiter = node.sendGet(KEY, 2);
    var error = RequestError.of(ErrorCode.OVERLOADED, "");
    node.sendMessage(new CacheMessage.ReleaseLease(KEY, holder.getLease().leaseId(), error));

    assertThat(waiter.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(newWaiter.isWaiting()).isTrue();
    fixture.advanceMillis(11);
    assertThat(newWaiter.getLease().leaseFloor()).isEqualTo(1);
  }

  @Test
  void limitsConcurrentLeasesOfKeyThatIsWrittenFasterThanItIsFilled() {
    RecordingConnection lastReader = null;
    for (int writeCount = 0; writeCount < 6; writeCount++) {
      node.sendDelete(upstream.commitWrite(KEY, "v"));
      lastReader = node.sendGet(KEY, 2);
    }
    assertThat(node.getCount("reads_total", "result", "miss")).isEqualTo(4);

    node.fillLease(holder, KEY, upstream.getPosition());

    assertThat(lastReader.getAnswer().version()).isEqualTo(upstream.getPosition());
  }

  @Test
  void refusesHitOnlyMissWithoutGrantingOrAwaitingLease() {
    var leasedKeyGet = new CacheMessage.Get(1, KEY, upstream.historyId, 2, 100, true);
    var unleasedKeyGet = new CacheMessage.Get(1, Key.of("other"), upstream.historyId, 2, 100, true);

    assertThat(node.sendMessage(leasedKeyGet).getErrorCode()).isEqualTo(ErrorCode.BEHIND);
    assertThat(node.sendMessage(unleasedKeyGet).getErrorCode()).isEqualTo(ErrorCode.BEHIND);
    node.fillLease(holder, KEY, 1);
    assertThat(node.sendMessage(leasedKeyGet).getValue()).isEqualTo("v1");
  }

  @Test
  void refusesMissesAtLeaseLimitUntilAbandonedLeasesExpire() {
    SAME_SLOT_KEYS.forEach(key -> node.sendGet(key, 2));
    assertThat(node.sendGet(Key.of("new"), 2).getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);

    fixture.advanceMillis(2000);

    assertThat(node.sendGet(Key.of("new"), 2).getLease().promisedThrough()).isEqualTo(2);
  }
}
