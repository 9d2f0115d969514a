package dev.fencecache.store.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.fuzz.FuzzTarget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Verification only truncates an open segment, and a second verification changes nothing. */
public final class LogSegmentTarget implements FuzzTarget {
  private final Path directory;
  private final Path segment;

  public LogSegmentTarget(Path directory) throws IOException {
    this.directory = directory;
    this.segment = directory.resolve("log_inprogress_0");
    Files.writeString(directory.resolve("raft-meta"), "term=1\nvotedFor=\n");
  }

  @Override
  public List<byte[]> createSeeds() {
    byte[] entry = {3, 'a', 'b', 'c'};
    var checksum = new CRC32C();
    checksum.update(entry);
    ByteBuffer bytes = ByteBuffer.allocate(40).put("RaftLog1".getBytes(US_ASCII));
    for (int count = 0; count < 3; count++) {
      bytes.put(entry).putInt((int) checksum.getValue());
    }
    return List.of(bytes.array());
  }

  @Override
  public void checkInput(byte[] input) throws IOException {
    Files.write(segment, input);
    LogVerifier.verifyLog(directory, -1, Long.MAX_VALUE);
    byte[] verified = Files.readAllBytes(segment);
    assertThat(verified).isEqualTo(Arrays.copyOf(input, verified.length));
    LogVerifier.verifyLog(directory, -1, Long.MAX_VALUE);
    assertThat(segment).hasBinaryContent(verified);
  }
}
