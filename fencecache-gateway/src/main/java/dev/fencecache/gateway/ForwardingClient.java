package dev.fencecache.gateway;

import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.gateway.command.Callbacks;
import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.command.SessionPosition;
import dev.fencecache.transport.NettyRuntime;
import java.util.List;
import java.util.function.Predicate;

/**
 * The gateway's one client, as another event loop calls it. Near-cache reads and checks run on the
 * calling loop. Every other call runs on the client's loop, and its callback on the calling one.
 */
final class ForwardingClient implements ClusterClient {
  private final ClusterClient client;
  private final TaskChannel calls;
  private final TaskChannel results;

  ForwardingClient(ClusterClient client, NettyRuntime clientLoop, NettyRuntime callingLoop) {
    this.client = client;
    calls = new TaskChannel(callingLoop, clientLoop);
    results = new TaskChannel(clientLoop, callingLoop);
  }

  @Override
  public void read(Key key, ReadRequirement requirement, ReadCallback callback) {
    ReadCallback forwarder =
        Callbacks.ofRead(
            answer -> results.sendTask(() -> callback.onAnswer(answer)),
            error -> results.sendTask(() -> callback.onFailure(error)));
    calls.sendTask(() -> client.read(key, requirement, forwarder));
  }

  @Override
  public int readNearCache(
      List<Key> keys, ReadRequirement requirement, Predicate<FreshAnswer> consumer) {
    return client.readNearCache(keys, requirement, consumer);
  }

  @Override
  public void commit(
      TransactionRequest transaction, CommitOptions options, ResultCallback<Receipt> callback) {
    calls.sendTask(() -> client.commit(transaction, options, forwardResult(callback)));
  }

  @Override
  public long getTimeoutNanos() {
    return client.getTimeoutNanos();
  }

  @Override
  public boolean hasJsonValues() {
    return client.hasJsonValues();
  }

  @Override
  public boolean canPipelineCommits() {
    return client.canPipelineCommits();
  }

  @Override
  public void drawPermits(int count, ResultCallback<List<Permit>> callback) {
    calls.sendTask(() -> client.drawPermits(count, forwardResult(callback)));
  }

  @Override
  public void probe(ResultCallback<LogPosition> callback) {
    calls.sendTask(() -> client.probe(forwardResult(callback)));
  }

  @Override
  public void verifyToken(String token, ResultCallback<LogPosition> callback) {
    calls.sendTask(() -> client.verifyToken(token, forwardResult(callback)));
  }

  @Override
  public Lineage getLineage() {
    return client.getLineage();
  }

  @Override
  public SessionPosition getSessionPosition() {
    return client.getSessionPosition();
  }

  @Override
  public String formatToken(LogPosition floor) {
    return client.formatToken(floor);
  }

  @Override
  public boolean recheck(Key key, Answer answer, ReadRequirement requirement) {
    return client.recheck(key, answer, requirement);
  }

  @Override
  public long recheckStaleness(Answer answer) {
    return client.recheckStaleness(answer);
  }

  @Override
  public long findListedPosition(Answer answer) {
    return client.findListedPosition(answer);
  }

  private <T> ResultCallback<T> forwardResult(ResultCallback<T> callback) {
    return Callbacks.of(
        result -> results.sendTask(() -> callback.onResult(result)),
        error -> results.sendTask(() -> callback.onFailure(error)));
  }
}
