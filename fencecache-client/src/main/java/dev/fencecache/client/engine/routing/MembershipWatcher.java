package dev.fencecache.client.engine.routing;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Learns the membership from a seed and follows its changes. It watches two nodes, and replaces a
 * node that goes silent by another seed or member. Confined to the event loop.
 */
public final class MembershipWatcher implements ConnectionHandler {
  private static final long CONNECT_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SILENCE_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();
  private static final int WATCH_COUNT = 2;
  private static final int MAX_SEED_CONNECTION_COUNT = 8;

  private final NodeContext context;
  private final List<Member> seeds;
  private final Consumer<Membership> listener;
  private final Map<Connection, Long> repliedAtNanos = new LinkedHashMap<>();
  private List<Member> candidates;
  private int candidateIndex;
  private long lastCallId;
  private long knownVersion = Membership.EMPTY.version();
  private @Nullable Timer timer;

  public MembershipWatcher(NodeContext context, List<Member> seeds, Consumer<Membership> listener) {
    this.context = context;
    this.seeds = seeds.stream().filter(member -> member.role() != Role.GATEWAY).toList();
    this.listener = listener;
    this.candidates = this.seeds;
    if (this.seeds.isEmpty()) {
      throw new IllegalArgumentException("seeds must name a cache node, a relay or an origin");
    }
  }

  public void start() {
    candidateIndex = context.getRandom().nextInt(candidates.size());
    checkConnections();
  }

  public void close() {
    if (timer != null) {
      timer.cancel();
    }
    repliedAtNanos.keySet().forEach(Connection::close);
    repliedAtNanos.clear();
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    repliedAtNanos.replace(connection, context.getClock().readNanos());
    if (message instanceof ControlMessage.MembershipUpdate update) {
      offerMembership(update.membership());
    }
  }

  /** Passes {@code membership} to the listener if it is newer than the known one. */
  public void offerMembership(Membership membership) {
    if (membership.version() > knownVersion) {
      knownVersion = membership.version();
      candidates =
          Stream.concat(seeds.stream(), membership.members().stream())
              .filter(member -> member.role() != Role.GATEWAY)
              .toList();
      candidateIndex = context.getRandom().nextInt(candidates.size());
      listener.accept(membership);
    }
  }

  @Override
  public void onClose(Connection connection) {
    repliedAtNanos.remove(connection);
  }

  private void checkConnections() {
    long nowNanos = context.getClock().readNanos();
    boolean hasMembership = knownVersion > Membership.EMPTY.version();
    timer =
        context.schedule(
            hasMembership ? CHECK_INTERVAL_NANOS : CONNECT_INTERVAL_NANOS, this::checkConnections);
    for (Map.Entry<Connection, Long> entry : new ArrayList<>(repliedAtNanos.entrySet())) {
      Connection connection = entry.getKey();
      if (nowNanos - entry.getValue() > SILENCE_TIMEOUT_NANOS
          || (hasMembership && repliedAtNanos.size() > WATCH_COUNT)) {
        connection.close();
        repliedAtNanos.remove(connection);
      }
    }
    int requiredCount =
        hasMembership
            ? WATCH_COUNT
            : Math.min(MAX_SEED_CONNECTION_COUNT, repliedAtNanos.size() + 1);
    while (repliedAtNanos.size() < requiredCount) {
      candidateIndex = (candidateIndex + 1) % candidates.size();
      repliedAtNanos.put(context.connect(candidates.get(candidateIndex), this), nowNanos);
    }
    for (Connection connection : repliedAtNanos.keySet()) {
      connection.send(new ControlMessage.WatchMembership(knownVersion));
      connection.send(new ControlMessage.Ping(++lastCallId));
    }
  }
}
