package dev.fencecache.workload.traffic;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.workload.format.CatalogPart;
import dev.fencecache.workload.format.SizeHistogram;
import dev.fencecache.workload.format.TrafficStream;
import dev.fencecache.workload.format.TrafficStream.Distribution;
import dev.fencecache.workload.format.TrafficStream.KeySelection;
import dev.fencecache.workload.format.TrafficStream.WriteOptions;
import dev.fencecache.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.jspecify.annotations.Nullable;

/**
 * One client's share of one stream. It depends on the workload alone, so a checker on any machine
 * can reproduce every write that the client may have sent. Not thread-safe.
 */
public final class StreamSchedule {
  private final TrafficStream stream;
  private final int streamIndex;
  private final int clientIndex;
  private final Workload.Topology topology;
  private final Table table;
  private final SplittableRandom random;
  private final DiscreteSampler rankSampler;
  // Sequential ranks count across all clients. Each client therefore draws the arrivals of all
  // clients from one shared seed, and keeps its own.
  private final boolean sharesArrivals;
  private final SplittableRandom arrivalRandom;
  private final double meanGapMicros;
  private final int senderIndex;
  private final @Nullable Handover handover;

  private double arrivalMicros;
  private int batchSize;
  private int sessionIndex;
  private long precedingKeyCount;

  public StreamSchedule(
      Workload workload, Table table, TrafficStream stream, int streamIndex, int clientIndex) {
    this(workload, table, stream, streamIndex, clientIndex, clientIndex, null);
  }

  private StreamSchedule(
      Workload workload,
      Table table,
      TrafficStream stream,
      int streamIndex,
      int clientIndex,
      int senderIndex,
      @Nullable Handover handover) {
    this.senderIndex = senderIndex;
    this.handover = handover;
    this.stream = stream;
    this.streamIndex = streamIndex;
    this.clientIndex = clientIndex;
    this.topology = workload.topology();
    this.table = table;
    KeySelection keys = stream.keys();
    sharesArrivals = keys.distribution() == Distribution.SEQUENTIAL;
    SplittableRandom clientRandom = createRandom(workload.seed(), streamIndex, clientIndex);
    arrivalRandom =
        sharesArrivals ? createRandom(workload.seed(), streamIndex, -1) : clientRandom.split();
    // A skipped read draws no keys, so with one seed all substitutes would read the same keys.
    random =
        handover != null && stream.writes() == null
            ? new SplittableRandom(
                Hashing.komihash5_0().hashLongLongToLong(clientRandom.nextLong(), senderIndex))
            : clientRandom;
    rankSampler =
        switch (keys.distribution()) {
          case ZIPF -> new CappedZipfSampler(random, keys);
          case UNIFORM -> () -> 1 + random.nextInt(keys.keyCount());
          case SEQUENTIAL -> () -> 1 + (int) (precedingKeyCount++ % keys.keyCount());
        };
    double share = sharesArrivals ? 1 : computeSessionShare();
    meanGapMicros = 1e6 * stream.batchSize().computeMean() / (stream.keysPerSecond() * share);
    arrivalMicros = stream.startMicros();
    drawArrival();
  }

  /** Returns the requests of a stream that {@code senderIndex} sends in place of lost clients. */
  public static List<StreamSchedule> listAdoptedSchedules(
      Workload workload, Table table, int streamIndex, int senderIndex, Handover handover) {
    TrafficStream stream = workload.listStreams().get(streamIndex);
    if (!handover.substituteIndexes().contains(senderIndex)
        || stream.endMicros() <= handover.startMicros()
        || stream.startMicros() >= handover.endMicros()) {
      return List.of();
    }
    var schedules = new ArrayList<StreamSchedule>();
    for (int lostIndex : handover.lostIndexes()) {
      var schedule =
          new StreamSchedule(
              workload, table, stream, streamIndex, lostIndex, senderIndex, handover);
      schedule.skipOtherSenders();
      schedules.add(schedule);
    }
    return schedules;
  }

  /** Returns every transaction that the given clients schedule, as a parallel stream. */
  public static Stream<Request.Commit> streamCommits(
      Workload workload, List<Integer> clientIndexes) {
    var table = new Table(workload);
    List<TrafficStream> streams = workload.listStreams();
    var schedules = new ArrayList<StreamSchedule>();
    for (int clientIndex : clientIndexes) {
      for (int index = 0; index < streams.size(); index++) {
        if (streams.get(index).writes() != null) {
          schedules.add(
              new StreamSchedule(workload, table, streams.get(index), index, clientIndex));
        }
      }
    }
    return schedules.parallelStream()
        .mapMulti(
            (schedule, consumer) -> {
              while (schedule.hasRequest()) {
                consumer.accept((Request.Commit) schedule.takeRequest());
              }
            });
  }

  /** Discards the requests scheduled before {@code timeMicros}, and returns their count. */
  public long skipUntil(long timeMicros) {
    long skippedCount = 0;
    for (; hasRequest() && getNextMicros() < timeMicros; skippedCount++) {
      discardRequest();
      skipOtherSenders();
    }
    return skippedCount;
  }

