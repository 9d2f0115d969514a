package dev.fencecache.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AnswerDeltaTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Answer base = new Answer(1, drawBytes(1200), 5, 5, 6);

  @Test
  void encodesEditsOfSeveralColumnsInLittleMoreThanTheirBytes() {
    byte[] value = replaceBytes(replaceBytes(base.value(), 1100, 26, 26), 20, 4, 5);

    AnswerDelta delta = AnswerDelta.tryCreate(base, new Answer(1, value, 7, 7, 8));

    assertThat(delta.countValueBytes()).isLessThan(60);
    assertThat(delta.decodeAnswer(base))
        .usingRecursiveComparison()
        .isEqualTo(new Answer(1, value, 7, 7, 8));
  }

  @Test
  void restoresEveryValueForWhichItFindsEdits() {
    int deltaCount = 0;
    for (int index = 0; index < 20_000; index++) {
      // Few distinct bytes give many false matches.
      byte[] oldValue =
          random.nextBoolean() ? drawBytes(random.nextInt(600)) : new byte[random.nextInt(600)];
      byte[] value = oldValue;
      for (int count = random.nextInt(4); count > 0; count--) {
        int offset = random.nextInt(value.length + 1);
        value =
            replaceBytes(
                value,
                offset,
                random.nextInt(Math.min(80, value.length - offset) + 1),
                random.nextInt(80));
      }
      var oldAnswer = new Answer(1, oldValue, 5, 5, 5);

      AnswerDelta delta = AnswerDelta.tryCreate(oldAnswer, new Answer(1, value, 7, 7, 7));

      if (delta != null) {
        deltaCount++;
        assertThat(delta.decodeAnswer(oldAnswer).value()).isEqualTo(value);
      }
    }
    assertThat(deltaCount).isGreaterThan(12_000);
  }

  @Test
  void hasNoDeltaForUnrelatedAbsentOrOversizeValue() {
    var large = new Answer(1, new byte[ValueEdits.MAX_VALUE_BYTES + 1], 7, 7, 7);

    assertThat(AnswerDelta.tryCreate(base, new Answer(1, drawBytes(1200), 7, 7, 7))).isNull();
    assertThat(AnswerDelta.tryCreate(base, new Answer(1, null, 0, 7, 7))).isNull();
    assertThat(AnswerDelta.tryCreate(large, large)).isNull();
  }

  @Test
  void rejectsBaseOfAnotherHistoryVersionOrValue() {
    AnswerDelta delta =
        AnswerDelta.tryCreate(base, new Answer(1, replaceBytes(base.value(), 9, 8, 8), 7, 7, 7));

    assertThat(delta.decodeAnswer(null)).isNull();
    assertThat(delta.decodeAnswer(new Answer(2, base.value(), 5, 5, 6))).isNull();
    assertThat(delta.decodeAnswer(new Answer(1, base.value(), 4, 4, 4))).isNull();
    assertThat(delta.decodeAnswer(new Answer(1, drawBytes(1200), 5, 5, 6))).isNull();
  }

  @Test
  void takesProofOnlyFromAnswerWithItsVersionAndValue() {
    byte[] value = replaceBytes(base.value(), 9, 8, 8);
    AnswerDelta delta = AnswerDelta.tryCreate(base, new Answer(1, value, 7, 7, 7));
    var otherVersion = new Answer(1, value, 9, 9, 9);
    var otherValue = new Answer(1, replaceBytes(value, 9, 8, 8), 7, 9, 9);

    assertThat(delta.encodeAnswer(new Answer(1, value, 7, 7, 9)))
        .isInstanceOfSatisfying(
            AnswerDelta.class, encoded -> assertThat(encoded.validThrough()).isEqualTo(9));
    assertThat(delta.encodeAnswer(otherVersion)).isSameAs(otherVersion);
    assertThat(delta.encodeAnswer(otherValue)).isSameAs(otherValue);
  }

  @Test
  void rejectsMalformedEdits() {
    for (int index = 0; index < 1000; index++) {
      var delta = new AnswerDelta(1, 7, 7, 7, 5, drawBytes(random.nextInt(24)), 1);

      assertThat(delta.decodeAnswer(base)).isNull();
    }
  }

  private byte[] replaceBytes(byte[] value, int offset, int oldLength, int newLength) {
    var result = new ByteArrayOutputStream();
    result.write(value, 0, offset);
    result.writeBytes(drawBytes(newLength));
    result.write(value, offset + oldLength, value.length - offset - oldLength);
    return result.toByteArray();
  }

  private byte[] drawBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
