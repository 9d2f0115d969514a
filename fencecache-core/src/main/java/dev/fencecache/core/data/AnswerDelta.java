package dev.fencecache.core.data;

import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Answer} whose value is given as edits of the same key's value at {@code baseVersion}.
 * Within a history a key's version identifies its value, so the result is the sender's answer.
 *
 * @param edits in the format of {@link ValueEdits}
 * @param checksum the CRC-32C of the result, which guards against an error in that argument
 */
public record AnswerDelta(
    long historyId,
    long version,
    long validFrom,
    long validThrough,
    long baseVersion,
    byte[] edits,
    int checksum)
    implements EncodedAnswer {

  /** Returns null unless both answers have a value, and most of it is unchanged. */
  public static @Nullable AnswerDelta tryCreate(Answer base, Answer answer) {
    byte[] baseValue = base.value();
    byte[] value = answer.value();
    if (baseValue == null || value == null || base.historyId() != answer.historyId()) {
      return null;
    }
    byte[] edits = ValueEdits.findEdits(baseValue, value);
    return edits == null
        ? null
        : new AnswerDelta(
            answer.historyId(),
            answer.version(),
            answer.validFrom(),
            answer.validThrough(),
            base.version(),
            edits,
            computeChecksum(value));
  }

  @Override
  public @Nullable Answer decodeAnswer(@Nullable Answer base) {
    byte[] baseValue = base == null ? null : base.value();
    if (base == null
        || baseValue == null
        || base.historyId() != historyId
        || base.version() != baseVersion) {
      return null;
    }
    byte[] value = ValueEdits.applyEdits(baseValue, edits);
    return value == null || computeChecksum(value) != checksum
        ? null
        : new Answer(historyId, value, version, validFrom, validThrough);
  }

  @Override
  public int countValueBytes() {
    return edits.length;
  }

  /** Returns this delta with the proof of {@code answer}, or {@code answer} if it is another. */
  public EncodedAnswer encodeAnswer(Answer answer) {
    byte[] value = answer.value();
    return answer.historyId() == historyId
            && answer.version() == version
            && value != null
            && computeChecksum(value) == checksum
        ? new AnswerDelta(
            historyId,
            version,
            answer.validFrom(),
            answer.validThrough(),
            baseVersion,
            edits,
            checksum)
        : answer;
  }

  private static int computeChecksum(byte[] value) {
    var checksum = new CRC32C();
    checksum.update(value);
    return (int) checksum.getValue();
  }
}
