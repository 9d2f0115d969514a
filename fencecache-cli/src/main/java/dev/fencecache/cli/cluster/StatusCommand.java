package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.ConfigOptions;
import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.launcher.status.ClusterMonitor;
import dev.fencecache.launcher.status.ClusterStatus;
import dev.fencecache.launcher.status.NodeSummary;
import dev.fencecache.server.admin.Json;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code status} command. */
@Command(
    name = "status",
    description = "Show each node's state, freshness and load. Exits with 1 if no node answers.")
public final class StatusCommand implements Callable<Integer> {
  private static final double MEBIBYTE = 1 << 20;

  @Mixin private final ConfigOptions configOptions = new ConfigOptions();
  @Mixin private final Console console = new Console();

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Option(names = "--check", description = "Exit with 1 if there is any warning.")
  private boolean check;

  @Override
  public Integer call() {
    try (var monitor = new ClusterMonitor(configOptions.getConfigFile())) {
      ClusterStatus status = monitor.fetchStatus();
      if (json) {
        console.printLine("%s", Json.formatIndented(status).strip());
      } else {
        printStatus(status);
      }
      boolean failed =
          check
              ? !status.warnings().isEmpty()
              : status.nodes().stream().allMatch(node -> node.pid() == null);
      return failed ? ExitCodes.FAILURE : ExitCodes.SUCCESS;
    }
  }

  private void printStatus(ClusterStatus status) {
    printSection(
        List.of(
            "NODE",
            "STATE",
            "ADDRESS",
            "FRESHNESS",
            "LAG",
            "READS/S",
            "LOAD",
            "COMMITS/S",
            "REFUSALS/S",
            "CACHED",
            "RSS"),
        status.nodes().stream().map(StatusCommand::formatNode).toList());
    printSection(
        List.of("READS/S", "HOTTEST KEYS"),
        status.keys().hottest().stream()
            .map(hot -> List.of(formatNumber(hot.readsPerS(), 1, ""), hot.key()))
            .toList());
    printSection(
        List.of("BYTES", "LARGEST KEYS"),
        status.keys().largest().stream()
            .map(large -> List.of(formatNumber((double) large.valueBytes(), 1, ""), large.key()))
            .toList());
    status.warnings().forEach(warning -> console.printLine("warning: %s", warning));
    if (status.warnings().isEmpty()) {
      console.printLine("The cluster is healthy. The primary is %s.", status.primaryId());
    }
  }

  private void printSection(List<String> header, List<List<String>> rows) {
    if (!rows.isEmpty()) {
      console.printTable(Stream.concat(Stream.of(header), rows.stream()).toList());
      console.getOut().println();
    }
  }

  private static List<String> formatNode(NodeSummary node) {
    return List.of(
        node.id(),
        node.state() + (node.primary() ? " (primary)" : ""),
        node.address() + (node.zone() == null ? "" : " (" + node.zone() + ")"),
        formatNumber(node.freshnessAgeS(), 0.001, " ms"),
        formatNumber(node.positionLag(), 1, ""),
        formatNumber(node.readsPerS(), 1, ""),
        node.readCapacity() == null
            ? "-"
            : formatNumber(node.readsPerS(), node.readCapacity() / 100, "%"),
        formatNumber(node.commitsPerS(), 1, ""),
        formatNumber(node.refusalsPerS(), 1, ""),
        formatNumber(node.memoryUsedBytes(), MEBIBYTE, " MiB"),
        formatNumber(node.residentBytes(), MEBIBYTE, " MiB"));
  }

  private static String formatNumber(@Nullable Double value, double unit, String suffix) {
    return value == null ? "-" : String.format(Locale.ROOT, "%,.0f%s", value / unit, suffix);
  }
}
