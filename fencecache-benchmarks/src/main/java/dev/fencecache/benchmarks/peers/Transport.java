package dev.fencecache.benchmarks.peers;

/**
 * How a benchmark's client reaches its server. Each system runs on TCP and on its best local one.
 */
enum Transport {
  TCP("TCP"),
  UNIX_SOCKET("Unix socket"),
  SHARED_MEMORY("shared memory");

  private final String label;

  Transport(String label) {
    this.label = label;
  }

  String formatName(String systemName) {
    return systemName + ", " + label;
  }
}
