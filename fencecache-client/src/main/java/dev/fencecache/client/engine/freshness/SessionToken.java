package dev.fencecache.client.engine.freshness;

import dev.fencecache.client.exception.InvalidTokenException;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A session's floors as text: URL-safe Base64 of a format version, {@code historyId}, {@code
 * baseFloor}, pairs of key hash and distance from {@code baseFloor}, and a checksum. The checksum
 * detects truncation, which would silently lose floors. It does not authenticate: positions are
 * verified against a probe.
 *
 * <p>The SQL functions of the fallback parse and create it too. Their token can stand for commits
 * that have no position yet. It then has one pair, with distance 0 and the <em>covering
 * position</em> in place of a hash. A history that shares that position has those commits.
 */
public record SessionToken(long historyId, long baseFloor, List<KeyFloor> keyFloors) {
  private static final byte FORMAT_VERSION = 1;
  private static final int MAX_KEY_COUNT = 32;
  private static final int FIXED_BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;
  private static final int KEY_FLOOR_BYTES = Long.BYTES + Integer.BYTES;
  private static final int MAX_LENGTH = (FIXED_BYTES + MAX_KEY_COUNT * KEY_FLOOR_BYTES) / 3 * 4;

  /** The floor of the keys with one hash. */
  record KeyFloor(long keyHash, long position) {}

  /**
   * Returns a token with the highest of {@code keyFloors}. The others, and those at or below {@code
   * stalenessFloor}, raise its {@code baseFloor}.
   */
  static SessionToken summarize(
      long historyId, long baseFloor, List<KeyFloor> keyFloors, long stalenessFloor) {
    var descending = new ArrayList<>(keyFloors);
    descending.sort(Comparator.comparingLong(KeyFloor::position).reversed());
    long base = baseFloor;
    for (int index = 0; index < descending.size(); index++) {
      long position = descending.get(index).position();
      boolean retained = index < MAX_KEY_COUNT && position > stalenessFloor;
      base = Math.max(base, retained ? position - Integer.MAX_VALUE : position);
    }
    long tokenBaseFloor = base;
    descending.removeIf(floor -> floor.position() <= tokenBaseFloor);
    return new SessionToken(historyId, tokenBaseFloor, descending);
  }

  /** Parses untrusted text, or throws {@link InvalidTokenException}. */
  public static SessionToken parse(String text) {
    if (text.length() > MAX_LENGTH) {
      throw new InvalidTokenException(
          "token_length=" + text.length() + " exceeds the limit of " + MAX_LENGTH);
    }
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new InvalidTokenException("token is not URL-safe Base64: " + e.getMessage());
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < FIXED_BYTES
        || (bytes.length - FIXED_BYTES) % KEY_FLOOR_BYTES != 0
        || buffer.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
      throw new InvalidTokenException(
          "token of length=" + text.length() + " is truncated or corrupt");
    }
    byte formatVersion = buffer.get();
    if (formatVersion != FORMAT_VERSION) {
      throw new InvalidTokenException("token has unsupported format_version=" + formatVersion);
    }
    long historyId = buffer.getLong();
    long baseFloor = checkPosition(buffer.getLong());
    var keyFloors = new ArrayList<KeyFloor>();
    while (buffer.remaining() > Integer.BYTES) {
      keyFloors.add(new KeyFloor(buffer.getLong(), checkPosition(baseFloor + buffer.getInt())));
    }
    return new SessionToken(historyId, baseFloor, keyFloors);
  }

  public String format() {
    ByteBuffer buffer = ByteBuffer.allocate(FIXED_BYTES + keyFloors.size() * KEY_FLOOR_BYTES);
    buffer.put(FORMAT_VERSION).putLong(historyId).putLong(baseFloor);
    for (KeyFloor floor : keyFloors) {
      buffer.putLong(floor.keyHash()).putInt(Math.toIntExact(floor.position() - baseFloor));
    }
    buffer.putInt(computeChecksum(buffer.array()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(buffer.array());
  }

  /** Returns whether the token was exported before its client's first probe, and covers nothing. */
  public boolean isEmpty() {
    return historyId == LogPosition.NO_HISTORY;
  }

  /** Returns whether the token stands for commits after {@code baseFloor}, and so needs a probe. */
  boolean hasUnprobedCommits() {
    return keyFloors.size() == 1 && keyFloors.get(0).position() == baseFloor;
  }

  /** Returns whether the history of {@code lineage} can lack one of the unprobed commits. */
  boolean mayHaveLostUnprobedCommits(Lineage lineage) {
    long coveringPosition = keyFloors.get(0).keyHash();
    return !(lineage.isSameServer(historyId)
        || lineage.containsPosition(new LogPosition(historyId, coveringPosition)));
  }

  public LogPosition findHighestFloor() {
    long highest = baseFloor;
    for (KeyFloor floor : keyFloors) {
      highest = Math.max(highest, floor.position());
    }
    return new LogPosition(historyId, highest);
  }

  private static long checkPosition(long position) {
    if (position < 0) {
      throw new InvalidTokenException("token has negative position=" + position);
    }
    return position;
  }

  private static int computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
