package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.store.disk.RecoveryPlan;
import dev.fencecache.store.disk.SnapshotFile;
import dev.fencecache.store.disk.StoreDirectory;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a member deletes its files, because its log has taken the space of the snapshot that
 * would purge it. The leader then refills the member.
 *
 * <p>The files are deleted only while Ratis is closed, and only if both other members have synced
 * every committed entry in them. A closed member reports no status, so two never both delete theirs
 * on each other's evidence. Thread-safe.
 */
final class SpaceReclaimer {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final Clock clock;
  private final StoreDirectory directory;
  private final DirectoryGuard directoryGuard;
  private final DiskBudget diskBudget;
  private final GroupPeers peers;

  /** Differs between members, so that two seldom close at the same time. */
  private final Duration checkInterval;

  SpaceReclaimer(MemberRun.Services services, DirectoryGuard directoryGuard) {
    this.clock = services.context().getClock();
    this.directory = services.directory();
    this.directoryGuard = directoryGuard;
    this.diskBudget = services.diskBudget();
    this.peers = services.peers();
    this.checkInterval =
        CHECK_INTERVAL.multipliedBy(
            2L + services.memberIds().indexOf(services.context().getNodeId()));
  }

  /** Throws {@link RefillRequiredException} once the next run is likely to delete the files. */
  void monitorSpace(RatisMember ratis, FailoverAgent failoverAgent)
      throws RefillRequiredException, InterruptedException {
    while (true) {
      Thread.sleep(checkInterval);
      long dataBytes = diskBudget.getDataBytes();
      if (diskBudget.isSnapshotBlocked()
          && diskBudget.isRefillRequired(
              dataBytes, directory.sumDataBytes(), directory.sumReceivedBytes())
          && waitForReplication(ratis.getLastEntry())) {
        if (!ratis.getInfo().isLeader()) {
          throw new RefillRequiredException(dataBytes);
        }
        failoverAgent.transferLeadership(ratis);
      }
    }
  }

  /** Returns whether the starting member must delete the files of {@code plan}. Blocks. */
  boolean shouldDeleteData(RecoveryPlan plan) throws IOException, InterruptedException {
    directory.deleteCompactionFiles();
    long dataBytes = diskBudget.getDataBytes();
    SnapshotFile snapshot = plan.getSnapshot();
    if (dataBytes == 0 && snapshot != null) {
      dataBytes = snapshot.path().toFile().length();
    }
    // Received files count as used space, because their transfer may have failed for lack of it.
    if (!diskBudget.isRefillRequired(dataBytes, directory.sumDataBytes(), 0)) {
      return false;
    }
    TermIndex lastEntry = plan.readLastEntry();
    return lastEntry != null && waitForReplication(lastEntry);
  }

  /** Returns false unless {@link #isReplicated} holds within {@link GroupPeers#CALL_TIMEOUT}. */
  private boolean waitForReplication(TermIndex lastEntry) throws InterruptedException {
    long deadlineNanos = clock.readNanos() + GroupPeers.CALL_TIMEOUT.toNanos();
    while (clock.readNanos() - deadlineNanos < 0) {
      try {
        if (isReplicated(lastEntry)) {
          return true;
        }
      } catch (IOException e) {
        LOG.debug("Cannot compare last_entry={} with the other members", lastEntry, e);
      }
      Thread.sleep(RETRY_DELAY);
    }
    return false;
  }

  /**
   * Returns whether both other members can commit without this one, and their logs are at least as
   * up to date as one that ends with {@code lastEntry}.
   */
  private boolean isReplicated(TermIndex lastEntry) throws IOException {
    for (PeerChannel channel : peers.channels()) {
      if (channel.getSpareDiskBytes() <= 0) {
        return false;
      }
      MemberStatus status = channel.fetchStatus(GroupPeers.CALL_TIMEOUT);
      if (!status.gateOpen()
          || !status.hasLeader()
          || status.lastEntry().compareTo(lastEntry) < 0) {
        return false;
      }
    }
    // The entries of another life of the cluster are not comparable.
    return directoryGuard.isDirectoryCurrent();
  }
}
