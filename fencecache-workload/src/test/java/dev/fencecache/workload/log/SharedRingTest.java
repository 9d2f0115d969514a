package dev.fencecache.workload.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.workload.traffic.Values;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedRingTest {
  @Test
  void keepsEveryRecordAcrossWraparoundAndProducerRestarts(@TempDir Path directory)
      throws IOException {
    Path ringFile = Files.createFile(directory.resolve("ring"));
    Path logFile = directory.resolve("log");
    var consumer = new SharedRing(ringFile);
    var expected = new ArrayList<LogRecord>();
    try (var file =
        FileChannel.open(logFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      while (file.size() <= SharedRing.CAPACITY_BYTES) {
        var producer = new SharedRing(ringFile);
        var encoder = new LogEncoder();
        List<LogRecord.Row> rows =
            Collections.nCopies(
                90_001,
                new LogRecord.Row(expected.size(), Values.ABSENT, Long.MIN_VALUE, Long.MAX_VALUE));
        for (LogRecord record :
            List.of(
                new LogRecord.ClientStart(),
                new LogRecord.Operation(true, Outcome.OK, 3, 4, 5, 6, 7, 8, rows))) {
          producer.publishRecord(encoder.encodeRecord(record));
          expected.add(record);
        }
        consumer.drainTo(file);
      }
    }

    var actual = new ArrayList<LogRecord>();
    LogReader.readRecords(logFile, actual::add);
    assertThat(actual).isEqualTo(expected);
  }
}
