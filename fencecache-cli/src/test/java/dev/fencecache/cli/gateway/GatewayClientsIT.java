package dev.fencecache.cli.gateway;

import static dev.fencecache.cli.ExternalPrograms.runProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.Polling;
import io.lettuce.core.RedisFuture;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.ArrayOutput;
import io.lettuce.core.output.IntegerOutput;
import io.lettuce.core.output.ValueOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.exceptions.JedisConnectionException;

/**
 * Uses two gateways through unmodified clients. Each library runs one scenario: a commit loses its
 * reply and is sent again to the other gateway, the row and an absent one are read there, and a
 * burst of primary reads is refused on a connection that stays open.
 */
@Timeout(180)
class GatewayClientsIT {
  private static final String HOST = "127.0.0.1";
  private static final Path SCRIPT_DIRECTORY = Path.of("src/test/redis-clients");
  private static final String PYTHON = System.getProperty("python", "/usr/bin/python3");
  private static final int OVERLOAD_READ_COUNT = 250;

  private static TestCluster cluster;
  private static MemberConfig first;
  private static MemberConfig second;

  /** A command that Jedis and Lettuce do not know. */
  private record RawCommand(String text) implements ProtocolCommand, ProtocolKeyword {
    static final RawCommand PERMIT = new RawCommand("DB.PERMIT");
    static final RawCommand PUT = new RawCommand("DB.PUT");
    static final RawCommand GET = new RawCommand("DB.GET");

    @Override
    public byte[] getRaw() {
      return text.getBytes(UTF_8);
    }

    @Override
    public byte[] getBytes() {
      return getRaw();
    }
  }

  private interface Scenario {
    /**
     * Returns the version, both values, the refusal's prefix and the reply to {@code ECHO open}.
     */
    String run(int port, String key) throws Exception;
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    Path settings =
        Files.writeString(
            directory.resolve("settings.json"),
            """
            {"primary_reads_per_s": 100, "gateway": {"redis_write_modes": {"gateway-2": "commit"}}}
            """);
    cluster =
        TestCluster.start(
            directory.resolve("data"),
            "--no-authentication",
            "--caches=1",
            "--replicas=1",
            "--gateways=2",
            "--config=" + settings);
    first = cluster.loadDeployment().config().getMember("gateway-1");
    second = cluster.loadDeployment().config().getMember("gateway-2");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void servesJedis() throws Exception {
    checkScenario(
        (port, key) -> {
          String permit;
          try (var lost = new Jedis(HOST, port)) {
            permit = GatewayWrites.drawPermit(lost);
            assertThatThrownBy(
                    () -> lost.sendCommand(RawCommand.PUT, key, "edited", "PERMIT", permit))
                .isInstanceOf(JedisConnectionException.class);
          }
          try (var jedis = new Jedis(HOST, port);
              RedisClient pool = RedisClient.create(HOST, port)) {
            Object version = jedis.sendCommand(RawCommand.PUT, key, "edited", "PERMIT", permit);
            List<String> values = pool.mget(key, "absent");
            Pipeline pipeline = jedis.pipelined();
            IntStream.range(0, OVERLOAD_READ_COUNT)
                .forEach(
                    index ->
                        pipeline.sendCommand(RawCommand.GET, Integer.toString(index), "PRIMARY"));
            return formatResult(version, values, pipeline.syncAndReturnAll(), jedis.echo("open"));
          }
        });
  }

  @Test
  void servesLettuce() throws Exception {
    checkScenario(
        (port, key) -> {
          try (var client = io.lettuce.core.RedisClient.create("redis://" + HOST + ":" + port);
              var connection = client.connect()) {
            var commands = connection.sync();
            String permit =
                commands.dispatch(RawCommand.PERMIT, new ValueOutput<>(StringCodec.UTF8));
            Long version =
                commands.dispatch(
                    RawCommand.PUT,
                    new IntegerOutput<>(StringCodec.UTF8),
                    createArguments(key, "edited", "PERMIT", permit));
            List<String> values = Arrays.asList(commands.get(key), commands.get("absent"));
            List<RedisFuture<List<Object>>> reads =
                IntStream.range(0, OVERLOAD_READ_COUNT)
                    .mapToObj(index -> createArguments(Integer.toString(index), "PRIMARY"))
                    .map(
                        arguments ->
                            connection
                                .async()
                                .dispatch(
                                    RawCommand.GET, new ArrayOutput<>(StringCodec.UTF8), arguments))
                    .toList();
            List<Throwable> errors =
                reads.stream()
                    .map(read -> read.handle((reply, error) -> error).toCompletableFuture().join())
                    .toList();
            return formatResult(version, values, errors, commands.echo("open"));
          }
        });
  }

