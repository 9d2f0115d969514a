package dev.fencecache.core.data;

/**
 * States for each of a list of keys that no write to it has a position in {@code (positions[index],
 * through]}.
 */
@SuppressWarnings("ArrayRecordComponent") // The positions are never modified or compared.
public record Fences(LogPosition through, long[] positions) {}
