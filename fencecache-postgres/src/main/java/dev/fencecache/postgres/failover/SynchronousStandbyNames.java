package dev.fencecache.postgres.failover;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A value of {@code synchronous_standby_names} that PostgreSQL has accepted.
 *
 * @param confirmationCount how many receivers a commit waits for
 * @param names in lower case, as PostgreSQL compares them, and without {@code *}
 */
public record SynchronousStandbyNames(long confirmationCount, Set<String> names) {
  private static final Pattern COUNT_PREFIX =
      Pattern.compile("\\s*(?:FIRST|ANY)?\\s*(\\d+)\\s*\\(", Pattern.CASE_INSENSITIVE);
  private static final Pattern NAME = Pattern.compile("\"((?:[^\"]|\"\")*+)\"|[^\\s,()\"]+");

  public static SynchronousStandbyNames parseSetting(String setting) {
    Matcher prefix = COUNT_PREFIX.matcher(setting);
    boolean hasCount = prefix.lookingAt();
    var names = new HashSet<String>();
    for (Matcher name = NAME.matcher(setting.substring(hasCount ? prefix.end() : 0));
        name.find(); ) {
      String text = name.group(1) == null ? name.group() : name.group(1).replace("\"\"", "\"");
      names.add(text.toLowerCase(Locale.ROOT));
    }
    names.remove("*");
    return new SynchronousStandbyNames(hasCount ? Long.parseLong(prefix.group(1)) : 1, names);
  }

  /** Returns whether the setting has {@code applicationName} itself, and not only {@code *}. */
  public boolean containsName(String applicationName) {
    return names.contains(applicationName.toLowerCase(Locale.ROOT));
  }
}
