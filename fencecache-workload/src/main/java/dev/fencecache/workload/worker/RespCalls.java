package dev.fencecache.workload.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.fencecache.client.engine.freshness.SessionToken;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Write;
import dev.fencecache.workload.log.LogRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls a gateway with {@code GET}, {@code MGET} and {@code DB.COMMIT}. The first two name no
 * version or history, so their answers are identified by their bytes, and get the history of the
 * latest token.
 */
public final class RespCalls implements GatewayCalls {
  private volatile long historyId = LogPosition.NO_HISTORY;

  @Override
  public BlockingSocket openConnection(Path socketDirectory) throws IOException {
    return BlockingSocket.connectUnix(socketDirectory.resolve("resp.sock"));
  }

  @Override
  public void readKeys(
      BlockingSocket socket, List<String> keys, @Nullable String token, AnswerHandler handler)
      throws IOException {
    if (token != null) {
      readWithToken(socket, keys, token, handler);
      return;
    }
    if (historyId == LogPosition.NO_HISTORY) {
      recordToken(callCommand(socket, List.of("DB.TOKEN")));
    }
    var command = new ArrayList<>(List.of(keys.size() == 1 ? "GET" : "MGET"));
    command.addAll(keys);
    Object reply = callCommand(socket, command);
    List<?> values =
        keys.size() == 1 ? Collections.singletonList(reply) : (List<?>) requireNonNull(reply);
    for (int index = 0; index < keys.size(); index++) {
      var value = (byte[]) values.get(index);
      handler.onAnswer(
          index,
          value,
          historyId,
          value == null ? LogRecord.NO_VERSION : LogRecord.UNREPORTED_VERSION);
    }
  }

  @Override
  public Versions commitWrites(BlockingSocket socket, List<Write> writes) throws IOException {
    var command =
        new ArrayList<Object>(
            List.of("DB.COMMIT", requireNonNull(callCommand(socket, List.of("DB.PERMIT")))));
    for (Write write : writes) {
      byte[] key = write.key().getBytes();
      command.addAll(
          write.value() == null ? List.of("DELETE", key) : List.of("PUT", key, write.value()));
    }
    List<@Nullable Object> replies = callPipeline(socket, List.of(command, List.of("DB.TOKEN")));
    var versions = (List<?>) requireNonNull(checkReply(replies.getFirst()));
    if (replies.getLast() instanceof BlockingResp.ErrorLine error) {
      // The commit has succeeded, in a history that is not known.
      throw new RefusedException("INDETERMINATE", error.text());
    }
    return new Versions(
        parseHistoryId(recordToken(replies.getLast())),
        versions.stream().map(Long.class::cast).toList());
  }

  @Override
  public String syncSession(BlockingSocket socket) throws IOException {
    return recordToken(callCommand(socket, List.of("DB.SYNC")));
  }

  static long parseHistoryId(String token) {
    return SessionToken.parse(token).historyId();
  }

  private void readWithToken(
      BlockingSocket socket, List<String> keys, String token, AnswerHandler handler)
      throws IOException {
    List<@Nullable Object> replies =
        callPipeline(
            socket, keys.stream().map(key -> List.of("DB.GET", key, "TOKEN", token)).toList());
    for (int index = 0; index < keys.size(); index++) {
      var fields = (List<?>) requireNonNull(checkReply(replies.get(index)));
      handler.onAnswer(
          index,
          (byte[]) fields.get(0),
          parseHistoryId(recordToken(fields.get(3))),
          (Long) fields.get(1));
    }
  }

  private String recordToken(@Nullable Object reply) {
    var token = new String((byte[]) requireNonNull(reply), US_ASCII);
    historyId = parseHistoryId(token);
    return token;
  }

  private @Nullable Object callCommand(BlockingSocket socket, List<?> command) throws IOException {
    return checkReply(callPipeline(socket, List.of(command)).getFirst());
  }

  private static List<@Nullable Object> callPipeline(
      BlockingSocket socket, List<? extends List<?>> commands) throws IOException {
    for (List<?> command : commands) {
      BlockingResp.writeCommand(socket, command);
    }
    socket.flush();
    var replies = new ArrayList<@Nullable Object>(commands.size());
    while (replies.size() < commands.size()) {
      replies.add(BlockingResp.readReply(socket));
    }
    return replies;
  }

  private @Nullable Object checkReply(@Nullable Object reply) {
    if (reply instanceof BlockingResp.ErrorLine error) {
      String[] words = error.text().split(" ", 2);
      if (words[0].equals("HISTORYCHANGED")) {
        historyId = LogPosition.NO_HISTORY;
      }
      throw new RefusedException(words[0], words[words.length - 1]);
    }
    return reply;
  }
}
