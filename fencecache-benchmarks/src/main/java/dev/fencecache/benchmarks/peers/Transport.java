package dev.fencecache.benchmarks.peers;

/** How a benchmark's client reaches its server. Only the peers offer Unix sockets. */
enum Transport {
  TCP("TCP"),
  UNIX_SOCKET("Unix socket");

  private final String label;

  Transport(String label) {
    this.label = label;
  }

  String formatName(String systemName) {
    return systemName + ", " + label;
  }
}
