package dev.fencecache.gateway.command;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys at or above the connection's opening probe and the request's token.
 *
 * <p>An answer can wait behind earlier commands, its own slower keys or a full socket. The client
 * therefore checks it again when the reply is written, and a key that fails is read again. The same
 * happens to an answer that was discarded because the connection held too many bytes.
 */
public final class ReadCommand extends Command {
  /** The approximate heap size of a key's objects, beyond its bytes. */
  private static final int KEY_OVERHEAD_BYTES = 128;

  /** The approximate heap size of a started command and its callbacks. */
  private static final int COMMAND_OVERHEAD_BYTES = 256;

  private static final int MAX_ATTEMPT_COUNT = 8;
  private static final int KEYS_PER_NEAR_LOOKUP = 16;
  private static final KeyRead[] NO_READS = {};

  private final CommandQueue queue;
  private final ReadParameters parameters;
  private final long maxValueBytes;
  private final long keyBytes;
  private List<Key> keys;
  private KeyRead[] reads;
  private Consumer<ReadCommand> replyWriter;
  private ReadRequirement requirement = ReadRequirement.DEFAULT;
  private @Nullable FenceCacheException failure;
  private @Nullable CompositeCommand composite;
  private long valueBytes;
  private long pendingPartBytes;
  private int pendingStepCount;
  private int attemptCount;
  private boolean historyChanged;
  private boolean failsWithAnyKey;

  // Whether each answer met the session floor at a time when every earlier reply had been written.
  // Later rises of that floor come from overlapping calls and need no new read.
  private boolean ordered;
  // Whether the near cache has just answered every key, and the reply is the next thing written.
  private boolean justChecked;
  private int lookupIndex;

  /**
   * Creates a read. With no keys, it only waits for the connection's opening probe.
   *
   * @param maxValueBytes the limit on the total size of the values in the reply
   */
  public ReadCommand(
      CommandQueue queue,
      List<Key> keys,
      ReadParameters parameters,
      long maxValueBytes,
      Consumer<ReadCommand> replyWriter) {
    Limits.checkRange("read_key_count", keys.size(), 0, Limits.MAX_READ_KEY_COUNT);
    this.queue = queue;
    this.keys = keys;
    this.parameters = parameters;
    this.maxValueBytes = maxValueBytes;
    this.replyWriter = replyWriter;
    reads = new KeyRead[keys.size()];
    for (int index = 0; index < reads.length; index++) {
      reads[index] = new KeyRead(this, keys.get(index));
    }
    keyBytes = countRequestBytes(keys, parameters);
  }

  /** Returns the approximate heap size of a read before it has any answer. */
  public static long countRequestBytes(List<Key> keys, ReadParameters parameters) {
    String token = parameters.token();
    long byteCount = token == null ? 0 : token.length();
    for (int index = 0; index < keys.size(); index++) {
      byteCount += KEY_OVERHEAD_BYTES + keys.get(index).getBytes().length;
    }
    return byteCount;
  }

  /**
   * Makes one key's error that of the request, and returns this command. The unsent keys are then
   * not read, since each window of them could take another timeout.
   */
  public ReadCommand failWithAnyKey() {
    failsWithAnyKey = true;
    return this;
  }

  /** Returns the connection's token, which covers this read while its reply is written. */
  public String exportToken() {
    return queue.exportToken();
  }

  public int getKeyCount() {
    return reads.length;
  }

  public KeyRead getRead(int index) {
    return reads[index];
  }

  /** Returns the error of the request, or else that of its first failed key. */
  public @Nullable FenceCacheException findFirstError() {
    FenceCacheException error = failure;
    for (int index = 0; error == null && index < reads.length; index++) {
      error = reads[index].getError();
    }
    return error;
  }

  @Override
  void start() {
    pendingStepCount = 1;
    if (parameters.syncsConnection()) {
      queue.getFloor().discardProbe();
    }
    ReadRequirement opened = historyChanged ? null : queue.getFloor().findRequirement();
    historyChanged = false;
    if (opened == null) {
      queue.getFloor().awaitOpeningProbe(Callbacks.of(this::applyParameters, this::failStep));
    } else {
      applyParameters(opened);
    }
  }

