package dev.fencecache.gateway.command;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Records a connection's commits without a request id until their replies count as delivered, and
 * finds those of other connections that it may be resending. Confined to the event loop.
 */
public final class ResendDetector {
  /** The fingerprint of a transaction that cannot commit twice. */
  static final long NO_FINGERPRINT = 0;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MAX_WRITE_COUNT = 16_384;
  private static final Duration RETENTION = Duration.ofMinutes(10);

  /** A commit whose reply may not reach its caller. */
  static final class Entry {
    private final ResendDetector owner;
    private final long fingerprint;
    private long connectionCountAtStart;
    private @Nullable Long firstSampledAtNanos;
    private boolean replyInterrupted;
    RequestId requestId;

    /** The version of each write, or null while the outcome is unknown. */
    long @Nullable [] versions;

    private final int writeCount;

    private Entry(ResendDetector owner, long fingerprint, RequestId requestId, int writeCount) {
      this.owner = owner;
      this.fingerprint = fingerprint;
      this.connectionCountAtStart = owner.index.connectionCount;
      this.requestId = requestId;
      this.writeCount = writeCount;
    }
  }

  /** The entries of all connections of a gateway. */
  public static final class Index {
    private final Map<Long, Map<ResendDetector, Entry>> entriesByFingerprint = new HashMap<>();
    private final SequencedSet<Entry> entries = new LinkedHashSet<>();
    private long connectionCount;
    private int writeCount;
    private Consumer<LostReply> lostReplyListener = reply -> {};

    public void setLostReplyListener(Consumer<LostReply> listener) {
      lostReplyListener = listener;
    }

    /** Adds an entry of another gateway. */
    public void addLostReply(LostReply reply) {
      var owner = new ResendDetector(this);
      owner.policy = reply.policy();
      var entry =
          new Entry(
              owner, reply.fingerprint(), reply.requestId(), Math.max(1, reply.versions().size()));
      // The caller can have connected before the other gateway noticed the loss.
      entry.connectionCountAtStart = 0;
      entry.replyInterrupted = true;
      if (!reply.versions().isEmpty()) {
        entry.versions = reply.versions().stream().mapToLong(Long::longValue).toArray();
      }
      addEntry(entry);
    }

    /** Removes the entries that are older than the retention, as sampled by successive calls. */
    public void expireEntries(long nowNanos) {
      for (Entry entry : entries.toArray(Entry[]::new)) {
        if (entry.firstSampledAtNanos == null) {
          entry.firstSampledAtNanos = nowNanos;
        } else if (nowNanos - entry.firstSampledAtNanos >= RETENTION.toNanos()) {
          removeEntry(entry);
        }
      }
    }

    private void addEntry(Entry entry) {
      Entry previous =
          entriesByFingerprint.getOrDefault(entry.fingerprint, Map.of()).get(entry.owner);
      if (previous != null) {
        removeEntry(previous);
      }
      entriesByFingerprint
          .computeIfAbsent(entry.fingerprint, fingerprint -> new LinkedHashMap<>(2))
          .put(entry.owner, entry);
      entries.add(entry);
      entry.owner.ownEntries.add(entry);
      writeCount += entry.writeCount;
      while (writeCount > MAX_WRITE_COUNT) {
        removeEntry(entries.getFirst());
      }
    }

    private void removeEntry(Entry entry) {
      if (entries.remove(entry)) {
        writeCount -= entry.writeCount;
        entry.owner.ownEntries.remove(entry);
        entriesByFingerprint.computeIfPresent(
            entry.fingerprint,
            (fingerprint, owners) ->
                owners.remove(entry.owner, entry) && owners.isEmpty() ? null : owners);
      }
    }
  }

  private final Index index;
  private final long connectionNumber;
  private final SequencedSet<Entry> ownEntries = new LinkedHashSet<>();

  // Entries of other connections whose resends this one has received.
  private final SequencedSet<Entry> resentEntries = new LinkedHashSet<>();
  private ResendPolicy policy = ResendPolicy.UNKNOWN;
  private boolean commitStarted;
  private boolean resendsEnded;
  private boolean idle;
  private boolean inputEnded;

