package dev.fencecache.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Checks the assumptions about the heap file of ZGC, in a JVM that uses it. */
@EnabledOnOs(OS.LINUX)
class HeapPrefaulterIT {
  private static final int MIB = 1024 * 1024;
  private static final int MAX_POLL_COUNT = 6000;

  @Test
  void makesResidentWhatCollectorUsesNext() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-XX:-UseNUMA",
                "-Xms16m",
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                ChildProcess.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as("output=%s", output).isZero();
  }

  static final class ChildProcess {
    private ChildProcess() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      var virtualMachine = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      Path heapFile = HeapPrefaulter.findHeapFile(virtualMachine).orElseThrow();
      try (FileChannel channel = FileChannel.open(heapFile)) {
        MappedByteBuffer heap = channel.map(MapMode.READ_ONLY, 0, channel.size());
        assertThat(heap.slice(64 * MIB, MIB).isLoaded()).isFalse();
        byte[] data = new byte[80 * MIB];
        data[data.length - 1] = 1;
        assertThat(heap.slice(64 * MIB, MIB).isLoaded()).isTrue();
        MappedByteBuffer unusedRange = heap.slice(160 * MIB, 32 * MIB);
        assertThat(unusedRange.isLoaded()).isFalse();

        new HeapPrefaulter(heapFile).prefaultBytes(192L * MIB);

        for (int pollCount = 0;
            pollCount < MAX_POLL_COUNT && !unusedRange.isLoaded();
            pollCount++) {
          Thread.sleep(10);
        }
        assertThat(unusedRange.isLoaded()).isTrue();
        assertThat(heap.slice(192 * MIB, MIB).isLoaded()).isFalse();
        assertThat(data[data.length - 1]).isOne();
      }
    }
  }
}
