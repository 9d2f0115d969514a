package dev.fencecache.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.connection.ConnectionRegistry;
import dev.fencecache.gateway.http.HttpConnection;
import dev.fencecache.gateway.resp.RedisWriteMode;
import dev.fencecache.gateway.resp.RespConnection;
import dev.fencecache.transport.NettyRuntime;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.net.InetSocketAddress;

/**
 * RESP and HTTP listeners in front of a client. They share the client's event loop, so a near-cache
 * hit involves one thread.
 */
public final class Gateway {
  private static final int STALL_CHECKS_PER_TIMEOUT = 10;

  private final NettyRuntime runtime;
  private final GatewaySettings settings;
  private final ConnectionRegistry registry;
  private final Channel respListener;
  private final Channel httpListener;

  /**
   * Starts to listen. Blocks, so call it off the event loop. Closing the runtime stops the gateway.
   */
  public Gateway(NettyRuntime runtime, ClusterClient client, GatewaySettings settings) {
    this.runtime = runtime;
    this.settings = settings;
    registry =
        new ConnectionRegistry(
            client, settings.accessPolicy(), settings.limits(), runtime.getMetrics());
    respListener =
        runtime.bindServer(settings.respAddress(), settings.tls(), this::acceptRespChannel);
    httpListener =
        runtime.bindServer(settings.httpAddress(), settings.tls(), this::acceptHttpChannel);
    runtime.execute(
        () ->
            runtime.scheduleRepeating(
                settings.limits().stallTimeout().toNanos() / STALL_CHECKS_PER_TIMEOUT,
                () -> registry.closeStalledConnections(runtime.readNanos())));
  }

  public InetSocketAddress getRespAddress() {
    return (InetSocketAddress) respListener.localAddress();
  }

  public InetSocketAddress getHttpAddress() {
    return (InetSocketAddress) httpListener.localAddress();
  }

  /**
   * Stops accepting connections and requests, and runs {@code listener} once those already accepted
   * are answered. Call it on the event loop.
   */
  public void drain(Runnable listener) {
    var _ = respListener.close();
    var _ = httpListener.close();
    registry.drain(listener);
  }

  private void acceptRespChannel(Channel channel) {
    if (tryAccept(channel, "-OVERLOADED %s\r\n")) {
      RespConnection.initializeChannel(registry, channel, settings.redisWriteMode());
    }
  }

  private void acceptHttpChannel(Channel channel) {
    String refusalFormat =
        """
        HTTP/1.1 503 Service Unavailable\r
        Retry-After: 1\r
        Connection: close\r
        \r
        {"error":"OVERLOADED","message":"%s"}
        """;
    if (tryAccept(channel, refusalFormat)) {
      HttpConnection.initializeChannel(
          registry, channel, settings.redisWriteMode() == RedisWriteMode.COMMIT);
    }
  }

  /** Returns true, or closes the channel. At the connection limit, it first sends the refusal. */
  private boolean tryAccept(Channel channel, String refusalFormat) {
    if (registry.isDraining()) {
      // Its caller reconnects, as those of idle connections do. An error would fail its request.
      var _ = channel.close();
      return false;
    }
    // One descriptor stays free, so that the next connection also reaches this method.
    boolean atDescriptorLimit = !runtime.hasClientDescriptor();
    if (!registry.tryAccept(atDescriptorLimit)) {
      String reason =
          atDescriptorLimit
              ? "the gateway's file descriptor limit (ulimit -n) allows connection_count="
                  + registry.getConnectionCount()
              : "the gateway is at max_connection_count=" + settings.limits().maxConnectionCount();
      channel
          .writeAndFlush(Unpooled.copiedBuffer(refusalFormat.formatted(reason), UTF_8))
          .addListener(ChannelFutureListener.CLOSE);
      return false;
    }
    return true;
  }
}
