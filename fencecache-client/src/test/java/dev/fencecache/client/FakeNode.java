package dev.fencecache.client;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Fences;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.Signature;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** A scriptable node of any role. As a cache node it has no stream, and its entries no fences. */
final class FakeNode implements ConnectionHandler {
  private static final Signature SIGNATURE = new Signature(0, 0);

  final SimulatedProcess process;
  final List<Message> receivedMessages = new ArrayList<>();
  final IdentityHashMap<Message, Connection> connectionsByMessage = new IdentityHashMap<>();
  final Map<Key, Answer> entries = new HashMap<>();

  /** Returns the error with which to refuse a request, or null to serve it. */
  Function<Message, RequestError> refusalPolicy = message -> null;

  /** Changes each reply, or returns null to drop it. */
  UnaryOperator<Message> replyFilter = reply -> reply;

  Duration replyDelay = Duration.ZERO;
  long maxPosition = Long.MAX_VALUE;

  /** Whether a member of the primary group fronts a PostgreSQL standby. */
  boolean hasStandby;

  boolean ignoresFloors;
  boolean omitsFences;

  final Set<Connection> subscribers = new HashSet<>();
  private final FakeCluster cluster;
  private final FakeDatabase database;

  FakeNode(FakeCluster cluster, String id) {
    this.cluster = cluster;
    this.database = cluster.database;
    this.process = cluster.network.startProcess(id);
    process.listen(this);
  }

  <T extends Message> List<T> listReceived(Class<T> type) {
    return receivedMessages.stream().filter(type::isInstance).map(type::cast).toList();
  }

  void refuseRequests(Class<? extends Message> type, RequestError error) {
    refusalPolicy = message -> type.isInstance(message) ? error : null;
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    receivedMessages.add(message);
    connectionsByMessage.put(message, connection);
    if (message instanceof FeedMessage.Subscribe) {
      if (subscribers.add(connection)) {
        sendFrames(connection, getPosition());
      }
      return;
    }
    RequestError refusal = refusalPolicy.apply(message);
    Message reply =
        refusal == null
            ? createReply(message)
            : new ControlMessage.Failure(message.callId(), refusal);
    Message filtered = reply == null ? null : replyFilter.apply(reply);
    if (filtered != null) {
      process.schedule(replyDelay.toNanos(), () -> connection.send(filtered));
    }
  }

  private void sendFrames(Connection connection, LogPosition after) {
    long through = Math.max(after.position(), getPosition().position());
    long[] fences =
        database.outbox.stream()
            .filter(record -> record.position() > after.position() && !omitsFences)
            .flatMapToLong(record -> LongStream.of(record.key().getHash(), record.position()))
            .toArray();
    var range =
        new FeedMessage.Range(
            omitsFences ? through : after.position(), through, 0, SlotSet.ALL.toArray());
    var segment = new FeedMessage.Segment(List.of(range), fences, List.of());
    connection.send(new FeedMessage.Frame(after.historyId(), List.of(segment)));
    process.schedule(
        FeedMessage.TICK.toNanos(),
        () -> sendFrames(connection, new LogPosition(after.historyId(), through)));
  }

  private Message createReply(Message message) {
    long callId = message.callId();
    if (message instanceof ControlMessage.Ping) {
      return new ControlMessage.Pong(callId, 0);
    } else if (message instanceof ControlMessage.WatchMembership watch) {
      return watch.knownVersion() < cluster.membership.version()
          ? new ControlMessage.MembershipUpdate(cluster.membership)
          : null;
    } else if (message instanceof FeedMessage.HotEntriesRequest) {
      return new FeedMessage.HotEntries(callId, database.historyId, Key.SLOT_COUNT, List.of());
    } else if (message instanceof CacheMessage cacheMessage) {
      return serveCacheMessage(cacheMessage);
    }
    String id = process.getNodeId();
    boolean replicaRead =
        (id.startsWith("replica") || hasStandby) && message instanceof OriginMessage.ReadRequest;
    boolean origin = id.startsWith("replica") || id.startsWith("primary");
    if (origin && !replicaRead && !id.equals(cluster.primaryId)) {
      return createFailure(callId, ErrorCode.NOT_PRIMARY);
    } else if (message instanceof OriginMessage.ReadRequest read) {
      return serveRead(read);
    } else if (message instanceof OriginMessage.FenceRequest request) {
      return serveFences(request);
    } else if (message instanceof OriginMessage.PermitRequest) {
      return new OriginMessage.PermitReply(
          callId, List.of(new Permit(database.historyId, ++database.lastPermitNumber)));
    } else if (message instanceof OriginMessage.CommitRequest commit) {
      if (database.lacksPredecessor(commit.transaction())) {
        return new ControlMessage.Failure(callId, CommitRefusals.MISSING_PREDECESSOR);
      }
      Receipt receipt = database.commit(commit.transaction());
      List<Signature> signatures =
          Collections.nCopies(commit.transaction().writes().size(), SIGNATURE);
      return receipt == null
          ? createFailure(callId, ErrorCode.CONFLICT)
          : new OriginMessage.CommitReply(
              callId,
              receipt,
              signatures,
              receipt.exact() ? signatures : List.of(),
              database.ordersCommits);
    }
    database.position += Long.signum(database.receiptOffset);
    long settingsHash = cluster.getSettings().hash();
    boolean hasMembership =
        message instanceof ControlMessage.ProbeRequest probe
            && probe.knownSettingsHash() == settingsHash;
    return new ControlMessage.ProbeReply(
        callId,
        new LogPosition(database.historyId, database.position),
        database.getLineage(),
        settingsHash,
        hasMembership ? null : cluster.getSettings());
  }

