package dev.fencecache.client.engine.routing;

/**
 * A call that its peer's {@link ReadWindow} can hold. One that is never sent ends with {@link
 * #onSkip}, {@link #onRefusal} or {@link #onLoss}.
 */
public abstract class ReadCall extends Call {
  /** The time from sending until the call is overdue. */
  long overdueNanos;

  long heldAtNanos;

  protected ReadCall(Peer peer) {
    super(peer);
  }

  /** Returns the timeout of the read that makes this call. */
  protected abstract long getTimeoutNanos();

  /** Returns whether the caller could still use a reply that arrives at {@code replyAtNanos}. */
  protected abstract boolean isReplyUsable(long replyAtNanos);

  /** Returns whether another node could take the request at once, after {@link #onLoss}. */
  protected abstract boolean hasAlternative();

  /** The call is not sent, because its reply would not be usable. */
  protected abstract void onSkip();

  /** The call is not sent, because the peer is overloaded. */
  protected abstract void onRefusal();
}
