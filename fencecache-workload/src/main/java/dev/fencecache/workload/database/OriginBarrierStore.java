package dev.fencecache.workload.database;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.AdminClient;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.transport.NettyRuntime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A barrier in the cluster's database. Its clock is a node's uptime. Used by one thread. */
public final class OriginBarrierStore implements BarrierStore {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final Deployment deployment;
  private final NettyRuntime runtime;
  private final DatabaseClient database;
  private @Nullable AdminClient adminClient;

  public OriginBarrierStore(Deployment deployment) {
    this.deployment = deployment;
    runtime = new NettyRuntime("barrier", deployment.createTransportSettings(Permission.COMMIT));
    database = new DatabaseClient(runtime, deployment.config().toMembership());
  }

  @Override
  public CompletableFuture<?> writeRows(List<String> names, byte[] value, Duration timeout) {
    return database.commitWrites(
        createKeys(names).stream().map(key -> new Write(key, value, Write.ANY_VERSION)).toList(),
        timeout);
  }

  @Override
  public Map<String, byte[]> readRows(List<String> names) {
    List<@Nullable SignedAnswer> answers;
    try {
      LogPosition floor = database.probePrimary(REQUEST_TIMEOUT).join();
      answers =
          database
              .readKeys(database.getPrimary(), createKeys(names), floor, REQUEST_TIMEOUT)
              .join()
              .answers();
    } catch (CompletionException e) {
      return Map.of();
    }
    var values = new HashMap<String, byte[]>();
    for (int index = 0; index < names.size(); index++) {
      SignedAnswer signed = answers.get(index);
      byte[] value = signed == null ? null : signed.answer().value();
      if (value != null) {
        values.put(names.get(index), value);
      }
    }
    return values;
  }

  private static List<Key> createKeys(List<String> names) {
    return names.stream().map(name -> Key.of(DatabaseServers.BARRIER_KEY_PREFIX + name)).toList();
  }

  @Override
  public OptionalLong readClockMillis() {
    if (adminClient == null) {
      adminClient = new AdminClient(deployment);
    }
    return adminClient
        .fetchStatus(deployment.config().getMembers(Role.PRIMARY_GROUP).getFirst())
        .join()
        .stream()
        .mapToLong(NodeStatus::uptimeMillis)
        .findFirst();
  }

  /** An admin port accepts fewer connections than a run can have machines. */
  @Override
  public void releaseClock() {
    if (adminClient != null) {
      adminClient.close();
      adminClient = null;
    }
  }

  @Override
  public void close() {
    releaseClock();
    runtime.close();
  }
}
