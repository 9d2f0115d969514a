package dev.fencecache.client;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.ClientSettings;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.InvalidTokenException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A connection to a fencecache cluster, whose reads are at most five seconds stale. Use one client
 * per process: it is thread-safe, and is itself the default {@link Session}.
 *
 * <pre>{@code
 * try (var client = FenceCacheClient.builder().seeds("cache-1:7400", "cache-2:7400").build()) {
 *   client.commitValue("product:42", bytes);
 *   ReadResult page = client.get("product:42");
 * }
 * }</pre>
 */
public final class FenceCacheClient extends Session implements AutoCloseable {
  /** The default of {@link Builder#warmUpTimeout}. */
  public static final Duration DEFAULT_WARM_UP_TIMEOUT = Duration.ofSeconds(3);

  private static final long CONNECT_POLL_MILLIS = 50;

  static {
    ClientInternals.setAccessor(new ClientAccessor());
  }

  final NodeContext context;
  private final @Nullable NettyRuntime ownedRuntime;
  private final Consumer<Session> historyChangeListener;
  private volatile @Nullable Supplier<Session> sessionSelector;
  private volatile @Nullable Thread warmUpThread;

  private FenceCacheClient(
      ClientEngine engine,
      NodeContext context,
      Duration timeout,
      @Nullable NettyRuntime ownedRuntime,
      Consumer<Session> historyChangeListener) {
    super(
        engine,
        new EventLoopGuard(context, engine, timeout),
        engine.openSession(),
        historyChangeListener);
    this.historyChangeListener = historyChangeListener;
    this.context = context;
    this.ownedRuntime = ownedRuntime;
  }

  /** Returns a builder, which needs at least {@link Builder#seeds(String...)}. */
  public static Builder builder() {
    return new Builder();
  }

  /**
   * Opens a session, without I/O. It sees every write committed before this client was built; for
   * later writes of other sessions, this client's included, it has only the five-second bound.
   */
  public Session openSession() {
    return new Session(engine, guard, engine.openSession(), historyChangeListener);
  }

  /**
   * Continues the session that exported {@code token}, without I/O. The token may come from an
   * untrusted source. If it is forged, the session's calls throw {@link InvalidTokenException}; if
   * it is from an earlier history of the database, they throw {@link HistoryChangedException}.
   *
   * @param token from {@link Session#exportToken}, or null or empty to open a new session
   * @throws InvalidTokenException if the token is malformed
   */
  public Session resumeSession(@Nullable String token) {
    return token == null || token.isEmpty()
        ? openSession()
        : new Session(engine, guard, engine.resumeSession(token), historyChangeListener);
  }

  /** Returns the counts of all sessions of this client. */
  public ClientStatistics getStatistics() {
    ClientCounters counters = engine.getCounters();
    return new ClientStatistics(
        counters.nearCacheHits.getCount(),
        counters.cacheHits.getCount(),
        counters.databaseReads.getCount(),
        counters.failedReads.getCount(),
        counters.bypassReads.getCount(),
        counters.commits.getCount(),
        counters.failedCommits.getCount());
  }

  /**
   * Replaces the default session, for a framework that keeps a session for each user. Each call of
   * this object then runs in the session that {@code selector} returns on the calling thread.
   *
   * @param selector returns a session that this client has opened or resumed, without blocking
   */
  public void setSessionSelector(Supplier<Session> selector) {
    sessionSelector = selector;
  }

  @Override
  Session selectSession() {
    Supplier<Session> selector = sessionSelector;
    if (selector == null) {
      return this;
    }
    Session session = selector.get();
    if (!session.engine.equals(engine)) {
      throw new IllegalStateException("the session selector returned a session of another client");
    }
    return session;
  }

  Metrics getMetrics() {
    return context.getMetrics();
  }

  ClientEngine getEngine() {
    return engine;
  }

  /** Fails the calls in progress and closes the connections. Idempotent. */
  @Override
  public void close() {
    Thread warmUp = warmUpThread;
    if (warmUp != null) {
      warmUp.interrupt();
    }
    engine.close();
    if (ownedRuntime != null) {
      ownedRuntime.close();
    }
  }

