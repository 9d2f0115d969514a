package dev.fencecache.workload.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.format.WorkloadParser;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandoverTest {
  private static final Handover HANDOVER =
      new Handover(5_000_000, 12_000_000, List.of(0), List.of(1, 2));

  @Test
  void sendsEachWriteOfALostClientOnceAndUnchanged() {
    Workload workload = createWorkload("'op': 'write', 'delete_share': 0.2");
    List<Request.Commit> expected =
        StreamSchedule.streamCommits(workload, List.of(0))
            .filter(commit -> HANDOVER.containsTime(commit.scheduledMicros()))
            .toList();

    List<Request> adopted =
        Stream.of(0, 1, 2).flatMap(sender -> listAdopted(workload, sender).stream()).toList();

    assertThat(adopted)
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("sessionIndex")
        .hasSizeGreaterThan(100)
        .containsExactlyInAnyOrderElementsOf(expected)
        .allMatch(request -> request.sessionIndex() < workload.topology().countSessions(2));
  }

  @Test
  void dividesTheReadsAmongSubstitutesThatDrawDifferentKeys() {
    Workload workload = createWorkload("'op': 'read'");
    var lost =
        new StreamSchedule(workload, new Table(workload), workload.listStreams().getFirst(), 0, 0);
    lost.skipUntil(HANDOVER.startMicros());

    List<Request> first = listAdopted(workload, 1);
    List<Request> second = listAdopted(workload, 2);

    assertThat(first.size() + second.size()).isEqualTo(lost.skipUntil(HANDOVER.endMicros()));
    assertThat(IntStream.range(0, 50).filter(i -> getId(first.get(i)) == getId(second.get(i))))
        .hasSizeLessThan(5);
  }

  private static int getId(Request read) {
    return ((Request.Read) read).ids()[0];
  }

  private static List<Request> listAdopted(Workload workload, int senderIndex) {
    var requests = new ArrayList<Request>();
    for (StreamSchedule schedule :
        StreamSchedule.listAdoptedSchedules(
            workload, new Table(workload), 0, senderIndex, HANDOVER)) {
      while (schedule.hasRequest()) {
        requests.add(schedule.takeRequest());
      }
    }
    return requests;
  }

  private static Workload createWorkload(String fields) {
    return WorkloadParser.parseWorkload(
        TestWorkloads.parseDocument(
            TestWorkloads.createText(
                "{" + fields + ", 'keys_per_s': 60, 'distribution': 'uniform'}", "")),
        new Overrides(null, null, null, null, 3, null));
  }
}
