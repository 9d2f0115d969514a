package dev.fencecache.client.engine.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFloorsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100, 100_000})
  void neverLowersFloorWhenEntriesAreDroppedOrExported(int maxEntryCount) {
    var random = new SplittableRandom(maxEntryCount);
    long[] keyHashes = random.longs(300).toArray();
    var floors = new KeyFloors(0, maxEntryCount);
    var expectedFloors = new HashMap<Long, Long>();

    for (long head = 1000; head < 3000; head++) {
      long keyHash = keyHashes[random.nextInt(keyHashes.length)];
      long position = head - random.nextInt(200);
      floors.raiseFloor(keyHash, position, head - 150);
      expectedFloors.merge(keyHash, position, Math::max);

      SessionToken token = SessionToken.parse(floors.createToken(1, 0, head - 150).format());
      var imported = new KeyFloors(token.baseFloor(), maxEntryCount);
      token.keyFloors().forEach(floor -> imported.raiseFloor(floor.keyHash(), floor.position(), 0));
      assertThat(expectedFloors.entrySet())
          .allMatch(expected -> floors.getFloor(expected.getKey()) >= expected.getValue())
          .allMatch(expected -> imported.getFloor(expected.getKey()) >= expected.getValue());
    }
  }

  @Test
  void returnsExactFloorsOfLargeTable() {
    long[] keyHashes = new SplittableRandom(1).longs(20_000).toArray();
    var floors = new KeyFloors(1, 100_000);
    for (int index = 0; index < keyHashes.length; index += 2) {
      floors.raiseFloor(keyHashes[index], 10L + index, 0);
    }

    for (int index = 0; index < keyHashes.length; index++) {
      assertThat(floors.getFloor(keyHashes[index])).isEqualTo(index % 2 == 0 ? 10L + index : 1);
    }
  }

  @Test
  void leavesOtherKeysAtOrBelowStalenessFloor() {
    var floors = new KeyFloors(0, 1000);

    for (long position = 101; position < 5000; position++) {
      floors.raiseFloor(position * 31, position, position - 100);
      assertThat(floors.getFloor(-1)).isLessThanOrEqualTo(position - 100);
    }
  }
}
