package dev.fencecache.postgres;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Distributes commits over groups with disjoint keys, keeping the order of each key's commits. The
 * writes to one key are serial, so frequently written keys must not collect in one group: a commit
 * with new keys goes to the smallest group.
 */
final class GroupPlanner<T> {
  private static final int MAX_GROUP_BYTES = 1024 * 1024;

  private static final class Group<T> {
    final List<T> commits = new ArrayList<>();
    int rowCount;
    long byteCount;
  }

  private final List<Group<T>> groups;
  private final int maxRowCount;
  private final Set<Object> skippedKeys = new HashSet<>();
  private final Map<Object, Group<T>> groupsByKey = new HashMap<>();

  GroupPlanner(int groupCount, int maxRowCount) {
    this.groups = Stream.generate(Group<T>::new).limit(groupCount).toList();
    this.maxRowCount = maxRowCount;
  }

  /** Adds {@code commit} unless it must wait for a later group. A key can also be a request id. */
  void tryAddCommit(T commit, List<Object> keys, int rowCount, long byteCount) {
    Group<T> group = selectGroup(keys);
    if (group == null || group.rowCount >= maxRowCount || group.byteCount >= MAX_GROUP_BYTES) {
      skippedKeys.addAll(keys);
      return;
    }
    group.commits.add(commit);
    group.rowCount += rowCount;
    group.byteCount += byteCount;
    keys.forEach(key -> groupsByKey.put(key, group));
  }

  List<List<T>> listGroups() {
    return groups.stream().map(group -> group.commits).filter(list -> !list.isEmpty()).toList();
  }

  private @Nullable Group<T> selectGroup(List<Object> keys) {
    Group<T> selected = null;
    for (Object key : keys) {
      Group<T> owner = groupsByKey.get(key);
      if (skippedKeys.contains(key)
          || (owner != null && selected != null && !owner.equals(selected))) {
        return null;
      } else if (owner != null) {
        selected = owner;
      }
    }
    return selected != null
        ? selected
        : Collections.min(groups, Comparator.comparingInt(group -> group.rowCount));
  }
}
