package dev.fencecache.postgres;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.ViewTemplate;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.RandomView.Shape;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.ViewFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares random views with plain SQL, under concurrent writers and faults. The reader keeps each
 * answer until the log invalidates it, as a cache node does. Whether kept or read, an answer must
 * equal the SQL's result at some moment between the start of the last probe and the end of the
 * read.
 *
 * <p>Transactions overlap but commit in turn, and each state is copied to the schema {@code
 * history}. The variable {@code LISTING_SEED_COUNT} runs more seeds.
 */
class ListingDifferentialIT extends PostgresFixture {
  static final List<String> TABLES = List.of("seller", "product", "link", "offer", "review");

  private static final JsonMapper MAPPER = new JsonMapper();
  private static final int VIEW_COUNT = 8;
  private static final int EXTENDED_VIEW_COUNT = 3;
  private static final int WRITER_COUNT = 3;
  private static final int TRANSACTIONS_PER_PHASE = 25;
  private static final int PRODUCT_COUNT = 12;
  private static final int MAX_CHUNK_SIZE = 2;

  /** Every stored time is a multiple of this, so the clock changes no result in between. */
  private static final long TICK_MILLIS = 250;

  private static final List<String> WRITES =
      List.of(
          "INSERT INTO product VALUES (ID, ONE_OR_TWO, TITLE, DIGIT, STATUS, TIME) ON CONFLICT DO NOTHING",
          "DELETE FROM product WHERE id = ID AND DIGIT < 3",
          "UPDATE product SET rank = DIGIT, title = TITLE WHERE id = ID",
          "UPDATE product SET status = STATUS, seller_id = ONE_OR_TWO WHERE id = ID",
          "UPDATE product SET published_at = TIME WHERE id = ID",
          "UPDATE product SET id = ID WHERE id = ID",
          "INSERT INTO link VALUES (ID, ONE_OR_TWO), (ID, ONE_OR_TWO)",
          "DELETE FROM link WHERE product_id = ID AND category_id = ONE_OR_TWO",
          "UPDATE link SET category_id = 3 - category_id WHERE product_id = ID",
          "INSERT INTO offer VALUES (ID, CHANNEL, DIGIT / 2.0, TIME) ON CONFLICT DO NOTHING",
          "UPDATE offer SET price = DIGIT / 2.0, ends_at = TIME WHERE product_id = ID",
          "UPDATE offer SET product_id = ID, channel = CHANNEL WHERE product_id = ID",
          "DELETE FROM offer WHERE product_id = ID AND channel = CHANNEL AND DIGIT < 5",
          "UPDATE seller SET is_active = DIGIT < 8 WHERE id = ONE_OR_TWO",
          "INSERT INTO review VALUES (ID, DIGIT, TIME)",
          "DELETE FROM review WHERE product_id = ID");

  private static final List<String> DELETES =
      List.of(
          "DELETE FROM product WHERE id = ID",
          "DELETE FROM link WHERE product_id = ID",
          "DELETE FROM offer WHERE product_id = ID");

  /** Changes enough roots of every view for a step with helpers, and leaves no row. */
  private static final String MANY_ROOTS_SQL =
      """
      INSERT INTO product (id) SELECT 1000 * (1 + pg_backend_pid() % 100000) + id FROM generate_series(1, 110) id;
      INSERT INTO link SELECT id, 1 FROM product WHERE id > 1000;
      DELETE FROM link WHERE product_id > 1000; DELETE FROM product WHERE id > 1000
      """;

  /** What happens to the database or the origin between two phases of writes. */
  private enum Fault {
    NONE,
    LARGE_EDIT,
    TABLE_LOCK,
    TABLE_REWRITE,
    STALLED_REBUILD,
    ORIGIN_RESTART,
    SERVER_CRASH,
    FAILOVER,
    REDEFINITION,
    SHARED_STEPS
  }

  /** The number of commits so far, and the time. */
  private record Moment(int state, long millis) {}

  private record Observation(RandomView view, String key, JsonNode value, Moment from, Moment to) {}

  private record Evaluation(RandomView view, int state, long tick) {}

  private record VersionedKey(String key, long version) {}