  public boolean hasRequest() {
    return arrivalMicros < stream.endMicros()
        && (handover == null || arrivalMicros < handover.endMicros());
  }

  /** Returns the scheduled start of the next request. Requires {@link #hasRequest}. */
  public long getNextMicros() {
    return (long) arrivalMicros;
  }

  /** Requires {@link #hasRequest}. */
  public Request takeRequest() {
    Request request = drawRequest();
    skipOtherSenders();
    return request;
  }

  private void skipOtherSenders() {
    while (handover != null
        && hasRequest()
        && !handover.isSubstitute(senderIndex, getNextMicros())) {
      discardRequest();
    }
  }

  private void discardRequest() {
    if (stream.writes() == null) {
      // No one reproduces the keys of reads, so they need not be drawn.
      precedingKeyCount += batchSize;
      drawArrival();
    } else {
      drawRequest();
    }
  }

  private Request drawRequest() {
    sessionIndex %= topology.countSessions(senderIndex);
    int[] ids = new int[batchSize];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = drawId();
    }
    WriteOptions writes = stream.writes();
    Request request =
        writes == null
            ? new Request.Read(streamIndex, sessionIndex, getNextMicros(), ids)
            : drawCommit(ids, writes);
    drawArrival();
    return request;
  }

  private double computeSessionShare() {
    TrafficStream.ClientRange clients = stream.clients();
    return clients.containsClient(clientIndex)
        ? (double) topology.countSessions(clientIndex)
            / IntStream.range(clients.start(), clients.end()).map(topology::countSessions).sum()
        : 0;
  }

  private void drawArrival() {
    while (true) {
      arrivalMicros += arrivalRandom.nextExponential() * meanGapMicros;
      if (!hasRequest()) {
        return;
      }
      batchSize = stream.batchSize().findValue(arrivalRandom.nextDouble());
      if (!sharesArrivals) {
        sessionIndex = arrivalRandom.nextInt(topology.countSessions(clientIndex));
        return;
      }
      int globalSessionIndex;
      do {
        globalSessionIndex = arrivalRandom.nextInt(topology.sessionCount());
      } while (!stream.clients().containsClient(globalSessionIndex % topology.clientCount()));
      if (globalSessionIndex % topology.clientCount() == clientIndex) {
        sessionIndex = globalSessionIndex / topology.clientCount();
        return;
      }
      precedingKeyCount += batchSize;
    }
  }

  private int drawId() {
    KeySelection keys = stream.keys();
    int rowCount = table.getRowCount();
    long driftCount = (getNextMicros() - stream.startMicros()) / keys.driftIntervalMicros();
    long firstRow = Math.round((keys.offset() + driftCount * keys.driftStep()) * rowCount);
    // The samplers number ranks from 1.
    int row = Math.floorMod(firstRow + rankSampler.sample() - 1, rowCount);
    int id = sharesArrivals ? row : table.findId(row);
    id += drawBoolean(keys.missingShare()) ? rowCount : 0;
    CatalogPart part = stream.part();
    return part == null ? id : new Catalog(rowCount).drawId(part, id, random);
  }

  private Request.Commit drawCommit(int[] ids, WriteOptions writes) {
    var rows = new ArrayList<Request.RowWrite>(ids.length);
    SizeHistogram valueSize = writes.valueSize();
    for (int id : ids.length == 1 ? ids : IntStream.of(ids).distinct().toArray()) {
      int size =
          valueSize == null ? table.computeSize(id) : valueSize.findValue(random.nextDouble());
      long valueHash =
          drawBoolean(writes.deleteShare())
              ? Values.ABSENT
              : Values.createValueHash(random.nextLong(), size);
      rows.add(new Request.RowWrite(id, valueHash, drawBoolean(writes.readAfterWriteShare())));
    }
    if (stream.part() != null) {
      return createCatalogCommit(rows);
    }
    return new Request.Commit(
        streamIndex, sessionIndex, getNextMicros(), rows, drawBoolean(writes.sqlShare()));
  }

  /** A catalog is always written in plain SQL. */
  private Request.Commit createCatalogCommit(List<Request.RowWrite> writes) {
    // A transaction has one statement per index, in an order that prevents deadlocks.
    var writesByIndex = new TreeMap<Integer, Request.RowWrite>();
    writes.forEach(write -> writesByIndex.put(Catalog.getIndex(write.id()), write));
    List<Request.RowWrite> rows =
        writesByIndex.values().stream()
            .flatMap(write -> Catalog.expandWrite(write).stream())
            .toList();
    return new Request.Commit(streamIndex, sessionIndex, getNextMicros(), rows, true);
  }

  private boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private static SplittableRandom createRandom(long seed, int streamIndex, int clientIndex) {
    return new SplittableRandom(
        Hashing.komihash5_0().hashLongLongLongToLong(seed, streamIndex, clientIndex));
  }
}
