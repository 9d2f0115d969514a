package dev.fencecache.client.view;

import static dev.fencecache.core.data.ViewTemplate.MAX_KEY_COUNT;
import static dev.fencecache.core.data.ViewTemplate.MAX_LEVEL_COUNT;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.core.data.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The distinct parts that one root reaches with the answers read so far, within the limits. */
final class PartTree {
  static final int MAX_BYTES = 16 << 20;

  final Part root;
  final List<Part> parts = new ArrayList<>();

  /** The error of a part, or the limit that the tree exceeds. */
  @Nullable FenceCacheException error;

  PartTree(Part root) {
    this.root = root;
    addPart(root, 1);
  }

  private void addPart(Part part, int level) {
    // A cycle ends at this limit too, because a part is marked only after its references.
    checkLimit(
        "level_count", equals(part.tree) ? level + part.levelCount - 1L : level, MAX_LEVEL_COUNT);
    if (error != null || equals(part.tree)) {
      return;
    }
    if (part.outcome != null && part.outcome.error() != null) {
      error = part.outcome.error();
      return;
    }
    long byteCount = part.outcome == null ? 0 : part.countOwnBytes();
    int levelCount = 1;
    for (Part reference : part.references) {
      addPart(reference, level + 1);
      byteCount += reference.expandedBytes;
      levelCount = Math.max(levelCount, reference.levelCount + 1);
    }
    part.tree = this;
    part.levelCount = levelCount;
    part.expandedBytes = byteCount;
    parts.add(part);
    checkLimit("key_count", parts.size(), MAX_KEY_COUNT);
    checkLimit("bytes", byteCount, MAX_BYTES);
  }

  private void checkLimit(String name, long value, int limit) {
    if (error == null && value > limit) {
      error =
          new RequestRejectedException(
              ErrorCode.INVALID_REQUEST, "the view exceeds max_expansion_" + name + "=" + limit);
    }
  }
}
