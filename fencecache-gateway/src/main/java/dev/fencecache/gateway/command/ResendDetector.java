package dev.fencecache.gateway.command;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.gateway.command.UnconfirmedCommit.RowChange;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Records a connection's commits without a request id until their replies count as delivered, and
 * finds those of other connections that it may be resending. Confined to the event loop.
 */
public final class ResendDetector {
  /** The fingerprint of a transaction with a chosen request id. */
  static final long NO_FINGERPRINT = 0;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final Duration LOST_OVERLOAD_RETRY_DELAY = Duration.ofMillis(100);

  /** Covers the round trip after which TCP retransmits the FIN that follows retransmitted data. */
  private static final Duration CLOSE_CHECK_DELAY = Duration.ofMillis(100);

  private final ResendIndex index;
  private final long connectionNumber;
  private final OverloadIndex.Owner overloadOwner;
  final SequencedSet<UnconfirmedCommit> ownEntries = new LinkedHashSet<>();

  // Entries of other connections whose resends this one has received.
  private final SequencedSet<UnconfirmedCommit> resentEntries = new LinkedHashSet<>();
  private ResendPolicy policy = ResendPolicy.UNKNOWN;
  private boolean commitStarted;
  private boolean resendsEnded;
  private boolean idle;
  private boolean inputEnded;

  // Whether an orderly end of input is known to precede no resend.
  private boolean expectsClose;

  // The first connection that opened after this one was last known to be in use.
  private long minReplacementNumber;
  private boolean leadingCommitReported;

  public ResendDetector(ResendIndex index) {
    this.index = index;
    this.connectionNumber = index.allocateConnectionNumber();
    this.overloadOwner = new OverloadIndex.Owner(connectionNumber);
    minReplacementNumber = index.getNextConnectionNumber();
  }

  public void setPolicy(ResendPolicy newPolicy) {
    policy = newPolicy;
  }

  /** No library sends inline commands, and tools such as netcat half-close before the reply. */
  public void recordInlineCommand() {
    expectsClose |= policy == ResendPolicy.UNKNOWN;
  }

  public void recordQuit() {
    expectsClose = true;
  }

  /** Sets whether all input so far has been answered, and all replies have been sent. */
  public void setIdle(boolean value) {
    if (value && !idle) {
      minReplacementNumber = index.getNextConnectionNumber();
    }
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
    // A proxy can close an idle connection after it has dropped a reply, but so does every program
    // that exits.
    if (orderly && (expectsClose || (idle && policy == ResendPolicy.UNKNOWN))) {
      confirmReplies();
      policy = ResendPolicy.NEVER;
    } else if (orderly && idle) {
      expectFinalVersions();
      ownEntries.forEach(index::markClosed);
      resentEntries.forEach(index::markClosed);
    }
    ownEntries.forEach(index::reportEntry);
    resentEntries.clear();
    reportOverloadsAfterInputEnd();
  }

  static long computeFingerprint(TransactionRequest transaction) {
    if (transaction.callerChosenId()) {
      return NO_FINGERPRINT;
    }
    long hash = 0;
    for (Write write : transaction.writes()) {
      hash = (hash + write.key().getHash() + write.expectedVersion()) * HASH_MULTIPLIER;
      byte[] value = write.value();
      if (value != null) {
        var checksum = new CRC32C();
        checksum.update(value);
        hash += ((value.length + 1L) << Integer.SIZE) + checksum.getValue();
      }
    }
    return hash;
  }

  /** Returns whether {@code command} expects a row's version, and so cannot commit twice. */
  static boolean hasVersionCondition(CommitCommand command) {
    return command.getTransaction().writes().stream()
        .anyMatch(write -> write.expectedVersion() > Answer.NO_VERSION);
  }

  /** Returns the version that each row of {@code writes} has after their commit. */
  static long[] computeRowVersions(List<Write> writes, Receipt receipt) {
    var versions = new long[writes.size()];
    Arrays.setAll(
        versions,
        index -> writes.get(index).value() == null ? Answer.NO_VERSION : receipt.versions()[index]);
    return versions;
  }

