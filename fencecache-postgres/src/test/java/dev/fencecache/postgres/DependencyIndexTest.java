package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DependencyIndexTest {
  private final DependencyIndex<String> index = new DependencyIndex<>();

  @Test
  void blocksCommitUntilEarlierOnesOfEachDependencyAreRemoved() {
    index.addCommit("first", List.of("a"));
    index.addCommit("second", List.of("b"));
    index.addCommit("third", List.of("a", "b"));

    assertThat(index.isBlocked("first", List.of("a"), _ -> false)).isFalse();
    index.removeCommit("first", List.of("a"));
    assertThat(index.isBlocked("third", List.of("a", "b"), _ -> false)).isTrue();
    index.removeCommit("second", List.of("b"));
    assertThat(index.isBlocked("third", List.of("a", "b"), _ -> false)).isFalse();
    index.removeCommit("third", List.of("a", "b"));
    assertThat(index.getCommits("a")).isEmpty();
  }

  @Test
  void visitsOnlyEarlierCommitsOfSameDependency() {
    index.addCommit("first", List.of("a"));
    for (int number = 0; number < 8000; number++) {
      index.addCommit("unrelated" + number, List.of(number));
    }
    index.addCommit("second", List.of("a"));
    index.addCommit("third", List.of("a"));
    var visitedCommits = new ArrayList<String>();

    assertThat(index.isBlocked("second", List.of("a"), visitedCommits::add)).isFalse();

    assertThat(visitedCommits).containsExactly("first");
  }
}
