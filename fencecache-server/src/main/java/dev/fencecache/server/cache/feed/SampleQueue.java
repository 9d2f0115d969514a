package dev.fencecache.server.cache.feed;

import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.ReadSamples;
import java.util.ArrayList;
import java.util.List;

/** Samples that wait for a link's next request. When it is full, further ones are dropped. */
final class SampleQueue {

  private List<ReadSamples> lists = new ArrayList<>();

  void addList(ReadSamples samples) {
    if (lists.size() < FeedMessage.MAX_SAMPLE_LIST_COUNT) {
      lists.add(samples);
    }
  }

  List<ReadSamples> takeLists() {
    List<ReadSamples> taken = lists;
    lists = new ArrayList<>();
    return taken;
  }
}
