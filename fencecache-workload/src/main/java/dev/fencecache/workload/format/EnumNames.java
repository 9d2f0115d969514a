package dev.fencecache.workload.format;

import java.util.Locale;

/** The spelling of enum constants in workload files, options and reports. */
public final class EnumNames {
  private EnumNames() {}

  public static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
