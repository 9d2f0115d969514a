package dev.fencecache.cli.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The states that a row's one writer has given it, against which reads are checked. Thread-safe.
 */
final class TrackedRow {
  static final String ABSENT = "absent";

  final int id;
  final Key key;
  private final List<String> states = new ArrayList<>(List.of(ABSENT));
  private final NavigableMap<Long, Integer> indexesByCommitNanos =
      new TreeMap<>(Map.of(Long.MIN_VALUE, 0));

  TrackedRow(int id) {
    this.id = id;
    this.key = Key.of("product:" + id);
  }

  static String decodeState(byte[] value) {
    return value == null ? ABSENT : new String(value, UTF_8);
  }

  /** Gives {@code commit} the value of {@code state}, or null to delete, and returns its result. */
  <T> T writeState(String state, Function<byte[], T> commit) {
    synchronized (this) {
      states.add(state);
    }
    T result = commit.apply(state.equals(ABSENT) ? null : state.getBytes(UTF_8));
    synchronized (this) {
      indexesByCommitNanos.put(System.nanoTime(), states.size() - 1);
    }
    return result;
  }

  /** Returns the index of the last state that was acknowledged by {@code timeNanos}. */
  synchronized int getCommittedIndex(long timeNanos) {
    return indexesByCommitNanos.floorEntry(timeNanos).getValue();
  }

  /** Returns the first index of {@code state} that is at least {@code minIndex}, or -1. */
  synchronized int findIndex(String state, int minIndex) {
    int offset = states.subList(minIndex, states.size()).indexOf(state);
    return offset < 0 ? -1 : minIndex + offset;
  }
}
