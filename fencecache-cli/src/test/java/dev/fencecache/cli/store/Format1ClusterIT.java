package dev.fencecache.cli.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadResult;
import dev.fencecache.client.Session;
import dev.fencecache.client.Transaction;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.transport.PortReservation;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a stopped cluster whose store files, configuration and session token have format version 1.
 * The archive must never be regenerated. Its writes were, in order: "retried" twice, rows 0 to 49,
 * a delete of row 0, nine paddings, the snapshots, rows 50 to 99, a delete of row 50, and "last".
 */
class Format1ClusterIT {
  private static final Path ARCHIVE = Path.of("src/test/resources/cluster-format-1.zip");
  private static final int PORT_COUNT = 14;
  private static final long LAST_VERSION = 114;

  @Test
  void keepsEveryRowVersionSettingAndToken(@TempDir Path parent) throws IOException {
    Path directory = extractArchive(parent.resolve("cluster"));
    try (var reservation = PortReservation.reserve(PORT_COUNT);
        var cluster = new TestCluster(directory)) {
      replacePorts(directory.resolve("fencecache.json"), reservation.getPorts());
      cluster.runCommand("config", "generate").assertSuccess();

      cluster.runCommand("up").assertSuccess();

      assertThat(cluster.loadDeployment().config().uncachedPrefixes()).containsExactly("stock:");
      try (FenceCacheClient client =
          cluster.loadDeployment().createClientBuilder(Permission.COMMIT).build()) {
        Session session =
            client.resumeSession(Files.readString(directory.resolve("session-token")));
        assertHasRows(session);

        assertThat(session.get("retried").getValue()).asString(UTF_8).isEqualTo("second");
        session.commit(
            Transaction.builder().putIfVersion("last", new byte[1], LAST_VERSION).build());
        assertThat(session.get("last").getVersion()).isGreaterThan(LAST_VERSION);
      }
      for (String id : List.of("primary-1", "primary-2", "primary-3")) {
        assertThat(directory.resolve("nodes", id, "damaged")).doesNotExist();
      }
    }
  }

  private static void assertHasRows(Session session) {
    for (int index = 0; index < 100; index++) {
      ReadResult row = session.get("row:" + index);
      if (index % 50 == 0) {
        assertThat(row.getValue()).isNull();
      } else {
        assertThat(row.getValue()).asString(UTF_8).isEqualTo("value-" + index);
        assertThat(row.getVersion()).isEqualTo(index + (index < 50 ? 3 : 13));
      }
    }
  }

  private static Path extractArchive(Path target) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE);
        Stream<Path> paths = Files.walk(archive.getPath("/"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(path.toString().substring(1)));
      }
    }
    return target;
  }

  private static void replacePorts(Path configFile, List<Integer> ports) throws IOException {
    Iterator<Integer> unusedPorts = ports.iterator();
    Files.writeString(
        configFile,
        Pattern.compile("(?<=port\": )\\d+")
            .matcher(Files.readString(configFile))
            .replaceAll(_ -> unusedPorts.next().toString()));
  }
}
