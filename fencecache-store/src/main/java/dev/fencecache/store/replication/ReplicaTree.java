package dev.fencecache.store.replication;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one replica prefers to fetch its entries. Of every three replicas, the first follows a
 * group member and feeds the other two, which keeps their traffic off the links that commits depend
 * on. Replicas that all share one host would only add a hop, so each of them follows a member.
 *
 * @param parent the replica to follow, or null to follow a member
 * @param firstMemberIndex the member to try first, modulo the group's size
 * @param memberStep 1 or -1; opposite directions split one member's replicas between the others
 */
record ReplicaTree(
    @Nullable Member parent, boolean hasChildren, int firstMemberIndex, int memberStep) {
  private static final int REPLICAS_PER_TREE = 3;

  static ReplicaTree locateReplica(ClusterView view, String replicaId) {
    List<Member> replicas = view.getMembers(Role.REPLICA);
    int index = replicas.stream().map(Member::id).toList().indexOf(replicaId);
    int step = index % 2 == 0 ? -1 : 1;
    if (index < 0 || replicas.stream().map(Member::host).distinct().count() == 1) {
      return new ReplicaTree(null, false, index, step);
    }
    int rootIndex = index - index % REPLICAS_PER_TREE;
    Member parent = index == rootIndex ? null : replicas.get(rootIndex);
    return new ReplicaTree(parent, parent == null, index + index / REPLICAS_PER_TREE, step);
  }
}
