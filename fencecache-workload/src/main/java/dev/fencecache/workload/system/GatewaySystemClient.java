package dev.fencecache.workload.system;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionToken;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Write;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.ResultHandler;
import dev.fencecache.workload.generator.SystemClient;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.ValueFormat;
import dev.fencecache.workload.worker.BlockingSocket;
import dev.fencecache.workload.worker.GatewayCalls;
import dev.fencecache.workload.worker.WorkerPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives fencecache through blocking workers and their host's gateway. Writes have a second pool,
 * as a shop's back office has, so that a commit that waits for a failover occupies no reader.
 */
final class GatewaySystemClient implements SystemClient {
  private static final int MAX_PRINTED_ERROR_COUNT = 10;
  private static final int MAX_ATTEMPT_COUNT = 16;

  /** A session's token after a write in plain SQL, like a cookie that expires with the bound. */
  private record Cookie(String token, long createdAtNanos) {
    /** Concurrent syncs can end in any order. */
    Cookie keepHigher(Cookie later) {
      LogPosition floor = SessionToken.parse(token).findHighestFloor();
      LogPosition laterFloor = SessionToken.parse(later.token).findHighestFloor();
      return floor.historyId() == laterFloor.historyId() && floor.position() > laterFloor.position()
          ? new Cookie(token, later.createdAtNanos)
          : later;
    }
  }

  private final GatewayCalls calls;
  private final AnswerDecoder decoder;
  private final ValueFormat valueFormat;
  private final WorkerPool<BlockingSocket> readers;
  private final WorkerPool<BlockingSocket> writers;
  private final Map<Integer, Cookie> cookies = new ConcurrentHashMap<>();
  private final AtomicInteger unexpectedErrorCount = new AtomicInteger();

  GatewaySystemClient(GatewayCalls calls, Path socketDirectory, ClientEnvironment environment) {
    this.calls = calls;
    Workload workload = environment.workload();
    decoder = AnswerDecoder.selectDecoder(workload);
    valueFormat = ValueFormat.selectFormat(workload.keyspace());
    WorkerPool.Connector<BlockingSocket> connector = () -> calls.openConnection(socketDirectory);
    readers = new WorkerPool<>(workload, environment.clientIndex(), connector);
    writers = new WorkerPool<>(workload, environment.clientIndex(), connector);
  }

  @Override
  public void readKeys(Request.Read read, ResultHandler handler) {
    int[] ids = read.ids();
    readers.submitTask(
        socket -> {
          var rows = new ArrayList<Row>(ids.length);
          Outcome outcome = Outcome.OK;
          try {
            calls.readKeys(
                socket,
                IntStream.of(ids).mapToObj(decoder::formatKey).toList(),
                findToken(read.sessionIndex()),
                (index, value, historyId, version) ->
                    decoder.decodeAnswer(
                        ids[index],
                        value == null ? null : ByteBuffer.wrap(value),
                        historyId,
                        version,
                        rows));
          } catch (GatewayCalls.RefusedException e) {
            outcome = classifyError(e);
            if (outcome == Outcome.HISTORY_CHANGED) {
              cookies.remove(read.sessionIndex());
            }
          }
          handler.onResult(outcome, rows);
        },
        outcome -> handler.onResult(outcome, List.of()));
  }

  @Override
  public void observeSqlCommits(int sessionIndex, ResultHandler handler) {
    writers.submitTask(
        socket -> {
          try {
            cookies.merge(
                sessionIndex,
                new Cookie(calls.syncSession(socket), System.nanoTime()),
                Cookie::keepHigher);
            handler.onResult(Outcome.OK, List.of());
          } catch (GatewayCalls.RefusedException e) {
            handler.onResult(classifyError(e), List.of());
          }
        },
        outcome -> handler.onResult(outcome, List.of()));
  }

  @Override
  public void commitTransaction(Request.Commit commit, ResultHandler handler) {
    List<Write> writes =
        commit.rows().stream()
            .map(
                row ->
                    new Write(
                        Key.of(decoder.formatKey(row.id())),
                        row.createValue(valueFormat),
                        Write.ANY_VERSION))
            .toList();
    writers.submitTask(
        socket -> {
          try {
            GatewayCalls.Versions result = commitUntilLatest(socket, writes);
            handler.onResult(
                Outcome.OK, Row.fromReceipt(commit, result.historyId(), result.versions()::get));
          } catch (GatewayCalls.RefusedException e) {
            handler.onResult(classifyError(e), List.of());
          }
        },
        outcome ->
            handler.onResult(
                outcome == Outcome.TIMEOUT ? outcome : Outcome.OUTCOME_UNKNOWN, List.of()));
  }

  /** A superseded commit has changed nothing, so the edit is made again under a new permit. */
  private GatewayCalls.Versions commitUntilLatest(BlockingSocket socket, List<Write> writes)
      throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return calls.commitWrites(socket, writes);
      } catch (GatewayCalls.RefusedException e) {
        if (!e.getCode().equals("SUPERSEDED") || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private @Nullable String findToken(int sessionIndex) {
    Cookie cookie = cookies.get(sessionIndex);
    return cookie != null
            && System.nanoTime() - cookie.createdAtNanos() < ReadRequirement.MAX_STALENESS_NANOS
        ? cookie.token()
        : null;
  }

  private Outcome classifyError(GatewayCalls.RefusedException error) {
    return switch (error.getCode()) {
      case "OVERLOADED" -> Outcome.OVERLOADED;
      case "UNAVAILABLE" -> Outcome.UNAVAILABLE;
      case "INDETERMINATE", "EXPIRED" -> Outcome.OUTCOME_UNKNOWN;
      case "HISTORYCHANGED" -> Outcome.HISTORY_CHANGED;
      default -> {
        if (unexpectedErrorCount.incrementAndGet() <= MAX_PRINTED_ERROR_COUNT) {
          System.err.println("unexpected request error: " + error.getMessage());
        }
        yield Outcome.OTHER_ERROR;
      }
    };
  }
}
