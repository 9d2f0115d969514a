import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.Transaction;
import dev.fencecache.client.exception.FenceCacheException;

/** Repeats a transaction whose first call reaches no node, and prints the repeat's error. */
void main(String[] seeds) throws Exception {
  var timeout = Duration.ofSeconds(60);
  try (var silentNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
      var isolated =
          FenceCacheClient.builder()
              .seeds("localhost:" + silentNode.getLocalPort())
              .timeout(timeout)
              .connectTimeout(Duration.ZERO)
              .build();
      var client =
          FenceCacheClient.builder().seeds(seeds).timeout(timeout).connectTimeout(timeout).build()) {
    var transaction = Transaction.builder().delete("product:1").build();
    isolated.commitAsync(transaction);
    try {
      client.commit(transaction);
    } catch (FenceCacheException e) {
      IO.println(e.getClass().getSimpleName());
    }
  }
}
