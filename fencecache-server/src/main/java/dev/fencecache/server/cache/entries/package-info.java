/** Off-heap storage of a cache node's entries under a hard memory limit. */
package dev.fencecache.server.cache.entries;
