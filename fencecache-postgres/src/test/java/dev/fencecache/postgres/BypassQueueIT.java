package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.database.ReadLimit;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.RowQuery.Behind;
import dev.fencecache.postgres.RowQuery.Blocked;
import dev.fencecache.postgres.RowQuery.Result;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.postgres.schema.CachedView;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reads of a listing that is behind, in simulated time. By default no join ends. */
class BypassQueueIT extends ListingFixture {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedProcess process = network.startProcess("origin");
  private final List<Result> results = new ArrayList<>();
  private final List<String> answeredPrefixes = new ArrayList<>();
  private TableCatalog catalog;
  private BypassQueue queue;

  @BeforeEach
  void createQueue() throws SQLException {
    installViews(LISTING_VIEW + "," + LISTING_VIEW.replace("\"listing\"", "\"other\""));
    catalog = TableCatalog.load(connection);
    var executor =
        new SqlExecutor(createInstance(PRIMARY_ID, server).url(), ReadLimit.TIMEOUT, process);
    // A closed executor discards its tasks.
    executor.close();
    queue = new BypassQueue(process, executor);
  }

  @Test
  void startsNoJoinForReadNearItsTimeout() {
    addRead(1, ReadLimit.TIMEOUT.minusMillis(100));

    assertThat(results).singleElement().isInstanceOf(Blocked.class);
  }

  @Test
  void refusesOnlyNewKeysWhileOthersWait() {
    IntStream.range(0, 20).forEach(categoryId -> addRead(categoryId, Duration.ZERO));
    network.runFor(Duration.ofMillis(300));

    addRead(19, Duration.ZERO);
    assertThat(results).isEmpty();
    addRead(20, Duration.ZERO);
    assertThat(results).singleElement().isInstanceOf(Blocked.class);
  }

  @Test
  void refusesNoReadForBacklogOfAnotherListing() {
    IntStream.range(0, 20).forEach(categoryId -> addRead(categoryId, Duration.ZERO));
    network.runFor(Duration.ofMillis(300));

    addRead("other:", 20, Duration.ZERO);

    assertThat(results).isEmpty();
  }

  @Test
  void startsJoinOfAnotherListingBeforeBacklog() throws Exception {
    var completions = new LinkedBlockingQueue<Runnable>();
    try (var executor =
        new SqlExecutor(
            createInstance(PRIMARY_ID, server).url(),
            Duration.ofMinutes(1),
            redirectTasks(completions))) {
      queue = new BypassQueue(process, executor);
      IntStream.range(0, 20).forEach(categoryId -> addRead(categoryId, Duration.ZERO));
      addRead("other:", 20, Duration.ZERO);

      completions.take().run();
      TestOrigin.waitUntil(() -> completions.size() == 4);
      List.copyOf(completions).forEach(Runnable::run);
    }

    assertThat(answeredPrefixes).hasSize(5).contains("other:");
  }

  /** Returns {@code process}, but with its tasks going to {@code tasks}. */
  private NodeContext redirectTasks(Queue<Runnable> tasks) {
    return (NodeContext)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {NodeContext.class},
            (_, method, arguments) ->
                method.getName().equals("execute")
                    ? tasks.add((Runnable) arguments[0])
                    : method.invoke(process, arguments));
  }

  private void addRead(int categoryId, Duration age) {
    addRead("listing:", categoryId, age);
  }

  private void addRead(String prefix, int categoryId, Duration age) {
    var view = (CachedView) catalog.findDefinition(Key.of(prefix));
    queue.completeResults(
        List.of(new Behind(view, catalog, categoryId + ":1:1", "is behind")),
        process.readNanos() - age.toNanos(),
        answers -> {
          results.addAll(answers);
          answeredPrefixes.add(prefix);
        });
  }
}
