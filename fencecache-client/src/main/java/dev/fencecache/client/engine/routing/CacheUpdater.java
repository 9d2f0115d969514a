package dev.fencecache.client.engine.routing;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.Clock;
import java.time.Duration;

/**
 * Keeps every copy of a key up to date with this client's commits and fills. Confined to the event
 * loop.
 */
public final class CacheUpdater {

  /** Beyond this rate the serving node, too, gets its message with the next read. */
  private static final int MAX_URGENT_WRITES_PER_SECOND = 25;

  private static final int URGENT_WRITE_BURST_COUNT = 200;

  // How long a message waits for a read to the same node. The second copy serves only hedges. A
  // node without values serves nothing yet, but must get each delete within its timeout.
  private static final long OTHER_COPY_DELAY_NANOS = CacheMessage.DELETE_TIMEOUT.toNanos() / 2;
  private static final long FENCES_ONLY_DELAY_NANOS = CacheMessage.DELETE_TIMEOUT.toNanos() * 3 / 4;

  /** The same for a fill that no reader waits for. It is half of a lease's lifetime. */
  private static final long FILL_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  private final Router router;
  private final TokenBucket urgentWrites;

  public CacheUpdater(Clock clock, Router router) {
    this.urgentWrites =
        new TokenBucket(clock, MAX_URGENT_WRITES_PER_SECOND, URGENT_WRITE_BURST_COUNT);
    this.router = router;
  }

  /**
   * Sends each write's numbered delete to the nodes that track its slot, and to the node that now
   * serves it. Only the latter is urgent. The copies get the new value too, which saves a refill.
   * The stream covers a delete that is lost.
   */
  public void sendInvalidations(TransactionRequest transaction, OriginMessage.CommitReply reply) {
    for (int index = 0; index < transaction.writes().size(); index++) {
      sendInvalidation(transaction.writes().get(index), index, reply);
    }
  }

  /** Fills the lease that {@code filledNode} granted. */
  public void fillLease(
      Key key, SignedAnswer answer, Peer filledNode, CacheMessage.LeaseGrant grant) {
    var leaseFill = new CacheMessage.Fill(key, grant.leaseId(), answer);
    if (grant.deferrable()) {
      filledNode.deferMessage(leaseFill, FILL_DELAY_NANOS);
    } else {
      filledNode.sendMessage(leaseFill);
    }
  }

  /** Fills the copy that a read has passed over because it lacked the key. */
  public void fillSkippedCopy(Key key, SignedAnswer answer, Peer copy) {
    var fill = new CacheMessage.Fill(key, CacheMessage.SKIPPED_LEASE, answer);
    if (copy.isConnected() && copy.canSend(fill)) {
      copy.deferMessage(fill, FILL_DELAY_NANOS);
    }
  }

  /** Offers the answer with which {@code filledNode} was filled to the other copies. */
  public void offerFill(
      Key key, SignedAnswer answer, Peer filledNode, CacheMessage.LeaseGrant grant) {
    var fill = new CacheMessage.Fill(key, CacheMessage.NO_LEASE, answer);
    int remainingCopyCount = router.countUpdatedCopies(key.getSlot());
    for (Peer node : router.getPreferenceList(key)) {
      // An earlier rank that has restarted still needs the answer, for when the key returns to it.
      if (grant.deferrable() && node.equals(filledNode)) {
        return;
      }
      if (node.isConnected()
          && remainingCopyCount-- > 0
          && !node.equals(filledNode)
          && node.canSend(fill)) {
        node.deferMessage(fill, FILL_DELAY_NANOS);
      }
    }
  }

  private void sendInvalidation(Write write, int index, OriginMessage.CommitReply reply) {
    Receipt receipt = reply.receipt();
    var delete =
        new CacheMessage.Delete(
            receipt.historyId(),
            receipt.toRecord(index, write),
            reply.invalidationSignatures().get(index));
    // An inexact receipt does not prove that this value is the key's last at its position.
    CacheMessage.Replace replace =
        receipt.exact() && !router.isUncached(write.key())
            ? new CacheMessage.Replace(
                delete,
                new SignedAnswer(
                    receipt.toAnswer(index, write), reply.answerSignatures().get(index)))
            : null;
    int remainingCopyCount = router.countUpdatedCopies(write.key().getSlot());
    Peer[] nodes = router.getPreferenceList(write.key());
    int servingRank = router.selectRank(write.key(), 0);
    for (int rank = 0; rank < nodes.length; rank++) {
      Peer node = nodes[rank];
      boolean serving = rank == servingRank;
      if (!node.isConnected()) {
        continue;
      }
      boolean keepsValue = remainingCopyCount-- > 0 || serving;
      Message message = replace != null && keepsValue && node.canSend(replace) ? replace : delete;
      if (serving && urgentWrites.tryAcquire(1)) {
        node.sendMessage(message);
      } else if (serving) {
        node.deferMessage(message);
      } else if (keepsValue) {
        node.deferMessage(message, OTHER_COPY_DELAY_NANOS);
      } else if (rank < router.getPlacement().getTrackerCount()) {
        node.deferMessage(message, FENCES_ONLY_DELAY_NANOS);
      }
    }
  }
}
