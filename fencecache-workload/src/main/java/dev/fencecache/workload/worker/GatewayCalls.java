package dev.fencecache.workload.worker;

import dev.fencecache.core.data.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The blocking calls of a worker to a gateway, in one protocol. Thread-safe. */
public interface GatewayCalls {
  /** The gateway answered a request with an error. The connection remains usable. */
  final class RefusedException extends RuntimeException {
    private final String code;

    RefusedException(String code, String message) {
      super(
          code + " " + message,
          null,
          /* enableSuppression= */ false,
          /* writableStackTrace= */ false);
      this.code = code;
    }

    public String getCode() {
      return code;
    }
  }

  /** Receives the answer of each key of a read. */
  interface AnswerHandler {
    void onAnswer(int keyIndex, byte @Nullable [] value, long historyId, long version);
  }

  /** The version of each write of a transaction. */
  record Versions(long historyId, List<Long> versions) {}

  /** Opens a connection to the gateway whose sockets are in {@code socketDirectory}. */
  BlockingSocket openConnection(Path socketDirectory) throws IOException;

  /** Reads {@code keys} at or after {@code token}. It can deliver some answers before it throws. */
  void readKeys(
      BlockingSocket socket, List<String> keys, @Nullable String token, AnswerHandler handler)
      throws IOException;

  /** Draws a permit, and commits {@code writes} with it. */
  Versions commitWrites(BlockingSocket socket, List<Write> writes) throws IOException;

  /** Returns a token that covers every commit in plain SQL. */
  String syncSession(BlockingSocket socket) throws IOException;
}
