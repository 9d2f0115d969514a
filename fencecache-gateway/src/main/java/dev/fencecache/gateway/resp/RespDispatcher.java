package dev.fencecache.gateway.resp;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.gateway.command.Command;
import dev.fencecache.gateway.command.CommandQueue;
import dev.fencecache.gateway.command.CommitCommand;
import dev.fencecache.gateway.command.CompositeCommand;
import dev.fencecache.gateway.command.ErrorReply;
import dev.fencecache.gateway.command.PermitCommand;
import dev.fencecache.gateway.command.ReadCommand;
import dev.fencecache.gateway.connection.ConnectionTotals;
import dev.fencecache.transport.AccessPolicy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Authorizes one connection's RESP commands and adds them to its queue. */
final class RespDispatcher {

  private final ConnectionTotals totals;
  private final CommandQueue queue;
  private final RespWriter writer;
  private final Runnable quitHandler;
  private final ConnectionCommands connection;
  private final RedisWriteCommands redisWrites;
  private @Nullable MultiBlock multiBlock;

  RespDispatcher(
      ConnectionTotals totals,
      AccessPolicy accessPolicy,
      RedisWriteMode mode,
      CommandQueue queue,
      RespWriter writer,
      Runnable quitHandler) {
    this.totals = totals;
    this.queue = queue;
    this.writer = writer;
    this.quitHandler = quitHandler;
    connection = new ConnectionCommands(accessPolicy, totals.getAcceptedCount() + 1);
    redisWrites = new RedisWriteCommands(mode, totals.getMetrics(), connection);
  }

  boolean isAuthenticated() {
    return connection.hasPermission(Permission.READ);
  }

  /** Returns the size of the commands that wait for {@code EXEC}. */
  long getByteCount() {
    return multiBlock == null ? 0 : multiBlock.getByteCount();
  }

  boolean hasOpenBlock() {
    return multiBlock != null;
  }

  /** Queues the request's reply, or throws {@link IllegalArgumentException} and queues nothing. */
  void dispatchRequest(RespRequest request) {
    MultiBlock block = multiBlock;
    if (request.getName().equals("QUIT")) {
      enqueueOperation(RespOperation.OK);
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
      enqueueOperation(ReadCommands.createGet(keys.get(index)));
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
    RespOperation operation = ReadCommands.translateRequest(request);
    if (operation == null) {
      operation = translateWrite(request);
    }
    if (operation != null) {
      return operation;
    }
    return switch (request.getName()) {
      case "CLIENT" -> connection.handleClient(request);
      case "MULTI" -> {
        multiBlock = new MultiBlock();
        yield RespOperation.OK;
      }
      case "EXEC", "DISCARD" ->
          new RespOperation.Refusal("ERR " + request.getName() + " without MULTI");
      default -> ServerCommands.translateRequest(request, totals);
    };
  }

  private @Nullable RespOperation translateWrite(RespRequest request) {
    RespOperation operation = CommitCommands.translateRequest(request);
    if (operation == null) {
      operation = redisWrites.translateRequest(request);
    }
    if ((operation instanceof RespOperation.Commit || operation instanceof RespOperation.Draw)
        && !connection.hasPermission(Permission.COMMIT)) {
      return new RespOperation.Refusal(
          "NOPERM " + request.quoteName() + " needs the commit credential");
    }
    // A block refuses any write, and its error names DB.COMMIT.
    return operation instanceof RespOperation.Commit commit && multiBlock == null
        ? redisWrites.checkPermit(request, commit)
        : operation;
  }

  private void enqueueOperation(RespOperation operation) {
    queue.add(createCommand(operation));
  }

  private Command createCommand(RespOperation operation) {
    return switch (operation) {
      case RespOperation.Read read ->
          new ReadCommand(
                  queue,
                  read.keys(),
                  read.parameters(),
                  totals.getLimits().getMaxReplyBytes(),
                  command -> writeReadReply(read, command))
              .failWithAnyKey();
      case RespOperation.Commit commit ->
          new CommitCommand(queue, commit.request(), command -> writeCommitReply(commit, command));
      case RespOperation.Draw draw ->
          new PermitCommand(draw.count(), command -> writeDrawReply(draw, command));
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
      writer.writeError(ErrorReply.of(error));
    }
  }

  private void writeDrawReply(RespOperation.Draw draw, PermitCommand command) {
    ErrorReply error = command.getError();
    if (error == null) {
      draw.encoder().accept(writer, command.formatPermits());
    } else {
      writer.writeError(error);
    }
  }

  private void writeCommitReply(RespOperation.Commit commit, CommitCommand command) {
    ErrorReply error = command.getError();
    if (error == null) {
      commit.encoder().accept(writer, command);
    } else {
      writer.writeError(error);
    }
  }
}
