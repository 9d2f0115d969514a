package dev.fencecache.benchmarks.peers;

/** The client libraries that are compared. */
enum ClientLibrary {
  FENCECACHE(Comparison.OUR_NAME, Transport.TCP),
  LETTUCE("Lettuce + Valkey", Transport.TCP),
  LETTUCE_BATCHING("Lettuce (flush consolidation) + Valkey", Transport.TCP),
  LETTUCE_UNIX_SOCKET("Lettuce (flush consolidation) + Valkey", Transport.UNIX_SOCKET),
  JEDIS("Jedis + Valkey", Transport.TCP);

  final String label;
  final Transport transport;

  ClientLibrary(String name, Transport transport) {
    this.label = transport.formatName(name);
    this.transport = transport;
  }
}
