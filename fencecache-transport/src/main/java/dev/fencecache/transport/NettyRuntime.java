package dev.fencecache.transport;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.BlockingConnection;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link NodeContext}: one Netty event loop on a daemon thread, with real sockets
 * and clocks.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures reach the pipeline's handlers.
public final class NettyRuntime implements ServerContext, Clock, AutoCloseable {
  static {
    NettyDefaults.applyDefaults();
  }

  final TransportSettings settings;
  final ErrorReporter errors;
  final ConnectionQuota quota;
  final ChannelOpener opener;
  private final String nodeId;
  private final Metrics metrics;

  final int loopIndex;
  final ConnectionSet connections;
  final ReusingAllocator allocator = new ReusingAllocator();
  final BacklogMonitor backlogMonitor = new BacklogMonitor(this::executeAfterIteration);
  private final MeasuredEventLoop eventLoop;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  // One handshake at a time, on a thread that exists only meanwhile.
  private final ExecutorService blockingOpener =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("fencecache-connect", true),
          new ThreadPoolExecutor.DiscardPolicy());
  private final AtomicInteger adoptedCount = new AtomicInteger();
  private volatile List<NettyRuntime> workers = List.of();
  private volatile @Nullable RequestError lastHandshakeError;
  private volatile InjectedFaults faults = InjectedFaults.NONE;
  private volatile Function<Member, @Nullable String> connectionGuard = member -> null;

  public NettyRuntime(String nodeId, TransportSettings settings) {
    this(nodeId, settings, new Metrics());
  }

  /** Creates a runtime that shares {@code metrics} with the process's other runtimes. */
  public NettyRuntime(String nodeId, TransportSettings settings, Metrics metrics) {
    this(nodeId, settings, metrics, InetAddress::getByName);
  }

  NettyRuntime(
      String nodeId, TransportSettings settings, Metrics metrics, NameResolver.Lookup lookup) {
    this(
        Handshake.checkPeerId(nodeId),
        settings,
        metrics,
        new ChannelOpener(new NameResolver(lookup), new ErrorReporter(metrics)),
        0);
  }

  private NettyRuntime(
      String nodeId,
      TransportSettings settings,
      Metrics metrics,
      ChannelOpener opener,
      int loopIndex) {
    this.nodeId = nodeId;
    this.settings = settings;
    this.metrics = metrics;
    this.opener = opener;
    this.loopIndex = loopIndex;
    errors = new ErrorReporter(metrics);
    quota = opener.getQuota();
    eventLoop = Sockets.createEventLoop("fencecache-loop");
    connections = new ConnectionSet(this, settings.maxBufferedBytes());
  }

  /**
   * Runs {@code factory} on a new thread, so that Netty leaves no thread-local on the calling one.
   */
  public static <T> T callOnNewThread(Supplier<T> factory) {
    return NettyDefaults.callOnNewThread(factory);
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
    List<NettyRuntime> loops = createLoops(loopCount);
    loops.forEach(loop -> loop.execute(() -> loop.connections.divideBufferLimit(loopCount)));
    return new EventLoopPool(loops);
  }

  /** Like {@link #createPool}, but returns the event loops themselves, with this one first. */
  public List<NettyRuntime> createLoops(int loopCount) {
    var loops = new ArrayList<>(List.of(this));
    while (loops.size() < loopCount) {
      loops.add(new NettyRuntime(nodeId, settings, metrics, opener, loops.size()));
    }
    workers = List.copyOf(loops.subList(1, loopCount));
    setFaults(faults);
    return loops;
  }

  @Override
  public InetSocketAddress listen(InetSocketAddress address, ConnectionHandler handler) {
    return bindListener(address, channel -> adoptChannel(channel, handler));
  }

  InetSocketAddress bindListener(InetSocketAddress address, Consumer<Channel> adopter) {
    settings.accessPolicy().checkListenAddress(address);
    metrics.registerGauge("connected_clients", this::countClients);
    return (InetSocketAddress) opener.bindListener(address, adopter).localAddress();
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
    opener.acceptChannel(
        accepted,
        settings.tls(),
        eventLoop,
        channel ->
            new NettyConnection(
                    this, /* accepted= */ true, String.valueOf(channel.remoteAddress()), handler)
                .attachChannel(channel));
  }

  /**
   * Binds a TCP or Unix socket listener of any protocol. {@code initializer} runs on this event
   * loop, after the TLS handshake if there is one. Blocks, so call it off the event loop.
   */
  public Channel bindServer(
      SocketAddress address, @Nullable TlsContexts tls, Consumer<Channel> initializer) {

    Consumer<Channel> admission =
        channel -> {
          String limit = quota.admitCaller(channel);
          if (limit == null) {
            Sockets.enableKeepalive(channel);
            initializer.accept(channel);
          } else {
            errors.reportDroppedConnection("connection_limit", channel.remoteAddress(), limit);
            channel.close();
          }
        };
    return opener.bindListener(
        address, channel -> opener.acceptChannel(channel, tls, eventLoop, admission));
  }

  /**
   * Returns whether the file descriptor limit admits another client. Otherwise {@link #bindServer}
   * closes the next channel without running its initializer. Thread-safe.
   */
  public boolean hasClientDescriptor() {
    return quota.hasClientDescriptor();
  }

  @Override
  public Connection connect(Member member, ConnectionHandler handler) {
    var connection = new NettyConnection(this, /* accepted= */ false, member.id(), handler);
    String refusal = connectionGuard.apply(member);
    if (refusal == null) {
      connection.awaitChannel(opener.connectChannel(member, settings.tls(), eventLoop));
    } else {
      setLastHandshakeError(RequestError.of(ErrorCode.UNAVAILABLE, refusal));
      execute(() -> connection.abort("forbidden_peer", refusal));
    }
    return connection;
  }

  /** Starts to open a connection for threads other than the event loop. The caller closes it. */
  public BlockingConnection connectBlocking(Member member) {
    var connection = new BlockingSocketConnection(this, member);
    if (connectionGuard.apply(member) == null) {
      blockingOpener.execute(connection::open);
    } else {
      connection.close();
    }
    return connection;
  }

  /**
   * Makes {@link #connect} fail, without opening a socket, for each member for which {@code guard}
   * returns a reason. Thread-safe.
   */
  public void setConnectionGuard(Function<Member, @Nullable String> guard) {
    connectionGuard = guard;
  }

  @Override
  public <T> T call(Supplier<T> supplier) {
    return eventLoop.inEventLoop()
        ? supplier.get()
        : eventLoop.submit(supplier::get).syncUninterruptibly().getNow();
  }

  /** Replaces the injected faults. Thread-safe. */
  public void setFaults(InjectedFaults faults) {
    this.faults = faults;
    execute(() -> connections.listConnections().forEach(NettyConnection::requestFlush));
    workers.forEach(worker -> worker.setFaults(faults));
  }

  /**
   * Returns why an outbound connection was last refused or failed its TLS handshake, for error
   * messages. Thread-safe.
   */
  public @Nullable RequestError getLastHandshakeError() {
    return lastHandshakeError;
  }

  void setLastHandshakeError(RequestError error) {
    lastHandshakeError = error;
  }

  void executeAfterIteration(Runnable task) {
    if (!eventLoop.isShutdown()) {
      eventLoop.executeAfterEventLoopIteration(task);
    }
  }

  /**
   * Returns the elapsed time that the event loop has spent on I/O and tasks since the previous
   * call, including its waits for a CPU. The first call starts the measurement. Thread-safe.
   */
  public long takeBusyNanos() {
    return eventLoop.takeBusyNanos();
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
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> future =
        eventLoop.schedule(() -> runTimerTask(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  private void runTimerTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      errors.reportInternalError(e);
    }
  }

  /** Flushes and closes all connections and stops the event loop. Thread-safe and idempotent. */
  @Override
  public void close() {
    // No channel may move to a loop that has stopped.
    opener.close().awaitUninterruptibly(5, TimeUnit.SECONDS);
    blockingOpener.shutdownNow();
    workers.forEach(NettyRuntime::close);
    execute(
        () -> {
          eventLoop.shutdownGracefully(0, 2, TimeUnit.SECONDS);
          connections.listConnections().forEach(NettyConnection::close);
          allocator.releaseBuffers();
        });
    if (!eventLoop.inEventLoop()) {
      eventLoop.terminationFuture().awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }
}
