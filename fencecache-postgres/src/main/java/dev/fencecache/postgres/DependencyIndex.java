package dev.fencecache.postgres;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The queued commits of each dependency, which is a key or a request id, in the order of arrival.
 * No call visits a commit that shares no dependency with its argument.
 */
final class DependencyIndex<T> {
  private final Map<Object, ArrayDeque<T>> commitsByDependency = new HashMap<>();

  void addCommit(T commit, List<Object> dependencies) {
    for (Object dependency : dependencies) {
      commitsByDependency.computeIfAbsent(dependency, _ -> new ArrayDeque<>(1)).addLast(commit);
    }
  }

  void removeCommit(T commit, List<Object> dependencies) {
    for (Object dependency : dependencies) {
      commitsByDependency.computeIfPresent(
          dependency, (_, commits) -> commits.remove(commit) && commits.isEmpty() ? null : commits);
    }
  }

  Collection<T> getCommits(Object dependency) {
    Collection<T> commits = commitsByDependency.get(dependency);
    return commits == null ? List.of() : commits;
  }

  /** Returns whether an earlier commit shares a dependency, other than the ignored ones. */
  boolean isBlocked(T commit, List<Object> dependencies, Predicate<T> isIgnored) {
    for (Object dependency : dependencies) {
      for (T other : getCommits(dependency)) {
        if (other.equals(commit)) {
          break;
        } else if (!isIgnored.test(other)) {
          return true;
        }
      }
    }
    return false;
  }
}
