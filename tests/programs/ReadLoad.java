import module java.base;

import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.KeyResult;
import dev.fencecache.client.ReadResult;

/**
 * Reads at the rates that standard input sets, and checks every answer. Each line is a command:
 *
 * <ul>
 *   <li>{@code start PHASE HIT_RATE WRITTEN_RATE MISS_RATE MAX_PENDING_MISS_COUNT} replaces the
 *       running phase. The rates are keys per second.
 *   <li>{@code report PHASE} prints the counts of an ended phase as JSON, once its reads are done.
 * </ul>
 */
final class ReadLoad {
  private static final int BATCH_SIZE = 10;

  /** The kinds of rows. Each has its own range of ids. */
  enum Kind {
    HIT,
    WRITTEN,
    MISS
  }

  record Phase(
      long startNanos,
      long[] rates,
      long maxPendingMissCount,
      AtomicLongArray pendingCounts,
      Map<String, LongAdder> counts) {
    void addCount(String name, long amount) {
      counts.computeIfAbsent(name, _ -> new LongAdder()).add(amount);
    }
  }

  private final FenceCacheClient client;
  private final String missPrefix;

  /** The first id of each kind, and then the end of the last range. */
  private final int[] firstIds;

  private final int[] nextIds;

  /** The highest version read of each row, plus one, or 0 if the row was never read. */
  private final AtomicLongArray versions;

  private volatile Phase phase = createPhase(new long[Kind.values().length], 0);

  ReadLoad(FenceCacheClient client, String missPrefix, int[] firstIds) {
    this.client = client;
    this.missPrefix = missPrefix;
    this.firstIds = firstIds;
    nextIds = firstIds.clone();
    versions = new AtomicLongArray(firstIds[Kind.values().length]);
  }

  /** The arguments are the seeds, the key prefix of misses and {@link #firstIds}. */
  static void main(String[] arguments) throws InterruptedException {
    var builder = FenceCacheClient.builder().seeds(arguments[0].split(","));
    try (var client = builder.credential(IO.readln()).build()) {
      int[] firstIds = Arrays.stream(arguments).skip(2).mapToInt(Integer::parseInt).toArray();
      var load = new ReadLoad(client, arguments[1], firstIds);
      Thread.ofPlatform().daemon().start(load::sendReads);
      IO.println("ready");
      load.runCommands();
    }
  }

  private static Phase createPhase(long[] rates, long maxPendingMissCount) {
    return new Phase(
        System.nanoTime(),
        rates,
        maxPendingMissCount,
        new AtomicLongArray(rates.length),
        new ConcurrentSkipListMap<>());
  }

  private void runCommands() throws InterruptedException {
    var phasesByName = new HashMap<String, Phase>();
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      String[] words = line.split(" ");
      if (words[0].equals("start")) {
        long[] rates = Arrays.stream(words, 2, 5).mapToLong(Long::parseLong).toArray();
        phase.addCount("duration_ms", (System.nanoTime() - phase.startNanos) / 1_000_000);
        phase = createPhase(rates, Long.parseLong(words[5]));
        phasesByName.put(words[1], phase);
      } else {
        printCounts(phasesByName.get(words[1]));
      }
    }
  }

  private static void printCounts(Phase ended) throws InterruptedException {
    for (Kind kind : Kind.values()) {
      do {
        Thread.sleep(10);
      } while (ended.pendingCounts.get(kind.ordinal()) > 0);
    }
    var json = new StringJoiner(",", "{", "}");
    ended.counts.forEach((name, count) -> json.add("\"%s\":%s".formatted(name, count)));
    IO.println(json);
  }

  private void sendReads() {
    while (true) {
      Phase current = phase;
      long[] sentCounts = new long[Kind.values().length];
      while (current == phase) {
        boolean isIdle = true;
        for (Kind kind : Kind.values()) {
          int index = kind.ordinal();
          double elapsedSeconds = (System.nanoTime() - current.startNanos) / 1e9;
          long dueCount = (long) (elapsedSeconds * current.rates[index]) - sentCounts[index];
          if (dueCount >= BATCH_SIZE
              && (kind != Kind.MISS
                  || current.pendingCounts.get(index) < current.maxPendingMissCount)) {
            sentCounts[index] += BATCH_SIZE;
            sendBatch(current, kind);
            isIdle = false;
          }
        }
        if (isIdle) {
          LockSupport.parkNanos(200_000);
        }
      }
    }
  }

  /** A miss is of a row that no read has returned. */
  private int selectId(Kind kind) {
    int index = kind.ordinal();
    for (int rowCount = firstIds[index + 1] - firstIds[index]; rowCount > 0; rowCount--) {
      int id = nextIds[index];
      nextIds[index] = id + 1 == firstIds[index + 1] ? firstIds[index] : id + 1;
      if (kind != Kind.MISS || versions.get(id) == 0) {
        return id;
      }
    }
    System.err.println("Every row of kind=" + kind + " has been read");
    Runtime.getRuntime().halt(1);
    throw new AssertionError();
  }

  private void sendBatch(Phase current, Kind kind) {
    int[] ids = IntStream.range(0, BATCH_SIZE).map(_ -> selectId(kind)).toArray();
    long[] minVersions = Arrays.stream(ids).mapToLong(id -> versions.get(id) - 1).toArray();
    String prefix = kind == Kind.MISS ? missPrefix : "item:";
    long startNanos = System.nanoTime();
    current.pendingCounts.addAndGet(kind.ordinal(), ids.length);
    client
        .getAllAsync(Arrays.stream(ids).mapToObj(id -> prefix + id).toList())
        .whenComplete(
            (results, batchError) -> {
              long latencyMicros = (System.nanoTime() - startNanos) / 1000;
              for (int index = 0; index < ids.length; index++) {
                KeyResult result = results == null ? null : results.get(index);
                Throwable error = result == null ? batchError : result.getError();
                String outcome =
                    error != null
                        ? "failed"
                        : checkAnswer(ids[index], minVersions[index], result.getResult());
                String name = kind.name().toLowerCase(Locale.ROOT) + "_" + outcome;
                current.addCount(name, 1);
                current.addCount(name + "_us", latencyMicros);
                if (error != null) {
                  String cause =
                      kind == Kind.HIT ? error.getMessage() : error.getClass().getSimpleName();
                  current.addCount(name + "[" + cause.replace('"', '\'') + "]", 1);
                }
              }
              current.pendingCounts.addAndGet(kind.ordinal(), -ids.length);
            });
  }

  /** An answer must be the row, and no older than any that the session had before the read. */
  private String checkAnswer(int id, long minVersion, ReadResult result) {
    versions.accumulateAndGet(id, result.getVersion() + 1, Math::max);
    String expectedStart = "{\"id\":" + id + ",\"square\":" + (long) id * id + ",";
    boolean isCorrect =
        result.isPresent()
            && result.getVersion() >= minVersion
            && result.decode(Codec.UTF_8).startsWith(expectedStart);
    return isCorrect ? "answered" : "wrong";
  }
}