  private final List<RandomView> views = new ArrayList<>();
  private final Map<String, Answer> cache = new HashMap<>();
  private final Map<VersionedKey, JsonNode> valuesByVersion = new HashMap<>();
  private final Map<String, Long> lastVersions = new HashMap<>();
  private final List<Observation> observations = new ArrayList<>();
  private final Map<Evaluation, Map<String, JsonNode>> results = new HashMap<>();
  private LocalServer primary;
  private TestOrigin origin;
  private LogPosition cursor;
  private Connection stall;
  private volatile int state;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(
        1, Long.parseLong(System.getenv().getOrDefault("LISTING_SEED_COUNT", "3")));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersAsSqlDoes(long seed) throws Exception {
    var random = new Random(seed);
    installRandomViews(seed, random);
    origin = startPrimaryOrigin();
    cursor = origin.probe();

    for (Fault fault : Fault.values()) {
      runPhase(fault, random);
      TestOrigin.waitUntil(this::readAllKeys);
      verifyObservations();
      if (fault == Fault.STALLED_REBUILD) {
        closeResource(stall);
      }
    }

    assertThat(valuesByVersion).hasSizeGreaterThan(2 * cache.size());
  }

  /** No origin runs during a rebuild, so the seed decides which writes precede each step. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersAsSqlDoesAfterWritesInEveryStateOfRebuild(long seed) throws Exception {
    var random = new Random(seed);
    installRandomViews(seed, random);
    runSql("SELECT fencecache.append_batch(0, 0)");
    var writtenStates = new HashSet<String>();

    for (String firstState : List.of("clearing", "pruning", "pruning")) {
      insertRows(random);
      changeOwnSchema(
          "UPDATE fencecache.listing SET state = 'catching_up' WHERE state = 'current'");
      runSteps(() -> 1000, _ -> {});
      changeOwnSchema(
          "SELECT fencecache.request_rebuild(key_prefix, '%s') FROM fencecache.listing"
              .formatted(firstState));
      runSteps(
          () -> 1 + random.nextInt(MAX_CHUNK_SIZE),
          states -> {
            // The writes stop after the last scan, since small chunks may never catch up with them.
            if (!states.equals(Set.of("catching_up"))) {
              writtenStates.addAll(states);
              runRandomWrite(DELETES, random);
              runRandomWrite(DELETES, random);
              runRandomWrite(WRITES, random);
            }
          });
      copyState(connection);
      origin = startPrimaryOrigin();
      cache.clear();
      cursor = origin.probe();
      TestOrigin.waitUntil(
          () ->
              queryLong(
                      connection,
                      "SELECT count(*) FROM fencecache.listing WHERE state <> 'current'")
                  == 0);
      TestOrigin.waitUntil(this::readAllKeys);
      verifyObservations();
      closeResource(origin);
    }

    assertThat(writtenStates).contains("clearing", "pruning", "scanning", "catching_up");
  }

  /** Runs a step of each listing in turn until all are awaited. The handler precedes each turn. */
  private void runSteps(IntSupplier chunkSizes, Consumer<Set<String>> stateHandler)
      throws SQLException {
    String query =
        "SELECT key_prefix, state FROM fencecache.listing WHERE NOT fencecache.is_awaited(state) ORDER BY 1";
    for (List<Row> listings = Sql.queryRows(connection, query);
        !listings.isEmpty();
        listings = Sql.queryRows(connection, query)) {
      stateHandler.accept(listings.stream().map(row -> row.getString("state")).collect(toSet()));
      for (Row listing : listings) {
        ListingFixture.runStep(connection, listing.getString("key_prefix"), chunkSizes.getAsInt());
      }
    }
  }

  private void runRandomWrite(List<String> writes, Random random) {
    try {
      runSql(fillValues(writes.get(random.nextInt(writes.size())), random));
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("a duplicate key, not %s", e).isEqualTo("23505");
    }
  }

  private void installRandomViews(long seed, Random random) throws SQLException {
    primary = server;
    createTables(random);
    IntStream.range(0, VIEW_COUNT).forEach(index -> views.add(new RandomView("v" + index, random)));
    var extensionRandom = new Random(-seed);
    for (int index = 0; index < EXTENDED_VIEW_COUNT; index++) {
      views.add(new RandomView("x" + index, extensionRandom).addAlternativesAndDistinct());
    }
    installViews();
  }

