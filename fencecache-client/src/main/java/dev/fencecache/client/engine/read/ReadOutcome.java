package dev.fencecache.client.engine.read;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.Answer;
import org.jspecify.annotations.Nullable;

/** Either an answer with its proven age, or an error. */
public record ReadOutcome(
    @Nullable Answer answer, long ageNanos, @Nullable FenceCacheException error) {}
