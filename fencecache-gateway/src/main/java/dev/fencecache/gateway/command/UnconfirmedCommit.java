package dev.fencecache.gateway.command;

import dev.fencecache.core.data.RequestId;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A commit without a caller's request id, whose reply may not reach its caller. */
final class UnconfirmedCommit {
  /** {@code replacesRow} is false for a write that may have kept some of the row's columns. */
  record RowChange(long version, long slotSequence, boolean replacesRow) {}

  final ResendDetector owner;
  final long fingerprint;
  final long[] keyHashes;
  RequestId requestId;

  /** The version condition of each write of a resend, or null while the outcome is unknown. */
  long @Nullable [] expectedVersions;

  /** Null while the outcome is unknown, after a resend, and with a version condition. */
  @Nullable List<RowChange> changes;

  /** Null while its connection is open. */
  LostReply.@Nullable Status status;

  // The lowest numbers of the connections that can resend it, and that can supersede it.
  long minResenderNumber;
  long minSuccessorNumber;

  @Nullable Long firstSampledAtNanos;

  UnconfirmedCommit(ResendDetector owner, long fingerprint, long[] keyHashes, RequestId requestId) {
    this.owner = owner;
    this.fingerprint = fingerprint;
    this.keyHashes = keyHashes;
    this.requestId = requestId;
  }

  LostReply createReport(LostReply.Status reportedStatus) {
    return new LostReply(
        fingerprint,
        owner.getPolicy(),
        requestId,
        expectedVersions == null ? List.of() : LongStream.of(expectedVersions).boxed().toList(),
        LongStream.of(keyHashes).boxed().toList(),
        reportedStatus);
  }
}
