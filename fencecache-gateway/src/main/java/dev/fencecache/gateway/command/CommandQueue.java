package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.view.ViewExpansion;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Permit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs one connection's commands so that they take effect, and are answered, in the order sent.
 * Reads run concurrently. A commit or a draw of permits starts after every earlier reply is
 * written, and nothing starts until it ends, with two exceptions. Consecutive draws share one call.
 * Consecutive commits of distinct keys are in flight together if the database enforces their order.
 * Confined to the event loop.
 */
public final class CommandQueue {
  private static final int MAX_COMMAND_COUNT = 256;
  private static final int MAX_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  /** A commit's timeout runs while it waits, so this many serial commits must fit within it. */
  private static final int MAX_WAITING_COMMIT_COUNT = 16;

  /**
   * The database can apply a pipeline serially. So a commit that takes longer than this lowers the
   * number in flight, and a faster one raises it.
   */
  private static final long TARGET_COMMIT_NANOS = Duration.ofMillis(500).toNanos();

  private static final int MIN_COMMIT_WINDOW = 16;

  /** The connection that receives the replies. */
  public interface Output {
    boolean isWritable();

    /** Called after each run of the queue, which can write replies and change its size. */
    void onProgress();

    /** Returns whether the gateway is so far below its buffer limit that views may use more. */
    boolean hasSpareMemory();

    /** Reads a monotonic clock. */
    long readNanos();
  }

  private final ConnectionFloor floor;
  private final ReadWindow readWindow;
  private final ExpansionQueue expansionQueue = new ExpansionQueue(this);
  private final Output output;
  private final ArrayDeque<Command> started = new ArrayDeque<>();
  private final ArrayDeque<Command> waiting = new ArrayDeque<>();
  private final Set<Key> startedCommitKeys = new HashSet<>();
  private ClusterClient client;
  private int waitingCommitCount;
  private int commitWindow = MIN_COMMIT_WINDOW;
  private long byteCount;
  private long replyCount;
  private boolean advancing;
  private boolean advanceRequested;

  public CommandQueue(ClusterClient client, ReadWindow.Total readTotal, Output output) {
    this.readWindow = new ReadWindow(readTotal, this);
    this.client = client;
    this.floor = new ConnectionFloor(this);
    this.output = output;
  }

  public void add(Command command) {
    byteCount += command.getByteCount();
    waiting.add(command);
    waitingCommitCount += command instanceof CommitCommand ? 1 : 0;
    advance();
  }

  /**
   * Answers the plain reads of the leading {@code keys} that are near-cache hits without
   * references, if no earlier reply is pending, and returns their count. Each is written at once,
   * so it needs no command and no second check.
   */
  public int tryReadNow(List<Key> keys, Consumer<Answer> replyWriter) {
    ReadRequirement requirement = floor.findRequirement();
    if (keys.isEmpty() || requirement == null || !isEmpty() || !output.isWritable()) {
      return 0;
    }
    return client.readNearCache(
        keys,
        requirement,
        fresh -> {
          Answer answer = fresh.getAnswer();
          // Another thread can have entered a new history since the requirement was found.
          if (ViewExpansion.needsExpansion(answer) || !output.isWritable() || floor.isOutdated()) {
            return false;
          }
          floor.observePosition(answer.historyId(), answer.validFrom());
          replyCount++;
          replyWriter.accept(answer);
          return true;
        });
  }

  /** Writes the replies that are ready and starts the commands that can start. */
  public void advance() {
    advanceRequested = true;
    if (advancing) {
      return;
    }
    advancing = true;
    try {
      while (advanceRequested) {
        advanceRequested = false;
        writeReplies();
        boolean commandStarted = startNextCommand();
        boolean expansionStarted = expansionQueue.startNextExpansion();
        boolean readSent = readWindow.sendNextRead();
        advanceRequested |= commandStarted || expansionStarted || readSent;
      }
    } finally {
      advancing = false;
    }
    output.onProgress();
  }

  /** Returns whether the connection may parse another command. */
  public boolean hasCapacity() {
    return getCommandCount() < MAX_COMMAND_COUNT
        && waitingCommitCount < MAX_WAITING_COMMIT_COUNT
        && !exceedsByteLimit();
  }

