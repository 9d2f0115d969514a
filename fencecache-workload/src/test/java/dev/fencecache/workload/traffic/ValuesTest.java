package dev.fencecache.workload.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Limits;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
  private static final int ID = 42;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, 5, 6, 1000, Limits.MAX_VALUE_BYTES})
  void recoversTheValueHashAtEverySize(int length) {
    long valueHash = Values.createValueHash(0x1234_5678_9ABC_DEF0L, length);

    assertThat(Values.computeValueHash(ID, ByteBuffer.wrap(Values.createValue(ID, valueHash))))
        .isEqualTo(valueHash);
  }

  @Test
  void detectsEveryChangedByteATruncationAndAnotherRowsValue() {
    byte[] value = Values.createValue(ID, Values.createValueHash(7, 100));

    for (int index = 0; index < value.length; index++) {
      byte[] changed = value.clone();
      changed[index]++;
      assertThat(Values.computeValueHash(ID, ByteBuffer.wrap(changed))).isEqualTo(Values.CORRUPT);
    }
    assertThat(Values.computeValueHash(ID, ByteBuffer.wrap(value, 0, 99)))
        .isEqualTo(Values.CORRUPT);
    assertThat(Values.computeValueHash(ID + 1, ByteBuffer.wrap(value))).isEqualTo(Values.CORRUPT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{id}", "商品:{id}:v2", "{id}/{id}"})
  void parsesOnlyItsOwnKeys(String pattern) {
    var format = new KeyFormat(pattern);

    assertThat(format.parseId(format.formatKey(ID))).isEqualTo(ID);
    assertThat(format.parseId("__fencecache:members")).isEqualTo(KeyFormat.NO_ID);
  }
}
