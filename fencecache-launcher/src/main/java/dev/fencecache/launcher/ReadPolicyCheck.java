package dev.fencecache.launcher;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage.ReloadPolicyReply;
import dev.fencecache.core.message.OriginMessage.ReloadPolicyRequest;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Checks that the uncached prefixes are in the configuration file of every origin that can become
 * the primary. No restore or reinstallation of the database can then cancel one.
 */
final class ReadPolicyCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private ReadPolicyCheck() {}

  /**
   * Makes the origins reread their files.
   *
   * @param requiresAllOrigins whether an origin that does not answer counts as lacking the prefixes
   * @throws IllegalStateException if a file lacks one of the prefixes of {@code config}
   */
  static void reloadFiles(Deployment deployment, ClusterConfig config, boolean requiresAllOrigins) {
    ReadPolicy policy = config.toReadPolicy();
    List<Member> origins = MembershipCheck.listPossiblePrimaries(config);
    Map<Member, Message> replies =
        MembershipCheck.fetchReplies(
            deployment, origins, new ReloadPolicyRequest(1), _ -> true, origins.size(), TIMEOUT);
    var problems = new ArrayList<String>();
    for (Member origin : origins) {
      String problem =
          switch (replies.get(origin)) {
            case null -> requiresAllOrigins ? "does not answer" : null;
            case ReloadPolicyReply reply ->
                reply.policy().includes(policy) ? null : "has " + reply.policy().uncachedPrefixes();
            default -> policy.uncachedPrefixes().isEmpty() ? null : "cannot read its file";
          };
      if (problem != null) {
        problems.add("node_id=" + origin.id() + " " + problem);
      }
    }
    if (!problems.isEmpty()) {
      throw new IllegalStateException(
          "nothing was published, because uncached_prefixes=%s must first be in the configuration file of every origin: %s. Copy the file to their hosts and repeat the command; they need no restart"
              .formatted(policy.uncachedPrefixes(), String.join(", ", problems)));
    }
  }
}