  @Override
  boolean tryWriteReply() {
    if (!tryPrepareReply()) {
      return false;
    }
    writeReply();
    return true;
  }

  /** Returns whether the reply is complete and fresh now. Reads expired answers again. */
  boolean tryPrepareReply() {
    if (pendingStepCount > 0) {
      return false;
    }
    // The opening probe can survive a fork that loses the connection's later positions.
    historyChanged |= queue.getFloor().hasLostPosition();
    boolean checked = justChecked;
    justChecked = false;
    if (failure == null && (historyChanged || !(checked || recheckAnswers()))) {
      retryRead();
      return false;
    }
    ordered = true;
    return true;
  }

  /** Requires that {@link #tryPrepareReply} has just returned true. */
  void writeReply() {
    FenceCacheException historyError = queue.getFloor().takeHistoryError();
    if (historyError != null) {
      failRequest(historyError);
    } else if (failure == null) {
      recordPositions();
    }
    replyWriter.accept(this);
    discardAnswers();
    releaseRequest();
  }

  void setComposite(CompositeCommand parent) {
    composite = parent;
  }

  /** Records that an earlier element of the reply is read again, and can get a later version. */
  void invalidateOrder() {
    ordered = false;
  }

  boolean isNextToReply() {
    return queue.isFirst(composite == null ? this : composite);
  }

  /** Returns whether every earlier reply is written. An element's predecessors never are. */
  boolean followsOnlyWrittenReplies() {
    return composite == null && isNextToReply();
  }

  /** Returns whether the reads in flight need no second check of the session floor. */
  boolean isOrdered() {
    return ordered;
  }

  /** Returns the approximate heap size of the parts of the whole reply's incomplete views. */
  long getPendingPartBytes() {
    return composite == null ? pendingPartBytes : composite.getPendingPartBytes();
  }

  void addPendingPartBytes(long difference) {
    pendingPartBytes += difference;
    if (composite != null) {
      composite.addPendingPartBytes(difference);
    }
  }

  @Override
  long getByteCount() {
    return COMMAND_OVERHEAD_BYTES + keyBytes + valueBytes;
  }

  @Override
  void cancel() {
    failRequest(new UnavailableException("the connection is closed"));
    releaseRequest();
  }

  /** Returns whether a key may keep an answer whose value has {@code byteCount} bytes. */
  boolean tryReserve(int byteCount) {
    if ((composite == null ? valueBytes : composite.getValueBytes()) + byteCount > maxValueBytes) {
      failRequest(
          new RequestRejectedException(
              ErrorCode.INVALID_REQUEST,
              "the values exceed max_reply_bytes=" + maxValueBytes + "; read fewer keys at once"));
    }
    if (failure != null || (queue.exceedsByteLimit() && !isNextToReply())) {
      return false;
    }
    addValueBytes(byteCount);
    return true;
  }

  void releaseBytes(int byteCount) {
    addValueBytes(-byteCount);
  }

  boolean omitsValues() {
    return parameters.omitsValues();
  }

  ReadRequirement getRequirement() {
    return requirement;
  }

  CommandQueue getQueue() {
    return queue;
  }

  void sendRead(KeyRead read) {
    if (failure == null) {
      queue.getClient().read(read.getKey(), requirement, read);
    } else {
      read.onFailure(failure);
    }
  }

  void recordKeyError(FenceCacheException error) {
    if (failsWithAnyKey && failure == null) {
      failRequest(error);
    }
  }

  void recordHistoryChange() {
    historyChanged = true;
  }

  void completeStep() {
    pendingStepCount--;
    queue.advance();
  }

  private void applyParameters(ReadRequirement opened) {
    LogPosition opening = requireNonNull(opened.minimum());
    String token = parameters.token();
    if (token != null) {
      queue
          .getClient()
          .verifyToken(token, Callbacks.of(floor -> applyToken(opening, floor), this::failStep));
    } else {
      readKeys(parameters.equals(ReadParameters.DEFAULT) ? opened : createRequirement(opening));
    }
  }

