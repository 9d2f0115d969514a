package dev.fencecache.store.replication;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one replica prefers to fetch its entries. The replicas form a binary tree whose root
 * follows a group member, so that only one copy takes the links that commits depend on. Replicas
 * that all share one host would only add a hop, so each of them follows a member.
 *
 * @param parent the replica to follow, or null to follow a member
 * @param depth the number of replicas between this one and a member
 * @param firstMemberIndex the member to try first, modulo the group's size
 * @param memberStep 1 or -1; opposite directions split one member's replicas between the others
 */
record ReplicaTree(
    @Nullable Member parent, int depth, boolean hasChildren, int firstMemberIndex, int memberStep) {

  static ReplicaTree locateReplica(Membership membership, String replicaId) {
    List<Member> replicas = membership.getMembers(Role.REPLICA);
    int index = replicas.stream().map(Member::id).toList().indexOf(replicaId);
    int step = index % 2 == 0 ? -1 : 1;
    if (index < 0 || replicas.stream().map(Member::host).distinct().count() == 1) {
      return new ReplicaTree(null, 0, false, index, step);
    }
    Member parent = index == 0 ? null : replicas.get((index - 1) / 2);
    int depth = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(index + 1);
    return new ReplicaTree(parent, depth, 2 * index + 1 < replicas.size(), index, step);
  }
}
