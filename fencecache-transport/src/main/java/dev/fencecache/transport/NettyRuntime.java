package dev.fencecache.transport;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link NodeContext}: one Netty event loop on a daemon thread, with real sockets
 * and clocks.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures reach the pipeline's handlers.
public final class NettyRuntime implements ServerContext, Clock, AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 1500;

  private final String nodeId;
  private final TransportSettings settings;
  private final Metrics metrics;
  private final PacedEventLoop eventLoop;
  private final ConnectionSet connections;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  // Name resolution and file operations stay off the event loop.
  private final ExecutorService blockingExecutor =
      Executors.newFixedThreadPool(2, new DefaultThreadFactory("fencecache-blocking", true));
  private final AtomicInteger adoptedCount = new AtomicInteger();
  private volatile List<NettyRuntime> workers = List.of();
  private volatile boolean domainSocketsEnabled;
  private volatile InjectedFaults faults = InjectedFaults.NONE;

  public NettyRuntime(String nodeId, TransportSettings settings) {
    this(nodeId, settings, new Metrics());
  }

  /** Creates a runtime that shares {@code metrics} with the process's other runtimes. */
  public NettyRuntime(String nodeId, TransportSettings settings, Metrics metrics) {
    this(nodeId, settings, metrics, 0);
  }

  private NettyRuntime(String nodeId, TransportSettings settings, Metrics metrics, int loopIndex) {
    Handshake.checkPeerId(nodeId);
    this.nodeId = nodeId;
    this.settings = settings;
    this.metrics = metrics;
    eventLoop = new PacedEventLoop();
    connections = new ConnectionSet(eventLoop, loopIndex, settings, metrics, blockingExecutor);
    eventLoop.setFlushTask(connections::flushConnections);
  }

  /**
   * Returns a context that spreads one state machine's connections over {@code loopCount} event
   * loops: this one, and new ones that share its faults and limits and close with it. Call it once,
   * off the event loop.
   */
  public ServerContext createPool(int loopCount) {
    if (loopCount == 1) {
      return this;
    }
    var loops = new ArrayList<>(List.of(this));
    while (loops.size() < loopCount) {
      loops.add(new NettyRuntime(nodeId, settings, metrics, loops.size()));
    }
    loops.forEach(loop -> loop.execute(() -> loop.connections.divideBufferLimit(loopCount)));
    workers = List.copyOf(loops.subList(1, loopCount));
    setFaults(faults);
    return new EventLoopPool(loops);
  }

  @Override
  public InetSocketAddress listen(InetSocketAddress address, ConnectionHandler handler) {
    return bindListeners(address, channel -> adoptChannel(channel, handler));
  }

  /** Passes each accepted channel within the connection limit to {@code adopter}. */
  InetSocketAddress bindListeners(InetSocketAddress address, Consumer<Channel> adopter) {
    settings.accessPolicy().checkListenAddress(address);
    metrics.registerGauge("connected_clients", this::countClients);
    Consumer<Channel> acceptor =
        channel -> {
          if (countClients() < settings.maxConnectionCount()) {
            adopter.accept(channel);
          } else {
            connections.reportDroppedConnection(
                "connection_limit",
                String.valueOf(channel.remoteAddress()),
                "max_connection_count=" + settings.maxConnectionCount() + " is reached");
            channel.unsafe().closeForcibly();
          }
        };
    var boundAddress =
        (InetSocketAddress) Listener.bind(eventLoop, address, acceptor).localAddress();
    SocketAddress domainAddress = Sockets.findDomainAddress(boundAddress);
    if (domainAddress != null) {
      Listener.bind(eventLoop, domainAddress, acceptor);
    }
    return boundAddress;
  }

  private int countClients() {
    return getAdoptedCount() + workers.stream().mapToInt(NettyRuntime::getAdoptedCount).sum();
  }

  /** Returns how many accepted channels this event loop serves. Thread-safe. */
  int getAdoptedCount() {
    return adoptedCount.get();
  }

  /** Serves an accepted channel on this event loop. Thread-safe. */
  void adoptChannel(Channel accepted, ConnectionHandler handler) {
    adoptedCount.incrementAndGet();
    accepted.closeFuture().addListener(closed -> adoptedCount.decrementAndGet());
    registerChannel(
        accepted,
        channel -> {
          if (settings.tls() != null) {
            channel.pipeline().addLast(settings.tls().createServerHandler(channel.alloc()));
          }
          String peer = String.valueOf(channel.remoteAddress());
          channel
              .pipeline()
              .addLast(
                  new NettyConnection(
                          this, settings, connections, /* accepted= */ true, peer, handler)
                      .getChannelHandler());
        });
  }

  /** Binds a listener of any protocol to this event loop. Blocks, so call it off the event loop. */
  public Channel bindServer(InetSocketAddress address, Consumer<Channel> initializer) {
    return Listener.bind(eventLoop, address, channel -> registerChannel(channel, initializer));
  }

  private void registerChannel(Channel channel, Consumer<Channel> initializer) {
    channel.pipeline().addLast(createInitializer(initializer));
    eventLoop.register(channel);
  }

  @Override
  public Connection connect(Member member, ConnectionHandler handler) {
    var connection =
        new NettyConnection(
            this, settings, connections, /* accepted= */ false, member.id(), handler);
    if (eventLoop.isShuttingDown()) {
      return connection;
    }
    CompletableFuture.supplyAsync(
            () -> new InetSocketAddress(member.host(), member.port()), blockingExecutor)
        .thenAcceptAsync(address -> openChannel(member, address, connection), this::execute)
        .exceptionally(
            failure -> {
              execute(connection::close);
              return null;
            });
    return connection;
  }

  private void openChannel(Member member, InetSocketAddress address, NettyConnection connection) {
    if (address.isUnresolved() || connection.isClosed()) {
      connection.close();
      return;
    }
    SocketAddress domainAddress = domainSocketsEnabled ? Sockets.findDomainAddress(address) : null;
    SocketAddress target = domainAddress != null ? domainAddress : address;
    Runnable closeTask = connection::close;
    new Bootstrap()
        .group(eventLoop)
        .channelFactory((ChannelFactory<Channel>) () -> Sockets.createChannel(target))
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            createInitializer(
                channel -> {
                  if (settings.tls() != null) {
                    channel
                        .pipeline()
                        .addLast(
                            settings
                                .tls()
                                .createClientHandler(
                                    channel.alloc(), member.host(), member.port()));
                  }
                  channel.pipeline().addLast(connection.getChannelHandler());
                }))
        .connect(target)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                execute(closeTask);
              }
            });
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }

  @Override
  public <T> T call(Supplier<T> supplier) {
    return eventLoop.inEventLoop()
        ? supplier.get()
        : eventLoop.submit(supplier::get).syncUninterruptibly().getNow();
  }

  /**
   * Makes the event loop poll its sockets once per {@code interval} while that collects {@code
   * minEventsPerPoll} on average. That saves up to a fifth of its CPU and most scheduling delays,
   * but adds up to {@code interval} to each message, so it is off by default. Turn it on where
   * processes far outnumber processors; see journal/one-machine.md. Thread-safe.
   */
  public void enablePacing(Duration interval, double minEventsPerPoll) {
    execute(connections.getSlicePolicy()::disableSlicing);
    execute(() -> eventLoop.enablePacing(interval, minEventsPerPoll));
  }

  /**
   * Makes later connections to loopback addresses use Unix domain sockets, which cost the kernel
   * less than TCP (journal/wake-up-cost.md). It is off by default because a loopback port can be a
   * tunnel or a proxy. Turn it on where the nodes are known to run on this host. Thread-safe.
   */
  public void enableDomainSockets() {
    domainSocketsEnabled = true;
  }

  /** Replaces the injected faults. Thread-safe. */
  public void setFaults(InjectedFaults faults) {
    this.faults = faults;
    execute(connections::requestFlushOfAll);
    workers.forEach(worker -> worker.setFaults(faults));
  }

  /**
   * Returns why an outbound connection was last refused or failed its TLS handshake, for error
   * messages. Thread-safe.
   */
  public @Nullable RequestError getLastHandshakeError() {
    return connections.getLastHandshakeError();
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public String getNodeId() {
    return nodeId;
  }

  @Override
  public Clock getClock() {
    return this;
  }

  @Override
  public long readNanos() {
    return System.nanoTime();
  }

  @Override
  public long readWallMillis() {
    return System.currentTimeMillis() + faults.clockOffsetMillis();
  }

  @Override
  public Metrics getMetrics() {
    return metrics;
  }

  @Override
  public InjectedFaults getFaults() {
    return faults;
  }

  /**
   * Returns a generator seeded by the operating system, so that request and history ids differ
   * between processes.
   */
  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /** Runs {@code task} on the event loop, or discards it after {@link #close}. */
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      if (!eventLoop.isShuttingDown()) {
        throw e;
      }
    }
  }

  @Override
  public boolean tryRunInline(Runnable task) {
    return eventLoop.tryRunInline(task, this::execute);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> future =
        eventLoop.schedule(() -> runTimerTask(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  private void runTimerTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      connections.reportInternalError(e);
    }
  }

  /** Flushes and closes all connections and stops the event loop. Thread-safe and idempotent. */
  @Override
  public void close() {
    workers.forEach(NettyRuntime::close);
    execute(
        () -> {
          eventLoop.shutdownGracefully(0, 2, TimeUnit.SECONDS);
          connections.closeAll();
          blockingExecutor.shutdown();
        });
    if (!eventLoop.inEventLoop()) {
      eventLoop.terminationFuture().awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }
}
