package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.ReadLimit;
import dev.fencecache.postgres.ReadDispatcher.QueryResult;
import dev.fencecache.postgres.ReadDispatcher.TableState;
import dev.fencecache.postgres.ReadQueue.Query;
import dev.fencecache.postgres.RowQuery.Blocked;
import dev.fencecache.postgres.RowQuery.LockLimit;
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
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The queues of reads in simulated time, in front of a server with a fixed cost per key. */
class ReadDispatcherTest {
  private static final int CONNECTION_COUNT = 4;
  private static final Answer ANSWER = new Answer(1, null, Answer.NO_VERSION, 1, 1);

  /** The status of an {@code OVERLOADED} that starts no backoff. */
  private static final String TABLE_OVERLOADED = "TABLE_OVERLOADED";

  /** {@code status} is "OK", "DECLINED", {@link #TABLE_OVERLOADED} or an error code. */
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
  private boolean isBackground;
  private int keysPerRead = 1;
  private long stallEndNanos = process.readNanos();
  private Duration roundDuration = Duration.ofMillis(1);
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

  @ParameterizedTest
  @ValueSource(ints = {3000, 10_000})
  void reportsNoOverloadDuringStallAfterSmallQueries(int readsPerSecond) {
    product.statementCost = Duration.ofMillis(2);
    product.startReads(10, 1);
    runMillis(1000);
    stallServer(Duration.ofSeconds(1));

    List<Outcome> outcomes = product.startReads(readsPerSecond, 2);
    runMillis(4000);

    assertThat(outcomes).noneMatch(outcome -> outcome.status.equals("OVERLOADED"));
    assertThat(outcomes.stream().filter(Outcome::isUseful).count()).isGreaterThanOrEqualTo(6000);
  }

  @Test
  void reportsOverloadIfFullSharedQueriesCannotKeepUp() {
    product.keyCost = Duration.ofNanos(300_000);

    List<Outcome> outcomes = product.startReads(30_000, 2);
    runMillis(4000);

    assertThat(outcomes.stream().map(Outcome::status).distinct()).containsOnly("OK", "OVERLOADED");
  }

  @ParameterizedTest
  @ValueSource(ints = {1500, 6000})
  void mergesReadsOfTableWithOneLockSlot(int readsPerSecond) {
    product.limitToOneLockSlot();
    product.startReads(readsPerSecond, 1);
    runMillis(1000);

    List<Outcome> outcomes = product.startReads(readsPerSecond, 3);

    assertAllUseful(outcomes, 3);
    assertThat(outcomes).allMatch(outcome -> outcome.latency.toMillis() < 60);
  }

