package dev.fencecache.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AlignedFileTest {
  private static final int MIB = 1024 * 1024;

  @ParameterizedTest
  @EnumSource(IoMode.class)
  void replacesFileWithExactlyTheWrittenBytes(IoMode mode, @TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("file");
    for (int byteCount : new int[] {4 * MIB + 1, 2 * MIB, MIB / 2 - 1, 4096, 1, 0}) {
      byte[] expectedBytes = new byte[byteCount];
      new SplittableRandom(byteCount).nextBytes(expectedBytes);

      try (var writer = new AlignedFileWriter(file, mode)) {
        writer.writeBytes(expectedBytes);
        writer.finishFile();
      }

      assertThat(file).hasBinaryContent(expectedBytes);
      try (var reader = new AlignedFileReader(file, mode)) {
        assertThat(reader.readBytes(byteCount)).isEqualTo(expectedBytes);
        assertThatThrownBy(() -> reader.readBytes(1)).isInstanceOf(DamagedDataException.class);
      }
    }
  }
}
