package dev.fencecache.simulator.cluster;

import static java.util.Objects.requireNonNull;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulatedruntime.database.CommittedWrite;
import dev.fencecache.simulatedruntime.database.SimulatedHistory;
import dev.fencecache.simulator.check.AnswerChecker;
import dev.fencecache.simulator.check.Invariant;
import dev.fencecache.simulator.check.InvariantViolationException;
import dev.fencecache.store.group.CommitLog;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.replication.Replica;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.SnapshotLoader;
import dev.fencecache.store.state.StoreState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs the built-in store's group members and replicas. Consensus is replaced by its specification:
 * one log to which only the current leader can append, and which members learn of late.
 */
final class StoreBackend implements DatabaseBackend {
  private static final int SNAPSHOT_BLOCK_BYTES = 4096;

  /** Marks the entries that no member proposed. */
  private static final long DIRECT_PROPOSAL_ID = 0;

  private final SimulatedNetwork network;
  private final ClusterPlan plan;
  private final RandomGenerator random;
  private final AnswerChecker checker;
  private final Map<String, LogParticipant> participants = new LinkedHashMap<>();
  private final List<LogEntry> entries = new ArrayList<>();
  private final Map<Long, Long> commitNanosByVersion = new HashMap<>();

  // Direct commits that wait for the first leader after a restore.
  private final List<List<Write>> deferredCommits = new ArrayList<>();
  private boolean restored;
  private int restoreCount;

  // The start entries that can have overwritten an entry. One that follows a restore cannot: its
  // predecessor's next entry is the lost one, and a leader writes one entry at each index.
  private final List<Integer> startIndexes = new ArrayList<>();
  private StoreState committedState = new StoreState();
  private SimulatedHistory history = new SimulatedHistory(LogPosition.NO_HISTORY);
  private String leaderId = "";

  StoreBackend(
      SimulatedNetwork network, ClusterPlan plan, RandomGenerator random, AnswerChecker checker) {
    this.network = network;
    this.plan = plan;
    this.random = random;
    this.checker = checker;
    restoreLog(List.of());
  }

  @Override
  public Instance openInstance(SimulatedProcess process, Role role, Membership membership) {
    if (role == Role.REPLICA) {
      var replica = new Replica(process, plan.store());
      replica.updateMembership(membership);
      return new Instance(replica, replica::wrapHandler);
    }
    var participant = new LogParticipant(process);
    participants.put(process.getNodeId(), participant);
    if (random.nextBoolean()) {
      participant.loadSnapshot();
    }
    participant.scheduleCatchUp();
    return new Instance(participant.member, participant.member::wrapHandler);
  }

  @Override
  public LogPosition getHead() {
    return new LogPosition(history.getHistoryId(), committedState.getPosition());
  }

  @Override
  public String getPrimaryId() {
    return leaderId;
  }

  @Override
  public void setPrimaryId(String primaryId) {
    leaderId = primaryId;
    participants.values().forEach(LogParticipant::scheduleCatchUp);
  }

  @Override
  public void setIsolated(String nodeId, boolean isolated) {
    LogParticipant participant = participants.get(nodeId);
    if (participant != null) {
      participant.isolated = isolated;
      participant.scheduleCatchUp();
    }
  }

  @Override
  public void commitWrites(List<Write> writes) {
    if (restored) {
      deferredCommits.add(writes);
    } else {
      commitEntry(createCommitEntry(history.getHistoryId(), writes));
    }
  }

  @Override
  public void commitBulkWrites(List<Write> writes) {
    commitWrites(writes);
  }

  @Override
  public void truncateLog() {
    commitEntry(
        LogEntry.encode(
            createHeader(history.getHistoryId(), committedState.getPosition(), 0), List.of()));
  }

  /** Erases every member's disk, or replaces it with an earlier copy. */
  @Override
  public List<String> startNewHistory() {

    List<CommittedWrite> writes =
        history.findWrites(0, Long.MAX_VALUE).stream()
            .filter(write -> !write.key().equals(Membership.ROW_KEY))
            .toList();
    int kind = random.nextInt(5);
    if (kind == 0) {
      return restoreLog(List.of());
    }
    if (kind == 1 && !startIndexes.isEmpty() && !writes.isEmpty()) {
      // The disk of a deposed leader ends with an entry that its successor overwrote.
      var copy =
          new ArrayList<>(
              entries.subList(0, startIndexes.get(random.nextInt(startIndexes.size()))));
      long historyId = entries.get(copy.size()).decodeHeader().historyId();
      Key key = writes.get(random.nextInt(writes.size())).key();
      copy.add(createCommitEntry(historyId, List.of(new Write(key, null, Write.ANY_VERSION))));
      return restoreLog(copy);
    }
    var copy =
        new ArrayList<>(entries.subList(0, Math.max(0, entries.size() - random.nextInt(100))));
    if (kind == 2 && !copy.isEmpty()) {
      // The copy ends with a start entry that a leader with a longer log overwrote.
      var header = createHeader(history.getHistoryId(), 0, committedState.getPosition());
      copy.add(LogEntry.encode(header, List.of()));
    }
    return restoreLog(copy);
  }

  @Override
  public Backup createBackup() {
    List<LogEntry> copy = List.copyOf(entries);
    return () -> restoreLog(copy);
  }

