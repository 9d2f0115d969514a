package dev.fencecache.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.connection.ConnectionRegistry;
import dev.fencecache.gateway.connection.ConnectionTotals;
import dev.fencecache.gateway.connection.LoopBalancer;
import dev.fencecache.gateway.http.HttpAuthorizer;
import dev.fencecache.gateway.http.HttpConnection;
import dev.fencecache.gateway.resp.RedisWriteMode;
import dev.fencecache.gateway.resp.RespConnection;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TlsRecordCodec;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * RESP and HTTP listeners in front of a client. Connections open on the client's event loop, and
 * spread to further loops under load. All loops share one near cache and one session.
 */
public final class Gateway {
  private static final int STALL_CHECKS_PER_TIMEOUT = 10;
  private static final int MAX_DEFAULT_THREAD_COUNT = 16;

  private final NettyRuntime runtime;
  private final GatewaySettings settings;
  private final ConnectionTotals totals;
  private final ConnectionRegistry registry;
  private final List<Channel> listeners = new CopyOnWriteArrayList<>();

  /**
   * Creates a gateway without listeners. Blocks, so call it off the event loop. Closing the runtime
   * stops it.
   */
  public Gateway(NettyRuntime runtime, ClusterClient client, GatewaySettings settings) {
    this.runtime = runtime;
    this.settings = settings;
    totals = new ConnectionTotals(settings.limits(), runtime.getMetrics());
    registry = addLoop(runtime, client);
    int loopCount =
        settings.threadCount() > 0
            ? settings.threadCount()
            : Math.min(MAX_DEFAULT_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    if (loopCount > 1) {
      List<NettyRuntime> loops = runtime.createLoops(loopCount);
      for (NettyRuntime loop : loops.subList(1, loopCount)) {
        addLoop(loop, new ForwardingClient(client, runtime, loop));
      }
      var balancer = new LoopBalancer(totals, loops, Math.max(1, settings.threadCount()));
      scheduleRepeating(runtime, LoopBalancer.INTERVAL, balancer::balanceConnections);
    }
  }

  /** Starts to listen, and returns the bound address. Blocks, so call it off the event loop. */
  public SocketAddress openListener(Listener listener) {
    Channel bound =
        runtime.bindServer(
            listener.address(),
            listener.tls(),
            channel -> {
              TlsRecordCodec.replaceSslHandler(channel.pipeline());
              switch (listener.protocol()) {
                case RESP -> acceptRespChannel(channel, listener);
                case HTTP -> acceptHttpChannel(channel, listener);
              }
            });
    listeners.add(bound);
    return bound.localAddress();
  }

  /**
   * Stops accepting connections and requests, and runs {@code listener} once those already accepted
   * are answered. Call it on the event loop.
   */
  public void drain(Runnable listener) {
    for (Channel bound : listeners) {
      var _ = bound.close();
    }
    totals.drain(listener);
  }

  /** See {@link ConnectionTotals#setLastReplyListener}. */
  public void setLastReplyListener(Runnable listener) {
    totals.setLastReplyListener(listener);
  }

  private ConnectionRegistry addLoop(NettyRuntime loop, ClusterClient client) {
    ConnectionRegistry added = totals.createRegistry(client, loop.getEventLoop());
    scheduleRepeating(
        loop,
        settings.limits().stallTimeout().dividedBy(STALL_CHECKS_PER_TIMEOUT),
        () -> added.closeStalledConnections(loop.readNanos()));
    return added;
  }

  private static void scheduleRepeating(NettyRuntime loop, Duration interval, Runnable task) {
    loop.execute(() -> loop.scheduleRepeating(interval.toNanos(), task));
  }

  private void acceptRespChannel(Channel channel, Listener listener) {
    if (tryAccept(channel, "-OVERLOADED %s\r\n")) {
      RespConnection.initializeChannel(
          registry, channel, listener.accessPolicy(), settings.redisWriteMode());
    }
  }

  private void acceptHttpChannel(Channel channel, Listener listener) {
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
          registry,
          channel,
          new HttpAuthorizer(
              listener.accessPolicy(), listener.address() instanceof InetSocketAddress),
          settings.redisWriteMode() == RedisWriteMode.COMMIT);
    }
  }

  /** Returns true, or closes the channel. At the connection limit, it first sends the refusal. */
  private boolean tryAccept(Channel channel, String refusalFormat) {
    if (totals.isDraining()) {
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
                  + totals.getConnectionCount()
              : "the gateway is at max_connection_count=" + settings.limits().maxConnectionCount();
      channel
          .writeAndFlush(Unpooled.copiedBuffer(refusalFormat.formatted(reason), UTF_8))
          .addListener(ChannelFutureListener.CLOSE);
      return false;
    }
    return true;
  }
}
