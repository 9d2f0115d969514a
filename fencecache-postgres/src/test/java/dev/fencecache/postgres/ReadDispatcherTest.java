package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.ReadLimit;
import dev.fencecache.postgres.ReadDispatcher.QueryResult;
import dev.fencecache.postgres.ReadDispatcher.TableState;
import dev.fencecache.postgres.ReadQueue.Query;
import dev.fencecache.postgres.RowQuery.Blocked;
import dev.fencecache.postgres.RowQuery.Measurement;
import dev.fencecache.postgres.RowQuery.Result;
import dev.fencecache.postgres.RowQuery.Sequenced;
import dev.fencecache.postgres.schema.CachedTable;
import dev.fencecache.postgres.schema.Definition;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The queues of reads in simulated time, in front of a server with a fixed cost per key. */
class ReadDispatcherTest {
  private static final int CONNECTION_COUNT = 4;
  private static final Answer ANSWER = new Answer(1, null, Answer.NO_VERSION, 1, 1);

  /** {@code status} is "OK", "DECLINED" or an error code. */
  private record Outcome(String status, Duration latency) {
    boolean isUseful() {
      return status.equals("OK") && latency.compareTo(ReadLimit.TIMEOUT) < 0;
    }
  }

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedProcess process = network.startProcess("origin");
  private final Map<String, FakeTable> tablesByPrefix = new HashMap<>();
  private final ReadDispatcher dispatcher = new ReadDispatcher(process, new FakeReader());
  private final FakeTable product = new FakeTable("product:");
  private final FakeTable seller = new FakeTable("seller:");
  private boolean isPrimary = true;
  private long stallEndNanos = process.readNanos();
  private int keyNumber;

  @ParameterizedTest
  @ValueSource(ints = {3, 30, 300})
  void answersNearCapacityUnderOverloadAndRecovers(int keyCostMillis) {
    product.keyCost = Duration.ofMillis(keyCostMillis);
    int capacityPerSecond = CONNECTION_COUNT * 1000 / keyCostMillis;

    for (int loadFactor : List.of(2, 10)) {
      List<Outcome> outcomes = product.startReads(loadFactor * capacityPerSecond, 20);
      runMillis(20_000);

      assertThat(outcomes.stream().filter(Outcome::isUseful).count())
          .isGreaterThan(capacityPerSecond * 20L * 8 / 10);
      assertThat(outcomes.stream().filter(outcome -> outcome.latency.isZero()).count())
          .as("immediate refusals")
          .isGreaterThan(outcomes.size() / 4);
    }

    product.startReads(capacityPerSecond / 2, 5);
    runMillis(5000);
    assertAllUseful(product.startReads(capacityPerSecond / 2, 5), 5);
  }

  @Test
  void readsKeyThatExceedsSharedStatementTimeout() {
    product.keyCost = Duration.ofMillis(1500);
    product.startReads(1, 1);
    runMillis(3000);

    assertAllUseful(product.startReads(1, 3), 3);
  }

  @Test
  void refusesNothingAfterBriefStallOfPrimary() {
    List<Outcome> outcomes = product.startReads(5000, 3);
    runMillis(1000);

    stallServer(Duration.ofMillis(600));

    assertAllUseful(outcomes, 2);
  }

