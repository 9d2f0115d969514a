package dev.fencecache.cli.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.UncheckedAnswers;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.command.SessionPosition;
import dev.fencecache.gateway.connection.ConnectionLimits;
import dev.fencecache.gateway.connection.ConnectionRegistry;
import dev.fencecache.gateway.connection.ConnectionTotals;
import dev.fencecache.gateway.http.HttpAuthorizer;
import dev.fencecache.gateway.http.HttpConnection;
import dev.fencecache.gateway.resp.RedisWriteMode;
import dev.fencecache.gateway.resp.RespConnection;
import dev.fencecache.transport.AccessPolicy;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * A gateway connection has no internal error, releases its buffers, and makes the same calls
 * however its input is split into packets.
 */
record GatewayTarget(BiConsumer<ConnectionRegistry, Channel> initializer, List<String> seeds)
    implements FuzzTarget {
  private static final Permit PERMIT = new Permit(1, 1);
  private static final AccessPolicy POLICY =
      AccessPolicy.NONE
          .withGrant(AccessPolicy.ANONYMOUS, Permission.READ, Permission.COMMIT)
          .withGrant("reader", Permission.READ);

  static GatewayTarget createForResp() {
    return new GatewayTarget(
        (registry, channel) ->
            RespConnection.initializeChannel(registry, channel, POLICY, RedisWriteMode.COMMIT),
        List.of(
            "*2\r\n$3\r\nGET\r\n$1\r\na\r\n*3\r\n$3\r\nSET\r\n$1\r\na\r\n$0\r\n\r\n*0\r\n*1\r\n$2000000\r\nx",
            "HELLO 3 AUTH default reader SETNAME n\r\nCLIENT SETINFO LIB-NAME x\r\nMGET a b\r\nDEL a\r\nQUIT\r\n",
            "DB.PERMIT\nDB.PERMIT 2\nDB.PUT a 1 IFVERSION 0 PERMIT %1$s\nDB.COMMIT %1$s PUT a 1 IFVERSION 2 DELETE b TOKEN t\n"
                .formatted(PERMIT.format()),
            "MULTI\nDB.PUT a 1 IFVERSION 2\nDB.DELETE b\nEXEC\nMULTI\nEXISTS a\nECHO x\nEXEC\n",
            "DB.GET a MAXSTALE 10 TOKEN t PRIMARY\nDB.TOKEN\nMSET a 1 b 2\nCONFIG GET save\nSELECT 0\nINFO\n"));
  }

  static GatewayTarget createForHttp() {
    String writes =
        "{\"writes\":[{\"put\":\"a\",\"value_base64\":\"MQ==\"},{\"delete\":\"b\",\"if_version\":1}]}";
    String host = " HTTP/1.1\r\nHost: localhost:1\r\n";
    return new GatewayTarget(
        (registry, channel) ->
            HttpConnection.initializeChannel(
                registry,
                channel,
                new HttpAuthorizer(POLICY, /* checksHost= */ true),
                /* acceptsPlainWrites= */ true),
        List.of(
            "GET /v1/keys/a%2F?max_staleness_ms=5&primary=true"
                + host
                + "If-None-Match: W/\"1\"\r\nFencecache-Token: t\r\n\r\n",
            "PUT /v1/keys/a" + host + "If-Match: \"1\"\r\nContent-Length: 1\r\n\r\nv",
            "POST /v1/permits?count=2" + host + "\r\n",
            "POST /v1/commit"
                + host
                + "Fencecache-Permit: %s\r\nContent-Length: %s\r\n\r\n%s"
                    .formatted(PERMIT.format(), writes.length(), writes),
            "PUT /v1/keys/a"
                + host
                + "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nv\r\n0\r\n\r\n",
            "POST /v1/batch-get"
                + host
                + "Content-Length: 23\r\n\r\n{\"keys\":[\"a\",\"\\u00e9\"]}",
            "DELETE /v1/keys/a"
                + host
                + "Authorization: Bearer reader\r\nConnection: close\r\n\r\n"));
  }

  @Override
  public List<byte[]> createSeeds() {
    return seeds.stream().map(seed -> seed.getBytes(ISO_8859_1)).toList();
  }

  @Override
  public void checkInput(byte[] input) {
    assertThat(recordCalls(input, 1 + input.length / 7))
        .isEqualTo(recordCalls(input, input.length));
  }

  private List<String> recordCalls(byte[] input, int packetBytes) {
    var client = new RecordingClient();
    var metrics = new Metrics();
    var channel = new EmbeddedChannel();
    initializer.accept(
        new ConnectionTotals(ConnectionLimits.DEFAULTS, metrics)
            .createRegistry(client, channel.eventLoop()),
        channel);
    var packets = new ArrayList<ByteBuf>();
    for (int offset = 0; offset < input.length && channel.isOpen(); offset += packetBytes) {
      packets.add(
          Unpooled.copiedBuffer(input, offset, Math.min(packetBytes, input.length - offset)));
      channel.writeInbound(packets.getLast());
      while (channel.hasPendingTasks()) {
        channel.runPendingTasks();
      }
    }
    channel.finishAndReleaseAll();
    assertThat(
            metrics.getCounter("gateway_disconnects_total", "reason", "internal_error").getCount())
        .isZero();
    assertThat(packets).allMatch(packet -> packet.refCnt() == 0);
    return client.calls;
  }

  /** Answers every call at once. Each row's value is its key. */
  private static final class RecordingClient implements ClusterClient {
    private static final LogPosition POSITION = new LogPosition(1, 1);

    private final SessionPosition sessionPosition =
        new SessionPosition(this::getLineage, /* hostSession= */ false);
    private final List<String> calls = new ArrayList<>();

    @Override
    public void read(Key key, ReadRequirement requirement, ReadCallback callback) {
      callback.onAnswer(UncheckedAnswers.createAnswer(recordRead(key, requirement), 0));
    }

    @Override
    public int readNearCache(
        List<Key> keys, ReadRequirement requirement, Predicate<FreshAnswer> consumer) {
      for (int index = 0; index < keys.size(); index++) {
        if (!consumer.test(
            UncheckedAnswers.createAnswer(recordRead(keys.get(index), requirement), 0))) {
          calls.removeLast();
          return index;
        }
      }
      return keys.size();
    }

    private Answer recordRead(Key key, ReadRequirement requirement) {
      calls.add(Arrays.toString(key.getBytes()) + requirement);
      return new Answer(1, key.getBytes(), 1, 1, 1);
    }

    @Override
    public void commit(
        TransactionRequest transaction, CommitOptions options, ResultCallback<Receipt> callback) {
      for (Write write : transaction.writes()) {
        calls.add(
            Arrays.toString(write.key().getBytes())
                + Arrays.toString(write.value())
                + write.expectedVersion());
      }
      long[] versions = new long[transaction.writes().size()];
      callback.onResult(new Receipt(1, 1, true, versions, versions));
    }

    @Override
    public void drawPermits(int count, ResultCallback<List<Permit>> callback) {
      calls.add("draw " + count);
      callback.onResult(Collections.nCopies(count, PERMIT));
    }

    @Override
    public void probe(ResultCallback<LogPosition> callback) {
      callback.onResult(POSITION);
    }

    @Override
    public void verifyToken(String token, ResultCallback<LogPosition> callback) {
      callback.onResult(POSITION);
    }

    @Override
    public long getTimeoutNanos() {
      return ReadRequirement.MAX_TIMEOUT.toNanos();
    }

    @Override
    public Lineage getLineage() {
      return Lineage.of(POSITION.historyId());
    }

    @Override
    public SessionPosition getSessionPosition() {
      return sessionPosition;
    }

    @Override
    public String formatToken(LogPosition floor) {
      return "token";
    }

    @Override
    public boolean recheck(Key key, Answer answer, ReadRequirement requirement) {
      return true;
    }

    @Override
    public long recheckStaleness(Answer answer) {
      return 0;
    }
  }
}
