package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.CredentialDigest;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.transport.AccessPolicy;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a host gateway's callers use the value that a rotation has replaced, while the cluster still
 * accepts it. A node revokes a value only by restarting, so each reply on a connection that has
 * presented the value confirms it. Confined to its own event loop, except its non-private methods.
 */
final class PreviousCredential implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreviousCredential.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);

  /** Covers a restart of the only seed. */
  private static final long CONFIRMATION_EXPIRY_NANOS = Duration.ofSeconds(10).toNanos();

  /** Leaves time for a new connection before the last confirmation expires. */
  private static final long PING_TIMEOUT_NANOS = CONFIRMATION_EXPIRY_NANOS / 2;

  private final NettyRuntime runtime;
  private final CredentialDigest digest;
  private final List<Member> seeds;
  private final Set<Permission> permissions = new CopyOnWriteArraySet<>();
  private final Map<Member, SeedLink> linksBySeed = new HashMap<>();
  private final CompletableFuture<Boolean> firstResult = new CompletableFuture<>();
  private long expiresAtNanos;
  private boolean revoked;

  /** The credential of {@code transport} is the previous value. */
  PreviousCredential(String clientId, TransportSettings transport, List<Member> seeds) {
    this.runtime = new NettyRuntime(clientId, transport);
    this.digest = CredentialDigest.computeDigest(transport.credential());
    this.seeds = seeds;
  }

  /** Starts the checks, and waits until a seed has answered or a handshake has timed out. */
  void start() {
    runtime.execute(
        () -> {
          expiresAtNanos = runtime.readNanos();
          handleTick();
          runtime.scheduleRepeating(TICK_INTERVAL.toNanos(), this::handleTick);
        });
    firstResult
        .completeOnTimeout(false, Connection.HANDSHAKE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  AccessPolicy addGrant(AccessPolicy policy) {
    return policy.withRevocableGrant(digest, permissions);
  }

  @Override
  public void close() {
    runtime.close();
  }

  private void handleTick() {
    if (runtime.readNanos() - expiresAtNanos >= 0) {
      permissions.clear();
    }
    if (!revoked) {
      seeds.forEach(seed -> linksBySeed.computeIfAbsent(seed, SeedLink::new).checkSeed());
    }
  }

  /** A connection with at most one request in progress: its handshake, or a ping. */
  private final class SeedLink implements ConnectionHandler {
    private final Member seed;
    private final Connection seedConnection;
    private long requestedAtNanos = runtime.readNanos();
    private long lastPingId;
    private boolean replyPending = true;

    SeedLink(Member seed) {
      this.seed = seed;
      seedConnection = runtime.connect(seed, this);
    }

    void checkSeed() {
      if (!replyPending) {
        replyPending = true;
        requestedAtNanos = runtime.readNanos();
        seedConnection.send(new ControlMessage.Ping(++lastPingId));
      } else if (lastPingId > 0 && runtime.readNanos() - requestedAtNanos > PING_TIMEOUT_NANOS) {
        seedConnection.close();
      }
    }

    /** The expiry counts from the request, since a reply can have been delayed for any time. */
    private void recordReply() {
      replyPending = false;
      long confirmedUntilNanos = requestedAtNanos + CONFIRMATION_EXPIRY_NANOS;
      if (confirmedUntilNanos - expiresAtNanos > 0) {
        expiresAtNanos = confirmedUntilNanos;
      }
      if (!revoked && expiresAtNanos - runtime.readNanos() > 0) {
        // The cluster decides whether the gateway's own credential may commit.
        permissions.addAll(List.of(Permission.READ, Permission.COMMIT));
        firstResult.complete(true);
      }
    }

    @Override
    public void onOpen(Connection connection) {
      recordReply();
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (lastPingId > 0 && message.callId() == lastPingId) {
        recordReply();
      }
    }

    @Override
    public void onClose(Connection connection) {
      linksBySeed.remove(seed);
      RequestError error = runtime.getLastHandshakeError();
      if (!revoked && error != null && error.code() == ErrorCode.PERMISSION_DENIED) {
        revoked = true;
        permissions.clear();
        LOGGER.info("A seed refuses the credential's previous value, so the ports refuse it too");
        firstResult.complete(false);
        linksBySeed.values().forEach(link -> link.seedConnection.close());
      }
    }
  }
}
