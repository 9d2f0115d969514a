package dev.fencecache.cli.store;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.ControlMessage.ProbeReply;
import dev.fencecache.core.message.ControlMessage.ProbeRequest;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.transport.NettyRuntime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Probes each primary group member directly, whatever its state, and records every reply that is
 * below a position acknowledged before the probe was sent.
 */
final class ProbeChecker implements AutoCloseable {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  private final NettyRuntime runtime;
  private final LongSupplier acknowledgedPosition;
  private final Map<Long, Long> floorsByCallId = new HashMap<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private long lastCallId;
  private long replyCount;

  ProbeChecker(Deployment deployment, LongSupplier acknowledgedPosition) {
    this.runtime =
        new NettyRuntime("probe-checker", deployment.createTransportSettings(Permission.READ));
    this.acknowledgedPosition = acknowledgedPosition;
    List<Member> members = deployment.config().toMembership().getMembers(Role.PRIMARY_GROUP);
    runtime.execute(() -> members.forEach(this::startProbing));
  }

  List<String> getViolations() {
    return violations;
  }

  long getReplyCount() {
    return runtime.call(() -> replyCount);
  }

  @Override
  public void close() {
    runtime.close();
  }

  private void startProbing(Member member) {
    var link = new PeerLink(runtime, member, this::checkReply);
    runtime.scheduleRepeating(
        PROBE_INTERVAL_NANOS,
        () -> {
          floorsByCallId.put(++lastCallId, acknowledgedPosition.getAsLong());
          link.send(new ProbeRequest(lastCallId));
        });
  }

  private void checkReply(Connection connection, Message message) {
    Long floor = floorsByCallId.remove(message.callId());
    if (message instanceof ProbeReply reply) {
      replyCount++;
      if (reply.position().position() < floor) {
        violations.add(connection.getPeerId() + " sent " + reply + " below position=" + floor);
      }
    }
  }
}
