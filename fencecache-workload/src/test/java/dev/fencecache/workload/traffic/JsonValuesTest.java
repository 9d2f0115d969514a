package dev.fencecache.workload.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Limits;
import dev.fencecache.workload.format.SizeHistogram;
import dev.fencecache.workload.format.Workload;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonValuesTest {
  private static final int ID = 42;
  private static final Workload.Keyspace KEYSPACE =
      new Workload.Keyspace(100, "product:{id}", SizeHistogram.ofConstant(10), false, 64);
  private final JsonValues values = new JsonValues(KEYSPACE);

  @ParameterizedTest
  @ValueSource(ints = {103, 104, 1000, Limits.MAX_VALUE_BYTES})
  void recoversTheValueHashAtEverySize(int length) {
    long valueHash = Values.createValueHash(0x1234_5678_9ABC_DEF0L, length);

    assertThat(values.computeValueHash(ID, ByteBuffer.wrap(values.createValue(ID, valueHash))))
        .isEqualTo(valueHash);
  }

  @Test
  void changesOnlyTheSummary() {
    byte[] first = values.createValue(ID, Values.createValueHash(1, 500));
    byte[] second = values.createValue(ID, Values.createValueHash(2, 500));
    int start = "{\"id\":42,\"summary\":\"".length();

    assertThat(IntStream.range(0, 500).filter(index -> first[index] != second[index]))
        .hasSizeGreaterThan(48)
        .allMatch(index -> start <= index && index < start + 64);
  }

  @Test
  void detectsEveryChangedByteATruncationAndAnotherRowsValue() {
    byte[] value = values.createValue(ID, Values.createValueHash(0x7AB, 200));
    for (int index = 0; index < value.length; index++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] changed = value.clone();
        changed[index] ^= (byte) (1 << bit);
        assertThat(values.computeValueHash(ID, ByteBuffer.wrap(changed))).isEqualTo(Values.CORRUPT);
      }
      assertThat(values.computeValueHash(ID, ByteBuffer.wrap(value, 0, index)))
          .isEqualTo(Values.CORRUPT);
    }
    assertThat(values.computeValueHash(ID + 1, ByteBuffer.wrap(value))).isEqualTo(Values.CORRUPT);
  }

  @Test
  void enlargesARowThatIsTooShortForItsJson() {
    assertThat(new String(new Table(KEYSPACE, 1).createInitialValue(ID), UTF_8))
        .matches("\\{\"id\":42,\"summary\":\"[\\w-]{64}\",\"description\":\"\"}");
  }
}
