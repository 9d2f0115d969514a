package dev.fencecache.gateway.shared;

import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.gateway.command.Callbacks;
import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.command.SessionPosition;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** A client whose reads and commits take part in the {@link SharedSession}. */
public final class SharedSessionClient implements ClusterClient {
  private final ClusterClient local;
  private final SharedSession session;

  public SharedSessionClient(ClusterClient local, SharedSession session) {
    this.local = local;
    this.session = session;
  }

  @Override
  public void read(Key key, ReadRequirement requirement, ReadCallback callback) {
    ReadCallback settler =
        Callbacks.ofRead(answer -> settleAnswer(key, answer, callback), callback::onFailure);
    if (requirement.primaryOnly() || session.findLeasedTerm() != null) {
      local.read(key, requirement, settler);
    } else {
      local.probe(
          Callbacks.of(
              probe -> local.read(key, addProbe(requirement, probe), settler),
              callback::onFailure));
    }
  }

  @Override
  public int readNearCache(
      List<Key> keys, ReadRequirement requirement, Predicate<FreshAnswer> consumer) {
    long historyId = getLineage().historyId();
    FloorPublisher publisher = session.findLeasedPublisher(historyId);
    if (publisher == null) {
      return 0;
    }
    Iterator<Key> remainingKeys = keys.iterator();
    return local.readNearCache(
        keys,
        requirement,
        answer ->
            answer.getAnswer().historyId() == historyId
                && publisher.isSettled(
                    remainingKeys.next().getHash(), answer.getAnswer().validFrom())
                && consumer.test(answer));
  }

  @Override
  public void commit(
      TransactionRequest transaction, CommitOptions options, ResultCallback<Receipt> callback) {
    local.commit(
        transaction,
        options,
        Callbacks.of(receipt -> settleCommit(transaction, receipt, callback), callback::onFailure));
  }

  @Override
  public long getTimeoutNanos() {
    return local.getTimeoutNanos();
  }

  @Override
  public boolean hasJsonValues() {
    return local.hasJsonValues();
  }

  @Override
  public boolean canPipelineCommits() {
    return local.canPipelineCommits();
  }

  @Override
  public void drawPermits(int count, ResultCallback<List<Permit>> callback) {
    local.drawPermits(count, callback);
  }

  @Override
  public void probe(ResultCallback<LogPosition> callback) {
    local.probe(callback);
  }

  @Override
  public void verifyToken(String token, ResultCallback<LogPosition> callback) {
    local.verifyToken(token, callback);
  }

  @Override
  public Lineage getLineage() {
    return local.getLineage();
  }

  @Override
  public SessionPosition getSessionPosition() {
    return local.getSessionPosition();
  }

  @Override
  public String formatToken(LogPosition floor) {
    return local.formatToken(floor);
  }

  @Override
  public boolean recheck(Key key, Answer answer, ReadRequirement requirement) {
    return local.recheck(key, answer, requirement);
  }

  @Override
  public long recheckStaleness(Answer answer) {
    return local.recheckStaleness(answer);
  }

  @Override
  public long findListedPosition(Answer answer) {
    return local.findListedPosition(answer);
  }

  /** Returns a requirement that also covers every write that was committed before {@code probe}. */
  private static ReadRequirement addProbe(ReadRequirement requirement, LogPosition probe) {
    LogPosition minimum = requirement.minimum();
    if (minimum != null && minimum.historyId() != probe.historyId()) {
      // The minimum stays, so that the read reports it if its history is lost.
      return new ReadRequirement(0, requirement.primaryOnly(), requirement.timeoutNanos(), minimum);
    }
    return minimum != null && minimum.position() >= probe.position()
        ? requirement
        : new ReadRequirement(
            requirement.maxStalenessNanos(),
            requirement.primaryOnly(),
            requirement.timeoutNanos(),
            probe);
  }

  private void settleAnswer(Key key, FreshAnswer fresh, ReadCallback callback) {
    Answer answer = fresh.getAnswer();
    if (session.trySettle(key, answer.historyId(), answer.validFrom())) {
      callback.onAnswer(fresh);
    } else {
      session.settleStates(
          new long[] {key.getHash()},
          new LogPosition(answer.historyId(), answer.validFrom()),
          () -> callback.onAnswer(fresh),
          callback::onFailure);
    }
  }

  private void settleCommit(
      TransactionRequest transaction, Receipt receipt, ResultCallback<Receipt> callback) {
    LongStream keyHashes = transaction.writes().stream().map(Write::key).mapToLong(Key::getHash);
    long[] indirectKeyHashes = receipt.indirectKeyHashes();
    session.settleStates(
        indirectKeyHashes == null
            ? null
            : LongStream.concat(keyHashes, LongStream.of(indirectKeyHashes)).toArray(),
        new LogPosition(receipt.historyId(), receipt.indirectPosition()),
        () -> callback.onResult(receipt),
        error -> {
          var unknown =
              new CommitOutcomeUnknownException(
                  String.valueOf(error.getMessage()), transaction.requestId().toUuid());
          unknown.initCause(error);
          callback.onFailure(unknown);
        });
  }
}
