package dev.fencecache.postgres.schema;

import java.util.regex.Pattern;

/** The pages of a list. The last part of a key is a page number from 1, or {@link #COUNT_PART}. */
public record Paging(int pageSize, int maxPageCount) {
  static final String COUNT_PART = "count";

  private static final Pattern PAGE_NUMBER = Pattern.compile("[1-9][0-9]{0,8}");

  boolean acceptsPart(String part) {
    return part.equals(COUNT_PART)
        || (PAGE_NUMBER.matcher(part).matches() && Integer.parseInt(part) <= maxPageCount);
  }
}
