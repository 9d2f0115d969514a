package dev.fencecache.core.data;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The cached value of a view that has references: JSON text from which the referenced values are
 * left out, and their keys. Immutable.
 *
 * <pre>flags:int8 referenceCount:int24 (textOffset:int32 keyLength:int16 key)* text</pre>
 *
 * <p>Users' values are arbitrary bytes, so a template is marked outside its value: by a bit of the
 * answer's version, which every cache stores and the origin signs. No row's version reaches it.
 */
public final class ViewTemplate {
  /** The most levels of one expansion, counting its root. */
  public static final int MAX_LEVEL_COUNT = 5;

  /** The most distinct keys of one expansion, counting its root. */
  public static final int MAX_KEY_COUNT = 1000;

  /** The flag of a listing's value, which changes at a later position than its rows. */
  public static final int IS_LISTING = 1;

  /** The flag of a value that can refer to an absent key of a listing. */
  public static final int REFERS_TO_LISTING = 2;

  /**
   * With {@link #REFERS_TO_LISTING}: each such listing records a write of an absent key whose row
   * can have existed between two of its steps.
   */
  public static final int TARGETS_RECORD_ABSENCE = 4;

  private static final int MAX_REFERENCE_COUNT = (1 << 24) - 1;
  private static final long VERSION_FLAG = 1L << 62;
  private static final int REFERENCE_HEADER_BYTES = Integer.BYTES + Short.BYTES;

  private final byte[] encoding;
  private final int textStart;
  private final int[] textOffsets;
  private final List<Key> keys;

  private ViewTemplate(byte[] encoding, int textStart, int[] textOffsets, List<Key> keys) {
    this.encoding = encoding;
    this.textStart = textStart;
    this.textOffsets = textOffsets;
    this.keys = keys;
  }

  /** Returns whether the value of an answer with this version is an encoded template. */
  public static boolean isTemplate(long answerVersion) {
    return (answerVersion & VERSION_FLAG) != 0;
  }

  /** Returns the version of the answer that holds a template. */
  public static long markVersion(long version) {
    return version | VERSION_FLAG;
  }

  /** Returns the version that callers see, for any answer. */
  public static long unmarkVersion(long answerVersion) {
    return answerVersion & ~VERSION_FLAG;
  }

  /**
   * Returns the encoding of a template.
   *
   * @param textOffsets where in {@code text} the value of each key belongs, in ascending order
   */
  public static byte[] encode(byte[] text, int[] textOffsets, List<Key> keys) {
    int keyBytes = keys.stream().mapToInt(key -> key.getBytes().length).sum();
    var encoding =
        new byte[Integer.BYTES + keys.size() * REFERENCE_HEADER_BYTES + keyBytes + text.length];
    ByteBuffer buffer = ByteBuffer.wrap(encoding);
    buffer.putInt(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      byte[] key = keys.get(index).getBytes();
      buffer.putInt(textOffsets[index]).putShort((short) key.length).put(key);
    }
    buffer.put(text);
    return encoding;
  }

  /** Like the other form, with a union of flags such as {@link #IS_LISTING}. */
  public static byte[] encode(byte[] text, int[] textOffsets, List<Key> keys, int flags) {
    byte[] encoding = encode(text, textOffsets, keys);
    encoding[0] = (byte) flags;
    return encoding;
  }

  /** Decodes a result of {@link #encode}, which must not be modified afterwards. */
  public static ViewTemplate decode(byte[] encoding) {
    ByteBuffer buffer = ByteBuffer.wrap(encoding);
    var textOffsets = new int[buffer.getInt() & MAX_REFERENCE_COUNT];
    var keys = new Key[textOffsets.length];
    for (int index = 0; index < keys.length; index++) {
      textOffsets[index] = buffer.getInt();
      var key = new byte[buffer.getShort()];
      buffer.get(key);
      keys[index] = Key.wrap(key);
    }
    return new ViewTemplate(encoding, buffer.position(), textOffsets, List.of(keys));
  }

  /** Returns the referenced keys in text order. There can be none, and a key can repeat. */
  public List<Key> getKeys() {
    return keys;
  }

  public boolean hasFlag(int flag) {
    return (encoding[0] & flag) != 0;
  }

  /** Returns the size of the text in bytes, without the referenced values. */
  public int getTextLength() {
    return encoding.length - textStart;
  }

  /**
   * Writes the text that precedes the reference at {@code index}. With the number of references as
   * {@code index}, writes the text after the last one.
   */
  public void writeSegment(int index, ByteBuffer output) {
    int start = index == 0 ? 0 : textOffsets[index - 1];
    int end = index == textOffsets.length ? getTextLength() : textOffsets[index];
    output.put(encoding, textStart + start, end - start);
  }
}
