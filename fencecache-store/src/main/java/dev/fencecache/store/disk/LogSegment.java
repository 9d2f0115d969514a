package dev.fencecache.store.disk;

import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A file of the Ratis log, with the entries from {@code startIndex} through {@code endIndex}. */
public record LogSegment(Path path, long startIndex, long endIndex) {
  /** The {@code endIndex} of the segment that is being appended to. */
  static final long OPEN = Long.MAX_VALUE;

  private static final Pattern NAME_PATTERN =
      Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-(\\d{1,18}))?");

  static Optional<LogSegment> parsePath(Path path) {
    Matcher matcher = NAME_PATTERN.matcher(path.getFileName().toString());
    if (!matcher.matches()) {
      return Optional.empty();
    }
    long endIndex = matcher.group(2) == null ? OPEN : Long.parseLong(matcher.group(2));
    return Optional.of(new LogSegment(path, Long.parseLong(matcher.group(1)), endIndex));
  }
}
