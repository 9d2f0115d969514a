import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.Session;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.HistoryChangedException;

/** Commits, times out on allOf once a line arrives, and prints the next read's outcome. */
void main(String[] seeds) throws Exception {
  var builder = FenceCacheClient.builder().seeds(seeds).timeout(Duration.ofSeconds(60));
  try (var client = builder.connectTimeout(Duration.ofSeconds(60)).build()) {
    client.commitValue("product:1", "Lamp", Codec.UTF_8);
    IO.println("committed");
    IO.readln();
    readVersion(client.openSession());
    var slowCall = new CompletableFuture<Void>();
    var allCalls = CompletableFuture.allOf(client.getAsync("product:2"), slowCall);
    try {
      allCalls.get(100, TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      slowCall.complete(null);
    }
    while (!allCalls.isDone()) {
      Thread.sleep(10);
    }
    try {
      IO.println("version=" + readVersion(client));
    } catch (HistoryChangedException e) {
      IO.println("history changed");
    }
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
