package dev.fencecache.server.cache;

import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.server.cache.entries.EntryPrefetcher;
import java.util.Iterator;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads from stored entries. Each event loop has its own reader, and several can run at
 * once: the only shared state that they change is an entry's access count, where a lost update is
 * harmless.
 */
final class HitReader {
  private final CacheState state;
  private final GapRepairer repairer;
  private final PeerRefill refill;
  private final TransferSchedule transfers;
  private final HotKeySampler sampler;
  private final EntryPrefetcher prefetcher;
  private final Counter hitCounter;
  // The message after the latest miss. If it is a read, it was prefetched together with that miss.
  private @Nullable Message prefetchedMessage;

  /** Keeps the compiler from removing the loads that prefetch each slot's stream. */
  long checksum;

  HitReader(
      NodeContext context,
      CacheState state,
      GapRepairer repairer,
      PeerRefill refill,
      TransferSchedule transfers) {
    this.state = state;
    this.repairer = repairer;
    this.refill = refill;
    this.transfers = transfers;
    sampler = new HotKeySampler(context);
    prefetcher = state.createPrefetcher();
    hitCounter = context.getMetrics().getCounter("reads_total", "result", "hit");
  }

  HotKeySampler getSampler() {
    return sampler;
  }

  /** Removes and answers the hits at the head of {@code messages}. */
  @SuppressWarnings("ReferenceEquality") // An equal read of a later batch has not been prefetched.
  void serveReads(Connection connection, Queue<Message> messages) {
    if (messages.size() > 1 && messages.peek() != prefetchedMessage) {
      prefetchEntries(messages);
    }
    int hitCount = 0;
    while (messages.peek() instanceof CacheMessage.Get get
        && get.historyId() == state.getHistoryId()
        && !refill.isPending(get.slot())
        && repairer.isReadRecorded(get.slot())
        && connection.isWritable()) {
      BorrowedHit hit = state.findHit(get.callId(), get.key(), get.floor());
      if (hit == null) {
        prefetchedMessage = findSecondMessage(messages);
        break;
      }
      messages.remove();
      sampler.recordRead(get.key());
      hitCount += sendReply(connection, get, hit) ? 1 : 0;
    }
    hitCounter.add(hitCount);
  }

  /** Answers a request that the caller has checked, or returns false if it is a miss. */
  boolean serveRead(Connection connection, CacheMessage.Get get) {
    sampler.recordRead(get.key());
    BorrowedHit hit = state.findHit(get.callId(), get.key(), get.floor());
    if (hit != null && sendReply(connection, get, hit)) {
      hitCounter.increment();
    }
    return hit != null;
  }

  /** Returns whether the reply has the value. */
  private boolean sendReply(Connection connection, CacheMessage.Get get, BorrowedHit hit) {
    if (hit.valueBytes() > get.maxValueBytes()) {
      connection.send(transfers.reserveTransfer(get.callId(), hit.valueBytes()));
      return false;
    }
    connection.sendHit(hit);
    return true;
  }

  private static @Nullable Message findSecondMessage(Queue<Message> messages) {
    Iterator<Message> iterator = messages.iterator();
    iterator.next();
    return iterator.hasNext() ? iterator.next() : null;
  }

  private void prefetchEntries(Queue<Message> messages) {
    for (Message message : messages) {
      if (!(message instanceof CacheMessage.Get get)) {
        break;
      }
      prefetcher.addKey(get.key());
      checksum += state.getAppliedPosition(get.slot());
    }
    prefetcher.loadEntries();
  }
}
