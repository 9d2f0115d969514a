package dev.fencecache.core.data;

/** The first 128 bits of an HMAC-SHA256. */
public record Signature(long high, long low) {}
