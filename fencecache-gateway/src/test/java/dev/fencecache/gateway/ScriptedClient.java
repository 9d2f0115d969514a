package dev.fencecache.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.UncheckedAnswers;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.InvalidTokenException;
import dev.fencecache.client.exception.SupersededException;
import dev.fencecache.client.exception.VersionConflictException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.ViewTemplate;
import dev.fencecache.core.data.Write;
import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.command.SessionPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A client over an in-memory table. While it is paused, the test completes calls in any order. */
final class ScriptedClient implements ClusterClient {
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  final List<TransactionRequest> transactions = new ArrayList<>();
  final List<ReadRequirement> requirements = new ArrayList<>();
  final List<Runnable> pendingCalls = new ArrayList<>();
  final Set<Key> nearCacheKeys = new HashSet<>();
  final Set<Key> unpausedKeys = new HashSet<>();
  ReadCallback lastReadCallback;
  Runnable beforeNearRead = () -> {};
  final Set<Thread> callingThreads = ConcurrentHashMap.newKeySet();
  boolean paused;
  boolean jsonValues;
  boolean pipelinesCommits;
  boolean hasExactReceipts = true;
  final List<CommitOptions> commitOptions = new ArrayList<>();
  boolean delaysProbeReplies;
  long historyId = 1;
  List<LogPosition> forks = List.of();
  long position;
  long stalenessFloor;
  long ageNanos = 1;
  int probeCount;
  boolean nextProbeChangesHistory;
  FenceCacheException probeError;
  Function<Key, FenceCacheException> errorForKey = key -> null;

  final List<Integer> drawCounts = new ArrayList<>();
  FenceCacheException drawError;

  private final Map<Key, Long> editNumbers = new HashMap<>();
  private final Map<Permit, Receipt> receipts = new HashMap<>();
  private long lastPermitNumber;
  private final Map<Key, Answer> rows = new HashMap<>();
  private SessionPosition sessionPosition =
      new SessionPosition(this::getLineage, /* hostSession= */ false);
  private final Map<Key, Long> sessionFloors = new HashMap<>();

  /** Makes later connections those of a host gateway. */
  void useHostSession() {
    sessionPosition = new SessionPosition(this::getLineage, /* hostSession= */ true);
  }

  /** Commits a row as another client would. */
  void putRow(String key, String value) {
    applyWrite(Key.of(key), value.getBytes(ISO_8859_1), ++position);
  }

  /** Commits a view that is an array of references. */
  void putTemplate(String key, String... referencedKeys) {
    byte[] template =
        ViewTemplate.encode(
            ("[" + ",".repeat(referencedKeys.length - 1) + "]").getBytes(ISO_8859_1),
            IntStream.rangeClosed(1, referencedKeys.length).toArray(),
            Stream.of(referencedKeys).map(Key::of).toList());
    long version = ViewTemplate.markVersion(++position);
    rows.put(Key.of(key), new Answer(historyId, template, version, position, position));
  }

  /** Completes the calls in their order, including those that they cause, and stays paused. */
  void completeCallsInOrder() {
    while (!pendingCalls.isEmpty()) {
      pendingCalls.removeFirst().run();
    }
  }

  void resume() {
    paused = false;
    completeCallsInOrder();
  }

  @Override
  public void read(Key key, ReadRequirement requirement, ReadCallback callback) {
    requirements.add(requirement);
    lastReadCallback = callback;
    submitCall(
        paused && !unpausedKeys.contains(key),
        () -> {
          if (errorForKey.apply(key) != null) {
            callback.onFailure(errorForKey.apply(key));
          } else if (requirement.minimum() != null
              && !getLineage().containsPosition(requirement.minimum())) {
            callback.onFailure(new HistoryChangedException("minimum is outdated"));
          } else {
            Answer answer = findRow(key);
            sessionFloors.merge(key, answer.validFrom(), Math::max);
            callback.onAnswer(UncheckedAnswers.createAnswer(answer, ageNanos));
          }
        });
  }

  @Override
  public int readNearCache(
      List<Key> keys, ReadRequirement requirement, Predicate<FreshAnswer> consumer) {
    beforeNearRead.run();
    int count = 0;
    for (Key key : keys) {
      if (!nearCacheKeys.contains(key) || !getLineage().containsPosition(requirement.minimum())) {
        break;
      }
      if (!consumer.test(UncheckedAnswers.createAnswer(findRow(key), ageNanos))) {
        break;
      }
      count++;
    }
    return count;
  }

