package dev.fencecache.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import java.util.ArrayList;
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

  /** Creates a placement whose zone {@code z} has {@code nodeCounts[z]} nodes. */
  private static Placement createZonedPlacement(int... nodeCounts) {
    var members = new ArrayList<Member>();
    for (int zone = 0; zone < nodeCounts.length; zone++) {
      for (int index = 0; index < nodeCounts[zone]; index++) {
        members.add(
            new Member(
                "cache-" + members.size(),
                Role.CACHE,
                "localhost",
                1,
                new Location("zone-" + zone)));
      }
    }
    return Placement.of(new Membership(0, members, 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 1", "1 1 1", "2 1 1", "27 27 26", "20 5", "2 2 2 2 2 2 2 2 2"})
  void keepsEachCopyInAnotherZoneAndBalancesOwners(String nodeCounts) {
    int[] counts = Arrays.stream(nodeCounts.split(" ")).mapToInt(Integer::parseInt).toArray();
    Placement placement = createZonedPlacement(counts);

    assertThat(placement.getCopyCount()).isEqualTo(Math.min(6, counts.length));
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      assertThat(listNodeIndexes(placement, slot)).doesNotHaveDuplicates();
      assertThat(placement.listTrackers(slot).subList(0, placement.getCopyCount()))
          .extracting(Member::location)
          .doesNotHaveDuplicates();
    }
    int nodeCount = placement.getCacheNodes().size();
    for (Member node : placement.getCacheNodes()) {
      assertThat(placement.findOwnedSlots(node.id()).size())
          .isLessThanOrEqualTo((int) (1.03 * Key.SLOT_COUNT / nodeCount) + 2);
    }
  }

  @Test
  void movesNoCopyOfTheOtherZonesWhenAZoneLeaves() {
    Placement before = createZonedPlacement(5, 5, 5);
    Placement after = createZonedPlacement(5, 5);

    for (Member node : after.getCacheNodes()) {
      assertThat(after.findStoredSlots(node.id())).isEqualTo(before.findStoredSlots(node.id()));
    }
  }

  @Test
  void givesMostSlotsAnOwnerThatHasTheirValuesWhenZonesAreAdded() {
    Placement before = createPlacement(30);
    Placement after = createZonedPlacement(10, 10, 10);

    long coldCount =
        IntStream.range(0, Key.SLOT_COUNT)
            .filter(slot -> !before.listTrackers(slot).subList(0, 2).contains(after.getOwner(slot)))
            .count();
    assertThat(coldCount).isLessThan(Key.SLOT_COUNT / 50);
  }

  @Test
  void ignoresASingleZone() {
    Placement placement = createZonedPlacement(5);

    assertThat(placement.isZoned()).isFalse();
    assertThat(placement.findStoredSlots("cache-1"))
        .isEqualTo(createPlacement(5).findStoredSlots("cache-1"));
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
