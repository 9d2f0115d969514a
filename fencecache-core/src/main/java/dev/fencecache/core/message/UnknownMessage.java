package dev.fencecache.core.message;

/**
 * A received message whose type only a later release knows. The receiver skips it, and the sender
 * fails its call.
 */
public record UnknownMessage(int typeId) implements Message {}
