package dev.fencecache.store.disk;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The starts of the members that one data directory has recorded. Each start has a random id.
 *
 * <pre>starts = (idLength:int16 memberId startCount:int16 startId:int64*)*</pre>
 *
 * @param startIds by member id, oldest first
 */
public record StartRecord(Map<String, List<Long>> startIds) {
  public static final StartRecord EMPTY = new StartRecord(Map.of());

  /** A directory that is older by more starts appears unrelated, and is replaced all the same. */
  private static final int MAX_START_COUNT = 256;

  /** These bits are 0 in the id of a start on a directory without data. */
  private static final long EMPTY_START_MASK = 0xFFF;

  /**
   * Returns the start record in which each of {@code memberIds} has had the one start {@code id}.
   */
  public static StartRecord ofOrigin(List<String> memberIds, long id) {
    StartRecord startRecord = EMPTY;
    for (String memberId : memberIds) {
      startRecord = startRecord.withStarts(memberId, List.of(id));
    }
    return startRecord;
  }

  /** Returns a random start id, which shows whether the start is on a directory without data. */
  public static long createStartId(boolean hasData) {
    long id = new SecureRandom().nextLong();
    return hasData ? id | 1 : id & ~EMPTY_START_MASK;
  }

  public static StartRecord decode(byte[] bytes) throws IOException {
    var input = new DataInputStream(new ByteArrayInputStream(bytes));
    StartRecord startRecord = EMPTY;
    while (input.available() > 0) {
      String memberId = input.readUTF();
      var ids = new ArrayList<Long>();
      for (int count = input.readUnsignedShort(); count > 0; count--) {
        ids.add(input.readLong());
      }
      startRecord = startRecord.withStarts(memberId, ids);
    }
    return startRecord;
  }

  public byte[] encode() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    for (Map.Entry<String, List<Long>> entry : startIds.entrySet()) {
      output.writeUTF(entry.getKey());
      output.writeShort(entry.getValue().size());
      for (long id : entry.getValue()) {
        output.writeLong(id);
      }
    }
    return bytes.toByteArray();
  }

  public List<Long> getStarts(String memberId) {
    return startIds.getOrDefault(memberId, List.of());
  }

  /**
   * Returns whether this start record has the latest start of {@code memberId} in {@code other}.
   */
  public boolean hasLatestStart(String memberId, StartRecord other) {
    List<Long> otherIds = other.getStarts(memberId);
    return otherIds.isEmpty() || getStarts(memberId).contains(otherIds.getLast());
  }

  /** Returns whether this is a result of {@link #ofOrigin}, with no start since. */
  public boolean isOrigin() {
    return startIds.size() > 1
        && startIds.values().stream().flatMap(List::stream).distinct().count() == 1;
  }

  /** Returns whether only {@code other} has a start of {@code memberId} on an empty directory. */
  public boolean lacksEmptyStart(String memberId, StartRecord other) {
    return other.getStarts(memberId).reversed().stream()
        .takeWhile(id -> !getStarts(memberId).contains(id))
        .anyMatch(id -> (id & EMPTY_START_MASK) == 0);
  }

  /** Returns whether the limit may have dropped earlier starts of {@code memberId}. */
  public boolean isTruncated(String memberId) {
    return getStarts(memberId).size() == MAX_START_COUNT;
  }

  /** Returns a copy in which {@code ids} are the latest starts of {@code memberId}. */
  public StartRecord withStarts(String memberId, List<Long> ids) {
    List<Long> allIds =
        Stream.concat(getStarts(memberId).stream().filter(id -> !ids.contains(id)), ids.stream())
            .toList();
    var copy = new TreeMap<>(startIds);
    copy.put(memberId, allIds.subList(Math.max(0, allIds.size() - MAX_START_COUNT), allIds.size()));
    return new StartRecord(copy);
  }
}
