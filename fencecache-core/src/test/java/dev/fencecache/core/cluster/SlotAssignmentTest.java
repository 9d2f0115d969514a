package dev.fencecache.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotAssignmentTest {
  private static SlotAssignment createAssignment(int cacheCount) {
    List<Member> members =
        IntStream.range(0, cacheCount)
            .mapToObj(index -> new Member("cache-" + index, Role.CACHE, "localhost", 1))
            .toList();
    return new SlotAssignment(new Membership(0, members, 2));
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

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 16, 80, 256})
  void givesNodesNearlyEqualNumbersOfSlots(int nodeCount) {
    SlotAssignment assignment = createAssignment(nodeCount);

    for (Member node : assignment.getCacheNodes()) {
      assertThat(assignment.findSlots(node.id(), 1).size())
          .isLessThanOrEqualTo((int) (1.03 * Key.SLOT_COUNT / nodeCount) + 2);
      assertThat(assignment.findSlots(node.id(), 2).size())
          .isLessThanOrEqualTo((int) (2.06 * Key.SLOT_COUNT / nodeCount) + 1);
    }
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      assertThat(assignment.getPreferenceList(slot))
          .hasSize(Math.min(8, nodeCount))
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20, 80})
  void movesFewCopiesAndNeverBothOfASlotWhenANodeJoins(int nodeCount) {
    SlotAssignment before = createAssignment(nodeCount);
    SlotAssignment after = createAssignment(nodeCount + 1);

    long movedCount = 0;
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      int[] old = before.getPreferenceList(slot);
      long count =
          Arrays.stream(after.getPreferenceList(slot), 0, 2)
              .filter(node -> node != old[0] && node != old[1])
              .count();
      assertThat(count).isLessThan(2);
      movedCount += count;
    }
    assertThat(movedCount).isLessThan(3L * Key.SLOT_COUNT / (nodeCount + 1));
  }
}
