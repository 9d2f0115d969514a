package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each commit is a string with one key per character. */
class GroupPlannerTest {
  @Test
  void separatesRepeatedKeys() {
    assertThat(planGroups(10, "a", "b", "b", "a", "a", "c"))
        .containsExactly(List.of("a", "a", "a"), List.of("b", "b", "c"));
  }

  @Test
  void defersCommitThatSpansGroupsAndLaterCommitsOfItsKeys() {
    assertThat(planGroups(10, "a", "b", "abc", "c", "d"))
        .containsExactly(List.of("a", "d"), List.of("b"));
  }

  @Test
  void defersCommitsBehindFullGroup() {
    assertThat(planGroups(1, "b", "ba", "a")).containsExactly(List.of("b"));
  }

  private static List<List<String>> planGroups(int maxRowCount, String... commits) {
    var planner = new GroupPlanner<String>(2, maxRowCount);
    for (String commit : commits) {
      planner.tryAddCommit(
          commit,
          commit.chars().mapToObj(Character::toString).<Object>map(Key::of).toList(),
          commit.length(),
          1);
    }
    return planner.listGroups();
  }
}
