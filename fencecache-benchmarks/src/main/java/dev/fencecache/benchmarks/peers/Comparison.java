package dev.fencecache.benchmarks.peers;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * One entry of {@code peers.json}.
 *
 * @param peer the peer with the best median
 * @param advantage the ratio of the medians, above 1 where fencecache is better
 * @param systems fencecache on its default transport, then every other system and transport
 */
public record Comparison(
    String name,
    String peer,
    String unit,
    List<Double> ourRuns,
    List<Double> peerRuns,
    double advantage,
    List<SystemResult> systems) {
  static final String OUR_NAME = "fencecache";

  /** One system's runs in order, and the median of each further figure. */
  public record SystemResult(
      String name, double median, List<Double> runs, Map<String, Double> details) {}

  /** Alternates the targets, of which the first is fencecache, after two short runs of each. */
  static Comparison measureTargets(
      ComparisonKind kind, List<BenchmarkTarget> targets, PeerSettings settings) {
    var runs = new LinkedHashMap<BenchmarkTarget, List<BenchmarkTarget.Run>>();
    for (BenchmarkTarget target : targets) {
      target.warmUp(settings.runDuration().dividedBy(2));
      runs.put(target, new ArrayList<>());
    }
    for (int index = 0; index < settings.runCount(); index++) {
      runs.forEach((target, list) -> list.add(target.runner().apply(settings.runDuration())));
    }
    List<SystemResult> systems =
        runs.entrySet().stream()
            .map(entry -> summarizeRuns(entry.getKey().name(), entry.getValue()))
            .toList();
    SystemResult ours = systems.getFirst();
    Function<SystemResult, Double> advantageOver =
        peer -> kind.higherIsBetter ? ours.median() / peer.median() : peer.median() / ours.median();
    SystemResult bestPeer =
        systems.stream()
            .filter(system -> !system.name().startsWith(OUR_NAME))
            .min(Comparator.comparing(advantageOver))
            .orElseThrow();
    return new Comparison(
        kind.toString(),
        bestPeer.name(),
        kind.unit,
        ours.runs(),
        bestPeer.runs(),
        advantageOver.apply(bestPeer),
        systems);
  }

  public String formatText() {
    var text =
        new StringBuilder(
            String.format(Locale.ROOT, "%s (%s): advantage %.2f", name, unit, advantage));
    systems.forEach(
        system ->
            text.append("\n  %s %s %s".formatted(system.name(), system.runs(), system.details())));
    return text.toString();
  }

  private static SystemResult summarizeRuns(String name, List<BenchmarkTarget.Run> runs) {
    var details = new TreeMap<String, Double>();
    for (String key : runs.getFirst().details().keySet()) {
      details.put(
          key,
          roundValue(
              computeMedian(
                  runs.stream().map(run -> run.details().getOrDefault(key, 0.0)).toList())));
    }
    List<Double> values = runs.stream().map(run -> roundValue(run.value())).toList();
    return new SystemResult(name, computeMedian(values), values, details);
  }

  private static double computeMedian(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
  }

  private static double roundValue(double value) {
    return value >= 100 ? Math.rint(value) : Math.rint(value * 1000) / 1000;
  }
}
