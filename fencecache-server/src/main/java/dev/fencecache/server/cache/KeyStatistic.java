package dev.fencecache.server.cache;

import dev.fencecache.core.data.Key;

/** A measurement of one key, in the unit that the method returning it states. */
public record KeyStatistic(Key key, long value) {}
