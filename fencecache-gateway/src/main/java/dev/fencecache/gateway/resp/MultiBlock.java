package dev.fencecache.gateway.resp;

import static java.util.stream.Collectors.toSet;

import dev.fencecache.core.data.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The operations between {@code MULTI} and {@code EXEC}: either commits, which become one
 * transaction, or anything else, which runs as a pipeline. After an error it runs nothing.
 */
final class MultiBlock {
  private static final int OPERATION_OVERHEAD_BYTES = 64;
  static final long MAX_BYTES = 20L << 20;

  private final List<RespOperation> operations = new ArrayList<>();
  private long byteCount;
  private boolean aborted;

  /** Adds {@code operation}, or throws {@link IllegalArgumentException}. */
  void add(RespOperation operation) {
    if (aborted) {
      return;
    }
    if (!operations.isEmpty() && hasCommits() != (operation instanceof RespOperation.Commit)) {
      throw new IllegalArgumentException("MULTI cannot mix commits with other commands");
    }
    long newByteCount = byteCount + OPERATION_OVERHEAD_BYTES + operation.countBytes();
    Limits.checkRange(
        "multi_command_count", operations.size() + 1L, 1, Limits.MAX_TRANSACTION_ROW_COUNT);
    Limits.checkRange("multi_bytes", newByteCount, 0, MAX_BYTES);
    operations.add(operation);
    byteCount = newByteCount;
  }

  void abort() {
    aborted = true;
    operations.clear();
    byteCount = 0;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the operation that answers {@code EXEC}. */
  RespOperation finish() {
    if (aborted) {
      return new RespOperation.Refusal(
          "EXECABORT Transaction discarded because of previous errors.");
    }
    if (hasCommits()) {
      return mergeCommits();
    }
    int replyCount = operations.size();
    operations.addFirst(RespOperation.Reply.of(writer -> writer.writeArrayHeader(replyCount)));
    return new RespOperation.Composite(operations);
  }

  private boolean hasCommits() {
    return !operations.isEmpty() && operations.getFirst() instanceof RespOperation.Commit;
  }

  /** Returns one commit with all the writes, under the first request id and token among them. */
  private RespOperation mergeCommits() {
    List<RespOperation.Commit> commits =
        operations.stream().map(RespOperation.Commit.class::cast).toList();
    return new RespOperation.Commit(
        commits.stream().flatMap(commit -> commit.writes().stream()).toList(),
        commits.stream().flatMap(commit -> commit.countedKeys().stream()).collect(toSet()),
        commits.stream()
            .map(RespOperation.Commit::requestId)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null),
        commits.stream()
            .map(RespOperation.Commit::token)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null),
        (writer, results) -> {
          writer.writeArrayHeader(commits.size());
          int start = 0;
          for (RespOperation.Commit commit : commits) {
            int end = start + commit.writes().size();
            commit.encoder().accept(writer, results.subList(start, end));
            start = end;
          }
        });
  }
}
