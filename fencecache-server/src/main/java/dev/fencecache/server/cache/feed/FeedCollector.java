package dev.fencecache.server.cache.feed;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.link.FeedLink;
import dev.fencecache.core.message.FeedMessage.Demand;
import dev.fencecache.core.message.FeedMessage.Frame;
import dev.fencecache.core.message.FeedMessage.ReadSamples;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.message.FeedMessage.Vacancy;
import dev.fencecache.core.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Subscribes to the segments of every cache node, this one included. Its requests bring each node
 * the samples and the vacancies of the slots that the node tracks.
 */
final class FeedCollector {

  private static final int VACANCY_TICK_COUNT = 10;

  /** The node that collects. */
  interface Listener {
    Demand computeDemand();

    void onSegment(Segment segment);
  }

  private final NodeContext context;
  private final long historyId;
  private final Listener listener;
  private final SlotCoverage coverage = new SlotCoverage();
  private Placement placement;
  // In the order of the placement's nodes.
  private List<Source> sources = List.of();
  private long tick;

  FeedCollector(
      NodeContext context,
      long historyId,
      Listener listener,
      Placement placement,
      int replayTickCount) {
    this.context = context;
    this.historyId = historyId;
    this.listener = listener;
    this.placement = placement;
    updateSources(placement.getCacheNodes(), replayTickCount);
  }

  void setPlacement(Placement newPlacement) {
    placement = newPlacement;
    updateSources(placement.getCacheNodes(), FeedLink.OVERLAP_TICK_COUNT);
  }

  void addSamples(ReadSamples samples) {
    long[] keyHashes = samples.keyHashes();
    int[][] indexesByNode =
        selectByTracker(keyHashes.length, index -> Key.computeSlot(keyHashes[index]));
    for (int nodeIndex = 0; nodeIndex < sources.size(); nodeIndex++) {
      int[] indexes = indexesByNode[nodeIndex];
      long[] trackedHashes = new long[indexes.length];
      Arrays.setAll(trackedHashes, index -> keyHashes[indexes[index]]);
      // A node needs the read count even without a sample.
      sources
          .get(nodeIndex)
          .samples
          .addList(new ReadSamples(samples.readCount(), samples.sampleCount(), trackedHashes));
    }
  }

  void handleTick() {
    boolean urgent = coverage.handleTick(placement.getTrackerCount());
    if (++tick % VACANCY_TICK_COUNT == 0 || urgent) {
      assignVacancies(urgent);
    }
    sources.forEach(source -> source.link.handleTick());
  }

  void close() {
    updateSources(List.of(), 0);
  }

  private void assignVacancies(boolean urgent) {
    List<List<Vacancy>> lists =
        sources.stream().<List<Vacancy>>map(_ -> new ArrayList<>()).toList();
    for (Vacancy vacancy : coverage.listVacancies()) {
      int[] slots = vacancy.slots();
      int[][] indexesByNode = selectByTracker(slots.length, index -> slots[index]);
      for (int nodeIndex = 0; nodeIndex < sources.size(); nodeIndex++) {
        int[] indexes = indexesByNode[nodeIndex];
        if (indexes.length > 0) {
          int[] trackedSlots = new int[indexes.length];
          Arrays.setAll(trackedSlots, index -> slots[indexes[index]]);
          lists
              .get(nodeIndex)
              .add(new Vacancy(vacancy.rank(), vacancy.served(), vacancy.through(), trackedSlots));
        }
      }
    }
    for (int nodeIndex = 0; nodeIndex < sources.size(); nodeIndex++) {
      Source source = sources.get(nodeIndex);
      boolean affected = !source.vacancies.isEmpty() || !lists.get(nodeIndex).isEmpty();
      source.vacancies = lists.get(nodeIndex);
      if (urgent && affected) {
        source.link.renewSubscription();
      }
    }
  }

  /** Returns for each node the indexes below {@code count} whose slot it tracks. */
  private int[][] selectByTracker(int count, IntUnaryOperator slotOfIndex) {
    int[] counts = new int[sources.size()];
    for (int index = 0; index < count; index++) {
      for (int rank = 0; rank < placement.getTrackerCount(); rank++) {
        counts[placement.getNodeIndex(slotOfIndex.applyAsInt(index), rank)]++;
      }
    }
    int[][] indexesByNode = new int[counts.length][];
    Arrays.setAll(indexesByNode, nodeIndex -> new int[counts[nodeIndex]]);
    for (int index = count - 1; index >= 0; index--) {
      for (int rank = 0; rank < placement.getTrackerCount(); rank++) {
        int nodeIndex = placement.getNodeIndex(slotOfIndex.applyAsInt(index), rank);
        indexesByNode[nodeIndex][--counts[nodeIndex]] = index;
      }
    }
    return indexesByNode;
  }

  private void updateSources(List<Member> nodes, int replayTickCount) {
    var previous = new LinkedHashMap<Member, Source>();
    sources.forEach(source -> previous.put(source.node, source));
    sources = new ArrayList<>();
    for (Member node : nodes) {
      Source source = previous.remove(node);
      if (source == null) {
        source = new Source(node, replayTickCount);
        source.link.start();
      }
      sources.add(source);
    }
    previous.values().forEach(source -> source.link.close());
  }

  private final class Source implements FeedLink.Listener {
    final Member node;
    final FeedLink link;
    final SampleQueue samples = new SampleQueue();
    List<Vacancy> vacancies = List.of();

    Source(Member node, int replayTickCount) {
      this.node = node;
      link = new FeedLink(context, historyId, this, replayTickCount);
    }

    @Override
    public List<Member> listSources() {
      return List.of(node);
    }

    @Override
    public Subscribe createRequest(int replayTickCount) {
      return new Subscribe(
          historyId,
          Scope.NODE,
          replayTickCount,
          /* maxClientCount= */ 0,
          listener.computeDemand(),
          samples.takeLists(),
          vacancies);
    }

    @Override
    public void onFrame(Frame frame) {
      for (Segment segment : frame.segments()) {
        segment.ranges().forEach(coverage::observeRange);
        listener.onSegment(segment);
      }
    }
  }
}