  /** The members are not told: to them, the copy looks like the log that they had before. */
  private List<String> restoreLog(List<LogEntry> copy) {
    List<String> memberIds = List.copyOf(participants.keySet());
    participants.values().forEach(participant -> participant.isolated = true);
    participants.clear();
    entries.clear();
    startIndexes.clear();
    committedState = new StoreState();
    history = new SimulatedHistory(LogPosition.NO_HISTORY);
    restored = true;
    restoreCount++;
    copy.forEach(this::applyEntry);
    return memberIds;
  }

  private static LogEntry.Header createHeader(
      long historyId, long truncateThrough, long startPosition) {
    return LogEntry.Header.createUntimed(
        DIRECT_PROPOSAL_ID, historyId, truncateThrough, startPosition, LogPosition.NO_HISTORY);
  }

  private LogEntry createCommitEntry(long historyId, List<Write> writes) {
    var requestId = new RequestId(random.nextLong(), random.nextLong());
    return LogEntry.encode(
        createHeader(historyId, 0, 0), List.of(new TransactionRequest(requestId, writes)));
  }

  private void commitEntry(LogEntry entry) {
    long previousHistoryId = history.getHistoryId();
    LogEntry.Header header = entry.decodeHeader();
    if (header.startPosition() != 0) {
      if (!restored && header.historyId() != LogPosition.NO_HISTORY) {
        startIndexes.add(entries.size());
      }
      restored = false;
    }
    applyEntry(entry);
    if (history.getHistoryId() != previousHistoryId) {
      checker.addHistory(history, network.getNowNanos());
    }
    while (!restored && !deferredCommits.isEmpty()) {
      applyEntry(createCommitEntry(history.getHistoryId(), deferredCommits.removeFirst()));
    }
    participants.values().forEach(LogParticipant::scheduleCatchUp);
  }

  private void applyEntry(LogEntry entry) {
    entries.add(entry);

    Iterator<LogEntry.EncodedTransaction> transactions = entry.decodeTransactions().iterator();
    committedState.applyEntry(
        entry,
        outcome -> {
          LogEntry.EncodedWrite[] writes = transactions.next().writes();
          if (outcome instanceof StoreState.Committed(Receipt receipt)) {
            recordWrites(entry, writes, receipt);
          }
        });
    if (committedState.getHistoryId() != history.getHistoryId()) {
      history = history.continueHistory(committedState.getHistoryId(), Long.MAX_VALUE);
    }
  }

  private void recordWrites(LogEntry entry, LogEntry.EncodedWrite[] writes, Receipt receipt) {
    Long earlierNanos = commitNanosByVersion.putIfAbsent(receipt.position(), network.getNowNanos());
    if (earlierNanos != null && !restored) {
      throw new InvariantViolationException(
          Invariant.VERSION_IS_UNIQUE, "two commits have version=" + receipt.position());
    }
    for (int index = 0; index < writes.length; index++) {
      LogEntry.EncodedWrite write = writes[index];
      int offset = write.valueOffset();
      byte[] value =
          write.valueLength() < 0
              ? null
              : Arrays.copyOfRange(entry.bytes(), offset, offset + write.valueLength());
      history.addWrite(
          new CommittedWrite(
              write.key(),
              value,
              receipt.versions()[index],
              receipt.position(),
              receipt.slotSequences()[index],
              earlierNanos == null ? network.getNowNanos() : earlierNanos));
    }
  }

  private long drawLatencyNanos() {
    return random.nextLong(plan.maxDatabaseLatency().toNanos() + 1);
  }

  /** One incarnation of a group member, and its side of the log. */
  private final class LogParticipant implements CommitLog {
    private final SimulatedProcess process;
    private final GroupMember member;
    private final int initialEntryCount = entries.size();
    private final int initialRestoreCount = restoreCount;
    private int appliedEntryCount;
    private boolean isolated;

    LogParticipant(SimulatedProcess process) {
      this.process = process;
      this.member = new GroupMember(process, plan.store(), this);
    }

    @Override
    public void appendEntry(Supplier<LogEntry> encoder, Runnable failureHandler) {
      LogEntry entry = encoder.get();
      // An entry can commit after its proposer has died or been deposed.
      boolean proposedAsLeader = isLeader();
      network.schedule(
          drawLatencyNanos(),
          () -> {
            if (initialRestoreCount == restoreCount
                && (isLeader() || (proposedAsLeader && !isolated && random.nextBoolean()))) {
              commitEntry(entry);
            }
            if (!isLeader()) {
              process.schedule(random.nextLong(500_000_000), failureHandler);
            }
          });
    }

    void loadSnapshot() {
      try (Snapshot snapshot = committedState.openSnapshot(true)) {
        var loader = new SnapshotLoader(requireNonNull(snapshot.readBlock(SNAPSHOT_BLOCK_BYTES)));
        boolean complete = false;
        while (!complete) {
          complete = loader.addBlock(requireNonNull(snapshot.readBlock(SNAPSHOT_BLOCK_BYTES)));
        }
        member.restoreState(loader.getState());
        appliedEntryCount = entries.size();
      }
    }

    void scheduleCatchUp() {
      process.schedule(drawLatencyNanos(), this::catchUp);
    }

    private void catchUp() {
      if (!isolated) {
        while (appliedEntryCount < entries.size()) {
          LogEntry entry = entries.get(appliedEntryCount++);
          member.applyEntry(entry);
          if (appliedEntryCount > initialEntryCount
              && entry.getProposalId() != DIRECT_PROPOSAL_ID) {
            member.confirmHistory();
          }
        }
        member.setRole(isLeader() ? Mode.PRIMARY : Mode.FOLLOWER, leaderId);
      }
    }

    private boolean isLeader() {
      return !isolated && process.getNodeId().equals(leaderId);
    }
  }
}