  private void applyToken(LogPosition opening, LogPosition tokenFloor) {
    if (tokenFloor.historyId() == opening.historyId()) {
      readKeys(
          createRequirement(tokenFloor.position() > opening.position() ? tokenFloor : opening));
    } else {
      // The token is of the current history, so the opening probe is not.
      recordHistoryChange();
      completeStep();
    }
  }

  private ReadRequirement createRequirement(LogPosition minimum) {
    return new ReadRequirement(
        parameters.maxStalenessNanos(), parameters.primaryOnly(), 0, minimum);
  }

  /** Reads the keys that have no result, and completes the caller's own step. */
  private void readKeys(ReadRequirement newRequirement) {
    requirement = newRequirement;
    ordered = isNextToReply() && (composite == null || composite.isNextElement(this));
    // A repeat has few keys without a result.
    if (attemptCount == 0 && !parameters.primaryOnly()) {
      justChecked =
          readNearCache() == reads.length && ordered && composite == null && queue.isWritable();
    }
    for (KeyRead read : reads) {
      if (failure == null && read.needsRead()) {
        pendingStepCount++;
        queue.getReadWindow().addRead(read);
      }
    }
    completeStep();
  }

  /** Answers the keys that the near cache has, several per lookup, and returns their count. */
  private int readNearCache() {
    Predicate<FreshAnswer> consumer =
        fresh -> {
          boolean taken = reads[lookupIndex].tryTakeAnswer(fresh);
          lookupIndex += taken ? 1 : 0;
          return taken;
        };
    int hitCount = 0;
    for (lookupIndex = 0; lookupIndex < reads.length && failure == null; ) {
      int endIndex = Math.min(reads.length, lookupIndex + KEYS_PER_NEAR_LOOKUP);
      hitCount +=
          queue
              .getClient()
              .readNearCache(keys.subList(lookupIndex, endIndex), requirement, consumer);
      lookupIndex += lookupIndex < endIndex ? 1 : 0;
    }
    return hitCount;
  }

  /** Discards the answers that are no longer acceptable; returns whether each key has a result. */
  private boolean recheckAnswers() {
    ClusterClient client = queue.getClient();
    boolean complete = true;
    for (KeyRead read : reads) {
      if (read.hasAnswer()) {
        if (!read.recheckStaleness(client) || !(ordered || read.recheckFloors(client))) {
          addValueBytes(-read.discardAnswer());
        }
      }
      complete &= !read.needsRead();
    }
    return complete;
  }

  private void retryRead() {
    pendingStepCount = 1;
    if (++attemptCount == MAX_ATTEMPT_COUNT) {
      failStep(
          new FreshnessUnprovenException(
              "answers expired before the reply in attempt_count=" + attemptCount + " attempts"));
    } else if (historyChanged) {
      discardAnswers();
      start();
    } else {
      readKeys(requirement);
    }
  }

  private void recordPositions() {
    LogPosition minimum = requireNonNull(requirement.minimum());
    queue.getFloor().observePosition(minimum.historyId(), minimum.position());
    for (KeyRead read : reads) {
      if (read.hasAnswer()) {
        queue
            .getFloor()
            .observePosition(read.getAnswer().historyId(), read.getAnswer().validFrom());
      }
    }
  }

  private void failStep(FenceCacheException error) {
    failRequest(error);
    completeStep();
  }

  private void failRequest(FenceCacheException error) {
    failure = error;
    discardAnswers();
  }

  /**
   * Releases the keys once the buffer limit no longer counts them. One pending call, such as a
   * hedge, keeps this command reachable for seconds.
   */
  private void releaseRequest() {
    keys = List.of();
    reads = NO_READS;
    replyWriter = command -> {};
    composite = null;
  }

  private void discardAnswers() {
    for (KeyRead read : reads) {
      addValueBytes(-read.discardAnswer());
    }
  }

  private void addValueBytes(int difference) {
    valueBytes += difference;
    queue.addBytes(difference);
    if (composite != null) {
      composite.addValueBytes(difference);
    }
  }
}
