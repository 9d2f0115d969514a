package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.EngineComponents;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage.ReadPriority;
import org.jspecify.annotations.Nullable;

/**
 * Ends a lease with a fill or a release. Other readers wait on the lease, so this runs to its end
 * even if the read that obtained it has finished.
 */
final class LeaseFill extends OriginRead {
  private final Peer cacheNode;
  private final CacheMessage.LeaseGrant grant;
  private final Callback<Answer> callback;

  /** {@code historyId} is that of the request that obtained {@code grant}. */
  LeaseFill(
      EngineComponents engine,
      Peer cacheNode,
      Key key,
      long historyId,
      CacheMessage.LeaseGrant grant,
      ReadPriority priority,
      Callback<Answer> callback) {
    super(engine, key, new LogPosition(historyId, grant.leaseFloor()), priority);
    this.cacheNode = cacheNode;
    this.grant = grant;
    this.callback = callback;
  }

  @Override
  void onAnswer(SignedAnswer answer, @Nullable LogPosition probe) {
    cacheNode.sendMessage(new CacheMessage.Fill(key, grant.leaseId(), answer));
    engine.cacheUpdater.copyFill(key, answer, cacheNode);
    callback.onSuccess(answer.answer().extendThrough(grant.promisedThrough()));
  }

  @Override
  void onFailure(RequestError error) {
    cacheNode.sendMessage(new CacheMessage.ReleaseLease(key, grant.leaseId(), error));
    callback.onFailure(error);
  }
}
