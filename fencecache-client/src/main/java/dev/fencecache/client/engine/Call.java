package dev.fencecache.client.engine;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.Message;

/**
 * One request to one peer. It ends with exactly one of {@link #onReply}, {@link #onError} and
 * {@link #onLoss}; {@link #onSlow} can come first. Confined to the event loop.
 */
abstract class Call extends DeadlineQueue.Entry {
  final Peer peer;

  // Maintained by the peer.
  long callId;
  long sentAtNanos;
  boolean slow;
  boolean large;

  Call(Peer peer) {
    this.peer = peer;
  }

  abstract Message createRequest();

  abstract void onReply(Message reply);

  abstract void onError(RequestError error);

  /**
   * The reply is overdue; it is still delivered if it arrives. Called at doubling intervals until
   * it returns true, which means that nothing depends on this call any longer.
   */
  abstract boolean onSlow();

  /** No reply will be delivered. The peer may have executed the request. */
  void onLoss(String cause) {
    onError(RequestError.of(ErrorCode.UNAVAILABLE, cause));
  }

  final void rejectReply(Message reply) {
    onLoss("node=" + peer.member.id() + " replied with " + reply.getClass().getSimpleName());
  }

  @Override
  final void onDeadline() {
    peer.handleDeadline(this);
  }
}
