package dev.fencecache.workload.database;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.PrefixKeys;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.workload.log.LogFileWriter;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.traffic.KeyFormat;
import dev.fencecache.workload.traffic.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The runner's own copy of the outbox: an unthrottled subscription that follows the primary and
 * logs when each record arrives. Many machines' audits would overload the primary, so they can read
 * from its followers, and leave one that falls behind. Its state is confined to the event loop.
 */
public final class OutboxAudit {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private final NettyRuntime runtime;
  private final List<Member> preferredSources;
  private final Table table;
  private final RunClock clock;
  private final LogFileWriter log;
  private final PrimaryLocator locator;
  private @Nullable PeerLink link;
  private long probedPosition;
  private long callId;
  private boolean subscribed;
  private boolean advanced;
  private boolean stopped;
  private volatile LogPosition position;
  private volatile boolean gapFree = true;
  private volatile long lastWritePosition;

  /**
   * Starts to log the records after {@code startPosition}.
   *
   * @param preferredSources the origins to read from while they are not the primary
   */
  public OutboxAudit(
      NettyRuntime runtime,
      Membership membership,
      List<Member> preferredSources,
      Table table,
      RunClock clock,
      LogFileWriter log,
      LogPosition startPosition) {
    this.runtime = runtime;
    this.preferredSources = preferredSources;
    this.table = table;
    this.clock = clock;
    this.log = log;
    this.position = startPosition;
    log.appendRecord(
        new LogRecord.AuditBatch(
            clock.readMicros(),
            position.historyId(),
            position.position(),
            position.position(),
            new int[0],
            new long[0]));
    this.locator = runtime.call(() -> new PrimaryLocator(runtime, membership, this::selectSource));
    runtime.execute(this::checkSubscription);
  }

  /**
   * Waits for {@code endPosition}, stops, and returns whether the log has every record up to it.
   */
  public boolean finishAt(LogPosition endPosition, Duration timeout) {
    boolean reached =
        Polling.waitUntil(
            timeout,
            () ->
                position.historyId() == endPosition.historyId()
                    && position.position() >= endPosition.position());
    return runtime.call(
        () -> {
          stopped = true;
          locator.close();
          if (link != null) {
            link.close();
          }
          return reached && gapFree;
        });
  }

  /** Returns the position of the last logged write to a row of the workload. */
  public long getLastWritePosition() {
    return lastWritePosition;
  }

  private void checkSubscription() {
    if (stopped) {
      return;
    }
    // A deposed primary can keep sending empty batches, so only progress counts as a sign of life.
    if (!advanced) {
      locator.searchPrimary();
    }
    if (!preferredSources.isEmpty()) {
      replaceLaggingSource();
    }
    advanced = false;
    if (!subscribed) {
      sendSubscription();
    }
    runtime.schedule(CHECK_INTERVAL.toNanos(), this::checkSubscription);
  }

  private void replaceLaggingSource() {
    Member primary = locator.getPrimary();
    if (position.position() < probedPosition && primary != null) {
      selectSource(primary);
    } else {
      locator.probe(Callback.of(probe -> probedPosition = probe.position(), _ -> {}));
    }
  }

  /** Connects to a preferred source other than the current one, or else to {@code primary}. */
  private void selectSource(Member primary) {
    var candidates = new ArrayList<>(preferredSources);
    candidates.remove(primary);
    if (link != null) {
      candidates.remove(link.getMember());
      link.close();
    }
    Member source =
        candidates.isEmpty()
            ? primary
            : candidates.get(runtime.getRandom().nextInt(candidates.size()));
    probedPosition = 0;
    link = new PeerLink(runtime, source, new BatchHandler());
  }

  private void sendSubscription() {
    if (link != null && link.isOpen()) {
      link.send(new StreamMessage.Unsubscribe(callId));
      link.send(new StreamMessage.Subscribe(++callId, SlotSet.ALL, position, true));
      subscribed = true;
    }
  }

  private void handleBatch(OutboxBatch batch) {
    long observedMicros = clock.readMicros();
    long after = position.position();
    if (batch.historyId() != position.historyId() || batch.after() > after) {
      subscribed = false;
      return;
    }
    if (batch.completeThrough() <= after) {
      return;
    }
    int[] ids = new int[batch.records().size()];
    long[] positions = new long[ids.length];
    int count = 0;
    for (OutboxRecord record : batch.records()) {
      int id = table.parseAuditedId(record.key().toString());
      if (record.position() > after && id != KeyFormat.NO_ID && id < table.getIdCount()) {
        ids[count] = id;
        positions[count++] = record.position();
        lastWritePosition = record.position();
      }
    }
    log.appendRecord(
        new LogRecord.AuditBatch(
            observedMicros,
            batch.historyId(),
            after,
            batch.completeThrough(),
            Arrays.copyOf(ids, count),
            Arrays.copyOf(positions, count)));
    if (batch.records().stream().anyMatch(record -> PrefixKeys.findPrefix(record.key()) != null)) {
      gapFree = false;
    }
    position = new LogPosition(batch.historyId(), batch.completeThrough());
    advanced = true;
  }

  private void handleFailure(RequestError error) {
    subscribed = false;
    locator.reportError(error);
    if (error.code() == ErrorCode.TRUNCATED || error.code() == ErrorCode.HISTORY_MISMATCH) {
      locator.probe(
          Callback.of(
              current -> {
                LogPosition continued = locator.getLineage().translatePosition(position);
                if (error.code() == ErrorCode.TRUNCATED || continued == null) {
                  gapFree = false;
                  position = current;
                  sendSubscription();
                } else if (!continued.equals(position)) {
                  position = continued;
                  sendSubscription();
                }
              },
              probeError -> locator.searchPrimary()));
    }
  }

  private final class BatchHandler implements ConnectionHandler {
    @Override
    public void onOpen(Connection connection) {
      sendSubscription();
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (message.callId() != callId) {
        return;
      }
      if (message instanceof StreamMessage.StreamBatch reply) {
        handleBatch(reply.batch());
      } else if (message instanceof ControlMessage.Failure failure) {
        handleFailure(failure.error());
      }
    }
  }
}