  private void createTables(Random random) throws SQLException {
    runSql(
        """
        DROP TABLE product; DROP SCHEMA IF EXISTS history CASCADE; CREATE SCHEMA history;
        CREATE TYPE status AS ENUM ('sale', 'draft', 'live');
        CREATE TABLE seller (id integer PRIMARY KEY, is_active boolean);
        CREATE TABLE product (
          id integer PRIMARY KEY, seller_id integer, title text, rank integer, status status, published_at timestamptz);
        CREATE TABLE link (product_id integer, category_id integer);
        CREATE TABLE offer (product_id bigint, channel text, price numeric, ends_at timestamptz,
                            PRIMARY KEY (product_id, channel)) PARTITION BY HASH (product_id);
        CREATE TABLE offer_0 PARTITION OF offer FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE offer_1 PARTITION OF offer FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        CREATE TABLE review (product_id integer, score integer, posted_at timestamptz);
        CREATE INDEX ON product (seller_id); CREATE INDEX ON link (product_id, category_id);
        CREATE INDEX ON review (product_id);
        INSERT INTO seller VALUES (1, true), (2, true)
        """);
    for (String table : TABLES) {
      runSql(
          "CREATE TABLE history.%1$s (state integer, LIKE %1$s); CREATE INDEX ON history.%1$s (state)"
              .formatted(table));
    }
    insertRows(random);
    copyState(connection);
  }

  private void insertRows(Random random) throws SQLException {
    for (String write : WRITES.stream().filter(write -> write.startsWith("INSERT")).toList()) {
      for (int index = 0; index < 2 * PRODUCT_COUNT; index++) {
        runSql(fillValues(write, random));
      }
    }
  }

  private void installViews() throws SQLException {
    String definitions = views.stream().map(RandomView::createDefinition).collect(joining(","));
    new Installer(connection)
        .installViews(
            ViewFile.parseViews(
                ("{\"views\": {" + definitions + "}}").getBytes(StandardCharsets.UTF_8)));
  }

