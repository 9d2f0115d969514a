package dev.fencecache.server.origin;

import java.util.List;

/**
 * Uncached prefixes from one of an origin's files, which a restore of the database does not change.
 *
 * @param version the membership's version when the file was written; only a later one removes a
 *     prefix
 */
public record RetainedPrefixes(long version, List<String> prefixes) {
  public RetainedPrefixes {
    prefixes = List.copyOf(prefixes);
  }
}
