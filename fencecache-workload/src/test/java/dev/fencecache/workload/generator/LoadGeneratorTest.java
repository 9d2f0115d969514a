package dev.fencecache.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.format.WorkloadParser;
import dev.fencecache.workload.log.LogReader;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.LogRecord.Operation;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.log.RunTime;
import dev.fencecache.workload.log.SharedRing;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.StreamSchedule;
import dev.fencecache.workload.traffic.Table;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadGeneratorTest {
  @TempDir Path directory;

  @Test
  void sendsEveryRequestAndLogsTimeoutsWhenTheSystemNeverAnswers() throws IOException {
    Workload workload = createWorkload(TestWorkloads.READ_STREAM, 50);

    List<Operation> operations = runGenerator(workload);

    var schedule =
        new StreamSchedule(workload, new Table(workload), workload.listStreams().getFirst(), 0, 0);
    assertThat(operations).hasSize((int) schedule.skipUntil(Long.MAX_VALUE));
    assertThat(operations).extracting(Operation::outcome).containsOnly(Outcome.TIMEOUT);
    assertThat(operations)
        .allMatch(operation -> operation.startMicros() >= operation.scheduledMicros());
  }

  @Test
  void readsAnAcknowledgedKeyInTheSameSessionStrictlyAfterTheAcknowledgement() throws IOException {
    List<Operation> operations =
        runGenerator(
            createWorkload(
                "{'op': 'write', 'keys_per_s': 500, 'distribution': 'uniform', 'read_after_write_share': 1}",
                1000));

    List<Operation> writes = operations.stream().filter(Operation::write).toList();
    assertThat(operations)
        .filteredOn(operation -> !operation.write())
        .isNotEmpty()
        .allSatisfy(
            read -> {
              assertThat(read.startMicros()).isGreaterThan(read.scheduledMicros());
              assertThat(writes)
                  .anyMatch(
                      write ->
                          write.endMicros() == read.scheduledMicros()
                              && write.sessionIndex() == read.sessionIndex());
            });
  }

  private static Workload createWorkload(String stream, int timeoutMillis) {
    String text =
        TestWorkloads.createText(stream, "")
            .replace("'duration_s': 20", "'duration_s': 1")
            .replace("'timeout_ms': 2000", "'timeout_ms': " + timeoutMillis);
    return WorkloadParser.parseWorkload(TestWorkloads.parseDocument(text), Overrides.NONE);
  }

  private List<Operation> runGenerator(Workload workload) throws IOException {
    var ring = new SharedRing(Files.createFile(directory.resolve("ring")));
    var client = new WriteOnlyClient();
    var generator =
        new LoadGenerator(workload, 0, client, client, new SimulatedTime(), ring, new Metrics());
    generator.prepareSchedule(OptionalLong.of(0));
    generator.sendRequests();
    Path logFile = directory.resolve("log");
    try (var file =
        FileChannel.open(logFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      ring.drainTo(file);
    }
    var records = new ArrayList<LogRecord>();
    LogReader.readRecords(logFile, records::add);
    return records.stream().filter(Operation.class::isInstance).map(Operation.class::cast).toList();
  }

  private static final class SimulatedTime implements RunTime {
    private long nowMicros;

    @Override
    public long readMicros() {
      return nowMicros;
    }

    @Override
    public void sleepUntil(long timeMicros) {
      nowMicros = Math.max(nowMicros, timeMicros);
    }
  }

  /** Acknowledges every write at once and answers no read. */
  private static final class WriteOnlyClient implements SystemClient {
    @Override
    public void readKeys(Request.Read read, ResultHandler handler) {}

    @Override
    public void commitTransaction(Request.Commit commit, ResultHandler handler) {
      handler.onResult(Outcome.OK, LogRecord.Row.fromReceipt(commit, 1, _ -> 1));
    }
  }
}