  /** The writes and reads start while the listings still recover from the fault. */
  private void runPhase(Fault fault, Random random) throws Exception {
    injectFault(fault, random);
    var isLocking = new AtomicBoolean(fault == Fault.TABLE_LOCK);
    try (var threads = Executors.newFixedThreadPool(WRITER_COUNT)) {
      var writers = new ArrayList<Future<?>>();
      for (int index = 0; index < WRITER_COUNT; index++) {
        var writerRandom = new Random(random.nextLong());
        writers.add(
            threads.submit(() -> runWriter(writerRandom, isLocking.getAndSet(false), fault)));
      }
      while (!writers.stream().allMatch(Future::isDone)) {
        readAllKeys();
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
  }

  private void injectFault(Fault fault, Random random) throws Exception {
    switch (fault) {
      case NONE, TABLE_LOCK, SHARED_STEPS -> {}
      case LARGE_EDIT ->
          runSql(
              """
              BEGIN; INSERT INTO offer SELECT id, 'a' FROM generate_series(100, 3100) id;
              DELETE FROM offer WHERE product_id >= 100; COMMIT
              """);
      case TABLE_REWRITE -> runSql("ALTER TABLE product ALTER rank TYPE bigint");
      case STALLED_REBUILD -> {
        stall = beginTransaction("SELECT FROM fencecache.listing FOR KEY SHARE");
        runSql("VACUUM FULL product");
      }
      case ORIGIN_RESTART -> restartOrigin(() -> {});
      case SERVER_CRASH -> restartOrigin(primary::crash);
      case FAILOVER -> {
        LocalServer standby = startStandby();
        waitForReplay(standby, primary);
        // The successor lacks the last rounds, in which times can have fallen due.
        stopStreaming(standby);
        readAllKeys();
        restartOrigin(
            () -> {
              primary.crash();
              standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
              primary = standby;
            });
      }
      case REDEFINITION -> {
        views.set(0, new RandomView(views.getFirst().name, random));
        installViews();
      }
    }
  }

  private void restartOrigin(Runnable action) throws Exception {
    closeResource(origin);
    action.run();
    primary.start();
    connection = registerResource(primary.openConnection());
    origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(createInstance(PRIMARY_ID, primary)));
    origin.probe();
    if (origin.getLineage().containsPosition(cursor)) {
      cursor = origin.getLineage().translatePosition(cursor);
    } else {
      cache.clear();
      cursor = origin.probe();
    }
  }

  private Void runWriter(Random random, boolean locksTable, Fault fault) throws SQLException {
    try (Connection session = primary.openConnection()) {
      for (int index = 0; index < TRANSACTIONS_PER_PHASE; index++) {
        try {
          Sql.runStatements(session, "BEGIN; SET LOCAL lock_timeout = '100ms'");
          if (locksTable && index % 10 == 0) {
            Sql.runStatements(session, "LOCK seller; SELECT pg_sleep(0.2); ROLLBACK");
            continue;
          }
          for (int remainingCount = random.nextInt(4); remainingCount >= 0; remainingCount--) {
            String write = fillValues(WRITES.get(random.nextInt(WRITES.size())), random);
            Sql.runStatements(session, write + "; SELECT pg_sleep(0.01)");
          }
          if (fault == Fault.SHARED_STEPS) {
            Sql.runStatements(session, MANY_ROOTS_SQL);
          }
          commitTransaction(session);
        } catch (SQLException e) {
          // A duplicate key, or a row that another writer has locked or moved.
          if (!Sql.hasState(e, "23505", "55P03", "40001")) {
            throw e;
          }
          Sql.runStatements(session, "ROLLBACK");
        }
      }
    }
    return null;
  }

  private synchronized void commitTransaction(Connection session) throws SQLException {
    Sql.runStatements(session, "COMMIT");
    copyState(session);
  }

  private synchronized void copyState(Connection session) throws SQLException {
    String copy = "INSERT INTO history.%1$s SELECT " + (state + 1) + ", * FROM %1$s";
    Sql.runStatements(session, TABLES.stream().map(copy::formatted).collect(joining(";")));
    state++;
  }

  private static String fillValues(String write, Random random) {
    return Pattern.compile("\\b(ID|ONE_OR_TWO|DIGIT|TITLE|STATUS|CHANNEL|TIME)\\b")
        .matcher(write)
        .replaceAll(
            match ->
                switch (match.group()) {
                  case "ID" -> Integer.toString(1 + random.nextInt(PRODUCT_COUNT));
                  case "ONE_OR_TWO" -> Integer.toString(1 + random.nextInt(2));
                  case "DIGIT" -> Integer.toString(random.nextInt(10));
                  case "TITLE" -> chooseValue(random, "'a'", "'b'", "'B'", "'é'", "NULL");
                  case "STATUS" -> chooseValue(random, "'sale'", "'draft'", "'live'");
                  case "CHANNEL" -> chooseValue(random, "'a'", "'b:c'");
                  default -> {
                    long tick = System.currentTimeMillis() / TICK_MILLIS + random.nextInt(-4, 12);
                    String time = "'" + Instant.ofEpochMilli(tick * TICK_MILLIS) + "'";
                    yield chooseValue(random, time, time, time, "NULL", "'-infinity'");
                  }
                });
  }

  private static String chooseValue(Random random, String... values) {
    return values[random.nextInt(values.length)];
  }

  /** Returns whether every key was served. */
  private boolean readAllKeys() {
    var from = new Moment(state, System.currentTimeMillis());
    LogPosition head = origin.probe();
    // These can extend beyond head, and are then applied again.
    for (String key : origin.listInvalidations(cursor)) {
      String prefix = key.substring(0, key.length() - 1);
      cache.keySet().removeIf(key.endsWith("*") ? other -> other.startsWith(prefix) : key::equals);
    }
    cursor = head;
    var reads = new HashMap<String, CompletableFuture<Answer>>();
    for (RandomView view : views) {
      for (String key : listKeys(view)) {
        reads.put(
            key,
            cache.containsKey(key)
                ? CompletableFuture.completedFuture(cache.get(key))
                : origin.startRead(key));
      }
    }
    boolean isComplete = true;
    for (RandomView view : views) {
      for (String key : listKeys(view)) {
        try {
          recordAnswer(view, key, reads.get(key).join(), from);
        } catch (CompletionException e) {
          assertThat(e).hasMessageContaining("UNAVAILABLE");
          isComplete = false;
        }
      }
    }
    return isComplete;
  }

  private static List<String> listKeys(RandomView view) {
    var keys = new ArrayList<String>();
    for (String listKey : view.listKeys()) {
      if (view.shape == Shape.PAGED) {
        String start = view.name + ":" + (listKey.isEmpty() ? "" : listKey + ":");
        keys.add(start + "count");
        IntStream.rangeClosed(1, RandomView.PAGE_COUNT).forEach(page -> keys.add(start + page));
      } else {
        keys.add(view.name + ":" + listKey);
      }
    }
    return keys;
  }

  private void recordAnswer(RandomView view, String key, Answer answer, Moment from) {
    cache.put(key, answer);
    JsonNode value = decodeValue(answer);
    // A commit can be visible before it is counted.
    var to = new Moment(state + 1, System.currentTimeMillis());
    observations.add(new Observation(view, key, value, from, to));
    if (answer.value() != null) {
      long version = ViewTemplate.unmarkVersion(answer.version());
      assertThat(valuesByVersion.computeIfAbsent(new VersionedKey(key, version), _ -> value))
          .as("the value of key=%s in version=%s", key, version)
          .isEqualTo(value);
      // A failover can lose versions.
      String historyKey = cursor.historyId() + key;
      assertThat(lastVersions.merge(historyKey, version, Math::max)).as(key).isEqualTo(version);
    }
  }

  /** Returns a page's items, without the reference to its count. */
  private static JsonNode decodeValue(Answer answer) {
    byte[] value = answer.value();
    if (value == null) {
      return NullNode.instance;
    }
    if (ViewTemplate.isTemplate(answer.version())) {
      ViewTemplate template = ViewTemplate.decode(value);
      ByteBuffer text = ByteBuffer.allocate(template.getTextLength() + template.getKeys().size());
      template.writeSegment(0, text);
      if (!template.getKeys().isEmpty()) {
        template.writeSegment(1, text.put((byte) '0'));
      }
      value = text.array();
    }
    JsonNode json = parseJson(new String(value, StandardCharsets.UTF_8));
    return json.has("total_count") ? json.get("items") : json;
  }

  private static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException e) {
      throw new AssertionError(text, e);
    }
  }

  private void verifyObservations() throws SQLException {
    for (Observation observation : observations) {
      var expectedValues = new ArrayList<JsonNode>();
      int lastState = Math.min(observation.to.state, state);
      for (int index = observation.from.state; index <= lastState; index++) {
        for (long tick = observation.from.millis / TICK_MILLIS;
            tick <= observation.to.millis / TICK_MILLIS
                && !expectedValues.contains(observation.value);
            tick++) {
          expectedValues.add(
              computeValue(new Evaluation(observation.view, index, tick), observation.key));
        }
      }
      assertThat(expectedValues)
          .as("key=%s of %s", observation.key, observation.view.createDefinition())
          .contains(observation.value);
    }
    observations.clear();
    results.clear();
  }

  private JsonNode computeValue(Evaluation evaluation, String key) throws SQLException {
    RandomView view = evaluation.view;
    if (!results.containsKey(evaluation)) {
      var itemsByKey = new HashMap<String, JsonNode>();
      for (Row row :
          Sql.queryRows(
              connection, view.createQuery(), evaluation.state, evaluation.tick * TICK_MILLIS)) {
        itemsByKey.put(row.getString("key"), parseJson(row.getString("items")));
      }
      results.put(evaluation, itemsByKey);
    }
    String listKey = key.substring(view.name.length() + 1);
    String page = listKey.substring(listKey.lastIndexOf(':') + 1);
    if (view.shape == Shape.PAGED) {
      listKey = listKey.substring(0, Math.max(0, listKey.lastIndexOf(':')));
    }
    JsonNode items = results.get(evaluation).getOrDefault(listKey, MAPPER.createArrayNode());
    return switch (view.shape) {
      case FIRST_ROW -> items.isEmpty() ? NullNode.instance : items.get(0);
      case ALL_ROWS -> items;
      case LIMITED -> selectPage(items, 1, view.pageSize);
      case PAGED ->
          page.equals("count")
              ? new IntNode(items.size())
              : selectPage(items, Integer.parseInt(page), view.pageSize);
    };
  }

  private static ArrayNode selectPage(JsonNode items, int page, int pageSize) {
    return MAPPER
        .createArrayNode()
        .addAll(items.valueStream().skip((page - 1L) * pageSize).limit(pageSize).toList());
  }
}