  @Override
  public void commit(
      TransactionRequest transaction, CommitOptions options, ResultCallback<Receipt> callback) {
    commitOptions.add(options);
    submitCall(
        () -> {
          Permit permit = transaction.findPermit();
          if (receipts.containsKey(permit)) {
            callback.onResult(receipts.get(permit));
            return;
          }
          for (Write write : transaction.writes()) {
            if (permit != null && editNumbers.getOrDefault(write.key(), 0L) > permit.number()) {
              callback.onFailure(new SupersededException("later edit"));
              return;
            }
            boolean conflicts =
                write.expectedVersion() != Write.ANY_VERSION
                    && write.expectedVersion() != findRow(write.key()).version();
            FenceCacheException error =
                conflicts
                    ? new VersionConflictException("other version")
                    : errorForKey.apply(write.key());
            if (error != null) {
              callback.onFailure(error);
              return;
            }
          }
          transactions.add(transaction);
          long[] versions = new long[transaction.writes().size()];
          Arrays.fill(versions, ++position);
          transaction.writes().forEach(write -> applyWrite(write.key(), write.value(), position));
          long editNumber = permit == null ? ++lastPermitNumber : permit.number();
          transaction.writes().forEach(write -> editNumbers.put(write.key(), editNumber));
          var receipt = new Receipt(historyId, position, hasExactReceipts, versions, versions);
          if (permit != null) {
            receipts.put(permit, receipt);
          }
          callback.onResult(receipt);
        });
  }

  /** Draws a permit as another client would. */
  String drawPermit() {
    return createPermit().format();
  }

  @Override
  public void drawPermits(int count, ResultCallback<List<Permit>> callback) {
    drawCounts.add(count);
    submitCall(
        () -> {
          if (drawError == null) {
            callback.onResult(Stream.generate(this::createPermit).limit(count).toList());
          } else {
            callback.onFailure(drawError);
          }
        });
  }

  @Override
  public long getTimeoutNanos() {
    return TIMEOUT.toNanos();
  }

  @Override
  public boolean hasJsonValues() {
    return jsonValues;
  }

  @Override
  public boolean canPipelineCommits() {
    return pipelinesCommits;
  }

  @Override
  public void probe(ResultCallback<LogPosition> callback) {
    probeCount++;
    if (nextProbeChangesHistory) {
      nextProbeChangesHistory = false;
      historyId++;
      callback.onFailure(new HistoryChangedException("probe is outdated"));
    } else if (delaysProbeReplies) {
      var result = new LogPosition(historyId, position);
      pendingCalls.add(() -> callback.onResult(result));
    } else if (probeError == null) {
      callback.onResult(new LogPosition(historyId, position));
    } else {
      callback.onFailure(probeError);
    }
  }

  @Override
  public void verifyToken(String token, ResultCallback<LogPosition> callback) {
    if (token.matches(historyId + "@[0-9]+")) {
      callback.onResult(new LogPosition(historyId, Long.parseLong(token.substring(2))));
    } else if (token.matches("[0-9]+@[0-9]+")) {
      callback.onFailure(new HistoryChangedException("token is outdated"));
    } else {
      callback.onFailure(new InvalidTokenException("malformed"));
    }
  }

  @Override
  public Lineage getLineage() {
    return new Lineage(historyId, forks);
  }

  @Override
  public SessionPosition getSessionPosition() {
    return sessionPosition;
  }

  @Override
  public String formatToken(LogPosition floor) {
    return floor.historyId() + "@" + floor.position();
  }

  @Override
  public boolean recheck(Key key, Answer answer, ReadRequirement requirement) {
    return answer.validThrough() >= sessionFloors.getOrDefault(key, 0L)
        && recheckStaleness(answer) >= 0
        && ageNanos < requirement.getMaxSampleAgeNanos();
  }

  @Override
  public long recheckStaleness(Answer answer) {
    return answer.historyId() == historyId && answer.validThrough() >= stalenessFloor
        ? ageNanos
        : -1;
  }

  private Permit createPermit() {
    return new Permit(historyId, ++lastPermitNumber);
  }

  private Answer findRow(Key key) {
    Answer row = rows.getOrDefault(key, new Answer(historyId, null, Answer.NO_VERSION, 0, 0));
    return new Answer(historyId, row.value(), row.version(), row.validFrom(), position);
  }

  private void applyWrite(Key key, byte[] value, long version) {
    rows.put(
        key,
        new Answer(
            historyId, value, value == null ? Answer.NO_VERSION : version, version, version));
  }

  private void submitCall(Runnable call) {
    submitCall(paused, call);
  }

  private void submitCall(boolean isDelayed, Runnable call) {
    callingThreads.add(Thread.currentThread());
    if (isDelayed) {
      pendingCalls.add(call);
    } else {
      call.run();
    }
  }
}