  @Test
  void servesRedisPy() throws Exception {

    checkScenario(
        (port, key) -> runProgram(PYTHON, SCRIPT_DIRECTORY.resolve("scenario.py"), port, key));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ioredis", "node-redis"})
  void servesNodeClient(String library) throws Exception {

    checkScenario(
        (port, key) ->
            runProgram("node", SCRIPT_DIRECTORY.resolve("scenario.js"), library, port, key));
  }

  @Test
  void servesRedisCliAndRefusesCacheAsideWrites() throws Exception {
    assertThat(runProgram("redis-cli", "-p", second.respPort(), "SET", "cli", "row"))
        .isEqualTo("OK");

    assertThat(runProgram("redis-cli", "-p", first.respPort(), "SET", "cli", "fill"))
        .contains("DB.PUT");
    assertThat(runProgram("redis-cli", "-p", first.respPort(), "DEL", "cli")).contains("DB.DELETE");
    assertThat(runProgram("redis-cli", "-3", "-p", first.respPort(), "GET", "cli"))
        .isEqualTo("row");
    assertThat(runProgram("redis-cli", "-p", second.respPort(), "DB.DELETE", Membership.ROW_KEY))
        .startsWith("REJECTED");
  }

  @Test
  void servesRedisBenchmark() throws Exception {
    assertThat(
            runProgram(
                "redis-benchmark",
                "-p",
                second.respPort(),
                "-t",
                "ping,set,get",
                "-n",
                64,
                "-c",
                2,
                "-P",
                2,
                "--csv"))
        .contains("\"PING_INLINE\"", "\"SET\"", "\"GET\"")
        .doesNotContain("WARNING");
  }

  @Test
  void carriesTokenBetweenGatewaysWithCurl() throws Exception {
    String path = "/v1/keys/caf%C3%A9";
    String permit =
        runProgram("curl", "-sSX", "POST", first.formatAddress(first.httpPort()) + "/v1/permits");
    String headers =
        runProgram(
            "curl",
            "-sSi",
            "-X",
            "PUT",
            "-H",
            "Fencecache-Permit: " + permit,
            "-d",
            "row",
            first.formatAddress(first.httpPort()) + path);
    String tokenHeader =
        headers
            .lines()
            .filter(line -> line.startsWith("Fencecache-Token: "))
            .findAny()
            .orElseThrow();

    assertThat(
            runProgram(
                "curl", "-sS", "-H", tokenHeader, second.formatAddress(second.httpPort()) + path))
        .isEqualTo("row");
    try (FenceCacheClient client =
        cluster.loadDeployment().createClientBuilder(Permission.READ).build()) {
      assertThat(
              client
                  .resumeSession(tokenHeader.substring(tokenHeader.indexOf(' ') + 1))
                  .get("café")
                  .getValue())
          .asString(UTF_8)
          .isEqualTo("row");
    }
  }

  @Test
  void answersEveryCommittedWriteWhenStopped() throws Exception {
    var acknowledgedCount = new AtomicLong();
    try (var jedis = new Jedis(HOST, first.respPort(), 30_000)) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                while (true) {
                  GatewayWrites.putValue(
                      jedis, "counter", Long.toString(acknowledgedCount.get() + 1));
                  acknowledgedCount.incrementAndGet();
                }
              });
      assertThat(Polling.waitUntil(Duration.ofSeconds(60), () -> acknowledgedCount.get() > 10))
          .isTrue();

      cluster.runCommand("stop", first.id()).assertSuccess();

      assertThatThrownBy(writer::join).hasCauseInstanceOf(JedisConnectionException.class);
    } finally {
      cluster.runCommand("start", first.id()).assertSuccess();
    }
    try (var jedis = new Jedis(HOST, second.respPort(), 30_000)) {
      assertThat(jedis.get("counter")).isEqualTo(acknowledgedCount.toString());
    }
  }

  private static void checkScenario(Scenario scenario) throws Exception {
    try (var proxy = new ReplyDroppingProxy(first.respPort(), second.respPort())) {
      String result = scenario.run(proxy.getPort(), "product:" + proxy.getPort());

      assertThat(result.lines())
          .contains(proxy.getDroppedVersion() + " edited null OVERLOADED open");
    }
    waitUntilPrimaryHasCapacity();
  }

  private static void waitUntilPrimaryHasCapacity() throws InterruptedException {
    // The read capacity refills in 100 ms, and a refusal's retry delay is at most a second.
    Thread.sleep(Duration.ofSeconds(1));
  }

  private static CommandArgs<String, String> createArguments(String... arguments) {
    return new CommandArgs<>(StringCodec.UTF8).addValues(arguments);
  }

  private static String formatResult(
      Object version, List<String> values, List<?> replies, String echo) {
    String refusal =
        replies.stream()
            .filter(Throwable.class::isInstance)
            .map(reply -> ((Throwable) reply).getMessage().split(" ", 2)[0])
            .findFirst()
            .orElse(null);
    return "%s %s %s %s %s".formatted(version, values.get(0), values.get(1), refusal, echo);
  }
}