  private Message serveFences(OriginMessage.FenceRequest request) {
    long[] positions =
        request.keys().stream()
            .mapToLong(
                key ->
                    database.outbox.stream()
                        .filter(record -> record.coversKey(key))
                        .mapToLong(record -> record.position())
                        .reduce(request.after(), Math::max))
            .toArray();
    return new OriginMessage.FenceReply(
        request.callId(),
        new Fences(getPosition(), positions),
        request.withProbe() ? getPosition() : null,
        cluster.getSettings().hash());
  }

  private Message serveRead(OriginMessage.ReadRequest read) {
    if (read.floor().historyId() != database.historyId) {
      return createFailure(read.callId(), ErrorCode.HISTORY_MISMATCH);
    }
    if (process.getNodeId().equals(cluster.primaryId) && database.receiptOffset > 0) {
      database.position = Math.max(database.position, read.floor().position());
    }
    if (getPosition().position() < read.floor().position()) {
      return createFailure(read.callId(), ErrorCode.BEHIND);
    }
    Answer answer = database.readRow(read.keys().get(0), getPosition().position());
    return new OriginMessage.ReadReply(
        read.callId(),
        List.of(new SignedAnswer(answer, SIGNATURE)),
        read.withProbe() ? getPosition() : null,
        cluster.getSettings().hash());
  }

  private Message serveCacheMessage(CacheMessage message) {
    if (message instanceof CacheMessage.Get get) {
      Answer entry = entries.get(get.key());
      boolean usable =
          entry != null
              && (ignoresFloors
                  || (entry.historyId() == get.historyId() && entry.validThrough() >= get.floor()));
      if (usable && entry.value() != null && entry.value().length > get.maxValueBytes()) {
        return new CacheMessage.LargeValue(get.callId(), 0);
      }
      if (!usable && get.hitOnly()) {
        return createFailure(get.callId(), ErrorCode.BEHIND);
      }
      return usable
          ? new CacheMessage.Hit(get.callId(), entry)
          : new CacheMessage.LeaseGrant(
              get.callId(), get.callId(), get.floor(), get.floor(), /* deferrable= */ false);
    } else if (message instanceof CacheMessage.SignedGet signedGet) {
      Message reply = serveCacheMessage(signedGet.get());
      return reply instanceof CacheMessage.Hit hit
          ? new CacheMessage.SignedHit(hit.callId(), new SignedAnswer(hit.answer(), SIGNATURE))
          : reply;
    } else if (message instanceof CacheMessage.Fill fill) {
      entries.put(fill.key(), fill.answer().answer());
    } else if (message instanceof CacheMessage.Delete delete) {
      entries.remove(delete.record().key());
    } else if (message instanceof CacheMessage.Replace replace) {
      entries.put(replace.delete().record().key(), replace.answer().answer());
    }
    return null;
  }

  private LogPosition getPosition() {
    return new LogPosition(database.historyId, Math.min(maxPosition, database.position));
  }

  private Message createFailure(long callId, ErrorCode code) {
    return new ControlMessage.Failure(
        callId, new RequestError(code, code.name(), 0, cluster.primaryId, getPosition()));
  }
}
