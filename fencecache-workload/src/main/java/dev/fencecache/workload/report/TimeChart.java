package dev.fencecache.workload.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Formatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** A self-contained SVG line chart over the seconds of a run, with its phases and faults. */
final class TimeChart {
  private static final int WIDTH = 1100;
  private static final int HEIGHT = 250;
  private static final int LEFT = 64;
  private static final int RIGHT = WIDTH - 20;
  private static final int TOP = 52;
  private static final int BOTTOM = HEIGHT - 26;
  private static final double CHARACTER_WIDTH = 6.2;
  private static final List<String> COLORS =
      List.of("#0072b2", "#009e73", "#cc79a7", "#e69f00", "#555555", "#56b4e9");

  private final RunReport report;
  private final String title;
  private final List<SecondReport> seconds;
  private final double endSeconds;
  private final Map<String, double[]> series = new LinkedHashMap<>();
  private final Formatter svg = new Formatter(Locale.ROOT);
  private String limitLabel = "";
  private double limit;
  private double axisMax;

  TimeChart(RunReport report, String title) {
    this.report = report;
    this.title = title;
    this.seconds = report.phases().stream().flatMap(phase -> phase.seconds().stream()).toList();
    this.endSeconds = report.phases().getLast().startS() + report.phases().getLast().durationS();
  }

  TimeChart addSeries(String label, ToDoubleFunction<SecondReport> value) {
    series.put(label, seconds.stream().mapToDouble(value).toArray());
    return this;
  }

  TimeChart addSeriesByRole(Function<SecondReport, Map<String, Double>> values) {
    seconds.stream()
        .flatMap(second -> values.apply(second).keySet().stream())
        .distinct()
        .sorted()
        .forEach(role -> addSeries(role, second -> values.apply(second).getOrDefault(role, 0.0)));
    return this;
  }

  /** Adds a dashed horizontal line at {@code value}. */
  TimeChart setLimit(String label, double value) {
    limitLabel = label;
    limit = value;
    return this;
  }

  String formatSvg() {
    double maxValue =
        series.values().stream().flatMapToDouble(Arrays::stream).reduce(1.1 * limit, Math::max);
    double tickStep = computeTickStep(maxValue > 0 ? maxValue : 1, 5);
    axisMax = tickStep * Math.max(1, Math.ceil(maxValue / tickStep));
    svg.format(
        "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 %d %d\" role=\"img\" aria-label=\"%s\" font-family=\"sans-serif\" font-size=\"11\" fill=\"#333\">",
        WIDTH, HEIGHT, Markup.escapeText(title));
    svg.format("<rect width=\"%d\" height=\"%d\" fill=\"#fff\"/>", WIDTH, HEIGHT);
    svg.format(
        "<text x=\"%d\" y=\"22\" font-size=\"15\" font-weight=\"bold\">%s</text>",
        LEFT, Markup.escapeText(title));
    drawFaultsAndPhases();
    drawAxes(tickStep);
    drawSeries();
    return svg + "</svg>\n";
  }

  private void drawFaultsAndPhases() {
    for (RunReport.FaultReport fault : report.faults()) {
      svg.format(
          "<rect x=\"%.1f\" y=\"%d\" width=\"%.1f\" height=\"%d\" fill=\"#e69f00\" opacity=\"0.15\"><title>%s</title></rect>",
          toX(fault.startS()),
          TOP,
          Math.max(1, toX(fault.endS()) - toX(fault.startS())),
          BOTTOM - TOP,
          Markup.escapeText(fault.label()));
    }
    for (PhaseReport phase : report.phases()) {
      double left = toX(phase.startS());
      double width = toX(phase.startS() + phase.durationS()) - left;
      svg.format("<path d=\"M%.1f %dV%d\" stroke=\"#bbb\"/>", left, TOP - 16, BOTTOM);
      String label =
          phase
              .name()
              .substring(0, Math.min(phase.name().length(), (int) (width / CHARACTER_WIDTH)));
      drawText(left + width / 2, TOP - 5, "middle", "#333", label);
    }
  }

  private void drawAxes(double tickStep) {
    for (int tick = 0; tick <= Math.round(axisMax / tickStep); tick++) {
      svg.format("<path d=\"M%d %.1fH%d\" stroke=\"#ddd\"/>", LEFT, toY(tick * tickStep), RIGHT);
      drawText(LEFT - 6, toY(tick * tickStep) + 4, "end", "#333", formatNumber(tick * tickStep));
    }
    double timeStep = computeTickStep(endSeconds, 12);
    for (int tick = 0; tick * timeStep <= endSeconds; tick++) {
      drawText(
          toX(tick * timeStep),
          BOTTOM + 16,
          "middle",
          "#333",
          formatNumber(tick * timeStep) + " s");
    }
    if (limit > 0) {
      svg.format(
          "<path d=\"M%d %.1fH%d\" stroke=\"#c00\" stroke-dasharray=\"6 4\"/>",
          LEFT, toY(limit), RIGHT);
      drawText(RIGHT - 4, toY(limit) - 4, "end", "#c00", limitLabel);
    }
  }

  private void drawSeries() {
    int seriesIndex = 0;
    double legendX =
        RIGHT - series.keySet().stream().mapToDouble(TimeChart::computeLegendWidth).sum();
    for (var entry : series.entrySet()) {
      String color = COLORS.get(seriesIndex++ % COLORS.size());
      svg.format(
          "<polyline fill=\"none\" stroke=\"%s\" stroke-width=\"1.6\" stroke-linejoin=\"round\" points=\"",
          color);
      for (int index = 0; index < seconds.size(); index++) {
        svg.format(
            "%.1f,%.1f ",
            toX(Math.min(endSeconds, seconds.get(index).timeS() + 0.5)),
            toY(entry.getValue()[index]));
      }
      svg.format("\"/>");
      drawText(legendX, 22, "start", color, "■ " + entry.getKey());
      legendX += computeLegendWidth(entry.getKey());
    }
  }

  private void drawText(double x, double y, String anchor, String color, String text) {
    svg.format(
        "<text x=\"%.1f\" y=\"%.1f\" text-anchor=\"%s\" fill=\"%s\">%s</text>",
        x, y, anchor, color, Markup.escapeText(text));
  }

  private double toX(double timeSeconds) {
    return LEFT + (RIGHT - LEFT) * timeSeconds / endSeconds;
  }

  private double toY(double value) {
    return BOTTOM - (BOTTOM - TOP) * value / axisMax;
  }

  private static double computeLegendWidth(String label) {
    return (label.length() + 5) * CHARACTER_WIDTH;
  }

  /** Returns 1, 2 or 5 times a power of ten, so that {@code range} has few enough ticks. */
  private static double computeTickStep(double range, int maxTickCount) {
    double power = Math.pow(10, Math.floor(Math.log10(range / maxTickCount)));
    return power
        * IntStream.of(1, 2, 5)
            .filter(factor -> factor * power * maxTickCount >= range)
            .findFirst()
            .orElse(10);
  }

  static String formatNumber(double value) {
    return new BigDecimal(value, new MathContext(6)).stripTrailingZeros().toPlainString();
  }
}
