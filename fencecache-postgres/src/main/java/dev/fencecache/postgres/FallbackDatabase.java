package dev.fencecache.postgres;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Fences;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.failover.InstanceMonitor;
import dev.fencecache.postgres.failover.ProblemReporter;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The database of the fallback origin, which has no instance of its own. It serves whichever
 * instance is the primary while that instance's own origin answers no probe, and is a {@code
 * FOLLOWER} otherwise. This needs no election: rounds are serialized in PostgreSQL, so two origins
 * that serve at once give consistent answers. Confined to the event loop, except for {@link
 * #close}.
 */
final class FallbackDatabase implements ManagedDatabase, ConnectionHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(FallbackDatabase.class);

  /** Longer than any call that is in flight when this origin steps down. */
  private static final Duration CLOSE_DELAY = Duration.ofMinutes(1);

  private final NodeContext context;
  private final PostgresSettings settings;
  private final InstanceMonitor monitor;
  private final ProblemReporter reporter;
  private final Function<String, Member> originsByNodeId;
  private Runnable stateListener = () -> {};

  /** Until it is started, it has no connection and refuses every call. */
  private volatile PostgresDatabase database;

  private boolean isActive;
  private DatabaseState passiveState =
      new DatabaseState(Mode.UNAVAILABLE, LogPosition.NO_HISTORY, 0, null);

  /** Leads to the primary's own origin. */
  private @Nullable PeerLink link;

  private long lastCallId;

  private TakeoverPolicy policy = new TakeoverPolicy();

  FallbackDatabase(
      NodeContext context,
      PostgresSettings settings,
      InstanceMonitor monitor,
      ProblemReporter reporter,
      Function<String, Member> originsByNodeId) {
    this.context = context;
    this.settings = settings;
    this.monitor = monitor;
    this.reporter = reporter;
    this.originsByNodeId = originsByNodeId;
    this.database =
        new PostgresDatabase(
            context, settings, monitor, reporter, settings.instances().getFirst().nodeId());
  }

  @Override
  public void start() {
    context.scheduleRepeating(TakeoverPolicy.PROBE_INTERVAL.toNanos(), this::probePrimaryOrigin);
  }

  @Override
  public void close() {
    database.close();
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (link == null) {
      return;
    }
    String primaryId = link.getMember().id();
    if (message instanceof ControlMessage.ProbeReply(long _, LogPosition head, _, _, _)) {
      passiveState = new DatabaseState(Mode.FOLLOWER, head.historyId(), head.position(), primaryId);
    } else if (monitor.getObservations().findStatus(primaryId) != null) {
      return;
    }
    // A server that is down is left to its own origin.
    policy.recordReply();
    if (isActive && (policy.canStepDown() || !(message instanceof ControlMessage.ProbeReply))) {
      policy.recordStepDown();
      LOGGER.info("Stepping down, because node_id={} answers", primaryId);
      replaceDatabase(primaryId);
    }
    stateListener.run();
  }

  @Override
  public void onClose(Connection connection) {
    takeOver();
  }

  @Override
  public DatabaseState getState() {
    return isActive ? database.getState() : passiveState;
  }

  @Override
  public Lineage getLineage() {
    return isActive ? database.getLineage() : Lineage.of(passiveState.historyId());
  }

  @Override
  public void setStateListener(Runnable listener) {
    stateListener = listener;
  }

  @Override
  public boolean hasJsonValues() {
    return true;
  }

  @Override
  public boolean hasOutboxCopy() {
    return true;
  }

  @Override
  public void refreshState() {
    if (isActive) {
      database.refreshState();
    }
  }

  @Override
  public void commit(TransactionRequest transaction, Callback<Receipt> callback) {
    database.commit(transaction, callback);
  }

  @Override
  public boolean canOrderCommits() {
    return database.canOrderCommits();
  }

  @Override
  public void drawPermits(int count, Callback<List<Permit>> callback) {
    database.drawPermits(count, callback);
  }

  @Override
  public void probe(Callback<LogPosition> callback) {
    database.probe(callback);
  }

  @Override
  public @Nullable RequestError findRefusal(List<Key> keys) {
    return database.findRefusal(keys);
  }

  @Override
  public void read(List<Key> keys, Callback<List<@Nullable Answer>> callback) {
    database.read(keys, callback);
  }

  @Override
  public void readInBackground(List<Key> keys, Callback<List<@Nullable Answer>> callback) {
    database.readInBackground(keys, callback);
  }

  @Override
  public void readOutbox(LogPosition after, int maxRecordCount, Callback<OutboxBatch> callback) {
    database.readOutbox(after, maxRecordCount, callback);
  }

  @Override
  public void readFences(List<Key> keys, long after, Callback<Fences> callback) {
    database.readFences(keys, after, callback);
  }

  @Override
  public void findReplayPosition(Duration age, Callback<LogPosition> callback) {
    database.findReplayPosition(age, callback);
  }

  @Override
  public void readSlotCounts(Callback<SlotCounts> callback) {
    database.readSlotCounts(callback);
  }

  @Override
  public void readSlotRecords(
      long historyId,
      int slot,
      long afterSequence,
      long throughSequence,
      Callback<List<OutboxRecord>> callback) {
    database.readSlotRecords(historyId, slot, afterSequence, throughSequence, callback);
  }

  private void probePrimaryOrigin() {
    String primaryId = monitor.getObservations().findPrimaryId();
    if (primaryId == null) {
      return;
    }
    if (link == null || !link.getMember().id().equals(primaryId)) {
      if (link != null) {
        link.close();
      }
      link = new PeerLink(context, originsByNodeId.apply(primaryId), this);
      policy = new TakeoverPolicy();
      replaceDatabase(primaryId);
      stateListener.run();
    }
    if (link.isWritable()) {
      link.send(new ControlMessage.ProbeRequest(++lastCallId));
    }
    if (policy.recordProbe()) {
      takeOver();
    }
  }

  private void takeOver() {
    if (!isActive && link != null) {
      LOGGER.info("Taking over, because node_id={} answers no probe", link.getMember().id());
      isActive = true;
      policy.recordTakeover();
      stateListener.run();
      database.setStateListener(() -> stateListener.run());
      database.start();
    }
  }

  private void replaceDatabase(String primaryId) {
    PostgresDatabase previous = database;
    previous.stopPolling();
    context.schedule(CLOSE_DELAY.toNanos(), previous::close);
    database = new PostgresDatabase(context, settings, monitor, reporter, primaryId);
    isActive = false;
  }
}
