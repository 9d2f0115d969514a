package dev.fencecache.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlotAssignmentTest {
  private static SlotAssignment createAssignment(int cacheCount) {
    List<Member> members =
        IntStream.range(0, cacheCount)
            .mapToObj(index -> new Member("cache-" + index, Role.CACHE, "localhost", 1))
            .toList();
    return new SlotAssignment(new ClusterView(0, members, 1, List.of()));
  }

  @Test
  void nodeAndClientAgreeOnOwnership() {
    SlotAssignment assignment = createAssignment(80);
    SlotSet routedSlots =
        SlotSet.select(
            slot ->
                assignment.getPreferenceList(slot)[0] == 7
                    || assignment.getPreferenceList(slot)[1] == 7);
    assertThat(assignment.findSlots("cache-7", 2)).isEqualTo(routedSlots);
    assertThat(routedSlots.size()).isBetween(60, 150);
  }

  @Test
  void addingANodeMovesSlotsOnlyToThatNode() {
    SlotAssignment before = createAssignment(20);
    SlotAssignment after = createAssignment(21);
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      assertThat(after.getPreferenceList(slot)[0]).isIn(before.getPreferenceList(slot)[0], 20);
    }
  }
}
