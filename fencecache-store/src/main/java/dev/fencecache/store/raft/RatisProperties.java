package dev.fencecache.store.raft;

import dev.fencecache.store.disk.RecoveryPlan;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.state.LogEntry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.RetryCache;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis settings that differ from its defaults. By default it syncs before acknowledging. */
final class RatisProperties {
  private RatisProperties() {}

  static RaftProperties create(RaftSettings settings, StoreDirectory directory) {
    var properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.getRaftDirectory().toFile()));
    setTimeouts(properties, settings.failureTimeout());
    setLogOptions(properties, settings);
    return properties;
  }

  private static void setTimeouts(RaftProperties properties, Duration failureTimeout) {
    // FailoverAgent replaces a failed leader. These timeouts are the fallback, and are long so that
    // a slow sync does not depose a healthy leader.
    Rpc.setTimeoutMin(properties, convert(failureTimeout.multipliedBy(3)));
    Rpc.setTimeoutMax(properties, convert(failureTimeout.multipliedBy(5)));
    Rpc.setFirstElectionTimeoutMin(properties, convert(failureTimeout.dividedBy(2)));
    Rpc.setFirstElectionTimeoutMax(properties, convert(failureTimeout.multipliedBy(2)));
    LeaderElection.setLeaderStepDownWaitTime(properties, convert(failureTimeout.multipliedBy(5)));
    // By default, Ratis shuts down after a pause of 60 s.
    RaftServerConfigKeys.setCloseThreshold(properties, convert(Duration.ofDays(365)));
    // No Raft request is retried: StoreState deduplicates transactions.
    RetryCache.setExpiryTime(properties, convert(Duration.ofSeconds(5)));
  }

  private static void setLogOptions(RaftProperties properties, RaftSettings settings) {
    int maxEntryBytes = LogEntry.MAX_BYTES + 1024;
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(maxEntryBytes));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(maxEntryBytes + 1024));
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(settings.getSegmentBytes()));
    Log.setSegmentCacheNumMax(properties, 1);
    Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Write.setByteLimit(
        properties, SizeInBytes.valueOf(RecoveryPlan.MAX_UNCOMMITTED_BYTES));
    // Ratis preallocates by writing zeroes, until StoreDirectory has extended the new segment.
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(64 * 1024));
    // Commit records would double the syncs. The start-up gate replaces the check that needs them.
    Log.setLogMetadataEnabled(properties, false);
    // A follower appends on the thread that checked the leader's term.
    Log.setAppendEntriesComposeEnabled(properties, false);
  }

  private static TimeDuration convert(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
  }
}
