package dev.fencecache.client.view;

import dev.fencecache.client.exception.FenceCacheException;
import org.jspecify.annotations.Nullable;

/** Either an expanded view or an error. */
public record ViewOutcome(@Nullable ExpandedView view, @Nullable FenceCacheException error) {}
