package dev.fencecache.store.raft;

import dev.fencecache.store.disk.StartRecord;
import dev.fencecache.store.disk.StartRecordFile;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.raft.StartReport.Decision;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a directory from another life of the cluster out of the group. Its terms and indexes are
 * not comparable with those of the others, so Raft could elect it.
 *
 * <p>Each start of a member has a random id, which the other two record before its {@link
 * StartupGate} opens. A directory that lacks the member's latest recorded start is not the one on
 * which the member last ran. Thread-safe.
 */
final class DirectoryGuard {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryGuard.class);

  private final String nodeId;
  private final List<String> memberIds;
  private final GroupPeers peers;
  private final StoreDirectory directory;
  private final StartRecordFile file;
  private final Consumer<String> peerStartListener;
  private @Nullable StartReport report;

  DirectoryGuard(
      String nodeId,
      List<String> memberIds,
      GroupPeers peers,
      StoreDirectory directory,
      Consumer<String> peerStartListener) {
    this.nodeId = nodeId;
    this.memberIds = memberIds;
    this.peers = peers;
    this.directory = directory;
    this.file = new StartRecordFile(directory);
    this.peerStartListener = peerStartListener;
  }

  synchronized void loadStartRecord() throws IOException {
    report = new StartReport(nodeId, file.readStartRecord(memberIds), false);
  }

  /** Makes the member report the start record of an empty directory. */
  synchronized void clearStartRecord() {
    report = new StartReport(nodeId, StartRecord.EMPTY, false);
  }

  /**
   * Blocks until both other members have reported their start record. Returns false if the
   * directory's data must be discarded, and otherwise records a new start in it.
   */
  boolean tryAdmitDirectory() throws IOException, InterruptedException {
    List<StartReport> others = GroupPeers.repeatUntilSuccess(this::fetchDecisiveReports);
    synchronized (this) {
      StartRecord startRecord = getReport().startRecord();
      if (getReport().compareWithPeers(others.getFirst(), others.getLast()) == Decision.REPLACE) {
        if (directory.hasData()) {
          LOG.warn("The other members have seen node_id={} run on another data directory", nodeId);
          return false;
        }
        startRecord = StartRecord.EMPTY;
      }
      // The record is bounded, so the latest start that each peer knows is added last.
      var latestIds = new LinkedHashSet<Long>();
      for (StartReport other : others) {
        List<Long> ids = other.startRecord().getStarts(nodeId);
        startRecord = startRecord.withStarts(nodeId, ids);
        if (!ids.isEmpty()) {
          latestIds.add(ids.getLast());
        }
      }
      latestIds.add(StartRecord.createStartId(directory.hasData()));
      saveStartRecord(startRecord.withStarts(nodeId, List.copyOf(latestIds)));
      return true;
    }
  }

  /** Returns whether the directory is the one on which both other members last saw this one. */
  boolean isDirectoryCurrent() throws IOException {
    StartReport first = fetchAdmittedReport(peers.channels().getFirst());
    StartReport second = fetchAdmittedReport(peers.channels().getLast());
    return getReport().compareWithPeers(first, second) == Decision.KEEP;
  }

  /** Admits the directory without a new start, after the member has claimed its stop record. */
  synchronized void resumePreviousStart() throws IOException {
    report = new StartReport(nodeId, getReport().startRecord(), true);
  }

  /** Blocks until this member and each other one have recorded each other's current start. */
  void exchangeStarts() throws IOException, InterruptedException {
    for (PeerChannel channel : peers.channels()) {
      StartReport other = GroupPeers.repeatUntilSuccess(() -> fetchAdmittedReport(channel));
      if (getReport().isOutdatedBy(other)) {
        throw new IOException(
            other.memberId() + " has recorded another start of node_id=" + nodeId);
      }
      recordStart(other);
    }
  }

  /** Serves {@link Procedure#EXCHANGE_STARTS}. */
  synchronized byte[] handleExchange(String peerId, byte[] payload) throws IOException {
    recordStart(StartReport.decode(peerId, payload));
    return getReport().encode();
  }

  private synchronized void recordStart(StartReport other) throws IOException {
    StartReport own = getReport();
    String peerId = other.memberId();
    if (own.admitted()
        && other.admitted()
        && !own.isOutdatedBy(other)
        && !other.isOutdatedBy(own)
        && !own.startRecord().hasLatestStart(peerId, other.startRecord())) {
      saveStartRecord(
          own.startRecord()
              .withStarts(peerId, List.of(other.startRecord().getStarts(peerId).getLast())));
      peerStartListener.accept(peerId);
    }
  }

  private List<StartReport> fetchDecisiveReports() throws IOException {
    StartReport first = fetchReport(peers.channels().getFirst());
    StartReport second = fetchReport(peers.channels().getLast());
    if (getReport().compareWithPeers(first, second) == Decision.WAIT) {
      throw new IOException(
          "the members' data directories are from different lives of the cluster; stop all three,"
              + " empty each directory that should not be kept, and start them");
    }
    return List.of(first, second);
  }

  private StartReport fetchAdmittedReport(PeerChannel channel) throws IOException {
    StartReport other = fetchReport(channel);
    if (!other.admitted() || other.isOutdatedBy(getReport())) {
      throw new IOException(other.memberId() + " has not verified its data directory");
    }
    return other;
  }

  private StartReport fetchReport(PeerChannel channel) throws IOException {
    return StartReport.decode(
        channel.getPeerId(),
        channel.callProcedure(
            Procedure.EXCHANGE_STARTS, getReport().encode(), GroupPeers.CALL_TIMEOUT));
  }

  private synchronized void saveStartRecord(StartRecord startRecord) throws IOException {
    file.writeStartRecord(startRecord);
    report = new StartReport(nodeId, startRecord, true);
  }

  private synchronized StartReport getReport() throws CallRefusedException {
    if (report == null) {
      throw new CallRefusedException("the member is starting");
    }
    return report;
  }
}