  public ResendDetector(Index index) {
    this.index = index;
    this.connectionNumber = ++index.connectionCount;
  }

  public void setPolicy(ResendPolicy newPolicy) {
    policy = newPolicy;
  }

  /** Sets whether all input so far has been answered, and all replies have been sent. */
  public void setIdle(boolean value) {
    idle = value;
  }

  /** Records input. After an idle period it shows that a synchronous caller has its replies. */
  public void recordInput() {
    if (idle && commitStarted) {
      resendsEnded = true;
      if (policy != ResendPolicy.MULTIPLEXED) {
        confirmReplies();
      }
    }
    idle = false;
  }

  /**
   * Records the end of input. Only the first call has an effect.
   *
   * @param orderly false after a reset, which a socket sends if it is closed with unread replies
   */
  public void recordInputEnd(boolean orderly) {
    if (inputEnded) {
      return;
    }
    inputEnded = true;
    // A proxy can end a connection in this way after it has dropped a reply, but so does every run
    // of a command-line client.
    if (orderly && idle && policy == ResendPolicy.UNKNOWN) {
      confirmReplies();
    }
    ownEntries.forEach(this::reportLostReply);
    resentEntries.clear();
  }

  static long computeFingerprint(Transaction transaction) {
    if (transaction.callerChosenId()) {
      return NO_FINGERPRINT;
    }
    long hash = 0;
    for (Write write : transaction.writes()) {
      long expectedVersion = write.expectedVersion();
      if (expectedVersion != Write.ANY_VERSION && expectedVersion != Answer.NO_VERSION) {
        return NO_FINGERPRINT;
      }
      hash = (hash + write.key().getHash() + expectedVersion) * HASH_MULTIPLIER;
      byte[] value = write.value();
      if (value != null) {
        var checksum = new CRC32C();
        checksum.update(value);
        hash += ((value.length + 1L) << Integer.SIZE) + checksum.getValue();
      }
    }
    return hash;
  }

  /** Returns the latest commit of which a commit with {@code fingerprint} may be a resend. */
  @Nullable Entry findOriginal(long fingerprint) {
    if (resendsEnded && policy != ResendPolicy.UNKNOWN) {
      return null;
    }
    Entry original = null;
    for (Entry entry : index.entriesByFingerprint.getOrDefault(fingerprint, Map.of()).values()) {
      // A library can reconnect while its earlier connection is still open at the gateway.
      if (entry.owner.policy == policy
          && entry.owner.connectionNumber != connectionNumber
          && (policy == ResendPolicy.UNKNOWN
              ? entry.replyInterrupted
              : connectionNumber > entry.connectionCountAtStart)) {
        original = entry;
      }
    }
    return original;
  }

  /** Returns the entry of a commit that starts, or null if it needs none. */
  @Nullable Entry recordCommit(long fingerprint, Transaction transaction) {
    commitStarted = true;
    if (fingerprint == NO_FINGERPRINT || policy == ResendPolicy.NEVER) {
      return null;
    }
    var entry = new Entry(this, fingerprint, transaction.requestId(), transaction.writes().size());
    index.addEntry(entry);
    if (inputEnded) {
      reportLostReply(entry);
    }
    return entry;
  }

  void recordResend(Entry original) {
    commitStarted = true;
    resentEntries.add(original);
  }

  /** Removes the entry of a commit that has changed nothing. */
  void recordRefusal(Entry entry) {
    index.removeEntry(entry);
  }

  private void reportLostReply(Entry entry) {
    entry.replyInterrupted = true;
    List<Long> versions =
        entry.versions == null ? List.of() : LongStream.of(entry.versions).boxed().toList();
    index.lostReplyListener.accept(
        new LostReply(entry.fingerprint, policy, entry.requestId, versions));
  }

  private void confirmReplies() {
    while (!ownEntries.isEmpty()) {
      index.removeEntry(ownEntries.removeFirst());
    }
    while (!resentEntries.isEmpty()) {
      index.removeEntry(resentEntries.removeFirst());
    }
  }
}
