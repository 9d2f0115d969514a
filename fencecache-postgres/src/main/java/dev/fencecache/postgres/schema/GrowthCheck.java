package dev.fencecache.postgres.schema;

import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.ViewTemplate;
import dev.fencecache.postgres.schema.CachedView.Reference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Finds the views whose reads would exceed a limit once their tables have enough rows. */
final class GrowthCheck {
  private final Map<String, CachedView> viewsByName = new HashMap<>();
  private final Map<String, Expansion> expansionsByName = new HashMap<>();

  /** The most keys and levels of one value, if an unlimited list has one row. */
  private record Expansion(double keyCount, int levelCount) {}

  /** {@code definitions} have passed {@link ReferenceCheck}. */
  GrowthCheck(List<Definition> definitions) {
    for (Definition definition : definitions) {
      if (definition instanceof CachedView view) {
        viewsByName.put(view.name(), view);
      }
    }
  }

  Optional<String> findWarning(CachedView view) {
    Expansion expansion = computeExpansion(view);
    String warning = null;
    if (expansion.levelCount > ViewTemplate.MAX_LEVEL_COUNT) {
      warning =
          "has level_count=%d levels of references, and a read fails above %d; remove a reference"
              .formatted(expansion.levelCount, ViewTemplate.MAX_LEVEL_COUNT);
    } else if (expansion.keyCount > ViewTemplate.MAX_KEY_COUNT) {
      warning =
          "can have key_count=%.0f keys in one value, and a read fails above %d distinct ones; lower \"limit\" or \"page_size\""
              .formatted(expansion.keyCount, ViewTemplate.MAX_KEY_COUNT);
    } else if (view.list() && view.selection().limit() == null && view.findPaging() == null) {
      warning =
          "has neither \"limit\" nor \"page_size\", so a read fails once its list exceeds "
              + (view.hasTemplates()
                  ? "key_count=" + ViewTemplate.MAX_KEY_COUNT + " referenced keys"
                  : "value_bytes=" + Limits.MAX_VALUE_BYTES);
    }
    return Optional.ofNullable(warning).map(text -> view.describeName() + " " + text);
  }

  private Expansion computeExpansion(CachedView view) {
    Expansion expansion = expansionsByName.get(view.name());
    if (expansion != null) {
      return expansion;
    }
    double keyCount = view.findPaging() == null ? 0 : 1;
    int levelCount = view.findPaging() == null ? 0 : 1;
    for (CachedView part : view.streamParts().toList()) {
      double rowCount = countRows(view) * (part.equals(view) ? 1 : countRows(part));
      for (Reference reference : part.references()) {
        Expansion target =
            Paging.COUNT_PART.equals(reference.page())
                ? new Expansion(1, 1)
                : computeExpansion(Objects.requireNonNull(viewsByName.get(reference.viewName())));
        keyCount += rowCount * target.keyCount;
        levelCount = Math.max(levelCount, target.levelCount);
      }
    }
    expansion = new Expansion(1 + keyCount, 1 + levelCount);
    expansionsByName.put(view.name(), expansion);
    return expansion;
  }

  private static double countRows(CachedView part) {
    Paging paging = part.findPaging();
    return paging == null
        ? Objects.requireNonNullElse(part.selection().limit(), 1)
        : paging.pageSize();
  }
}
