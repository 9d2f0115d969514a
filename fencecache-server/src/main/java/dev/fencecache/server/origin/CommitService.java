package dev.fencecache.server.origin;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Region;
import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.Signature;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage.CommitReply;
import dev.fencecache.core.message.OriginMessage.CommitRequest;
import dev.fencecache.core.message.OriginMessage.PermitReply;
import dev.fencecache.core.message.OriginMessage.PermitRequest;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.PauseDetector;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.signing.Signer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits transactions and signs their receipts. Confined to the event loop. */
final class CommitService {
  private static final byte[] RESERVED_PREFIX =
      Membership.RESERVED_PREFIX.getBytes(StandardCharsets.UTF_8);
  private static final int WRITE_OVERHEAD_BYTES = 256;

  /** A caller can have given up during such a pause, and committed through another process. */
  private static final Duration MIN_LONG_PAUSE = Duration.ofSeconds(1);

  private final Clock clock;
  private final Database database;
  private final Signer signer;
  private final RequestGate gate;
  private final PauseDetector pauseDetector;
  private final Runnable membershipWriteListener;
  private final long maxPendingBytes;
  private final Metrics metrics;
  private final Counter committedCounter;
  private final Counter permitCounter;
  private Region region = Region.DEFAULT;
  private long pendingBytes;

  CommitService(
      NodeContext context,
      Database database,
      Signer signer,
      RequestGate gate,
      Runnable membershipWriteListener,
      OriginSettings settings) {
    this.clock = context.getClock();
    this.database = database;
    this.signer = signer;
    this.gate = gate;
    this.pauseDetector = new PauseDetector(context, MIN_LONG_PAUSE, Duration.ofMillis(100));
    this.membershipWriteListener = membershipWriteListener;
    this.maxPendingBytes = settings.maxPendingCommitBytes();
    this.metrics = context.getMetrics();
    this.committedCounter = metrics.getCounter("commits_total", "outcome", "committed");
    this.permitCounter = metrics.getCounter("drawn_permits_total");
  }

  void setRegion(Region newRegion) {
    region = newRegion;
  }

  boolean hasPendingCommits() {
    return pendingBytes > 0;
  }

  void commitTransaction(Connection connection, CommitRequest request) {
    RequestError refusal = gate.checkPrimary();
    if (refusal == null && pauseDetector.hasJustResumed()) {
      refusal = gate.createError(ErrorCode.UNAVAILABLE, "has just resumed from a long pause");
    }
    if (refusal == null && request.isLate(clock.readNanos())) {
      refusal = CommitRefusals.LATE_ATTEMPT;
    }
    long byteCount = 0;
    for (Write write : request.transaction().writes()) {
      byteCount += write.getByteCount() + WRITE_OVERHEAD_BYTES;
      if (refusal == null && write.key().startsWith(RESERVED_PREFIX)) {
        refusal = checkReservedWrite(connection, write);
      }
    }
    if (refusal == null) {
      refusal = checkCapacity(byteCount);
    }
    if (refusal != null) {
      gate.refuseRequest(connection, request.callId(), refusal);
    } else {
      startCommit(connection, request, byteCount);
    }
  }

  void drawPermits(Connection connection, PermitRequest request) {
    long byteCount = WRITE_OVERHEAD_BYTES + 2L * Long.BYTES * request.count();
    RequestError refusal = gate.checkPrimary();
    if (refusal == null) {
      refusal = checkCapacity(byteCount);
    }
    if (refusal != null) {
      gate.refuseRequest(connection, request.callId(), refusal);
      return;
    }
    Consumer<Message> sendReply = beginRequest(connection, byteCount);
    database.drawPermits(
        request.count(),
        Callback.of(
            permits -> {
              permitCounter.add(permits.size());
              sendReply.accept(new PermitReply(request.callId(), permits));
            },
            error -> sendReply.accept(new ControlMessage.Failure(request.callId(), error))));
  }

  private @Nullable RequestError checkCapacity(long byteCount) {
    if (pendingBytes == 0 || pendingBytes + byteCount <= maxPendingBytes) {
      return null;
    }
    String detail = "pending commits exceed max_pending_commit_bytes=" + maxPendingBytes;
    return new RequestError(ErrorCode.OVERLOADED, detail, 25, null, null);
  }

  /** Returns the action that sends the request's reply and releases its bytes. */
  private Consumer<Message> beginRequest(Connection connection, long byteCount) {
    pendingBytes += byteCount;
    gate.beginRequest();
    return reply -> {
      connection.send(reply);
      pendingBytes -= byteCount;
      gate.endRequest();
    };
  }

  private @Nullable RequestError checkReservedWrite(Connection connection, Write write) {
    Permission required =
        write.key().equals(region.getRosterKey()) ? Permission.NODE : Permission.ADMIN;
    if (!connection.hasPermission(required)) {
      return RequestError.of(
          ErrorCode.PERMISSION_DENIED,
          "a key with prefix=" + Membership.RESERVED_PREFIX + " requires permission=" + required);
    }
    if (write.key().equals(region.getMembershipKey()) && write.value() != null) {
      try {
        MembershipCodec.decodeRow(write.value());
      } catch (MalformedMessageException | IllegalArgumentException e) {
        return RequestError.of(ErrorCode.INVALID_REQUEST, "invalid member list: " + e.getMessage());
      }
    }
    return null;
  }

  private void startCommit(Connection connection, CommitRequest request, long byteCount) {
    Consumer<Message> sendReply = beginRequest(connection, byteCount);
    database.commit(
        addDeadline(request),
        Callback.of(
            receipt -> {
              committedCounter.increment();
              notifyIfMembershipWritten(request);
              sendReply.accept(signReceipt(request, receipt));
            },
            error -> {
              String outcome = error.code().name().toLowerCase(Locale.ROOT);
              metrics.getCounter("commits_total", "outcome", outcome).increment();
              sendReply.accept(new ControlMessage.Failure(request.callId(), error));
            }));
  }

  /** The attempt can still be delayed between this origin and its database. */
  private static TransactionRequest addDeadline(CommitRequest request) {
    TransactionRequest transaction = request.transaction();
    return transaction.attempt() == null || request.deadlineNanos() == CommitRequest.NO_DEADLINE
        ? transaction
        : transaction.withAttempt(transaction.attempt().withDeadline(request.deadlineNanos()));
  }

  /** The outbox feed reports this write only if a relay reads it, and as late as that happens. */
  private void notifyIfMembershipWritten(CommitRequest request) {
    for (Write write : request.transaction().writes()) {
      if (write.key().equals(region.getMembershipKey())) {
        membershipWriteListener.run();
      }
    }
  }

  private CommitReply signReceipt(CommitRequest request, Receipt receipt) {
    List<Write> writes = request.transaction().writes();
    var invalidationSignatures = new ArrayList<Signature>(writes.size());
    var answerSignatures = new ArrayList<Signature>(writes.size());
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      invalidationSignatures.add(
          signer.signInvalidation(receipt.historyId(), receipt.toRecord(index, write)));
      // Another write to the key can lie between an inexact receipt's commit and its position.
      if (receipt.exact()) {
        answerSignatures.add(
            signer.signAnswer(write.key(), receipt.toAnswer(index, write)).signature());
      }
    }
    return new CommitReply(
        request.callId(),
        receipt,
        invalidationSignatures,
        answerSignatures,
        database.canOrderCommits());
  }
}
