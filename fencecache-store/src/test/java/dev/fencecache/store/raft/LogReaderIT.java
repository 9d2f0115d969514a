package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.store.disk.IoMode;
import dev.fencecache.store.disk.LogReader;
import dev.fencecache.store.disk.StoreDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogReaderIT {
  @Test
  void readsSameEntriesAsRatisInAnyOrder(@TempDir Path root, @TempDir Path alias)
      throws IOException {
    try (var group = new TestGroup(root)) {
      group.startAll();
      // Three segments, and too little for a snapshot.
      for (int count = 0; count < 20; count++) {
        group.commitValue("key", "x".repeat(TestGroup.MIN_LOG_BYTES / 32));
      }
      String leaderId = group.waitForLeader();
      RaftLog log = group.getRatis(leaderId).getLog();
      Files.createSymbolicLink(alias.resolve("raft"), group.getDirectory(leaderId).resolve("raft"));

      try (var directory = new StoreDirectory(alias, IoMode.BUFFERED)) {
        var reader = new LogReader(log, directory, 2);
        LogEntryProto firstEntry = reader.readEntry(3);
        for (long index : new long[] {4, 4, 0, 6, 12, 13, 17, 18, 21, 999, 9}) {
          assertThat(reader.readEntry(index)).as("index=%d", index).isEqualTo(log.get(index));
        }
        assertThat(firstEntry).isEqualTo(log.get(3)).isNotSameAs(log.get(3));

        // Without the files, only the reader's own buffer can supply an entry that is not cached.
        Files.delete(alias.resolve("raft"));
        for (long index : new long[] {9, 10, 10}) {
          assertThat(reader.readEntry(index)).isEqualTo(log.get(index)).isNotSameAs(log.get(index));
        }
      }
    }
  }
}