  private void awaitFirstProbe(Duration timeout, List<Member> seeds) throws InterruptedException {
    guard.checkBlockingAllowed();
    var probed = new CountDownLatch(1);
    engine.probe(
        new ResultCallback<>() {
          @Override
          public void onResult(LogPosition result) {
            probed.countDown();
          }

          @Override
          public void onFailure(FenceCacheException error) {
            boolean closed = error instanceof UnavailableException;
            if (!closed) {
              engine.probe(this);
            }
          }
        });
    long startedAtNanos = System.nanoTime();
    while (!probed.await(CONNECT_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
      RequestError refusal =
          context instanceof NettyRuntime runtime ? runtime.getLastHandshakeError() : null;
      if (refusal != null && refusal.code() == ErrorCode.PERMISSION_DENIED) {
        throw new RequestRejectedException(refusal.code(), refusal.detail());
      }
      if (System.nanoTime() - startedAtNanos > timeout.toNanos()) {
        throw new UnavailableException(
            engine.appendRefusalReason(
                "no cluster answered within connect_timeout_ms=%d at seeds=%s%s"
                    .formatted(
                        timeout.toMillis(),
                        seeds.stream().map(seed -> seed.host() + ":" + seed.port()).toList(),
                        refusal == null ? "" : ": " + refusal.detail())));
      }
    }
  }

  /** Configures a client. An invalid argument causes an {@link IllegalArgumentException}. */
  public static final class Builder {
    private static final String ZONE_VARIABLE = "FENCECACHE_ZONE";

    private static final Pattern ADDRESS =
        Pattern.compile("(?:\\[(?<ipv6>[^]]+)]|(?<host>[^:\\s/]+)):(?<port>\\d{1,5})");

    private static final Pattern LOOPBACK_HOST =
        Pattern.compile("(?i)localhost|127(\\.\\d{1,3}){3}|::1|(0:){7}1");

    private List<Member> seeds = List.of();
    private ClientSettings settings = ClientSettings.DEFAULTS;
    private TransportSettings transport = TransportSettings.createDefault();
    private boolean transportSet;
    private boolean zoneSet;
    private Duration connectTimeout = Duration.ofSeconds(10);
    private @Nullable Duration warmUpTimeout;
    private @Nullable String clientId;
    private @Nullable NodeContext runtime;
    private Consumer<Session> historyChangeListener = session -> {};

    private Builder() {}

    /**
     * Sets the {@code host:port} addresses of some cache nodes, relays or origins. The client
     * learns the other members from the first that answers.
     */
    public Builder seeds(String... addresses) {
      return seeds(Arrays.asList(addresses));
    }

    /** Like {@link #seeds(String...)}. */
    public Builder seeds(Collection<String> addresses) {
      seeds = addresses.stream().map(Builder::parseSeed).toList();
      return this;
    }

    /** Uses the members of {@code membership} as seeds. */
    Builder seeds(Membership membership) {
      seeds = membership.members();
      return this;
    }

    List<Member> getSeeds() {
      return seeds;
    }

    /** Sets how long a read or commit may take. The default is 3 s, which covers a failover. */
    public Builder timeout(Duration timeout) {
      settings = settings.withTimeout(timeout);
      return this;
    }

    /**
     * Sets how long {@link #build} waits for the cluster. The default is 10 s. With {@link
     * Duration#ZERO} it returns at once, and each call waits within its own timeout.
     */
    public Builder connectTimeout(Duration connectTimeout) {
      if (!connectTimeout.isZero()) {
        ClientSettings.checkTimeout(connectTimeout);
      }
      this.connectTimeout = connectTimeout;
      return this;
    }

    /**
     * Sets how long {@link #build} may prepare the connected client for full traffic, by opening
     * its connections and reading the keys that other clients read most. It uses all of this time
     * only in a cluster that is serving reads, and never fails for it. A slow JVM continues in the
     * background for up to 10 s, until the application starts to read. The default is 3 s, or none
     * with a {@link #connectTimeout} of zero. A short-lived program should pass {@link
     * Duration#ZERO}.
     */
    public Builder warmUpTimeout(Duration warmUpTimeout) {
      if (!warmUpTimeout.isZero()) {
        ClientSettings.checkTimeout(warmUpTimeout);
      }
      this.warmUpTimeout = warmUpTimeout;
      return this;
    }

    /**
     * Sets the least time after which an unanswered read also goes to a second node; the client
     * raises it to suit the network. The default of 3 ms suits a latency goal of 10 ms.
     */
    public Builder minHedgeDelay(Duration minHedgeDelay) {
      settings = settings.withMinHedgeDelay(minHedgeDelay);
      return this;
    }

    /**
     * Sets how many keys may be read from other processes at a time, 65,536 by default. A read that
     * would exceed {@code maxCount} fails at once with {@link OverloadedException}, unless it is
     * the only one. In an overload, an accepted read takes about {@code maxCount} divided by the
     * keys that the client can fetch per second, so a low value prefers refusals to late answers.
     */
    public Builder maxPendingReadCount(int maxCount) {
      settings =
          settings.withLimits(
              maxCount, settings.maxPendingCommitBytes(), settings.maxSessionKeyCount());
      return this;
    }

    /**
     * Sets the heap for answers kept in this process, 32 MiB by default and 0 for none. They obey
     * the same promises, and are returned on the caller's thread. With them, another client's write
     * typically becomes visible within 200 ms instead of at once.
     */
    public Builder nearCacheBytes(long maxBytes) {
      settings = settings.withNearCache(settings.nearCache().withMaxBytes(maxBytes));
      return this;
    }

    /**
     * Sets this process's zone, as the cluster's configuration spells it. The client then reads
     * from that zone's nodes while they are healthy. The default is the environment variable {@code
     * FENCECACHE_ZONE}.
     *
     * @param zone null or empty for none
     */
    public Builder zone(@Nullable String zone) {
      settings =
          settings.withLocation(
              zone == null || zone.isEmpty() ? Location.UNKNOWN : Location.ofZone(zone));
      zoneSet = true;
      return this;
    }

    /** Sets the name by which nodes know this client. The default is a random one. */
    public Builder clientId(String clientId) {
      this.clientId = clientId;
      return this;
    }

    /**
     * Sets the cluster's credential for reading, or the one for reading and committing. Unless all
     * nodes are on loopback, call {@link #transport} first, to choose between TLS and plaintext.
     */
    public Builder credential(String credential) {
      transport = transport.withCredential(credential);
      return this;
    }

    /** Replaces the credential, TLS settings and buffer limits together. */
    public Builder transport(TransportSettings transport) {
      this.transport = transport;
      transportSet = true;
      return this;
    }

    /**
     * Sets a listener that receives a session before each of its calls fails with {@link
     * HistoryChangedException}. It runs on the event loop, so it must not block. An application
     * that keeps no versions can pass {@code Session::acknowledgeHistoryChange}: the call still
     * fails, and the session continues. By default, a session fails until its user acknowledges.
     */
    public Builder historyChangeListener(Consumer<Session> listener) {
      historyChangeListener = Objects.requireNonNull(listener, "listener");
      return this;
    }

    Builder runtime(NodeContext runtime) {
      this.runtime = runtime;
      return this;
    }

    /**
     * Connects and returns the client.
     *
     * @throws UnavailableException if the cluster does not answer within the connect timeout
     * @throws RequestRejectedException if the cluster refuses the credential
     */
    public FenceCacheClient build() {
      if (seeds.isEmpty()) {
        throw new IllegalArgumentException("seeds must have at least one host:port address");
      }
      if (!zoneSet) {
        zone(System.getenv(ZONE_VARIABLE));
      }
      // Both the runtime and the engine initialize Netty's classes.
      FenceCacheClient client =
          runtime == null ? NettyRuntime.callOnNewThread(this::startClient) : startClient();
      try {
        if (!connectTimeout.isZero()) {
          client.awaitFirstProbe(connectTimeout, seeds);
        }
        // A misspelled zone fails no read, and would show only as traffic between zones.
        String zoneWarning = client.engine.getZoneWarning();
        if (zoneWarning != null) {
          LoggerFactory.getLogger(FenceCacheClient.class).warn("{}", zoneWarning);
        }
        Duration warmUp =
            Objects.requireNonNullElse(
                warmUpTimeout, connectTimeout.isZero() ? Duration.ZERO : DEFAULT_WARM_UP_TIMEOUT);
        if (!warmUp.isZero()) {
          Thread thread = new ClientWarmUp(client, warmUp).start();
          client.warmUpThread = thread;
          TimeUnit.NANOSECONDS.timedJoin(thread, warmUp.toNanos());
        }
      } catch (InterruptedException e) {
        // The client goes on connecting, as it does without a connect timeout.
        Thread.currentThread().interrupt();
      } catch (RuntimeException e) {
        client.close();
        e.fillInStackTrace();
        throw e;
      }
      return client;
    }

    private FenceCacheClient startClient() {
      NettyRuntime ownedRuntime = null;
      NodeContext context = runtime;
      if (context == null) {
        boolean isLoopbackOnly = !transportSet && !transport.credential().isEmpty();
        if (isLoopbackOnly) {
          seeds.forEach(Builder::checkLoopbackSeed);
        }
        String id = clientId == null ? "client-" + UUID.randomUUID() : clientId;
        ownedRuntime = new NettyRuntime(id, transport);
        if (isLoopbackOnly) {
          ownedRuntime.setConnectionGuard(member -> describeExposure("member", member));
        }
        context = ownedRuntime;
      }
      var client =
          new FenceCacheClient(
              new ClientEngine(context, seeds, settings),
              context,
              settings.timeout(),
              ownedRuntime,
              historyChangeListener);
      if (context instanceof NettyRuntime sockets) {
        client.engine.allowDirectReads(sockets::connectBlocking);
      }
      client.engine.start();
      return client;
    }

    private static void checkLoopbackSeed(Member seed) {
      String exposure = describeExposure("seed", seed);
      if (exposure != null) {
        throw new IllegalArgumentException(exposure);
      }
    }

    /** Returns null if {@code member} is on loopback. */
    private static @Nullable String describeExposure(String label, Member member) {
      return LOOPBACK_HOST.matcher(member.host()).matches()
          ? null
          : "the credential would be sent unencrypted to "
              + label
              + "="
              + member.host()
              + ":"
              + member.port()
              + "; call transport() before credential(), with TLS settings or, for a cluster"
              + " without TLS, TransportSettings.createDefault(). In Spring Boot, set"
              + " fencecache.ca-file or fencecache.plaintext=true";
    }

    private static Member parseSeed(String address) {
      Matcher matcher = ADDRESS.matcher(address.strip());
      if (!matcher.matches()) {
        throw new IllegalArgumentException("seed=" + address + " must have the form host:port");
      }
      int port = Integer.parseInt(matcher.group("port"));
      Limits.checkRange("seed_port", port, 1, 65_535);
      String host = matcher.group("host") == null ? matcher.group("ipv6") : matcher.group("host");
      return new Member(matcher.group(), Role.CACHE, host, port);
    }
  }
}
