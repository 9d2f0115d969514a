package dev.fencecache.benchmarks.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.benchmarks.harness.InFlightWindow;
import dev.fencecache.benchmarks.harness.LoadThreads;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.server.admin.Json;
import io.lettuce.core.RedisURI;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * An application process that reads and writes Zipf-distributed rows as fast as it can. For each
 * duration in milliseconds on standard input, it runs that long and prints a {@link Counts}.
 */
public final class ApplicationMain<R> {
  private static final double ZIPF_EXPONENT = 0.99;
  private static final double WRITES_PER_READ = 0.015;

  private static final int MAX_WRITES_IN_FLIGHT = 2048;
  private static final int TRACE_IDS_PER_ROW = 16;
  private static final int READS_PER_CLOCK_CHECK = 64;

  record Counts(long readCount, long localHitCount, long databaseReadCount, long localEntryCount) {}

  private final Dataset rows;
  private final RowClient<R> client;
  private final int[] trace;

  private ApplicationMain(Dataset rows, RowClient<R> client) {
    this.rows = rows;
    this.client = client;
    int rowCount = rows.getRowCount();
    // Multiplying by a prime scatters the popular rows over the order of insertion.
    trace =
        RejectionInversionZipfSampler.of(new SplittableRandom(1)::nextLong, rowCount, ZIPF_EXPONENT)
            .samples((long) TRACE_IDS_PER_ROW * rowCount)
            .map(rank -> (int) ((long) rank * Integer.MAX_VALUE % rowCount))
            .toArray();
  }

  /**
   * Takes the library, its port, socket file or configuration file, the row count, the local entry
   * count, the limit on reads in flight, and the number of threads that only make blocking reads or
   * 0.
   */
  public static void main(String[] arguments) {
    try {
      serveRuns(
          ClientLibrary.valueOf(arguments[0]),
          arguments[1],
          PeerBenchmark.createRows(Integer.parseInt(arguments[2])),
          Integer.parseInt(arguments[3]),
          Integer.parseInt(arguments[4]),
          Integer.parseInt(arguments[5]));
      System.exit(0);
    } catch (IOException | RuntimeException e) {
      System.err.println("library=" + arguments[0] + " failed: " + e);
      System.exit(1);
    }
  }

  private static void serveRuns(
      ClientLibrary library,
      String address,
      Dataset rows,
      int localEntryCount,
      int readsInFlight,
      int blockingCallerCount)
      throws IOException {
    int defaultThreadCount = library == ClientLibrary.JEDIS ? JedisRowClient.THREAD_COUNT : 1;
    int threadCount = blockingCallerCount > 0 ? blockingCallerCount : defaultThreadCount;
    RowClient<?> client =
        switch (library) {
          case FENCECACHE ->
              new FenceCacheRowClient(Deployment.load(Path.of(address)), rows, localEntryCount);
          case LETTUCE, LETTUCE_BATCHING ->
              new LettuceRowClient(
                  RedisURI.create(MemberConfig.LOOPBACK_HOST, Integer.parseInt(address)),
                  localEntryCount,
                  library == ClientLibrary.LETTUCE_BATCHING);
          case LETTUCE_UNIX_SOCKET ->
              new LettuceRowClient(RedisURI.Builder.socket(address).build(), localEntryCount, true);
          case JEDIS -> new JedisRowClient(Integer.parseInt(address), threadCount);
        };
    var application = new ApplicationMain<>(rows, client);
    var input = new BufferedReader(new InputStreamReader(System.in, US_ASCII));
    for (String line; (line = input.readLine()) != null; ) {
      Duration duration = Duration.ofMillis(Long.parseLong(line));
      long previousHitCount = client.getLocalHitCount();
      long previousDatabaseReadCount = client.getDatabaseReadCount();
      long readCount =
          LoadThreads.sumResults(
              threadCount,
              () ->
                  blockingCallerCount > 0
                      ? application.runBlockingReads(duration)
                      : application.runLoad(duration, readsInFlight));
      var counts =
          new Counts(
              readCount,
              client.getLocalHitCount() - previousHitCount,
              client.getDatabaseReadCount() - previousDatabaseReadCount,
              client.getLocalEntryCount());
      System.out.println(new String(Json.formatCompact(counts), US_ASCII));
    }
  }

  private long runLoad(Duration duration, int readsInFlight) {
    var reads = new InFlightWindow(readsInFlight);
    var writes = new InFlightWindow(MAX_WRITES_IN_FLIGHT);
    int traceIndex = ThreadLocalRandom.current().nextInt(trace.length);
    long readCount = 0;
    long startNanos = System.nanoTime();
    do {
      traceIndex = traceIndex + 1 < trace.length ? traceIndex + 1 : 0;
      startCalls(trace[traceIndex], reads, writes);
    } while (++readCount % READS_PER_CLOCK_CHECK != 0
        || System.nanoTime() - startNanos < duration.toNanos());
    reads.waitUntilEmpty();
    writes.waitUntilEmpty();
    return readCount;
  }

  private long runBlockingReads(Duration duration) {
    int traceIndex = ThreadLocalRandom.current().nextInt(trace.length);
    long readCount = 0;
    for (long startNanos = System.nanoTime();
        System.nanoTime() - startNanos < duration.toNanos();
        readCount++) {
      traceIndex = traceIndex + 1 < trace.length ? traceIndex + 1 : 0;
      int id = trace[traceIndex];
      rows.checkValue(id, client.getValue(client.readRowBlocking(rows.formatKey(id))));
    }
    return readCount;
  }

  private void startCalls(int readId, InFlightWindow reads, InFlightWindow writes) {
    reads.waitForCapacity();
    reads.addCall(
        client.readRow(rows.formatKey(readId)),
        result -> rows.checkValue(readId, client.getValue(result)));
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (random.nextDouble() < WRITES_PER_READ) {
      int id = trace[random.nextInt(trace.length)];
      writes.startCall(
          () -> client.writeRow(rows.formatKey(id), rows.createValue(id, random.nextLong())));
    }
  }
}
