package dev.fencecache.simulator.cluster;

import static java.util.Objects.requireNonNull;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulatedruntime.database.CommittedWrite;
import dev.fencecache.simulatedruntime.database.SimulatedHistory;
import dev.fencecache.simulator.check.AnswerChecker;
import dev.fencecache.store.group.CommitLog;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.replication.Replica;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.SnapshotLoader;
import dev.fencecache.store.state.StoreState;
import java.util.ArrayList;
import java.util.Arrays;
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

  private final SimulatedNetwork network;
  private final ClusterPlan plan;
  private final RandomGenerator random;
  private final AnswerChecker checker;
  private final Map<String, LogParticipant> participants = new LinkedHashMap<>();
  private final List<LogEntry> entries = new ArrayList<>();
  private StoreState committedState = new StoreState();
  private SimulatedHistory history = new SimulatedHistory(LogPosition.NO_HISTORY);
  private String leaderId = "";

  StoreBackend(
      SimulatedNetwork network, ClusterPlan plan, RandomGenerator random, AnswerChecker checker) {
    this.network = network;
    this.plan = plan;
    this.random = random;
    this.checker = checker;
    startNewHistory();
  }

  @Override
  public Instance openInstance(SimulatedProcess process, Role role, ClusterView view) {
    if (role == Role.REPLICA) {
      var replica = new Replica(process, plan.store());
      replica.updateView(view);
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
    var requestId = new RequestId(random.nextLong(), random.nextLong());
    commitEntry(createEntry(0, List.of(new Transaction(requestId, writes))));
  }

  @Override
  public void commitBulkWrites(List<Write> writes) {
    commitWrites(writes);
  }

  @Override
  public void truncateLog() {
    commitEntry(createEntry(committedState.getPosition(), List.of()));
  }

  /** Erases every member's disk. */
  @Override
  public List<String> startNewHistory() {
    List<String> memberIds = List.copyOf(participants.keySet());
    participants.values().forEach(participant -> participant.isolated = true);
    participants.clear();
    entries.clear();
    committedState = new StoreState();
    history = new SimulatedHistory(random.nextLong(1, Long.MAX_VALUE));
    checker.addHistory(history, network.getNowNanos());
    commitEntry(createEntry(0, List.of()));
    return memberIds;
  }

  private LogEntry createEntry(long truncateThrough, List<Transaction> transactions) {
    return LogEntry.encode(
        random.nextLong(), history.getHistoryId(), truncateThrough, transactions);
  }

  private void commitEntry(LogEntry entry) {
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
    participants.values().forEach(LogParticipant::scheduleCatchUp);
  }

  private void recordWrites(LogEntry entry, LogEntry.EncodedWrite[] writes, Receipt receipt) {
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
              network.getNowNanos()));
    }
  }

  private long drawLatencyNanos() {
    return random.nextLong(plan.maxDatabaseLatency().toNanos() + 1);
  }

  /** One incarnation of a group member, and its side of the log. */
  private final class LogParticipant implements CommitLog {
    private final SimulatedProcess process;
    private final GroupMember member;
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
            if (isLeader() || (proposedAsLeader && !isolated && random.nextBoolean())) {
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
          member.applyEntry(entries.get(appliedEntryCount++));
        }
        member.setRole(isLeader() ? Mode.PRIMARY : Mode.FOLLOWER, leaderId);
      }
    }

    private boolean isLeader() {
      return !isolated && process.getNodeId().equals(leaderId);
    }
  }
}
