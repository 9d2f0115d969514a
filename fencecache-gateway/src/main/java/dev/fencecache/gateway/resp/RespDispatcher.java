package dev.fencecache.gateway.resp;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.gateway.command.Command;
import dev.fencecache.gateway.command.CommandQueue;
import dev.fencecache.gateway.command.CommitCommand;
import dev.fencecache.gateway.command.CompositeCommand;
import dev.fencecache.gateway.command.ReadCommand;
import dev.fencecache.gateway.command.ResendDetector;
import dev.fencecache.gateway.connection.ConnectionRegistry;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** Authorizes one connection's RESP commands and adds them to its queue. */
final class RespDispatcher {
  private static final String INTERRUPTED_BLOCK_ERROR =
      "INDETERMINATE the MULTI block began on an earlier connection, which committed all of it or none; repeat the whole block with the same ID";
  private static final String POSSIBLE_REMAINDER_ERROR =
      "INDETERMINATE this write may belong to a MULTI block that began on an earlier connection; repeat the whole block, or else the write, with the same ID";

  private final ConnectionRegistry registry;
  private final LeadingCommits leadingCommits;
  private final ResendDetector resendDetector;
  private final CommandQueue queue;
  private final RespWriter writer;
  private final Runnable quitHandler;
  private final ConnectionCommands connection;
  private final RedisWriteCommands redisWrites;
  private @Nullable MultiBlock multiBlock;

  // Lettuce can resend a write of a block after that block's EXEC.
  private boolean followsRefusedBlock;

  RespDispatcher(
      ConnectionRegistry registry,
      RedisWriteMode mode,
      CommandQueue queue,
      LeadingCommits leadingCommits,
      ResendDetector resendDetector,
      RespWriter writer,
      Runnable quitHandler) {
    this.registry = registry;
    this.queue = queue;
    this.leadingCommits = leadingCommits;
    this.resendDetector = resendDetector;
    this.writer = writer;
    this.quitHandler = quitHandler;
    connection =
        new ConnectionCommands(registry.getAccessPolicy(), registry.getAcceptedCount() + 1);
    redisWrites = new RedisWriteCommands(mode, registry.getMetrics(), connection);
  }

  boolean isAuthenticated() {
    return connection.hasPermission(Permission.READ);
  }

  /** Returns the size of the commands that wait for {@code EXEC}. */
  long getByteCount() {
    return multiBlock == null ? leadingCommits.getByteCount() : multiBlock.getByteCount();
  }

  /** Reports an open block whose remainder the library may send on its next connection. */
  void reportOpenBlock(ScheduledExecutorService eventLoop) {
    for (String library : List.of(LeadingCommits.LETTUCE, LeadingCommits.IOREDIS)) {
      if (multiBlock != null && connection.hasLibrary(library)) {
        registry.recordInterruptedBlock(library, eventLoop);
      }
    }
  }

  /** Records that all received requests have been dispatched. */
  void recordInputParsed() {
    followsRefusedBlock = false;
  }

  boolean hasOpenBlock() {
    return multiBlock != null || !leadingCommits.isEmpty();
  }

  /** Queues the request's reply, or throws {@link IllegalArgumentException} and queues nothing. */
  void dispatchRequest(RespRequest request) {
    MultiBlock block = multiBlock;
    if (request.getName().equals("QUIT")) {
      enqueueOperation(RespOperation.OK);
      resendDetector.recordQuit();
      quitHandler.run();
    } else if (block == null) {
      enqueueOperation(translateRequest(request));
    } else {
      dispatchInBlock(request, block);
    }
  }

  /** Returns whether {@link #dispatchGets} may be used. */
  boolean runsGetsAtOnce() {
    return multiBlock == null && isAuthenticated();
  }

  /**
   * Serves consecutive {@code GET} commands, with less work per hit than {@link #dispatchRequest}.
   */
  void dispatchGets(List<Key> keys) {
    int hitCount = queue.tryReadNow(keys, answer -> writer.writeBulkString(answer.value()));
    for (int index = hitCount; index < keys.size(); index++) {
      enqueueOperation(DataCommands.createGet(keys.get(index)));
    }
  }

  /** Queues an error reply, and aborts any open {@code MULTI}. */
  void refuseRequest(String message) {
    abortBlock();
    enqueueOperation(new RespOperation.Refusal(message));
  }

  /** Releases the commands of any open {@code MULTI}, whose {@code EXEC} then runs nothing. */
  void abortBlock() {
    if (multiBlock != null) {
      multiBlock.abort();
    }
  }

