package dev.fencecache.store.raft;

import dev.fencecache.store.disk.DirectoryDigest;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets a member restart while another is down. After it has closed its files, it leaves their
 * digest with the only peer that it reaches. A start with equal files claims that record, and then
 * continues the previous start: its disk has everything that the member has told the others.
 *
 * <p>Invariant: no record exists while its member takes part in Raft. One peer holds it in memory,
 * and drops it on a claim or when it records a new start of the member. Thread-safe.
 */
final class StopRecords {
  private final GroupPeers peers;
  private final StoreDirectory directory;
  private final Map<String, byte[]> digestsByPeer = new ConcurrentHashMap<>();

  StopRecords(GroupPeers peers, StoreDirectory directory) {
    this.peers = peers;
    this.directory = directory;
  }

  /** Returns the only reachable peer, if its release has stop records. */
  Optional<PeerChannel> findHolder() {
    List<PeerChannel> reachable =
        peers.channels().stream().filter(PeerChannel::isReachable).toList();
    return reachable.size() == 1 ? Optional.of(reachable.getFirst()) : Optional.empty();
  }

  /** Leaves this member's record with {@code holder}. The files must be closed. Blocks. */
  void sendRecord(PeerChannel holder) throws IOException {
    holder.callProcedure(
        Procedure.RECORD_STOP, DirectoryDigest.computeDigest(directory), GroupPeers.CALL_TIMEOUT);
  }

  /** Returns true once this member has claimed its record, or false once it reaches both peers. */
  boolean tryClaimRecord() throws IOException, InterruptedException {
    byte[] digest = DirectoryDigest.computeDigest(directory);
    return GroupPeers.repeatUntilSuccess(() -> attemptClaim(digest));
  }

  /** Serves {@link Procedure#RECORD_STOP}. */
  byte[] handleRecord(String peerId, byte[] digest) {
    digestsByPeer.put(peerId, digest);
    return new byte[0];
  }

  /** Serves {@link Procedure#CLAIM_STOP_RECORD}. */
  byte[] handleClaim(String peerId, byte[] digest) {
    byte[] expectedDigest = digestsByPeer.get(peerId);
    boolean isClaimed =
        Arrays.equals(digest, expectedDigest) && digestsByPeer.remove(peerId, expectedDigest);
    return new byte[] {(byte) (isClaimed ? 1 : 0)};
  }

  void dropRecord(String peerId) {
    digestsByPeer.remove(peerId);
  }

  private boolean attemptClaim(byte[] digest) throws IOException {
    Optional<PeerChannel> unreachable =
        peers.channels().stream().filter(channel -> !channel.isReachable()).findFirst();
    if (unreachable.isEmpty()) {
      return false;
    }
    PeerChannel holder = findHolder().orElse(null);
    if (holder == null
        || holder.callProcedure(Procedure.CLAIM_STOP_RECORD, digest, GroupPeers.CALL_TIMEOUT)[0]
            == 0) {
      throw new IOException(unreachable.get().getPeerId() + " is unreachable");
    }
    return true;
  }
}
