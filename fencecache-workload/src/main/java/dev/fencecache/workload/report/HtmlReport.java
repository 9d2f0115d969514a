package dev.fencecache.workload.report;

import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.check.Promise;
import dev.fencecache.workload.format.Workload;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Formats report.html: one file with no script and no external resource. */
final class HtmlReport {
  private static final String STYLE =
      """
      body { font: 15px/1.5 system-ui, sans-serif; color: #222; background: #fff; max-width: 1200px; margin: 2em auto; padding: 0 1em }
      .passed, .failed { padding: .6em 1em; font-weight: 600; border-left: 5px solid }
      .passed { background: #e6f5ee; border-color: #009e73 }
      .failed { background: #fdeaea; border-color: #c00 }
      .table { overflow-x: auto }
      table { border-collapse: collapse; font-size: 13px; font-variant-numeric: tabular-nums }
      th, td { padding: .25em .5em; text-align: right; border-bottom: 1px solid #ddd }
      tr > :first-child { text-align: left }
      small { color: #555 }
      """;
  private static final String COLUMN_NOTES =
      """
      Phases in parentheses are warm-up. excluded: requests of killed, restarting or paused
      clients. worst s: the worst second. gen: how late the load generator
      ran, which is included in the latencies. writes: acknowledged within 100 ms. stale: the stalest
      answer. vis: from a commit to the last read that missed it. inval lag, repl lag: the highest
      invalidation and replica lag. bypass: reads that went around the cache. primary/s: peak reads
      on the primary. db/1000: database reads per 1,000 keys. local: keys answered inside the client
      process. cpu us: CPU of all processes per key.
      wrong: answers that broke a promise. Times are in milliseconds.
      """;

  private HtmlReport() {}

  static String formatPage(RunReport report) {
    String title = Markup.escapeText(report.workload() + " on " + report.system());
    var page = new StringBuilder("<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n");
    page.append("<meta name=\"viewport\" content=\"width=device-width\">\n");
    page.append(
        "<title>%s</title>\n<style>%s</style>\n<h1>%s</h1>\n".formatted(title, STYLE, title));
    page.append(
        "<p class=\"%s\">%s</p>\n"
            .formatted(
                report.isPassed() ? "passed" : "failed",
                Markup.escapeText(TextReport.formatCheckResult(report))));
    page.append(formatElement("p", TextReport.formatScore(report)));
    page.append(formatElement("p", describeRun(report)));
    TextReport.listDetails(report).forEach(detail -> page.append(formatElement("p", detail)));
    createCharts(report).forEach(chart -> page.append(chart.formatSvg()));
    page.append(formatElement("h2", "Phases")).append(formatTable(TextReport.createTable(report)));
    page.append(formatElement("small", COLUMN_NOTES));
    if (!report.faults().isEmpty()) {
      page.append(formatElement("h2", "Faults")).append(formatTable(createFaultTable(report)));
    }
    page.append(formatElement("h2", "Resources"));
    page.append(
        new TimeChart(report, "CPU (cores)").addSeriesByRole(SecondReport::cpuCores).formatSvg());
    page.append(
        new TimeChart(report, "Resident memory (MiB)")
            .addSeriesByRole(SecondReport::residentMib)
            .formatSvg());
    page.append(
        new TimeChart(report, "Disk (MiB)").addSeriesByRole(SecondReport::diskMib).formatSvg());
    return page.append("</html>\n").toString();
  }

  private static List<TimeChart> createCharts(RunReport report) {
    return List.of(
        new TimeChart(report, "Stalest answer in each second (s)")
            .addSeries("staleness", second -> second.maxStalenessMs() / 1e3)
            .setLimit("5 s bound", Promise.MAX_STALENESS_MICROS / 1e6),
        new TimeChart(report, "Requests on time (%)")
            .addSeries(
                "reads within " + TimeChart.formatNumber(report.deadlineMs()) + " ms",
                second -> 100 * second.onTimeShare())
            .addSeries("writes within 100 ms", second -> 100 * second.writeOnTimeShare()),
        new TimeChart(report, "Lag behind the primary (s)")
            .addSeries("invalidations", second -> second.invalidationLagMs() / 1e3)
            .addSeries("replicas", second -> second.replicaLagMs() / 1e3),
        new TimeChart(report, "Reads on the primary (rows/s)")
            .addSeries("primary", SecondReport::primaryReadsPerS)
            .setLimit("capacity", report.topology().primaryReadsPerSecond()));
  }

  private static String describeRun(RunReport report) {
    Workload.Topology topology = report.topology();
    return "Scale %s, seed %d, %s database. Cache nodes: %d, replicas: %d, clients: %d, machines: %d, processors: %d. Overrides: %s. Started %s. Shading marks faults."
        .formatted(
            TimeChart.formatNumber(report.scale()),
            report.seed(),
            report.database(),
            topology.cacheCount(),
            topology.replicaCount(),
            topology.clientCount(),
            report.machineCount(),
            report.processorCount(),
            new String(Json.formatCompact(report.overrides()), StandardCharsets.UTF_8)
                + (report.clusterSettings().isEmpty() ? "" : " " + report.clusterSettings()),
            report.startTime());
  }

  private static List<List<String>> createFaultTable(RunReport report) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("fault", "from s", "to s", "targets"));
    for (RunReport.FaultReport fault : report.faults()) {
      String targets =
          fault.targets().size() > 6
              ? fault.targets().size() + " processes"
              : String.join(", ", fault.targets());
      rows.add(
          List.of(
              fault.label(),
              TimeChart.formatNumber(fault.startS()),
              TimeChart.formatNumber(fault.endS()),
              targets));
    }
    return rows;
  }

  private static String formatTable(List<List<String>> rows) {
    var table = new StringBuilder("<div class=\"table\"><table>\n");
    for (int index = 0; index < rows.size(); index++) {
      String tag = index == 0 ? "th" : "td";
      table.append(
          rows.get(index).stream()
              .map(cell -> formatElement(tag, cell))
              .collect(Collectors.joining("", "<tr>", "</tr>\n")));
    }
    return table.append("</table></div>\n").toString();
  }

  private static String formatElement(String tag, String text) {
    return "<" + tag + ">" + Markup.escapeText(text) + "</" + tag + ">";
  }
}
