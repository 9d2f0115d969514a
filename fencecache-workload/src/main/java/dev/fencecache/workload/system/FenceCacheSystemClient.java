package dev.fencecache.workload.system;

import dev.fencecache.client.CommitResult;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.KeyResult;
import dev.fencecache.client.ReadResult;
import dev.fencecache.client.Session;
import dev.fencecache.client.Transaction;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.ResultHandler;
import dev.fencecache.workload.generator.SystemClient;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.ValueFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Drives fencecache through its public Java API. */
final class FenceCacheSystemClient implements SystemClient {
  private static final int MAX_PRINTED_ERROR_COUNT = 10;

  private final AnswerDecoder decoder;
  private final ValueFormat valueFormat;
  private final List<Session> sessions;
  private final AtomicInteger unexpectedErrorCount = new AtomicInteger();

  FenceCacheSystemClient(FenceCacheClient client, ClientEnvironment environment) {
    Workload.Keyspace keyspace = environment.workload().keyspace();
    int sessionCount = environment.workload().topology().countSessions(environment.clientIndex());
    this.decoder = AnswerDecoder.selectDecoder(environment.workload());
    this.valueFormat = ValueFormat.selectFormat(keyspace);
    this.sessions = Stream.generate(client::openSession).limit(sessionCount).toList();
  }

  @Override
  public void readKeys(Request.Read read, ResultHandler handler) {
    Session session = sessions.get(read.sessionIndex());
    int[] ids = read.ids();
    if (ids.length == 1) {
      CompletableFuture<ReadResult> future = session.getAsync(decoder.formatKey(ids[0]));
      if (future.state() == Future.State.SUCCESS) {
        reportAnswer(ids[0], future.resultNow(), handler);
      } else {
        handleCompletion(future, handler, result -> reportAnswer(ids[0], result, handler));
      }
    } else {
      handleCompletion(
          session.getAllAsync(IntStream.of(ids).mapToObj(decoder::formatKey).toList()),
          handler,
          results -> reportAnswers(ids, results, handler));
    }
  }

  @Override
  public void observeSqlCommits(int sessionIndex, ResultHandler handler) {
    handleCompletion(
        sessions.get(sessionIndex).observeDatabaseCommitsAsync(),
        handler,
        _ -> handler.onResult(Outcome.OK, List.of()));
  }

  @Override
  public void commitTransaction(Request.Commit commit, ResultHandler handler) {
    var transaction = Transaction.builder();
    for (Request.RowWrite row : commit.rows()) {
      byte[] value = row.createValue(valueFormat);
      if (value == null) {
        transaction.delete(decoder.formatKey(row.id()));
      } else {
        transaction.put(decoder.formatKey(row.id()), value);
      }
    }
    CompletableFuture<CommitResult> future;
    try {
      future = sessions.get(commit.sessionIndex()).commitAsync(transaction.build());
    } catch (IllegalArgumentException e) {
      // A batch of large values can exceed the limit on a transaction's bytes.
      future = CompletableFuture.failedFuture(e);
    }
    handleCompletion(
        future,
        handler,
        result ->
            handler.onResult(
                Outcome.OK, Row.fromReceipt(commit, result.getHistoryId(), result::getVersion)));
  }

  private <T> void handleCompletion(
      CompletableFuture<T> future, ResultHandler handler, Consumer<T> successHandler) {
    // whenComplete would wrap each refusal in an exception with a stack trace.
    var _ =
        future.handle(
            (result, error) -> {
              if (error == null) {
                successHandler.accept(result);
              } else {
                handler.onResult(classifyError(error), List.of());
              }
              return null;
            });
  }

  private void reportAnswer(int id, ReadResult result, ResultHandler handler) {
    var rows = new ArrayList<Row>(1);
    decoder.decodeAnswer(id, result, rows);
    handler.onResult(Outcome.OK, rows);
  }

  private void reportAnswers(int[] ids, List<KeyResult> results, ResultHandler handler) {
    Outcome outcome = results.size() == ids.length ? Outcome.OK : Outcome.OTHER_ERROR;
    var rows = new ArrayList<Row>(ids.length);
    for (int index = 0; index < Math.min(ids.length, results.size()); index++) {
      Throwable error = results.get(index).getError();
      if (error == null) {
        decoder.decodeAnswer(ids[index], results.get(index).getResult(), rows);
      } else {
        outcome = classifyError(error);
      }
    }
    handler.onResult(outcome, rows);
  }

  private Outcome classifyError(Throwable error) {
    return switch (error) {
      case CompletionException wrapper when wrapper.getCause() != null ->
          classifyError(Objects.requireNonNull(wrapper.getCause()));
      case OverloadedException _ -> Outcome.OVERLOADED;
      case FreshnessUnprovenException _ -> Outcome.FRESHNESS_UNPROVEN;
      case UnavailableException _ -> Outcome.UNAVAILABLE;
      case CommitOutcomeUnknownException _ -> Outcome.OUTCOME_UNKNOWN;
      case HistoryChangedException _ -> Outcome.HISTORY_CHANGED;
      default -> {
        if (unexpectedErrorCount.incrementAndGet() <= MAX_PRINTED_ERROR_COUNT) {
          System.err.println("unexpected request error: " + error);
        }
        yield Outcome.OTHER_ERROR;
      }
    };
  }
}
