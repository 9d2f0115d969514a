package dev.fencecache.server.cache;

import static dev.fencecache.server.cache.CacheFixture.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import org.junit.jupiter.api.Test;

class KeySamplerTest {
  private final CacheFixture fixture = new CacheFixture(1);
  private final CacheFixture.Node node =
      fixture.startNode(1, CacheFixture.SETTINGS).waitUntilReady();

  @Test
  void estimatesReadRateOfHottestKey() {
    for (int index = 0; index < 30_000; index++) {
      Key coldKey = Key.of("cold:" + index);
      node.fillWithoutLease(coldKey, 0);
      node.fillWithoutLease(KEY, 0);
      node.sendGet(coldKey, 0);
      node.sendGet(KEY, 0);
      fixture.advanceMillis(1);
    }

    KeyStatistic hottest = node.cache.findHottestKeys().getFirst();
    assertThat(hottest.key()).isEqualTo(KEY);
    assertThat(hottest.value()).isBetween(800L, 1200L);
  }

  @Test
  void reportsLargestKeysThatAreStillStored() {
    for (int index = 1; index <= 200; index++) {
      Key key = Key.of("key:" + index);
      node.fillWithoutLease(
          key, fixture.upstream.commitWrite(key, "x".repeat(index * 100)).position());
    }
    node.sendDelete(fixture.upstream.commitWrite(Key.of("key:200"), null));

    assertThat(node.cache.findLargestKeys())
        .extracting(KeyStatistic::key)
        .startsWith(Key.of("key:199"), Key.of("key:198"));
  }
}
