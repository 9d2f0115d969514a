package dev.fencecache.gateway;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.command.SessionPosition;
import dev.fencecache.gateway.shared.SessionFloors;
import java.util.List;
import java.util.function.Predicate;

/** One session of the Java client's engine, which all connections of a gateway share. */
public final class EngineClient implements ClusterClient, SessionFloors {
  private final ClientEngine engine;
  private final SessionState session;
  private final SessionPosition sessionPosition;

  /** Opens a session of {@code engine}, which must run on the gateway's event loop. */
  public EngineClient(ClientEngine engine) {
    this(engine, /* hostSession= */ false);
  }

  /** The same, with {@code hostSession} as in {@link SessionPosition#SessionPosition}. */
  public EngineClient(ClientEngine engine, boolean hostSession) {
    this.engine = engine;
    this.sessionPosition = new SessionPosition(engine::getLineage, hostSession);
    this.session = engine.openSession();
  }

  @Override
  public void read(Key key, ReadRequirement requirement, ReadCallback callback) {
    engine.read(session, key, requirement, callback);
  }

  @Override
  public int readNearCache(
      List<Key> keys, ReadRequirement requirement, Predicate<FreshAnswer> consumer) {
    var counter =
        new Predicate<FreshAnswer>() {
          int takenCount;

          @Override
          public boolean test(FreshAnswer answer) {
            boolean taken = consumer.test(answer);
            takenCount += taken ? 1 : 0;
            return taken;
          }
        };
    engine.readNearCache(session, keys, requirement, counter);
    return counter.takenCount;
  }

  @Override
  public void commit(
      TransactionRequest transaction, CommitOptions options, ResultCallback<Receipt> callback) {
    engine.commit(session, transaction, options, callback);
  }

  @Override
  public long getTimeoutNanos() {
    return engine.getTimeout().toNanos();
  }

  @Override
  public boolean hasJsonValues() {
    return engine.hasJsonValues();
  }

  @Override
  public boolean canPipelineCommits() {
    return engine.canPipelineCommits();
  }

  @Override
  public void drawPermits(int count, ResultCallback<List<Permit>> callback) {
    engine.drawPermits(count, callback);
  }

  @Override
  public void probe(ResultCallback<LogPosition> callback) {
    engine.probe(callback);
  }

  @Override
  public void verifyToken(String token, ResultCallback<LogPosition> callback) {
    engine.verifyToken(token, callback);
  }

  @Override
  public void raiseBaseFloor(LogPosition floor) {
    sessionPosition.observePosition(floor);
    engine.raiseBaseFloor(session, floor);
  }

  @Override
  public void raiseKeyFloor(long keyHash, LogPosition floor) {
    sessionPosition.observePosition(floor);
    engine.raiseKeyFloor(session, keyHash, floor);
  }

  @Override
  public Lineage getLineage() {
    return engine.getLineage();
  }

  @Override
  public SessionPosition getSessionPosition() {
    return sessionPosition;
  }

  @Override
  public String formatToken(LogPosition floor) {
    return ClientEngine.formatToken(floor);
  }

  @Override
  public boolean recheck(Key key, Answer answer, ReadRequirement requirement) {
    return engine.recheck(session, key, answer, requirement);
  }

  @Override
  public long recheckStaleness(Answer answer) {
    return engine.recheckStaleness(answer);
  }

  @Override
  public long findListedPosition(Answer answer) {
    return engine.findListedPosition(answer);
  }
}
