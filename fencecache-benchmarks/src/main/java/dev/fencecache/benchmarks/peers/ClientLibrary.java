package dev.fencecache.benchmarks.peers;

/** The client libraries that are compared. */
enum ClientLibrary {
  FENCECACHE("fencecache"),
  LETTUCE("Lettuce + Valkey"),
  LETTUCE_BATCHING("Lettuce (flush consolidation) + Valkey"),
  JEDIS("Jedis + Valkey");

  final String label;

  ClientLibrary(String label) {
    this.label = label;
  }
}
