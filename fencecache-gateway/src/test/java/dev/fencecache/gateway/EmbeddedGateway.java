package dev.fencecache.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.fencecache.core.metrics.MetricId;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Permission;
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
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;

/** A gateway's connections on in-memory channels, in front of a {@link ScriptedClient}. */
final class EmbeddedGateway {
  static final AccessPolicy AUTHENTICATED =
      AccessPolicy.NONE
          .withGrant("reader", Permission.READ)
          .withGrant("writer", Permission.READ, Permission.COMMIT);
  static final AccessPolicy ANONYMOUS =
      AUTHENTICATED.withGrant(AccessPolicy.ANONYMOUS, Permission.READ, Permission.COMMIT);
  static final ConnectionLimits LIMITS = new ConnectionLimits(3, 16 << 20, Duration.ofSeconds(60));

  final ScriptedClient client = new ScriptedClient();
  final Metrics metrics = new Metrics();
  final ConnectionRegistry registry;
  private final AccessPolicy policy;

  /** The caller's end of a connection. Text stands for bytes in ISO-8859-1. */
  record Caller(EmbeddedChannel channel) {
    /** Sends {@code text} and returns what has arrived by then. */
    String exchange(String text) {
      channel.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1));
      return receiveText();
    }

    /** Sends commands as RESP arrays; the words of each are its arguments. */
    String sendCommands(String... commands) {
      return exchange(encodeCommands(commands));
    }

    String receiveText() {
      var text = new StringBuilder();
      do {
        channel.runPendingTasks();
      } while (channel.hasPendingTasks());
      for (ByteBuf buffer; (buffer = channel.readOutbound()) != null; buffer.release()) {
        text.append(buffer.toString(ISO_8859_1));
      }
      return text.toString();
    }

    void setWritable(boolean writable) {
      channel.unsafe().outboundBuffer().setUserDefinedWritability(1, writable);
    }

    boolean isOpen() {
      return channel.isOpen();
    }
  }

  EmbeddedGateway(AccessPolicy policy) {
    this.policy = policy;
    registry =
        new ConnectionTotals(LIMITS, metrics)
            .createRegistry(client, new EmbeddedChannel().eventLoop());
  }

  static String encodeCommands(String... commands) {
    var text = new StringBuilder();
    for (String command : commands) {
      String[] words = command.split(" ", -1);
      text.append('*').append(words.length).append("\r\n");
      for (String word : words) {
        text.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
      }
    }
    return text.toString();
  }

  /** Returns {@code lines}, each followed by CRLF. */
  static String joinLines(String... lines) {
    return String.join("\r\n", lines) + "\r\n";
  }

  Caller openResp(RedisWriteMode mode) {
    var channel = new EmbeddedChannel();
    RespConnection.initializeChannel(registry, channel, policy, mode);
    return new Caller(channel);
  }

  Caller openHttp() {
    return openHttp(/* acceptsPlainWrites= */ false);
  }

  Caller openHttp(boolean acceptsPlainWrites) {
    var channel = new EmbeddedChannel();
    HttpConnection.initializeChannel(
        registry, channel, new HttpAuthorizer(policy, /* checksHost= */ true), acceptsPlainWrites);
    return new Caller(channel);
  }

  double getBufferedBytes() {
    return metrics.getGauges().get(new MetricId("gateway_buffered_bytes", List.of())).getAsDouble();
  }
}
