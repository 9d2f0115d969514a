package dev.fencecache.workload.report;

/** Escapes text for HTML and SVG. */
final class Markup {
  private Markup() {}

  static String escapeText(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;");
  }
}
