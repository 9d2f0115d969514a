/** The cache node: a state machine with no sockets, threads or system clock. */
package dev.fencecache.server.cache;