  @Test
  void declinesReadsOfSilentStandbyBeforeTheirTimeout() {
    isPrimary = false;
    stallServer(Duration.ofMinutes(1));

    List<Outcome> outcomes = product.startReads(500, 10);
    runMillis(11_000);

    assertThat(outcomes)
        .hasSizeGreaterThan(4990)
        .allMatch(outcome -> outcome.status.equals("DECLINED"))
        .allMatch(outcome -> outcome.latency.compareTo(ReadLimit.TIMEOUT) < 0)
        .filteredOn(outcome -> !outcome.latency.isZero())
        .hasSizeLessThan(150);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 800})
  void endsIsolationUnderLoadWhenLockEnds(int lockMillis) {
    product.prunedKeyCost = Duration.ofMillis(2);
    List<Outcome> outcomes = product.startReads(3000, 4);
    runMillis(1000);

    product.lockEndNanos = process.readNanos() + Duration.ofMillis(lockMillis).toNanos();
    runMillis(2000);

    assertThat(product.lastQueryState).isEqualTo(TableState.NORMAL);
    assertThat(outcomes.subList(outcomes.size() - 2000, outcomes.size()))
        .allMatch(outcome -> outcome.isUseful() && outcome.latency.toMillis() < 10);
  }

  @Test
  void keepsReadsOfLockedTableWaiting() {
    product.lockEndNanos = process.readNanos() + Duration.ofMillis(900).toNanos();

    assertAllUseful(product.startReads(100, 1), 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 40})
  void delaysNoOtherTableForSlowOne(int slowReadsPerSecond) {
    product.keyCost = Duration.ofMillis(200);
    product.startReads(slowReadsPerSecond, 10);
    runMillis(1000);

    List<Outcome> outcomes = seller.startReads(1000, 5);

    assertAllUseful(outcomes, 5);
    assertThat(outcomes).allMatch(outcome -> outcome.latency.toMillis() < 10);
  }

  @Test
  void reportsNoOverloadForReadsThatExpireDuringStall() {
    stallServer(Duration.ofMillis(2300));

    assertUnavailableButNotOverloaded(product.startReads(100, 3), 3);
  }

  @Test
  void reportsNoOverloadForReadsThatExpireAtEndOfLock() {
    product.lockEndNanos = process.readNanos() + Duration.ofMillis(1850).toNanos();

    assertUnavailableButNotOverloaded(product.startReads(1000, 1), 1);
  }

  @Test
  void reportsNoOverloadForFullQueueOfIsolatedTable() {
    product.keyCost = Duration.ofMillis(30);

    assertUnavailableButNotOverloaded(product.startReads(400, 5), 5);
  }

  @Test
  void enlargesQueriesOfStatementWithHighFixedCost() {
    product.statementCost = Duration.ofMillis(140);
    product.startReads(2, 2);
    runMillis(2000);
    product.startReads(300, 6);
    runMillis(2000);

    assertAllUseful(product.startReads(100, 3), 3);
  }

  private void assertUnavailableButNotOverloaded(List<Outcome> outcomes, int remainingSeconds) {
    runMillis(remainingSeconds * 1000L + ReadLimit.TIMEOUT.toMillis());
    assertThat(outcomes.stream().map(Outcome::status).distinct()).containsOnly("OK", "UNAVAILABLE");
  }

  private void assertAllUseful(List<Outcome> outcomes, int remainingSeconds) {
    runMillis(remainingSeconds * 1000L + ReadLimit.TIMEOUT.toMillis());
    assertThat(outcomes).isNotEmpty().filteredOn(outcome -> !outcome.isUseful()).isEmpty();
  }

  private void stallServer(Duration duration) {
    stallEndNanos = process.readNanos() + duration.toNanos();
  }

  private void runMillis(long millis) {
    network.runFor(Duration.ofMillis(millis));
  }

  private FakeTable getTable(Key key) {
    return tablesByPrefix.get(key.toString().substring(0, key.toString().indexOf(':') + 1));
  }

  private final class FakeTable {
    final Definition definition;
    Duration keyCost = Duration.ofNanos(20_000);
    Duration statementCost = Duration.ZERO;

    /** The further cost of a key that is planned by itself. */
    Duration prunedKeyCost = Duration.ZERO;

    long lockEndNanos = process.readNanos();
    TableState lastQueryState;

    FakeTable(String prefix) {
      CachedTable model = CachedTable.RESERVED;
      definition = new CachedTable(prefix, model.table(), model.key(), List.of(), null);
      tablesByPrefix.put(prefix, this);
    }

    /** Schedules reads at a fixed rate, and returns the list that receives their outcomes. */
    List<Outcome> startReads(int readsPerSecond, int seconds) {
      var outcomes = new ArrayList<Outcome>();
      for (long index = 0; index < (long) readsPerSecond * seconds; index++) {
        process.schedule(index * 1_000_000_000 / readsPerSecond, () -> startRead(outcomes));
      }
      return outcomes;
    }

    private void startRead(List<Outcome> outcomes) {
      long startNanos = process.readNanos();
      Consumer<String> recorder =
          status ->
              outcomes.add(new Outcome(status, Duration.ofNanos(process.readNanos() - startNanos)));
      dispatcher.addRead(
          new PendingRead(
              List.of(Key.of(definition.keyPrefix() + keyNumber++)),
              isPrimary,
              /* isBackground= */ false,
              /* isRetry= */ false,
              /* hasMetLock= */ false,
              startNanos,
              Callback.of(
                  answers -> recorder.accept(answers.getFirst() == null ? "DECLINED" : "OK"),
                  error -> recorder.accept(error.code().name()))));
    }

    /** Applies the timeouts of {@link RowReader}, and adds to {@code results}. */
    Measurement runStatement(List<Key> keys, TableState state, Map<Key, Result> results) {
      lastQueryState = state;
      boolean waitsForLock = state == TableState.LOCKED;
      long lockTimeoutNanos = Duration.ofMillis(waitsForLock ? 1000 : 2).toNanos();
      long timeoutNanos = Duration.ofSeconds(state == TableState.NORMAL ? 1 : 2).toNanos();
      long lockNanos = Math.max(0, lockEndNanos - process.readNanos());
      long durationNanos =
          Math.max(0, stallEndNanos - process.readNanos())
              + lockNanos
              + statementCost.toNanos()
              + keys.size() * (waitsForLock ? keyCost.plus(prunedKeyCost) : keyCost).toNanos();
      boolean isLocked = lockNanos > lockTimeoutNanos;
      boolean isCancelled = durationNanos > timeoutNanos && stallEndNanos <= process.readNanos();
      Result result =
          isLocked || isCancelled
              ? new Blocked(definition, "timeout", isLocked)
              : new Sequenced(ANSWER);
      keys.forEach(key -> results.put(key, result));
      return new Measurement(
          definition,
          keys.size(),
          isLocked ? lockTimeoutNanos : isCancelled ? timeoutNanos : durationNanos,
          isLocked);
    }
  }

  private final class FakeReader implements ReadDispatcher.Reader {
    @Override
    public Definition findDefinition(Key key) {
      return getTable(key).definition;
    }

    @Override
    public void runQuery(
        Query query,
        TableState state,
        Consumer<QueryResult> successHandler,
        Consumer<SQLException> failureHandler) {
      var result = new QueryResult(new HashMap<>(), new ArrayList<>());
      query.listKeys().stream()
          .collect(Collectors.groupingBy(key -> getTable(key).definition.keyPrefix()))
          .forEach(
              (prefix, keys) ->
                  result
                      .measurements()
                      .add(
                          tablesByPrefix
                              .get(prefix)
                              .runStatement(keys, state, result.resultsByKey())));
      process.schedule(
          result.measurements().stream().mapToLong(Measurement::durationNanos).sum(),
          () -> successHandler.accept(result));
    }

    @Override
    public void handleResults(PendingRead read, List<Result> results) {
      read.callback().onSuccess(List.of(ANSWER));
    }

    @Override
    public void countFailedRead(Definition definition) {}
  }
}
