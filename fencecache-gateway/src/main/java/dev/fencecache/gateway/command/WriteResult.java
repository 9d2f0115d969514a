package dev.fencecache.gateway.command;

/**
 * The outcome of one committed write.
 *
 * @param counted whether its key is one of the command's counted keys, and had a row
 */
public record WriteResult(long version, boolean counted) {}
