package dev.fencecache.core.data;

/** Identifies a transaction across retries, so that it commits at most once. */
public record RequestId(long high, long low) {}
