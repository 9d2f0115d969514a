package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.view.ViewExpansion;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs one connection's commands so that they take effect, and are answered, in the order sent.
 * Reads run concurrently. A commit starts after every earlier reply is written, and nothing starts
 * until it ends. Confined to the event loop.
 */
public final class CommandQueue {
  private static final int MAX_COMMAND_COUNT = 256;
  private static final int MAX_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  /** The connection that receives the replies. */
  public interface Output {
    boolean isWritable();

    /** Called after each run of the queue, which can write replies and change its size. */
    void onProgress();

    /** Runs {@code task} on the event loop, after {@code delay} and the current I/O event. */
    void scheduleTask(Runnable task, Duration delay);
  }

  private final ClusterClient client;
  private final ConnectionFloor floor;
  private final ReadWindow readWindow;
  private final CommitGate commitGate;
  private final ResendDetector resendDetector;
  private final Output output;
  private final ArrayDeque<Command> started = new ArrayDeque<>();
  private final ArrayDeque<Command> waiting = new ArrayDeque<>();
  private final QueueStall stall;
  private long byteCount;
  private long replyCount;
  private boolean advancing;
  private boolean advanceRequested;

  public CommandQueue(
      ClusterClient client,
      ReadWindow.Total readTotal,
      CommitGate commitGate,
      ResendDetector resendDetector,
      Output output) {
    this.resendDetector = resendDetector;
    this.commitGate = commitGate;
    this.readWindow = new ReadWindow(readTotal, this);
    this.client = client;
    this.floor = new ConnectionFloor(client);
    this.output = output;
    this.stall = new QueueStall(this, commitGate.getWriteLog(), waiting);
  }

  public void add(Command command) {
    byteCount += command.getByteCount();
    waiting.add(command);
    stall.addCommand(command);
    advance();
    if ((command instanceof CommitCommand && !waiting.isEmpty()) || isFullBehindCommit()) {
      stall.scheduleCheck();
    }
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
          if (ViewExpansion.needsExpansion(answer) || !output.isWritable()) {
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
        boolean readSent = readWindow.sendNextRead();
        advanceRequested |= commandStarted || readSent;
      }
    } finally {
      advancing = false;
    }
    output.onProgress();
  }

  /** Returns whether the connection may parse another command. */
  public boolean hasCapacity() {
    return getCommandCount() < MAX_COMMAND_COUNT && !exceedsByteLimit();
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

  public long getReplyCount() {
    return replyCount;
  }

  /** Returns the token for everything that the connection has written and read. */
  public String exportToken() {
    return client.formatToken(floor.getHighestPosition());
  }

  /** Discards every command. A commit that has not started never does. */
  public void clear() {
    started.forEach(Command::cancel);
    started.clear();
    waiting.forEach(stall::removeCommand);
    stall.endBacklog();
    waiting.clear();
    floor.discardWaiters();
    readWindow.discardUnsentReads();
    byteCount = 0;
  }

  void scheduleTask(Runnable task, Duration delay) {
    output.scheduleTask(task, delay);
  }

  ClusterClient getClient() {
    return client;
  }

  public CommitGate getCommitGate() {
    return commitGate;
  }

  ResendDetector getResendDetector() {
    return resendDetector;
  }

  ConnectionFloor getFloor() {
    return floor;
  }

  ReadWindow getReadWindow() {
    return readWindow;
  }

  /**
   * Marks the waiting commits of {@code keys} that have chosen ids. If they committed, a repeat of
   * the pipeline would return their recorded results and apply only their unresolved predecessor.
   */
  void markSuccessors(Set<Key> keys, FenceCacheException error) {
    for (Command command : waiting) {
      if (command instanceof CommitCommand commit
          && commit.predecessorError == null
          && commit.getTransaction().callerChosenId()
          && commit.getTransaction().writes().stream()
              .anyMatch(write -> keys.contains(write.key()))) {
        commit.predecessorError = error;
      }
    }
  }

  boolean isFirst(Command command) {
    return command.equals(started.peekFirst());
  }

  /** Returns whether later input stays unparsed until a commit has been answered. */
  boolean isFullBehindCommit() {
    return !hasCapacity() && (!waiting.isEmpty() || started.peekLast() instanceof CommitCommand);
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
      if (command instanceof CommitCommand commit && commit.isUnresolved()) {
        stall.recordTimeout();
      }
    }
  }

  private boolean startNextCommand() {
    Command command = waiting.peekFirst();
    if (command == null || started.peekLast() instanceof CommitCommand) {
      return false;
    }
    if (command instanceof CommitCommand) {
      return started.isEmpty() && startCommits();
    }
    started.add(waiting.removeFirst());
    command.start();
    return true;
  }

  private boolean startCommits() {
    var group = new CommitGroup(this);
    while (waiting.peekFirst() instanceof CommitCommand commit) {
      stall.refuseIfOvertaken(commit);
      if (!group.tryAdd(commit)) {
        break;
      }
      stall.removeCommand(commit);
      started.add(waiting.removeFirst());
    }
    group.start();
    return true;
  }
}
