package dev.fencecache.gateway.resp;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.gateway.command.CommitCommand;
import dev.fencecache.gateway.command.CommitRequest;
import dev.fencecache.gateway.command.ReadCommand;
import dev.fencecache.gateway.command.ReadParameters;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** What a valid RESP command asks for. It runs at once, or at {@code EXEC} after {@code MULTI}. */
sealed interface RespOperation {
  Reply OK = Reply.of(RespWriter::writeOk);

  /** Returns the approximate heap size of the operation's arguments. */
  long countBytes();

  /** A reply that needs no other node. */
  record Reply(int byteCount, Consumer<RespWriter> encoder) implements RespOperation {
    static Reply of(Consumer<RespWriter> encoder) {
      return new Reply(0, encoder);
    }

    static Reply ofInteger(long value) {
      return of(writer -> writer.writeInteger(value));
    }

    @Override
    public long countBytes() {
      return byteCount;
    }
  }

  /** An error reply whose first word is its prefix. It also aborts an open {@code MULTI}. */
  record Refusal(String message) implements RespOperation {
    @Override
    public long countBytes() {
      return message.length();
    }
  }

  /** A read. {@code encoder} runs only if every key has an answer. */
  record Read(
      List<Key> keys, ReadParameters parameters, BiConsumer<RespWriter, ReadCommand> encoder)
      implements RespOperation {
    public Read {
      Limits.checkRange("read_key_count", keys.size(), 0, Limits.MAX_READ_KEY_COUNT);
    }

    @Override
    public long countBytes() {
      return ReadCommand.countRequestBytes(keys, parameters);
    }
  }

  /** Reads and replies whose output is one reply. */
  record Composite(List<RespOperation> elements) implements RespOperation {
    @Override
    public long countBytes() {
      return elements.stream().mapToLong(RespOperation::countBytes).sum();
    }
  }

  /** A draw of permits. {@code encoder} receives the text of each. */
  record Draw(int count, BiConsumer<RespWriter, List<String>> encoder) implements RespOperation {
    @Override
    public long countBytes() {
      return 0;
    }
  }

  /** A commit. {@code encoder} runs only if it succeeds. */
  record Commit(CommitRequest request, BiConsumer<RespWriter, CommitCommand> encoder)
      implements RespOperation {
    @Override
    public long countBytes() {
      return request.countBytes();
    }
  }
}
