package dev.fencecache.store.raft;

import java.util.Collection;
import java.util.Comparator;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member whose disk may be old or empty from contradicting what it did before it started.
 *
 * <p>Every vote that it cast and every entry that it acknowledged is known to one of the other two
 * members. So the gate admits nothing until both have reported their status, and afterwards treats
 * their highest term and last entry as the member's own. Thread-safe.
 */
final class StartupGate {
  private record Floor(long term, TermIndex lastEntry) {}

  private volatile @Nullable Floor floor;
  private volatile boolean startsExchanged;

  /** Records that both other members have recorded this member's start. */
  void markStartsExchanged() {
    startsExchanged = true;
  }

  boolean areStartsExchanged() {
    return startsExchanged;
  }

  /** Opens the gate with the status of every other member, each requested after this start. */
  void open(Collection<MemberStatus> statuses) {
    floor =
        new Floor(
            statuses.stream().mapToLong(MemberStatus::term).max().orElseThrow(),
            statuses.stream()
                .map(MemberStatus::lastEntry)
                .max(Comparator.naturalOrder())
                .orElseThrow());
  }

  /** Opens the gate with the member's own state, after it has claimed its stop record. */
  void resume(long term, TermIndex lastEntry) {
    markStartsExchanged();
    floor = new Floor(term, lastEntry);
  }

  /** Returns whether the gate is open, and a member with this state no longer depends on it. */
  boolean isFloorReached(long term, TermIndex lastEntry) {
    Floor current = floor;
    return current != null && term >= current.term && lastEntry.compareTo(current.lastEntry) >= 0;
  }

  boolean isOpen() {
    return floor != null;
  }

  /** Throws unless entries, a snapshot or a leadership transfer in {@code term} are admitted. */
  void checkLeader(long term) throws CallRefusedException {
    Floor current = getFloor();
    if (term < current.term) {
      throw new CallRefusedException("leader term=" + term + " is below the start-up " + current);
    }
  }

  /** Throws unless this member may vote for the candidate, which can be the member itself. */
  void checkCandidate(RequestVoteRequestProto request) throws CallRefusedException {
    Floor current = getFloor();
    TermIndex lastEntry = TermIndex.valueOf(request.getCandidateLastEntry());
    if ((!request.getPreVote() && request.getCandidateTerm() <= current.term)
        || lastEntry.compareTo(current.lastEntry) < 0) {
      throw new CallRefusedException(
          "candidate term=%d, last_entry=%s does not pass the start-up %s"
              .formatted(request.getCandidateTerm(), lastEntry, current));
    }
  }

  private Floor getFloor() throws CallRefusedException {
    Floor current = floor;
    if (current == null) {
      throw new CallRefusedException("this member is waiting for the status of both other members");
    }
    return current;
  }
}