  ResendPolicy getPolicy() {
    return policy;
  }

  boolean canSupersede(UnconfirmedCommit entry) {
    return entry.owner.policy == policy && connectionNumber >= entry.minSuccessorNumber;
  }

  /** Returns the latest commit of which {@code command} may be a resend. */
  @Nullable UnconfirmedCommit findOriginal(CommitCommand command) {
    if (resendsEnded && policy != ResendPolicy.UNKNOWN) {
      return null;
    }
    UnconfirmedCommit original = null;
    for (UnconfirmedCommit entry : index.findEntries(command.getFingerprint())) {
      // Competing compare-and-set loops send identical writes without any fault.
      if (entry.status != LostReply.Status.INTERRUPTED && hasVersionCondition(command)) {
        continue;
      }
      // A library can reconnect while its earlier connection is still open at the gateway.
      if (entry.owner.policy == policy
          && entry.owner.connectionNumber != connectionNumber
          && (policy == ResendPolicy.UNKNOWN
              ? entry.status != null
              : connectionNumber >= entry.minResenderNumber)) {
        original = entry;
      }
    }
    return original;
  }

  /**
   * Returns how long {@code commands} must wait for an end of input that refuses them, or null if
   * they start at once. TCP keeps retransmitting the data of a closed socket, so a write's first
   * copy can arrive after its resend and after later writes, followed only by the end of input.
   */
  @Nullable Duration findCloseCheckDelay(List<CommitCommand> commands) {
    Duration delay = null;
    for (CommitCommand command : commands) {
      if (!canCommitTwice(command)) {
        continue;
      }
      if (index.hasLeadingCommit(command.getFingerprint(), minReplacementNumber)) {
        minReplacementNumber = index.getNextConnectionNumber();
        return CLOSE_CHECK_DELAY;
      }
      if (policy == ResendPolicy.SYNCHRONOUS) {
        // It closes with an unanswered write only after giving up, and may resend to any gateway.
        delay = Duration.ZERO;
      }
    }
    return delay;
  }

  /** Returns the entry of a commit that starts, or null if it needs none. */
  @Nullable UnconfirmedCommit recordCommit(CommitCommand command) {
    recordCommitStart(command);
    if (command.getFingerprint() == NO_FINGERPRINT || policy == ResendPolicy.NEVER) {
      return null;
    }
    UnconfirmedCommit entry = addEntry(command);
    if (inputEnded) {
      index.reportEntry(entry);
    }
    return entry;
  }

  void recordReceipt(UnconfirmedCommit entry, CommitCommand command, Receipt receipt) {
    List<Write> writes = command.getTransaction().writes();
    long[] versions = computeRowVersions(writes, receipt);
    entry.expectedVersions = versions;
    if (hasVersionCondition(command)) {
      return;
    }
    entry.changes =
        IntStream.range(0, versions.length)
            .mapToObj(
                writeIndex ->
                    new RowChange(
                        versions[writeIndex],
                        receipt.slotSequences()[writeIndex],
                        receipt.exact() || writes.get(writeIndex).value() == null))
            .toList();
    index.supersedeEntries(entry);
  }

  void recordResend(UnconfirmedCommit original, CommitCommand command) {
    recordCommitStart(command);
    resentEntries.add(original);
  }

  /** Records the commit of a possible resend, whose own reply can be lost too. */
  void recordResendReceipt(UnconfirmedCommit original, CommitCommand command, Receipt receipt) {
    original.expectedVersions = computeRowVersions(command.getTransaction().writes(), receipt);
    original.changes = null;
    if (!inputEnded) {
      recordReceipt(addEntry(command), command, receipt);
    }
  }

  /**
   * Records that {@code transaction} is sent, and so overtakes earlier refused ones of its keys.
   */
  void recordAttempt(TransactionRequest transaction) {
    overloadOwner.countWrites(transaction.writes(), 1);
    reportOverloadsAfterInputEnd();
  }

