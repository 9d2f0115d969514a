package dev.fencecache.core.data;

/** A 128-bit message authentication code. */
public record Signature(long high, long low) {}
