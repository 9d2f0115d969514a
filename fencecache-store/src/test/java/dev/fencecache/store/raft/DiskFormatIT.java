package dev.fencecache.store.raft;

import static dev.fencecache.store.Transactions.createPut;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.store.disk.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskFormatIT {
  @TempDir Path directory;
  private TestGroup group;

  @BeforeEach
  void copyFixture() throws IOException {
    group = new TestGroup(directory);
    for (String id : TestGroup.IDS) {
      TestFiles.copyVersion1Fixture(group.getDirectory(id));
    }
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  @Test
  void opensFormatVersion1() {
    group.startAll();

    assertThat(group.readAt("primary-1", 6, "in-snapshot").value())
        .asString(UTF_8)
        .isEqualTo("first");
    assertThat(group.readAt("primary-1", 6, "in-log").value()).asString(UTF_8).isEqualTo("last");
    Answer deleted = group.readAt("primary-1", 6, "deleted");
    assertThat(deleted.value()).isNull();
    assertThat(deleted.validFrom()).isEqualTo(2);
    var firstTransaction =
        new TransactionRequest(
            new RequestId(1, 1),
            List.of(createPut("in-snapshot", "first"), createPut("deleted", "first")));
    assertThat(group.commitTransaction(firstTransaction).position()).isEqualTo(1);
    assertThat(group.commitValue("new", "value").position()).isGreaterThan(6);
    assertThat(findFirstFork()).isEqualTo(6);
  }

  @Test
  void startsWhenEveryLogEndsInTornEntry() throws IOException {
    for (String id : TestGroup.IDS) {
      Path segment = TestFiles.findFile(group.getDirectory(id), "log_inprogress");
      byte[] bytes = Files.readAllBytes(segment);
      byte[] tornBytes = Arrays.copyOf(bytes, bytes.length - 20);
      Files.write(segment, Arrays.copyOf(tornBytes, 4096));
    }

    group.startAll();

    assertThat(group.commitValue("new", "value").position()).isGreaterThan(6);
    assertThat(group.readAt("primary-1", 6, "in-log").value()).isNull();
    assertThat(group.readAt("primary-1", 6, "padding").version()).isEqualTo(5);
    assertThat(findFirstFork()).isEqualTo(5);
  }

  /** Returns the position at which the fixture's log ended. */
  private long findFirstFork() {
    return group.getLineage(group.waitForLeader()).forks().getLast().position();
  }
}
