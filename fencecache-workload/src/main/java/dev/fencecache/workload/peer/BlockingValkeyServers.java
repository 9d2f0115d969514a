package dev.fencecache.workload.peer;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.Key;
import dev.fencecache.workload.peer.CacheProtocol.Lookup;
import dev.fencecache.workload.system.ClientEnvironment;
import dev.fencecache.workload.worker.BlockingResp;
import dev.fencecache.workload.worker.BlockingSocket;
import dev.fencecache.workload.worker.WorkerPool;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Valkey as pre-forked workers use it: each has its own blocking connection to each server. A
 * request sends one {@code MGET} to each server concerned, and then reads the replies. No worker
 * waits for the database, which favors Valkey.
 */
final class BlockingValkeyServers implements CacheServers {
  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(250);
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

  private record PendingLookup(Key key, CompletableFuture<Lookup> result) {}

  private final ThreadLocal<Map<Integer, List<PendingLookup>>> requestLookups =
      ThreadLocal.withInitial(HashMap::new);
  private final List<InetSocketAddress> addresses;
  private final AtomicLongArray failedAtNanos;
  private final Duration timeToLive;
  private final WorkerPool<Connections> readers;
  private final WorkerPool<Connections> writers;

  BlockingValkeyServers(ClientEnvironment environment, List<Member> servers, Duration timeToLive) {
    this.timeToLive = timeToLive;
    addresses =
        servers.stream()
            .map(server -> new InetSocketAddress(server.host(), server.port()))
            .toList();
    failedAtNanos = new AtomicLongArray(servers.size());
    readers = new WorkerPool<>(environment.workload(), environment.clientIndex(), Connections::new);
    writers = new WorkerPool<>(environment.workload(), environment.clientIndex(), Connections::new);
  }

  /** A request that waits beyond its timeout is dropped, and the generator logs that. */
  @Override
  public Executor getExecutor() {
    return request ->
        readers.submitTask(
            connections -> {
              request.run();
              sendLookups(connections, requestLookups.get());
              requestLookups.get().clear();
            },
            _ -> {});
  }

  @Override
  public CompletableFuture<Lookup> lookUpKey(int serverIndex, Key key) {
    var lookup = new PendingLookup(key, new CompletableFuture<>());
    requestLookups.get().computeIfAbsent(serverIndex, _ -> new ArrayList<>()).add(lookup);
    return lookup.result();
  }

  @Override
  public CompletableFuture<?> deleteKey(int serverIndex, Key key) {
    return submitWrite(serverIndex, List.of("DEL", key.getBytes()));
  }

  private void sendLookups(
      Connections connections, Map<Integer, List<PendingLookup>> lookupsByServer) {
    lookupsByServer.forEach(
        (serverIndex, lookups) -> {
          var command = new ArrayList<Object>(List.of("MGET"));
          lookups.forEach(lookup -> command.add(lookup.key().getBytes()));
          connections.sendCommand(serverIndex, command);
        });
    lookupsByServer.forEach(
        (serverIndex, lookups) -> {
          Object reply = connections.readReply(serverIndex);
          for (int index = 0; index < lookups.size(); index++) {
            PendingLookup lookup = lookups.get(index);
            lookup
                .result()
                .complete(
                    reply instanceof List<?> values && values.get(index) instanceof byte[] entry
                        ? new Lookup.Hit(entry, false)
                        : new Lookup.Miss(
                            false, loaded -> storeEntry(serverIndex, lookup.key(), loaded)));
          }
        });
  }

  private void storeEntry(int serverIndex, Key key, byte @Nullable [] entry) {
    if (entry != null) {
      var _ =
          submitWrite(
              serverIndex, List.of("SET", key.getBytes(), entry, "PX", timeToLive.toMillis()));
    }
  }

  private CompletableFuture<?> submitWrite(int serverIndex, List<?> command) {
    var done = new CompletableFuture<Boolean>();
    writers.submitTask(
        connections -> {
          connections.sendCommand(serverIndex, command);
          done.complete(connections.readReply(serverIndex) != null);
        },
        _ -> done.complete(false));
    return done;
  }

  /** One worker's connections, which open on first use. A server that fails replies with null. */
  private final class Connections implements Closeable {
    private final Map<Integer, BlockingSocket> sockets = new HashMap<>();

    void sendCommand(int serverIndex, List<?> command) {
      try {
        BlockingSocket socket = sockets.get(serverIndex);
        if (socket == null) {
          long failedAt = failedAtNanos.get(serverIndex);
          if (failedAt != 0 && System.nanoTime() - failedAt < RECONNECT_DELAY.toNanos()) {
            return;
          }
          socket = BlockingSocket.connectTcp(addresses.get(serverIndex), REPLY_TIMEOUT);
          sockets.put(serverIndex, socket);
        }
        BlockingResp.writeCommand(socket, command);
        socket.flush();
      } catch (IOException e) {
        recordFailure(serverIndex);
      }
    }

    @Nullable Object readReply(int serverIndex) {
      BlockingSocket socket = sockets.get(serverIndex);
      try {
        return socket == null ? null : BlockingResp.readReply(socket);
      } catch (IOException e) {
        recordFailure(serverIndex);
        return null;
      }
    }

    @Override
    public void close() throws IOException {
      for (BlockingSocket socket : sockets.values()) {
        socket.close();
      }
    }

    private void recordFailure(int serverIndex) {
      failedAtNanos.set(serverIndex, System.nanoTime());
      try (BlockingSocket _ = sockets.remove(serverIndex)) {
        // Closes the socket, if there is one.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
