package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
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
import java.util.HashSet;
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
 * accepts it. A node revokes a value only by restarting, so an open connection that has presented
 * the value shows that it is valid. Confined to its own event loop, except its non-private methods.
 */
final class PreviousCredential implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreviousCredential.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);

  /** Covers a restart of the only seed. */
  private static final Duration MAX_DISCONNECTED_DURATION = Duration.ofSeconds(10);

  private final NettyRuntime runtime;
  private final CredentialDigest digest;
  private final List<Member> seeds;
  private final Set<Permission> permissions = new CopyOnWriteArraySet<>();
  private final Map<Connection, Member> seedsByConnection = new HashMap<>();
  private final Set<Connection> openConnections = new HashSet<>();
  private final CompletableFuture<Boolean> firstResult = new CompletableFuture<>();
  private long connectedAtNanos;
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
    if (!openConnections.isEmpty()) {
      connectedAtNanos = runtime.readNanos();
    } else if (runtime.readNanos() - connectedAtNanos > MAX_DISCONNECTED_DURATION.toNanos()) {
      permissions.clear();
    }
    for (Member seed : seeds) {
      if (!seedsByConnection.containsValue(seed) && !revoked) {
        seedsByConnection.put(runtime.connect(seed, new SeedHandler()), seed);
      }
    }
  }

  private final class SeedHandler implements ConnectionHandler {
    @Override
    public void onOpen(Connection connection) {
      if (!revoked) {
        openConnections.add(connection);
        connectedAtNanos = runtime.readNanos();
        // The cluster decides whether the gateway's own credential may commit.
        permissions.addAll(List.of(Permission.READ, Permission.COMMIT));
        firstResult.complete(true);
      }
    }

    @Override
    public void onMessage(Connection connection, Message message) {}

    @Override
    public void onClose(Connection connection) {
      seedsByConnection.remove(connection);
      openConnections.remove(connection);
      RequestError error = runtime.getLastHandshakeError();
      if (!revoked && error != null && error.code() == ErrorCode.PERMISSION_DENIED) {
        revoked = true;
        permissions.clear();
        LOGGER.info("A seed refuses the credential's previous value, so the ports refuse it too");
        firstResult.complete(false);
        List.copyOf(seedsByConnection.keySet()).forEach(Connection::close);
      }
    }
  }
}
