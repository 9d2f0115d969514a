import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.Session;
import dev.fencecache.client.exception.FreshnessUnprovenException;

/** Commits, reads with a fallback once a line arrives, and prints the last read's outcome. */
void main(String[] seeds) throws Exception {
  var builder = FenceCacheClient.builder().seeds(seeds).timeout(Duration.ofSeconds(60));
  builder.historyChangeListener(Session::acknowledgeHistoryChange);
  try (var client = builder.connectTimeout(Duration.ofSeconds(60)).build()) {
    client.commitValue("product:1", "Lamp", Codec.UTF_8);
    IO.println("committed");
    IO.readln();
    readVersion(client.openSession());
    String outcome = "";
    for (int callCount = 0; callCount < 10; callCount++) {
      outcome =
          CompletableFuture.completedFuture("product:1")
              .thenCompose(client::getAsync)
              .handle((result, error) -> error == null ? "answer" : "fallback")
              .join();
    }
    IO.println("last_outcome=" + outcome);
  }
}

/** Retries until the client reaches the primary. */
long readVersion(Session session) throws InterruptedException {
  while (true) {
    try {
      return session.get("product:1", ReadOptions.primary()).getVersion();
    } catch (FreshnessUnprovenException e) {
      Thread.sleep(100);
    }
  }
}
