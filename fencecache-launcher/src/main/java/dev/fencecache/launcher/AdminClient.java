package dev.fencecache.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.CredentialIds;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.PemFiles;
import dev.fencecache.server.admin.Json;
import dev.fencecache.server.admin.KeyStatistics;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.server.admin.NodeStatus;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Calls the admin ports of a cluster's nodes, on any host. Thread-safe. */
public final class AdminClient implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

  private final HttpClient httpClient;
  private final Deployment deployment;
  private final String monitoringCredential;

  public AdminClient(Deployment deployment) {
    this.deployment = deployment;
    monitoringCredential = deployment.secrets().readMonitoringCredential();
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (deployment.config().tls()) {
      builder.sslContext(
          PemFiles.createClientContext(deployment.secrets().getAuthorityCertificateFile()));
    }
    httpClient = builder.build();
  }

  /** Yields the node's status, or nothing if it does not answer within three seconds. */
  public CompletableFuture<Optional<NodeStatus>> fetchStatus(MemberConfig member) {
    return sendRequest(createRequest(member, "/status", monitoringCredential))
        .thenApply(
            body ->
                Optional.of(Json.parseKnownKeys(body, NodeStatus.class))
                    .filter(status -> status.id().equals(member.id())))
        .exceptionally(error -> Optional.empty());
  }

  /** Returns by node id the status of each member that answers within {@code timeout}. */
  public Map<String, NodeStatus> fetchStatuses(List<MemberConfig> members, Duration timeout) {
    var requests =
        members.stream()
            .map(
                member ->
                    fetchStatus(member)
                        .completeOnTimeout(
                            Optional.empty(), timeout.toNanos(), TimeUnit.NANOSECONDS))
            .toList();
    var statuses = new LinkedHashMap<String, NodeStatus>();
    requests.forEach(
        request -> request.join().ifPresent(status -> statuses.put(status.id(), status)));
    return statuses;
  }

  /**
   * Returns the node's state, or nothing if it does not answer. A node that has started before the
   * monitoring credential was replaced answers only on the public path.
   */
  public Optional<NodeState> fetchState(MemberConfig member) {
    return fetchStatus(member)
        .join()
        .map(NodeStatus::state)
        .or(
            () ->
                httpClient
                    .sendAsync(
                        createRequest(member, "/readyz", monitoringCredential).build(),
                        HttpResponse.BodyHandlers.ofString())
                    .thenApply(
                        response ->
                            Optional.of(
                                NodeState.valueOf(
                                    response.body().strip().toUpperCase(Locale.ROOT))))
                    .exceptionally(error -> Optional.empty())
                    .join());
  }

  /** Returns the node's {@link ClusterDirectory#readDirectoryId}, or "" without an answer. */
  String fetchDirectoryId(MemberConfig member) {
    return sendRequest(createRequest(member, "/directory-id", monitoringCredential))
        .thenApply(body -> new String(body, UTF_8).strip())
        .exceptionally(error -> "")
        .join();
  }

  /** Returns by node id the credentials of each member that answers. */
  public Map<String, CredentialIds> fetchCredentialIds(List<MemberConfig> members) {
    var requests = new LinkedHashMap<String, CompletableFuture<Optional<CredentialIds>>>();
    for (MemberConfig member : members) {
      requests.put(
          member.id(),
          sendRequest(createRequest(member, "/credential-ids", monitoringCredential))
              .thenApply(body -> Optional.of(Json.parseKnownKeys(body, CredentialIds.class)))
              .exceptionally(error -> Optional.empty()));
    }
    var idsByNode = new LinkedHashMap<String, CredentialIds>();
    requests.forEach(
        (nodeId, request) -> request.join().ifPresent(ids -> idsByNode.put(nodeId, ids)));
    return idsByNode;
  }

  /** Returns the combined key statistics of those members that answer. */
  public KeyStatistics fetchKeyStatistics(List<MemberConfig> members) {
    var requests =
        members.stream()
            .map(
                member ->
                    sendRequest(createRequest(member, "/keys", monitoringCredential))
                        .thenApply(body -> Json.parseKnownKeys(body, KeyStatistics.class))
                        .exceptionally(error -> KeyStatistics.EMPTY))
            .toList();
    return KeyStatistics.merge(requests.stream().map(CompletableFuture::join).toList());
  }

  /** Replaces the faults of a running node that has fault injection enabled. */
  public CompletableFuture<?> sendFaults(MemberConfig member, InjectedFaults faults) {
    return sendRequest(
        createRequest(member, "/faults", deployment.secrets().readCredential(Permission.ADMIN))
            .PUT(HttpRequest.BodyPublishers.ofByteArray(Json.formatCompact(faults))));
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  private HttpRequest.Builder createRequest(MemberConfig member, String path, String credential) {
    return HttpRequest.newBuilder(deployment.getAdminUri(member).resolve(path))
        .timeout(REQUEST_TIMEOUT)
        .header("Authorization", "Bearer " + credential);
  }

  private CompletableFuture<byte[]> sendRequest(HttpRequest.Builder request) {
    return httpClient
        .sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
        .thenApply(
            response -> {
              if (response.statusCode() != 200) {
                throw new IllegalStateException(
                    "uri=%s returned status=%d: %s"
                        .formatted(
                            response.uri(),
                            response.statusCode(),
                            new String(response.body(), UTF_8).strip()));
              }
              return response.body();
            });
  }
}
