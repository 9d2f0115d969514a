package dev.fencecache.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.message.OriginMessage.CommitReply;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import dev.fencecache.core.message.OriginMessage.ReadPriority;
import dev.fencecache.core.message.OriginMessage.ReadReply;
import dev.fencecache.core.message.OriginMessage.ReadRequest;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.simulatedruntime.database.PositionModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OriginTest {
  private static final Key KEY = Key.of("product:1");

  private OriginCluster cluster = new OriginCluster(PositionModel.EXACT);
  private RecordingPeer primary = cluster.connectPeer("primary-1");
  private long nextCallId = 1;

  @Test
  void signsAnswersAndExactReceipts() {
    var write = new Write(KEY, new byte[] {7}, Write.ANY_VERSION);
    primary.send(createCommit(write));
    primary.send(createRead(1, ReadPriority.NORMAL, 0));
    cluster.runMillis(10);

    CommitReply reply = primary.getMessages(CommitReply.class).getFirst();
    Receipt receipt = reply.receipt();
    var offer = new SignedAnswer(receipt.toAnswer(0, write), reply.answerSignatures().getFirst());
    assertThat(cluster.signer.verifyAnswer(KEY, offer)).isTrue();
    assertThat(
            cluster.signer.verifyInvalidation(
                receipt.historyId(),
                receipt.toRecord(0, write),
                reply.invalidationSignatures().getFirst()))
        .isTrue();
    assertThat(cluster.signer.verifyAnswer(KEY, getFirstAnswer(primary))).isTrue();
    assertThat(getFirstAnswer(primary).answer().value()).containsExactly(7);
  }

  @ParameterizedTest
  @CsvSource({"false, 1100", "true, 1100", "false, 40000", "true, 40000"})
  void refusesCommitThatWaitedInSocketDuringLongPause(
      boolean stopsMonotonicClock, int pauseMillis) {
    var process = cluster.network.findProcess("primary-1");
    var write = new Write(KEY, new byte[] {7}, Write.ANY_VERSION);
    cluster.runMillis(10);
    if (stopsMonotonicClock) {
      process.suspend();
    } else {
      process.pause();
    }
    primary.send(createCommit(write));
    cluster.runMillis(pauseMillis);
    process.resume();
    cluster.runMillis(1600);

    assertThat(primary.getErrorCodes()).containsExactly(ErrorCode.UNAVAILABLE);
    primary.send(createCommit(write));
    cluster.runMillis(10);
    assertThat(primary.getMessages(CommitReply.class)).hasSize(1);
  }

  @Test
  void refusesCommitThatArrivesAfterItsDeadline() {
    primary.send(new ControlMessage.Ping(nextCallId++));
    cluster.runMillis(10);
    long deadlineNanos =
        primary.getMessages(ControlMessage.Pong.class).getLast().clockNanos() + 500_000_000;

    for (byte value = 0; value < 2; value++) {
      CommitRequest request = createCommit(new Write(KEY, new byte[] {value}, Write.ANY_VERSION));
      primary.send(new CommitRequest(request.callId(), request.transaction(), deadlineNanos));
      cluster.runMillis(600);
    }

    assertThat(primary.getMessages(CommitReply.class)).hasSize(1);
    assertThat(primary.getErrorCodes()).containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void adoptsMemberListWhoseRecordNoRelayReceived() {
    cluster.runMillis(500);
    primary.send(new ControlMessage.WatchMembership(-1));
    cluster.runMillis(10);
    Membership membership =
        primary.getMessages(ControlMessage.MembershipUpdate.class).getFirst().membership();
    var next = new Membership(membership.version() + 1, membership.members(), 1);

    byte[] row = OriginCluster.encodeRow(next);
    cluster.group.commitWrites(List.of(new Write(Membership.ROW_KEY, row, Write.ANY_VERSION)));
    cluster.group.truncateLog();
    cluster.runMillis(5000);

    assertThat(primary.getMessages(ControlMessage.MembershipUpdate.class).getLast().membership())
        .isEqualTo(next);
  }

  @Test
  void keepsOwnMembersIfTheDataHasTheMemberListOfAnotherCluster() {
    List<Member> otherMembers =
        cluster.membership.members().stream()
            .map(member -> new Member(member.id(), member.role(), "other", member.port()))
            .toList();
    byte[] row = OriginCluster.encodeRow(new Membership(3, otherMembers, 2));

    cluster.group.commitWrites(List.of(new Write(Membership.ROW_KEY, row, Write.ANY_VERSION)));
    cluster.runMillis(5000);

    assertThat(cluster.origins.values())
        .extracting(Origin::getMembership)
        .containsOnly(
            new Membership(3, cluster.membership.members(), cluster.membership.copyCount()));
  }

  @Test
  void reachesInexactReceiptOnDemandButSignsNoValueForIt() {
    cluster = new OriginCluster(PositionModel.UPPER_BOUND);
    primary = cluster.connectPeer("primary-1");
    primary.send(createCommit(new Write(KEY, new byte[] {7}, Write.ANY_VERSION)));
    cluster.runMillis(10);
    CommitReply reply = primary.getMessages(CommitReply.class).getFirst();
    assertThat(reply.answerSignatures()).isEmpty();
    assertThat(reply.receipt().position()).isGreaterThan(cluster.group.getHead().position());

    primary.send(createRead(reply.receipt().position(), ReadPriority.HIGH, 0));
    cluster.runMillis(20);

    assertThat(getFirstAnswer(primary).answer().validThrough())
        .isGreaterThanOrEqualTo(reply.receipt().position());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1000, Long.MAX_VALUE})
  void refusesFloorThatWasNeverHandedOut(long floor) {
    primary.send(createRead(floor, ReadPriority.HIGH, 1000));
    cluster.runMillis(20);

    assertThat(primary.getErrorCodes()).containsExactly(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void replicaWaitsForFloorOnlyUpToMaxWait() {
    cluster
        .network
        .findProcess("replica-1")
        .setFaults(new InjectedFaults(Set.of(), 0, 0, 50, InjectedFaults.UNTHROTTLED));
    long position = cluster.commitRow("product:1").position();
    RecordingPeer replica = cluster.connectPeer("replica-1");

    replica.send(createRead(position, ReadPriority.NORMAL, 10));
    replica.send(createRead(position, ReadPriority.NORMAL, 100));
    cluster.runMillis(60);

    assertThat(replica.getErrorCodes()).containsExactly(ErrorCode.BEHIND);
    assertThat(replica.getErrors().getFirst().sourcePosition().position()).isZero();
    assertThat(getFirstAnswer(replica).answer().version()).isEqualTo(position);
    assertThat(cluster.getCount("replica-1", "database_reads_total")).isEqualTo(1);
  }

  @Test
  void usesNearlyAllCapacityUnderOverloadAndServesHighPriorityFirst() {
    RecordingPeer highPriority = cluster.connectPeer("primary-1");
    RecordingPeer background = cluster.connectPeer("primary-1");
    for (int step = 0; step < 2500; step++) {
      highPriority.send(createRead(0, ReadPriority.HIGH, 50));
      background.send(createRead(0, ReadPriority.BACKGROUND, 0));
      for (int index = 0; index < 10; index++) {
        primary.send(createRead(0, ReadPriority.NORMAL, 50));
      }
      cluster.runMillis(2);
    }
    cluster.runMillis(10);

    assertThat(cluster.getCount("primary-1", "over_capacity_reads_total")).isZero();
    assertThat(cluster.getCount("primary-1", "database_reads_total")).isGreaterThan(4900);
    assertThat(highPriority.getMessages(ReadReply.class)).hasSize(2500);
    assertThat(background.getMessages(ReadReply.class)).hasSizeLessThan(10);
    assertThat(primary.getMessages(Message.class)).hasSize(25_000);
    assertThat(primary.getErrors())
        .allMatch(error -> error.code() == ErrorCode.OVERLOADED && error.retryAfterMillis() > 0);
  }

  @Test
  void servesReadThatExceedsTheBurstInOrder() {
    List<Key> keys = IntStream.range(0, 1000).mapToObj(index -> Key.of("row:" + index)).toList();
    keys.forEach(key -> cluster.commitRow(key.toString()));
    var random = new SplittableRandom(1);
    cluster.databases.get("primary-1").setLatency(() -> random.nextLong(100_000_000));

    primary.send(new ReadRequest(1, keys, cluster.group.getHead(), ReadPriority.NORMAL, 0, true));
    cluster.runMillis(1300);

    ReadReply reply = primary.getMessages(ReadReply.class).getFirst();
    assertThat(reply.answers().stream().mapToLong(signed -> signed.answer().version()).toArray())
        .isEqualTo(LongStream.rangeClosed(1, 1000).toArray());
    assertThat(reply.probe()).isEqualTo(cluster.group.getHead());
    assertThat(cluster.getCount("primary-1", "over_capacity_reads_total")).isZero();
  }

  @Test
  void followerNamesThePrimary() {
    RecordingPeer follower = cluster.connectPeer("primary-2");
    follower.send(createRead(0, ReadPriority.NORMAL, 0));
    follower.send(new ControlMessage.ProbeRequest(nextCallId++));
    follower.send(createCommit(new Write(KEY, null, Write.ANY_VERSION)));
    cluster.runMillis(5);

    assertThat(follower.getErrorCodes()).hasSize(3).containsOnly(ErrorCode.NOT_PRIMARY);
    assertThat(follower.getErrors()).extracting(RequestError::primaryId).containsOnly("primary-1");
  }

  @ParameterizedTest
  @ValueSource(ints = {310, 350, 390})
  void searchingPeerFindsNewPrimaryBeforeItsNextRetry(int outageMillis) {
    var primaryIds = new ArrayList<String>();
    var locator =
        new PrimaryLocator(
            cluster.client, cluster.membership, member -> primaryIds.add(member.id()));
    cluster.group.setPrimaryId(null);
    locator.searchPrimary();
    cluster.runMillis(outageMillis);

    cluster.group.setPrimaryId("primary-2");
    cluster.runMillis(8);

    assertThat(primaryIds).containsExactly("primary-2");
  }

  @Test
  void readsLastWriteOfEachKeyOnceForAllNodesOfSlot() {
    IntStream.range(0, 5).forEach(index -> cluster.commitRow("product:1"));
    long readCount = cluster.getCount("primary-1", "database_reads_total");
    var request =
        new OriginMessage.SlotRecordsRequest(
            1,
            cluster.group.getHead().historyId(),
            List.of(new OriginMessage.Gap(KEY.getSlot(), 1, 4, false)));
    RecordingPeer otherNode = cluster.connectPeer("primary-1");

    primary.send(request);
    cluster.runMillis(5);
    otherNode.send(request);
    cluster.runMillis(5);

    assertThat(
            primary
                .getMessages(OriginMessage.SlotRecordsReply.class)
                .getFirst()
                .results()
                .getFirst()
                .records())
        .extracting(OutboxRecord::slotSequence)
        .containsExactly(4L);
    assertThat(cluster.getCount("primary-1", "database_reads_total")).isEqualTo(readCount + 1);

    cluster.runMillis(200);
    otherNode.send(request);
    cluster.runMillis(5);

    assertThat(otherNode.getMessages(OriginMessage.SlotRecordsReply.class))
        .map(reply -> reply.results().size())
        .containsExactly(0, 1);
  }

  @Test
  void servesMissesWhileGapRepairsExceedTheCapacity() {
    IntStream.range(0, 4).forEach(index -> cluster.commitRow("product:1"));
    long historyId = cluster.group.getHead().historyId();
    RecordingPeer cacheNode = cluster.connectPeer("primary-1");

    for (int step = 0; step < 1000; step++) {
      for (int index = 0; index < 4; index++) {
        cacheNode.send(
            new OriginMessage.SlotRecordsRequest(
                nextCallId++,
                historyId,
                List.of(new OriginMessage.Gap(KEY.getSlot(), index, index + 1L, false))));
      }
      primary.send(createRead(0, ReadPriority.NORMAL, 100));
      cluster.runMillis(2);
    }

    assertThat(primary.getErrorCodes()).isEmpty();
    assertThat(cacheNode.getMessages(OriginMessage.SlotRecordsReply.class))
        .flatMap(OriginMessage.SlotRecordsReply::results)
        .hasSizeGreaterThan(900);
  }

  @Test
  void smallReadOvertakesLargeReadsOfAnotherConnection() {
    cluster.group.commitWrites(List.of(new Write(KEY, new byte[1_000_000], Write.ANY_VERSION)));
    RecordingPeer other = cluster.connectPeer("primary-1");
    cluster.runMillis(10);
    var floor = new LogPosition(cluster.group.getHead().historyId(), 0);

    for (int index = 0; index < 50; index++) {
      primary.send(createRead(1, ReadPriority.NORMAL, 0));
    }
    other.send(new ReadRequest(1, List.of(Key.of("small")), floor, ReadPriority.NORMAL, 0, false));
    for (int millis = 0; millis < 100 && other.getMessages(ReadReply.class).isEmpty(); millis++) {
      cluster.runMillis(1);
    }

    assertThat(primary.getMessages(ReadReply.class).size()).isLessThan(20);
    cluster.runMillis(100);
    assertThat(primary.getMessages(ReadReply.class).size()).isEqualTo(50);
  }

  @Test
  void checksReplyBacklogAgainAfterProbe() {
    cluster.group.commitWrites(List.of(new Write(KEY, new byte[1_000_000], Write.ANY_VERSION)));
    var floor = new LogPosition(cluster.group.getHead().historyId(), 0);
    var connection = new ApplicationConnection();
    connection.writable = false;

    for (int callId = 1; callId <= 20; callId++) {
      cluster
          .origins
          .get("primary-1")
          .onMessage(
              connection,
              new ReadRequest(callId, List.of(KEY), floor, ReadPriority.NORMAL, 0, true));
    }
    cluster.runMillis(100);

    assertThat(connection.errorCodes).hasSize(15).containsOnly(ErrorCode.OVERLOADED);
  }

  @Test
  void dropsOnlyLargeRepliesOfReadsInProgressAboveUnsentByteLimit() {
    Key smallKey = Key.of("small");
    cluster.group.commitWrites(
        List.of(
            new Write(KEY, new byte[1_000_000], Write.ANY_VERSION),
            new Write(smallKey, new byte[1], Write.ANY_VERSION)));
    var floor = new LogPosition(cluster.group.getHead().historyId(), 0);
    var connection = new ApplicationConnection();
    connection.writable = false;
    // All reads start before the first reply, so the check before each read refuses none.
    cluster.databases.get("primary-1").setLatency(() -> 500_000_000);

    for (int callId = 1; callId <= 61; callId++) {
      List<Key> keys = List.of(callId <= 60 ? KEY : smallKey);
      cluster
          .origins
          .get("primary-1")
          .onMessage(
              connection, new ReadRequest(callId, keys, floor, ReadPriority.NORMAL, 1000, false));
      cluster.runMillis(2);
    }
    cluster.runMillis(1000);

    // The 51st large reply exceeds 48 MiB.
    assertThat(connection.errorCodes).hasSize(60 - 51).containsOnly(ErrorCode.OVERLOADED);
  }

  @Test
  void refusesReadsOfUnwritableConnectionOnlyAfterSeveralLargeReplies() {
    cluster.group.commitWrites(List.of(new Write(KEY, new byte[1_000_000], Write.ANY_VERSION)));
    var connection = new ApplicationConnection();
    connection.writable = false;

    for (int index = 0; index < 8; index++) {
      cluster.origins.get("primary-1").onMessage(connection, createRead(1, ReadPriority.NORMAL, 0));
      cluster.runMillis(5);
    }

    assertThat(cluster.getCount("primary-1", "refusals_total", "reason", "overloaded"))
        .isEqualTo(3);
  }

  @Test
  void admitsSmallReadsPastLargeRepliesUpToTheirOwnLimit() {
    Key smallKey = Key.of("small");
    cluster.group.commitWrites(
        List.of(
            new Write(KEY, new byte[1_000_000], Write.ANY_VERSION),
            new Write(smallKey, new byte[60_000], Write.ANY_VERSION)));
    var floor = new LogPosition(cluster.group.getHead().historyId(), 0);
    var connection = new ApplicationConnection();
    connection.writable = false;

    for (int index = 0; index < 8 + 72; index++) {
      List<Key> keys = List.of(index < 8 ? KEY : smallKey);
      cluster
          .origins
          .get("primary-1")
          .onMessage(
              connection, new ReadRequest(index, keys, floor, ReadPriority.NORMAL, 0, false));
      cluster.runMillis(5);
    }

    // The 5th large reply and the 70th small one each exceed 4 MiB.
    assertThat(connection.errorCodes).hasSize(3 + 2).containsOnly(ErrorCode.OVERLOADED);
  }

  @Test
  void sendsSmallReplyAheadOfLargeOnesThatAwaitConnection() {
    Key smallKey = Key.of("small");
    cluster.group.commitWrites(
        List.of(
            new Write(KEY, new byte[1_000_000], Write.ANY_VERSION),
            new Write(smallKey, new byte[1], Write.ANY_VERSION)));
    var floor = new LogPosition(cluster.group.getHead().historyId(), 0);
    var connection = new ApplicationConnection();
    Origin origin = cluster.origins.get("primary-1");
    connection.writable = false;

    for (int callId = 1; callId <= 3; callId++) {
      List<Key> keys = List.of(callId < 3 ? KEY : smallKey);
      origin.onMessage(
          connection, new ReadRequest(callId, keys, floor, ReadPriority.NORMAL, 0, false));
      cluster.runMillis(5);
    }
    connection.writable = true;
    origin.onWritable(connection);

    assertThat(connection.callIds).containsExactly(3L, 1L, 2L);
  }

  @Test
  void requiresPermissionsForReservedKeysAndSubscriptions() {
    var connection = new ApplicationConnection();
    Origin origin = cluster.origins.get("primary-1");

    origin.onMessage(
        connection, createCommit(new Write(Membership.ROW_KEY, null, Write.ANY_VERSION)));
    origin.onMessage(connection, new StreamMessage.Subscribe(2, SlotSet.ALL, null, true));
    origin.onMessage(connection, new StreamMessage.Subscribe(3, SlotSet.ALL, null, false));

    assertThat(connection.errorCodes).hasSize(3).containsOnly(ErrorCode.PERMISSION_DENIED);
    assertThat(cluster.group.getHead().position()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausesBetweenBacklogBatchesOnlyWhileCommitIsPending(boolean commitPending) {
    int recordCount = 3 * OriginSettings.DEFAULTS.maxBatchRecordCount();
    var start = cluster.group.getHead();
    IntStream.range(0, recordCount).forEach(index -> cluster.commitRow("product:" + index));
    if (commitPending) {
      cluster.databases.get("primary-1").setLatency(() -> 1_000_000_000);
      primary.send(createCommit(new Write(KEY, new byte[] {7}, Write.ANY_VERSION)));
      cluster.runMillis(5);
      cluster.databases.get("primary-1").setLatency(() -> 0);
    }

    primary.send(new StreamMessage.Subscribe(nextCallId++, SlotSet.ALL, start, false));
    cluster.runMillis(8);
    assertThat(primary.getRecords().size())
        .isEqualTo(commitPending ? recordCount / 3 : recordCount);

    cluster.runMillis(40);
    assertThat(primary.getRecords().size())
        .isEqualTo(commitPending ? recordCount + 1 : recordCount);
  }

  @Test
  void sendsBacklogToRelayBeforeEarlierAudit() {
    var start = cluster.group.getHead();
    IntStream.range(0, 6 * OriginSettings.DEFAULTS.maxBatchRecordCount())
        .forEach(index -> cluster.commitRow("product:" + index));

    primary.send(new StreamMessage.Subscribe(1, SlotSet.ALL, start, /* audit= */ true));
    primary.send(new StreamMessage.Subscribe(2, SlotSet.ALL, start, /* audit= */ false));
    cluster.runMillis(8);

    List<StreamMessage.StreamBatch> batches = primary.getMessages(StreamMessage.StreamBatch.class);
    assertThat(batches).hasSize(12);
    assertThat(batches.subList(10, 12)).allMatch(batch -> batch.callId() == 1);
  }

  @Test
  void publishesValidMemberListToRelayWatchersAndOtherOrigins() {
    cluster.startRelays();
    RecordingPeer watcher = cluster.connectPeer("relay-1");
    watcher.send(new ControlMessage.WatchMembership(0));
    var newMembership = new Membership(1, cluster.membership.members(), 2);

    primary.send(createCommit(new Write(Membership.ROW_KEY, new byte[] {9}, Write.ANY_VERSION)));
    primary.send(
        createCommit(
            new Write(
                Membership.ROW_KEY, OriginCluster.encodeRow(newMembership), Write.ANY_VERSION)));
    cluster.runMillis(200);

    assertThat(primary.getErrorCodes()).containsExactly(ErrorCode.INVALID_REQUEST);
    assertThat(watcher.getMessages(Message.class))
        .containsExactly(new ControlMessage.MembershipUpdate(newMembership));
    assertThat(cluster.origins.values())
        .extracting(Origin::getMembership)
        .containsOnly(newMembership);
  }

  @Test
  void replicaLearnsMemberListFromAnyGroupMember() {
    cluster.startRelays();
    var newMembership = new Membership(1, cluster.membership.members(), 2);
    cluster.blockPeer("primary-1", "replica-1");

    primary.send(
        createCommit(
            new Write(
                Membership.ROW_KEY, OriginCluster.encodeRow(newMembership), Write.ANY_VERSION)));
    cluster.runMillis(200);

    assertThat(cluster.origins.get("replica-1").getMembership()).isEqualTo(newMembership);
  }

  @Test
  void publishesMemberListWhileNoRelayReadsTheOutbox() {
    var newMembership = new Membership(1, cluster.membership.members(), 2);

    primary.send(
        createCommit(
            new Write(
                Membership.ROW_KEY, OriginCluster.encodeRow(newMembership), Write.ANY_VERSION)));
    cluster.runMillis(500);

    assertThat(cluster.origins.values())
        .extracting(Origin::getMembership)
        .containsOnly(newMembership);
  }

  @Test
  void drainAnswersAcceptedRequestsAndRefusesNewOnes() {
    cluster.databases.get("primary-1").setLatency(() -> 50_000_000);
    primary.send(createCommit(new Write(KEY, null, Write.ANY_VERSION)));
    cluster.runMillis(5);
    var drained = new AtomicBoolean();

    cluster.origins.get("primary-1").drain(() -> drained.set(true));
    primary.send(createRead(0, ReadPriority.HIGH, 0));
    cluster.runMillis(5);
    assertThat(drained).isFalse();
    cluster.runMillis(50);

    assertThat(drained).isTrue();
    assertThat(primary.getMessages(CommitReply.class)).hasSize(1);
    assertThat(primary.getErrorCodes()).containsExactly(ErrorCode.UNAVAILABLE);
  }

  private ReadRequest createRead(long floor, ReadPriority priority, int maxWaitMillis) {
    var position = new LogPosition(cluster.group.getHead().historyId(), floor);
    return new ReadRequest(nextCallId++, List.of(KEY), position, priority, maxWaitMillis, false);
  }

  private CommitRequest createCommit(Write write) {
    long callId = nextCallId++;
    return new CommitRequest(
        callId, new TransactionRequest(new RequestId(0, callId), List.of(write)));
  }

  private static SignedAnswer getFirstAnswer(RecordingPeer peer) {
    return peer.getMessages(ReadReply.class).getFirst().answers().getFirst();
  }

  /** A connection whose credential permits only reads and commits. */
  private static final class ApplicationConnection implements Connection {
    private boolean writable = true;
    private final List<Long> callIds = new ArrayList<>();
    private final List<ErrorCode> errorCodes = new ArrayList<>();

    @Override
    public void send(Message message) {
      callIds.add(message.callId());
      if (message instanceof ControlMessage.Failure failure) {
        errorCodes.add(failure.error().code());
      }
    }

    @Override
    public boolean isWritable() {
      return writable;
    }

    @Override
    public void close() {}

    @Override
    public String getPeerId() {
      return "client-2";
    }

    @Override
    public boolean hasPermission(Permission permission) {
      return permission == Permission.READ || permission == Permission.COMMIT;
    }
  }
}
