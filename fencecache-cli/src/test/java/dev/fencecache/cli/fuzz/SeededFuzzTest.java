package dev.fencecache.cli.fuzz;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks each parser with a fixed sequence of mutated inputs. scripts/fuzz searches further. */
class SeededFuzzTest {
  private static final byte[] BOUNDARY_BYTES = {
    0, 1, -1, 127, -128, '\r', '\n', ' ', '-', '0', '9', '%'
  };

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "resp, 5000",
    "http, 5000",
    "wire, 30000",
    "token, 30000",
    "log_entry, 3000",
    "snapshot_block, 3000",
    "snapshot_file, 300",
    "log_segment, 100"
  })
  void holdsPropertyForMutatedInputs(String name, int inputCount, @TempDir Path directory)
      throws Exception {
    FuzzTarget target = FuzzTargets.createTarget(name, directory);
    List<byte[]> seeds = target.createSeeds();
    for (int index = 0; index < inputCount; index++) {
      byte[] input = seeds.get(index % seeds.size());
      for (int count = random.nextInt(4); count > 0 && input.length > 0; count--) {
        input = mutateInput(input, seeds.get(random.nextInt(seeds.size())));
      }
      try {
        target.checkInput(input);
      } catch (Exception | AssertionError e) {
        throw new AssertionError(
            "target=" + name + " fails for input=" + HexFormat.of().formatHex(input), e);
      }
    }
  }

  private byte[] mutateInput(byte[] input, byte[] otherSeed) {
    byte[] result = input.clone();
    int index = random.nextInt(input.length);
    switch (random.nextInt(4)) {
      case 0 -> result[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      case 1 -> result[index] = BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)];
      case 2 -> result = Arrays.copyOf(input, index);
      default -> {
        int suffixBytes = random.nextInt(otherSeed.length + 1);
        result = Arrays.copyOf(input, index + suffixBytes);
        System.arraycopy(otherSeed, otherSeed.length - suffixBytes, result, index, suffixBytes);
      }
    }
    return result;
  }
}
