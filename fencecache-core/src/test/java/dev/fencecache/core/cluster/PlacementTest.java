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

class PlacementTest {
  private static Placement createPlacement(int cacheCount) {
    List<Member> members =
        IntStream.range(0, cacheCount)
            .mapToObj(index -> new Member("cache-" + index, Role.CACHE, "localhost", 1))
            .toList();
    return Placement.of(new Membership(0, members, 2));
  }

  private static int[] listNodeIndexes(Placement placement, int slot) {
    return IntStream.range(0, placement.getRankCount())
        .map(rank -> placement.getNodeIndex(slot, rank))
        .toArray();
  }

  @Test
  void nodeAndClientAgreeOnOwnership() {
    Placement placement = createPlacement(80);
    SlotSet routedSlots =
        SlotSet.select(
            slot -> placement.getNodeIndex(slot, 0) == 7 || placement.getNodeIndex(slot, 1) == 7);
    assertThat(placement.findStoredSlots("cache-7")).isEqualTo(routedSlots);
    assertThat(routedSlots.size()).isBetween(60, 150);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 16, 80, 256})
  void givesNodesNearlyEqualNumbersOfSlots(int nodeCount) {
    Placement placement = createPlacement(nodeCount);

    for (Member node : placement.getCacheNodes()) {
      assertThat(placement.findOwnedSlots(node.id()).size())
          .isLessThanOrEqualTo((int) (1.03 * Key.SLOT_COUNT / nodeCount) + 2);
      assertThat(placement.findStoredSlots(node.id()).size())
          .isLessThanOrEqualTo((int) (2.06 * Key.SLOT_COUNT / nodeCount) + 1);
    }
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      assertThat(listNodeIndexes(placement, slot))
          .hasSize(Math.min(8, nodeCount))
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20, 80})
  void movesFewCopiesAndNeverBothOfASlotWhenANodeJoins(int nodeCount) {
    Placement before = createPlacement(nodeCount);
    Placement after = createPlacement(nodeCount + 1);

    long movedCount = 0;
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      int[] old = listNodeIndexes(before, slot);
      long count =
          Arrays.stream(listNodeIndexes(after, slot), 0, 2)
              .filter(node -> node != old[0] && node != old[1])
              .count();
      assertThat(count).isLessThan(2);
      movedCount += count;
    }
    assertThat(movedCount).isLessThan(3L * Key.SLOT_COUNT / (nodeCount + 1));
  }
}
