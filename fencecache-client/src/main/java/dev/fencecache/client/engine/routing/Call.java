package dev.fencecache.client.engine.routing;

import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.Message;

/**
 * One request to one peer. It ends with exactly one of {@link #onReply}, {@link #onError} and
 * {@link #onLoss}; {@link #onSlow} can come first. Confined to the event loop.
 */
public abstract class Call extends DeadlineQueue.Entry {
  public final Peer peer;

  // Maintained by the peer.
  public long callId;
  public long sentAtNanos;
  boolean slow;
  boolean postponed;
  boolean awaited;
  public boolean large;

  /** Whether the latency of the reply is a sample for the estimates. */
  boolean measured = true;

  public Call(Peer peer) {
    this.peer = peer;
  }

  protected abstract Message createRequest();

  /** Returns about the size of the request, or 0 if that is always small. It must not change. */
  protected int getRequestBytes() {
    return 0;
  }

  protected abstract void onReply(Message reply);

  protected abstract void onError(RequestError error);

  /**
   * The reply is overdue; it is still delivered if it arrives. Called at doubling intervals until
   * it returns true, which means that nothing depends on this call any longer.
   */
  protected abstract boolean onSlow();

  /** The peer holds the request until its stream has reached the floor. */
  protected void onStreamWait() {}

  /** No reply will be delivered. The peer may have executed the request. */
  protected void onLoss(String cause) {
    onError(RequestError.of(ErrorCode.UNAVAILABLE, cause));
  }

  public final void rejectReply(Message reply) {
    onLoss("node=" + peer.member.id() + " replied with " + reply.getClass().getSimpleName());
  }

  @Override
  protected final void onDeadline() {
    peer.handleDeadline(this);
  }
}