  /** Undoes {@link #recordAttempt} if {@code error} leaves the request id without an outcome. */
  void recordAttemptFailure(TransactionRequest transaction, FenceCacheException error) {
    if (ErrorKind.of(error) == ErrorKind.OVERLOADED) {
      overloadOwner.countWrites(transaction.writes(), -1);
    }
  }

  void recordOverload(TransactionRequest transaction) {
    if (hasResendingLibrary()) {
      index.getOverloads().addLocalEntry(overloadOwner, transaction);
    }
  }

  /**
   * Returns {@code OVERLOADED}, at most once, if that was an earlier connection's reply to {@code
   * requestId} and a later write overtook it there.
   */
  @Nullable FenceCacheException takeLostOverload(RequestId requestId) {
    return index.getOverloads().takeOvertakenEntry(requestId, connectionNumber) && !resendsEnded
        ? new OverloadedException(
            "this write was refused on an earlier connection, which then sent a later write of its key",
            LOST_OVERLOAD_RETRY_DELAY)
        : null;
  }

  /** Removes the entry of a commit that has changed nothing. */
  void recordRefusal(UnconfirmedCommit entry) {
    index.confirmEntry(entry);
  }

  private boolean hasResendingLibrary() {
    return policy == ResendPolicy.MULTIPLEXED || policy == ResendPolicy.SYNCHRONOUS;
  }

  private boolean canCommitTwice(CommitCommand command) {
    return hasResendingLibrary()
        && command.getFingerprint() != NO_FINGERPRINT
        && !hasVersionCondition(command);
  }

  private void recordCommitStart(CommitCommand command) {
    commitStarted = true;
    if (!resendsEnded && canCommitTwice(command)) {
      index.addLeadingCommit(command.getFingerprint(), connectionNumber);
      // A refusal also applies to the commits behind it, so one report covers a pipeline.
      if (!leadingCommitReported) {
        leadingCommitReported = true;
        index.reportLeadingCommit(command, policy);
      }
    }
  }

  private void reportOverloadsAfterInputEnd() {
    if (inputEnded && policy != ResendPolicy.NEVER) {
      index.reportOverloads(overloadOwner);
    }
  }

  private UnconfirmedCommit addEntry(CommitCommand command) {
    TransactionRequest transaction = command.getTransaction();
    var keyHashes = new long[transaction.writes().size()];
    Arrays.setAll(keyHashes, writeIndex -> transaction.writes().get(writeIndex).key().getHash());
    var entry =
        new UnconfirmedCommit(this, command.getFingerprint(), keyHashes, transaction.requestId());
    index.addLocalEntry(entry);
    return entry;
  }

  /**
   * A library that resends a write also resends the later ones, so it reverts none of those. It
   * would revert another writer's edit between them, unless the last one has replaced the row.
   */
  private void expectFinalVersions() {
    var laterChanges = new HashMap<Long, RowChange>();
    for (UnconfirmedCommit entry : ownEntries.reversed()) {
      long[] versions = entry.expectedVersions;
      if (versions == null || entry.changes == null) {
        continue;
      }
      for (int writeIndex = 0; writeIndex < versions.length; writeIndex++) {
        versions[writeIndex] =
            laterChanges
                .merge(
                    entry.keyHashes[writeIndex],
                    entry.changes.get(writeIndex),
                    ResendDetector::mergeChanges)
                .version();
      }
    }
  }

  /**
   * Returns the combined change, or {@code earlier} if an edit between the two can have survived.
   */
  private static RowChange mergeChanges(RowChange later, RowChange earlier) {
    boolean adjacent =
        earlier.slotSequence() != OutboxRecord.UNNUMBERED
            && earlier.slotSequence() + 1 == later.slotSequence();
    return adjacent || later.replacesRow()
        ? new RowChange(later.version(), earlier.slotSequence(), later.replacesRow())
        : earlier;
  }

  private void confirmReplies() {
    while (!ownEntries.isEmpty()) {
      index.confirmEntry(ownEntries.removeFirst());
    }
    while (!resentEntries.isEmpty()) {
      index.confirmEntry(resentEntries.removeFirst());
    }
  }
}