  public int getCommandCount() {
    return started.size() + waiting.size();
  }

  public boolean isEmpty() {
    return started.isEmpty() && waiting.isEmpty();
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns {@link #getByteCount} plus the approximate heap size of the incomplete views. */
  public long getHeapBytes() {
    return byteCount + expansionQueue.getPartBytes();
  }

  public long getReplyCount() {
    return replyCount;
  }

  /** Returns the token for everything that the connection has written and read. */
  public String exportToken() {
    return client.formatToken(floor.computeTokenFloor());
  }

  /** Replaces what belongs to the connection's previous event loop. Requires {@link #isEmpty}. */
  public void switchEventLoop(ClusterClient newClient, ReadWindow.Total readTotal) {
    client = newClient;
    readWindow.switchTotal(readTotal);
  }

  /** Discards every command. A commit that has not started never does. */
  public void clear() {
    started.forEach(Command::cancel);
    started.clear();
    startedCommitKeys.clear();
    waitingCommitCount = 0;
    waiting.clear();
    floor.discardWaiters();
    readWindow.discardUnsentReads();
    expansionQueue.clear();
    byteCount = 0;
  }

  long readNanos() {
    return output.readNanos();
  }

  ClusterClient getClient() {
    return client;
  }

  ConnectionFloor getFloor() {
    return floor;
  }

  ReadWindow getReadWindow() {
    return readWindow;
  }

  ExpansionQueue getExpansionQueue() {
    return expansionQueue;
  }

  boolean isWritable() {
    return output.isWritable();
  }

  boolean hasSpareMemory() {
    return output.hasSpareMemory();
  }

  boolean isFirst(Command command) {
    return command.equals(started.peekFirst());
  }

  boolean exceedsByteLimit() {
    return byteCount > MAX_BYTES;
  }

  void addBytes(long difference) {
    byteCount += difference;
  }

  private void writeReplies() {
    while (!started.isEmpty() && output.isWritable()) {
      Command command = started.getFirst();
      if (!command.tryWriteReply() || started.pollFirst() == null) {
        return;
      }
      replyCount++;
      byteCount -= command.getByteCount();
      if (command instanceof CommitCommand commit) {
        commit.getTransaction().writes().forEach(write -> startedCommitKeys.remove(write.key()));
        int step = commit.getAgeNanos() <= TARGET_COMMIT_NANOS ? 1 : -1;
        commitWindow = Math.clamp(commitWindow + step, MIN_COMMIT_WINDOW, MAX_COMMAND_COUNT);
      }
    }
  }

  private boolean startNextCommand() {
    Command command = waiting.peekFirst();
    Command previous = started.peekLast();
    if (command == null
        || (previous != null
            && (previous.isBarrier() || command.isBarrier())
            && !canPipeline(previous, command))) {
      return false;
    }
    if (command instanceof PermitCommand) {
      startDraw();
      return true;
    }
    started.add(waiting.removeFirst());
    if (command instanceof CommitCommand commit) {
      waitingCommitCount--;
      commit.getTransaction().writes().forEach(write -> startedCommitKeys.add(write.key()));
      commit.startAfter((CommitCommand) previous);
    } else {
      command.start();
    }
    return true;
  }

  /** After a change of history a commit is sent anew, so two of one key could change order. */
  private boolean canPipeline(Command previous, Command command) {
    return previous instanceof CommitCommand predecessor
        && command instanceof CommitCommand commit
        && client.canPipelineCommits()
        && started.size() < commitWindow
        && commit.canFollow(predecessor)
        && commit.getTransaction().writes().stream()
            .noneMatch(write -> startedCommitKeys.contains(write.key()));
  }

  private void startDraw() {
    var commands = new ArrayList<PermitCommand>();
    int permitCount = 0;
    while (waiting.peekFirst() instanceof PermitCommand command
        && permitCount + command.getCount() <= Permit.MAX_DRAW_COUNT) {
      permitCount += command.getCount();
      commands.add(command);
      started.add(waiting.removeFirst());
    }
    PermitCommand.drawPermits(this, commands);
  }
}