  private void dispatchInBlock(RespRequest request, MultiBlock block) {
    switch (request.getName()) {
      case "EXEC" -> {
        multiBlock = null;
        enqueueOperation(block.finish());
      }
      case "DISCARD" -> {
        multiBlock = null;
        enqueueOperation(RespOperation.OK);
      }
      case "MULTI", "AUTH", "HELLO", "CLIENT" ->
          refuseRequest("ERR " + request.quoteName() + " is not allowed inside MULTI");
      default -> {
        RespOperation operation = translateRequest(request);
        if (operation instanceof RespOperation.Refusal refusal) {
          refuseRequest(refusal.message());
        } else {
          block.add(operation);
          queue.add(Command.ofReply(0, () -> writer.writeSimpleString("QUEUED")));
        }
      }
    }
  }

  private RespOperation translateRequest(RespRequest request) {
    return switch (request.getName()) {
      case "AUTH" -> connection.handleAuth(request);
      case "HELLO" -> connection.handleHello(request);
      default ->
          isAuthenticated()
              ? translateAuthenticated(request)
              : ConnectionCommands.AUTHENTICATION_REQUIRED;
    };
  }

  private RespOperation translateAuthenticated(RespRequest request) {
    RespOperation operation = DataCommands.translateRequest(request);
    if (operation == null) {
      operation = redisWrites.translateRequest(request);
    }
    if (operation instanceof RespOperation.Commit && !connection.hasPermission(Permission.COMMIT)) {
      return new RespOperation.Refusal(
          "NOPERM " + request.quoteName() + " needs the commit credential");
    }
    if (operation != null) {
      return operation;
    }
    return switch (request.getName()) {
      case "CLIENT" -> {
        RespOperation reply = connection.handleClient(request);
        resendDetector.setPolicy(connection.getResendPolicy());
        yield reply;
      }
      case "MULTI" -> {
        leadingCommits.releaseCommits();
        followsRefusedBlock = false;
        multiBlock = new MultiBlock();
        yield RespOperation.OK;
      }
      case "EXEC", "DISCARD" ->
          canContinueEarlierBlock()
              ? refuseEarlierBlock()
              : new RespOperation.Refusal("ERR " + request.getName() + " without MULTI");
      default -> ServerCommands.translateRequest(request, registry);
    };
  }

  private boolean canContinueEarlierBlock() {
    return !leadingCommits.isResolved()
        && (connection.hasLibrary(LeadingCommits.LETTUCE) || followsIoredisBlock());
  }

  private boolean followsIoredisBlock() {
    return connection.hasLibrary(LeadingCommits.IOREDIS)
        && leadingCommits.followsInterruption(LeadingCommits.IOREDIS);
  }

  /** Refuses the leading commits, and returns the reply to the command that ends their block. */
  private RespOperation refuseEarlierBlock() {
    for (int count = leadingCommits.discardCommits(); count > 0; count--) {
      refuseRequest(INTERRUPTED_BLOCK_ERROR);
    }
    followsRefusedBlock = true;
    return new RespOperation.Refusal(INTERRUPTED_BLOCK_ERROR);
  }

  private void enqueueOperation(RespOperation operation) {
    if (operation instanceof RespOperation.Commit && followsRefusedBlock) {
      refuseRequest(POSSIBLE_REMAINDER_ERROR);
      return;
    }
    Command command = createCommand(operation);
    if (operation instanceof RespOperation.Commit && canContinueEarlierBlock()) {
      if (followsIoredisBlock()) {
        leadingCommits.scheduleResolution();
        refuseRequest(POSSIBLE_REMAINDER_ERROR);
      } else {
        leadingCommits.addCommit(command, operation.countBytes());
      }
      return;
    }
    // A block of commits has no other command.
    if (operation instanceof RespOperation.Read || !leadingCommits.isEmpty()) {
      leadingCommits.releaseCommits();
    }
    queue.add(command);
  }

  private Command createCommand(RespOperation operation) {
    return switch (operation) {
      case RespOperation.Read read ->
          new ReadCommand(
              queue,
              read.keys(),
              read.parameters(),
              registry.getLimits().getMaxReplyBytes(),
              command -> writeReadReply(read, command));
      case RespOperation.Commit commit ->
          new CommitCommand(
              commit.writes(),
              commit.countedKeys(),
              commit.requestId(),
              commit.token(),
              command -> writeCommitReply(commit, command));
      case RespOperation.Composite composite ->
          new CompositeCommand(composite.elements().stream().map(this::createCommand).toList());
      case RespOperation.Reply reply ->
          Command.ofReply(reply.byteCount(), () -> reply.encoder().accept(writer));
      case RespOperation.Refusal(String message) ->
          Command.ofReply(message.length(), () -> writer.writeError(message));
    };
  }

  private void writeReadReply(RespOperation.Read read, ReadCommand command) {
    FenceCacheException error = command.findFirstError();
    if (error == null) {
      read.encoder().accept(writer, command);
    } else {
      writer.writeError(error);
    }
  }

  private void writeCommitReply(RespOperation.Commit commit, CommitCommand command) {
    FenceCacheException error = command.getError();
    if (error == null) {
      commit.encoder().accept(writer, command.getResults());
    } else {
      writer.writeError(error);
    }
  }
}