  @Test
  void runsPrunedQueriesConcurrentlyDespiteOneLockSlot() {
    product.limitToOneLockSlot();

    List<Outcome> outcomes = product.startReads(400, 3);

    assertAllUseful(outcomes, 3);
    assertThat(outcomes).allMatch(outcome -> outcome.latency.toMillis() < 10);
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
  void delaysNoOtherTableForOneWithSlowAndFastKeys() {
    product.startReads(20, 10);
    for (int millis = 0; millis < 10_000; millis += 500) {
      changeKeyCost(millis, Duration.ofMillis(200));
      changeKeyCost(millis + 50, Duration.ofMillis(1));
    }
    runMillis(1000);

    List<Outcome> outcomes = seller.startReads(1000, 5);

    assertAllUseful(outcomes, 5);
    assertThat(outcomes).allMatch(outcome -> outcome.latency.toMillis() < 10);
  }

  @Test
  void keepsCapacityOfFastTableAfterRepeatedStallsBesideSlowOne() {
    seller.keyCost = Duration.ofMillis(200);
    seller.startReads(40, 6);
    for (int millis = 500; millis < 5000; millis += 500) {
      process.schedule(millis * 1_000_000L, () -> stallServer(Duration.ofMillis(80)));
    }

    List<Outcome> outcomes = product.startReads(25_000, 5);

    assertAllUseful(outcomes, 5);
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
  void reportsNoOverloadForBrieflyFullQueueOfIsolatedTable() {
    product.keyCost = Duration.ofMillis(30);

    assertUnavailableButNotOverloaded(product.startReads(400, 2), 2);
  }

  @Test
  void startsNoBackoffForSustainedOverloadOfIsolatedTable() {
    product.keyCost = Duration.ofMillis(30);

    assertOnlyTableOverloaded(product.startReads(400, 5), 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reportsOverloadIfEveryTableIsSlow(int tableCount) {
    roundDuration = Duration.ofMillis(80);
    List<FakeTable> tables = List.of(product, seller).subList(0, tableCount);
    for (FakeTable table : tables) {
      table.statementCost = Duration.ofMillis(80);
      table.startReads(10_000, 4);
    }
    runMillis(2000);

    List<Outcome> outcomes = product.startReads(1000, 2);
    runMillis(4000);

    assertThat(outcomes.stream().map(Outcome::status).distinct()).containsOnly("OK", "OVERLOADED");
  }

  @Test
  void reportsOverloadOfOnlyTable() {
    tablesByPrefix.remove("seller:");
    product.keyCost = Duration.ofMillis(30);

    List<Outcome> outcomes = product.startReads(400, 5);
    runMillis(7000);

    assertThat(outcomes.stream().map(Outcome::status)).contains("OVERLOADED");
  }

  @Test
  void startsNoBackoffWithSlowRoundsWhileAnotherTableIsFast() {
    roundDuration = Duration.ofMillis(80);
    product.keyCost = Duration.ofMillis(30);
    seller.startReads(1, 5);

    assertOnlyTableOverloaded(product.startReads(400, 5), 5);
  }

  @Test
  void reportsNoOverloadForLongLockOfOnlyTable() {
    tablesByPrefix.remove("seller:");
    product.lockEndNanos = process.readNanos() + Duration.ofSeconds(4).toNanos();

    assertUnavailableButNotOverloaded(product.startReads(1000, 5), 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsOverloadOfSlowStandbyAtOnceUnlessAnotherTableIsFast(boolean hasFastTable) {
    isPrimary = false;
    product.keyCost = Duration.ofMillis(30);
    if (hasFastTable) {
      seller.startReads(10, 2);
    }
    product.startReads(2000, 2);
    runMillis(1000);

    assertThat(describeStatus(dispatcher.findRefusal(product.definition)))
        .isEqualTo(hasFastTable ? TABLE_OVERLOADED : "OVERLOADED");
    assertThat(dispatcher.findRefusal(seller.definition)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {140, 300, 600})
  void enlargesQueriesOfStatementWithHighFixedCost(int statementMillis) {
    product.statementCost = Duration.ofMillis(statementMillis);
    product.startReads(2, 2);
    runMillis(2000);
    product.startReads(300, 6);
    runMillis(2000);

    assertAllUseful(product.startReads(100, 3), 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void delaysFixedSetOfCallersOnlyForEachOther(int callerCount) {
    product.statementCost = Duration.ofNanos(300_000);
    var outcomes = new ArrayList<Outcome>();
    for (int index = 0; index < callerCount; index++) {
      process.schedule(index * 70_000L, () -> product.repeatRead(outcomes));
    }

    runMillis(100);

    assertThat(outcomes)
        .hasSizeGreaterThan(callerCount * 100)
        .allMatch(outcome -> outcome.latency.toNanos() < 1_000_000);
  }

  @Test
  void mergesIndependentMissesWithinWindow() {
    product.statementCost = Duration.ofNanos(500_000);

    List<Outcome> outcomes = product.startReads(2500, 1);

    assertAllUseful(outcomes, 1);
    assertThat(outcomes).allMatch(outcome -> outcome.latency.toMillis() < 4);
    assertThat(product.statementCount).isLessThan(400);
  }

  @Test
  void startsFrequentRefreshesOfManyKeysAtOnce() {
    isBackground = true;
    keysPerRead = 20;

    List<Outcome> outcomes = product.startReads(1000, 1);

    assertAllUseful(outcomes, 1);
    assertThat(outcomes).allMatch(outcome -> outcome.latency.toMillis() < 1);
  }

  private void assertUnavailableButNotOverloaded(List<Outcome> outcomes, int remainingSeconds) {
    runMillis(remainingSeconds * 1000L + ReadLimit.TIMEOUT.toMillis());
    assertThat(outcomes.stream().map(Outcome::status).distinct()).containsOnly("OK", "UNAVAILABLE");
  }

  private void assertOnlyTableOverloaded(List<Outcome> outcomes, int remainingSeconds) {
    runMillis(remainingSeconds * 1000L + ReadLimit.TIMEOUT.toMillis());
    assertThat(outcomes.stream().map(Outcome::status).distinct())
        .containsExactly("OK", "UNAVAILABLE", TABLE_OVERLOADED);
  }

  private static String describeStatus(RequestError error) {
    return error.code() == ErrorCode.OVERLOADED && error.retryAfterMillis() == 0
        ? TABLE_OVERLOADED
        : error.code().name();
  }

  private void assertAllUseful(List<Outcome> outcomes, int remainingSeconds) {
    runMillis(remainingSeconds * 1000L + ReadLimit.TIMEOUT.toMillis());
    assertThat(outcomes).isNotEmpty().filteredOn(outcome -> !outcome.isUseful()).isEmpty();
  }

  private void changeKeyCost(long delayMillis, Duration keyCost) {
    process.schedule(Duration.ofMillis(delayMillis).toNanos(), () -> product.keyCost = keyCost);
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

    LockLimit lockLimit = LockLimit.NONE;
    long slotReleaseNanos = process.readNanos();
    long lockEndNanos = process.readNanos();
    TableState lastQueryState;
    int statementCount;

    FakeTable(String prefix) {
      CachedTable model = CachedTable.RESERVED;
      definition = new CachedTable(prefix, model.table(), model.key(), List.of(), null);
      tablesByPrefix.put(prefix, this);
    }

    /** Approximates a table with 1,000 partitions. */
    void limitToOneLockSlot() {
      lockLimit = new LockLimit(1, 7);
      statementCost = Duration.ofMillis(22);
      prunedKeyCost = Duration.ofMillis(3);
    }

    /** Returns how long {@code statement} waits in the {@link LockTableShare}. */
    long acquireSlot(Measurement statement) {
      if (lockLimit.slotCount() > 1 || statement.keyCount() <= lockLimit.maxPrunedKeyCount()) {
        return 0;
      }
      long waitNanos = Math.max(0, slotReleaseNanos - process.readNanos());
      slotReleaseNanos = process.readNanos() + waitNanos + statement.durationNanos();
      return waitNanos;
    }

    /** Schedules reads at a fixed rate, and returns the list that receives their outcomes. */
    List<Outcome> startReads(int readsPerSecond, int seconds) {
      var outcomes = new ArrayList<Outcome>();
      for (long index = 0; index < (long) readsPerSecond * seconds; index++) {
        process.schedule(index * 1_000_000_000 / readsPerSecond, () -> startRead(outcomes::add));
      }
      return outcomes;
    }

    /** Starts a read, and the next one 0.1 ms after each outcome. */
    void repeatRead(List<Outcome> outcomes) {
      startRead(
          outcome -> {
            outcomes.add(outcome);
            process.schedule(100_000, () -> repeatRead(outcomes));
          });
    }

    private void startRead(Consumer<Outcome> outcomeHandler) {
      long startNanos = process.readNanos();
      Consumer<String> recorder =
          status ->
              outcomeHandler.accept(
                  new Outcome(status, Duration.ofNanos(process.readNanos() - startNanos)));
      dispatcher.addRead(
          new PendingRead(
              Stream.generate(() -> Key.of(definition.keyPrefix() + keyNumber++))
                  .limit(keysPerRead)
                  .toList(),
              isPrimary,
              isBackground,
              /* isRetry= */ false,
              /* hasMetLock= */ false,
              startNanos,
              Callback.of(
                  answers -> recorder.accept(answers.getFirst() == null ? "DECLINED" : "OK"),
                  error -> recorder.accept(describeStatus(error)))));
    }

    /** Applies the timeouts of {@link RowReader}, and adds to {@code results}. */
    Measurement runStatement(List<Key> keys, TableState state, Map<Key, Result> results) {
      lastQueryState = state;
      statementCount++;
      boolean waitsForLock = state == TableState.LOCKED;
      long lockTimeoutNanos = Duration.ofMillis(waitsForLock ? 1000 : 2).toNanos();
      long timeoutNanos = Duration.ofSeconds(state == TableState.NORMAL ? 1 : 2).toNanos();
      long lockNanos = Math.max(0, lockEndNanos - process.readNanos());
      boolean isPruned = keys.size() <= lockLimit.maxPrunedKeyCount();
      long durationNanos =
          Math.max(0, stallEndNanos - process.readNanos())
              + lockNanos
              + (isPruned ? 0 : statementCost.toNanos())
              + keys.size()
                  * (waitsForLock || isPruned ? keyCost.plus(prunedKeyCost) : keyCost).toNanos();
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
          isLocked,
          lockLimit);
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
          result.measurements().stream()
              .mapToLong(
                  statement ->
                      statement.durationNanos()
                          + tablesByPrefix
                              .get(statement.definition().keyPrefix())
                              .acquireSlot(statement))
              .sum(),
          () -> successHandler.accept(result));
    }

    @Override
    public void measureFixedCost(Definition definition, LongConsumer resultHandler) {
      long nanos =
          Math.max(0, stallEndNanos - process.readNanos())
              + tablesByPrefix.get(definition.keyPrefix()).statementCost.toNanos();
      process.schedule(nanos, () -> resultHandler.accept(nanos));
    }

    @Override
    public void handleResults(PendingRead read, List<Result> results) {
      read.callback().onSuccess(List.of(ANSWER));
    }

    @Override
    public void countFailedRead(Definition definition) {}

    @Override
    public boolean hasSeveralTables() {
      return tablesByPrefix.size() > 1;
    }

    @Override
    public long getRoundDurationNanos() {
      return roundDuration.toNanos();
    }
  }
}
