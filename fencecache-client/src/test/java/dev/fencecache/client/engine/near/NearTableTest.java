package dev.fencecache.client.engine.near;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NearTableTest {
  private static final Answer ANSWER = new Answer(1, new byte[1000], 1, 1, 1);
  private static final int KEY_COUNT = 30_000;
  private static final int READ_COUNT = 400_000;

  private final NearTable table = new NearTable(4_000_000);
  private final SplittableRandom random = new SplittableRandom(1);
  private int hitCount;
  private int admissionCount;

  @Test
  void admitsFewKeysWhilePopularityIsStable() {
    readKeys(0);
    readKeys(0);

    assertThat(hitCount).isGreaterThan(READ_COUNT * 74 / 100);
    assertThat(admissionCount).isLessThan(READ_COUNT * 3 / 100);
  }

  @Test
  void admitsMostKeysWhilePopularityMoves() {
    readKeys(0);
    readKeys(0.02);

    assertThat(admissionCount).isGreaterThan((READ_COUNT - hitCount) * 40 / 100);
  }

  @Test
  void findsExactlyTheLinkedEntriesOfSharedBuckets() {
    var index = new NearIndex(4);
    var linked = new ArrayList<Key>();
    for (int step = 0; step < 2000; step++) {
      Key key = Key.of("row:" + random.nextInt(12));
      NearEntry entry = index.findEntry(key);
      assertThat(entry != null).isEqualTo(linked.contains(key));
      var newEntry = new NearEntry(key, ANSWER, null, 0, entry);
      if (entry == null) {
        index.linkEntry(newEntry);
        linked.add(key);
      } else if (random.nextBoolean()) {
        index.replaceEntry(entry, newEntry);
      } else {
        index.unlinkEntry(entry);
        linked.remove(key);
      }
    }
  }

  /** Reads keys with Zipf-like ranks, whose ids move by {@code idsPerRead}. */
  private void readKeys(double idsPerRead) {
    hitCount = 0;
    admissionCount = 0;
    for (int index = 0; index < READ_COUNT; index++) {
      int rank = (int) Math.pow(KEY_COUNT, random.nextDouble());
      Key key = Key.of("row:" + (1_000_000 + rank - (int) (index * idsPerRead)));
      NearEntry entry = table.index.findEntry(key);
      if (entry != null) {
        entry.recordRead();
        hitCount++;
        continue;
      }
      entry = new NearEntry(key, ANSWER, null, 0, null);
      float frequency = table.admitKey(key, entry.byteCount);
      if (frequency != NearTable.NOT_ADMITTED) {
        table.addEntry(entry, frequency);
        admissionCount++;
      }
    }
  }
}
