package dev.fencecache.server.origin;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Region;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.cluster.SharedSettings;
import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.server.control.ControlService;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an origin's membership and read policy current. The policy is the union of the row's and
 * the configuration file's, so a restore of either alone cancels no uncached prefix. The primary
 * loads the member list row whenever it may have changed, and the other origins learn it from the
 * primary group, since a replica need not know the primary. Confined to the event loop.
 */
final class MembershipPublisher implements ConnectionHandler {
  private static final long RELOAD_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  // A watch has no other traffic, so only a renewal reveals that its peer's host has restarted.
  private static final long WATCH_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int MAX_CHECKED_RECORD_COUNT = 1024;

  private final NodeContext context;
  private final Database database;
  private final RequestGate gate;
  private final AdmissionController admission;
  private final ControlService control;

  private final List<Member> configuredOrigins;
  private final long clusterHash;
  private Key rowKey = Region.DEFAULT.getMembershipKey();
  private List<PeerLink> links = List.of();
  // Every write to the member list at or before this position has caused a load.
  private long checkedPosition;
  // The database's position one watch interval ago.
  private long duePosition;
  private boolean loading;
  private boolean loadRequired;
  private int minSharedMemberCount = 1;
  // The published_version of the configuration file.
  private long configuredVersion;

  private long commitCount;
  private long loadedCommitCount;
  // The row as first read after the latest commit of it through this origin.
  private @Nullable Membership committedMembership;
  // Counts changes of history and mode, after each of which the row may have changed unnoticed.
  private long epoch;
  private long loadedEpoch = -1;
  private SharedSettings sharedSettings;
  private ReadPolicy configuredPolicy = ReadPolicy.CACHE_ALL;
  private ReadPolicy storedPolicy = ReadPolicy.CACHE_ALL;

  // Reads of the row can finish out of order, and a restore can lower its version.
  private long startedReadCount;
  private long storedPolicyReadNumber;

  MembershipPublisher(
      NodeContext context,
      Database database,
      RequestGate gate,
      AdmissionController admission,
      ControlService control,
      long clusterHash) {
    this.context = context;
    this.database = database;
    this.gate = gate;
    this.admission = admission;
    this.control = control;

    this.configuredOrigins =
        control.getMembership().members().stream()
            .filter(member -> member.role() == Role.PRIMARY_GROUP || member.role() == Role.REPLICA)
            .toList();
    this.clusterHash = clusterHash;
    this.sharedSettings =
        SharedSettings.of(control.getMembership(), ReadPolicy.CACHE_ALL, database.hasJsonValues());
  }

  void setConfiguredPolicy(ReadPolicy policy) {
    configuredPolicy = policy;
    updateSharedSettings();
  }

  void setRegion(Region region) {
    rowKey = region.getMembershipKey();
  }

  void setConfiguredVersion(long version) {
    configuredVersion = version;
  }

  void requireSharedMajority() {
    minSharedMemberCount = control.getMembership().getMembers(Role.PRIMARY_GROUP).size() / 2 + 1;
  }

  void start() {
    updateWatchedMembers();
    context.scheduleRepeating(WATCH_INTERVAL_NANOS, this::renewWatches);
    context.scheduleRepeating(WATCH_INTERVAL_NANOS, this::checkOverdueRecords);
  }

  void loadMembershipIfWritten(OutboxBatch batch) {
    if (batch.records().stream().anyMatch(record -> record.coversKey(rowKey))) {
      loadMembership();
    }
    if (batch.after() <= checkedPosition) {
      checkedPosition = Math.max(checkedPosition, batch.completeThrough());
    }
  }

  /** Reads the records that no relay has received: those of a backlog or a truncated range. */
  private void checkOutboxThrough(long position) {
    if (checkedPosition >= position || gate.checkPrimary() != null) {
      return;
    }
    database.readOutbox(
        new LogPosition(database.getState().historyId(), checkedPosition),
        MAX_CHECKED_RECORD_COUNT,
        Callback.of(
            batch -> {
              loadMembershipIfWritten(batch);
              if (batch.completeThrough() > batch.after()) {
                context.schedule(0, () -> checkOutboxThrough(position));
              }
            },
            _ -> loadMembership()));
  }

  private void checkOverdueRecords() {
    checkOutboxThrough(duePosition);
    duePosition = database.getState().position();
  }

  /** Loads a member list that was committed through this origin. */
  void loadCommittedMembership() {
    commitCount++;
    loadMembership();
  }

  /** Loads the member list after a change of history or mode. */
  void startEpoch() {
    epoch++;
    loadedCommitCount = commitCount;
    loadMembership();
  }

  /** Probes the database. It succeeds only once the row has been read in this epoch. */
  void probeDatabase(Callback<LogPosition> callback) {
    database.probe(
        Callback.of(
            position -> {
              if (loadedEpoch == epoch) {
                callback.onSuccess(position);
              } else {
                readRow(() -> callback.onSuccess(position), callback::onFailure);
              }
            },
            callback::onFailure));
  }

  SharedSettings getSharedSettings() {
    return sharedSettings;
  }

  private void updateSharedSettings() {
    sharedSettings =
        SharedSettings.of(
            control.getMembership(),
            configuredPolicy.merge(storedPolicy),
            database.hasJsonValues());
  }

  private void loadMembership() {
    loadRequired = true;
    if (!loading) {
      startLoadIfRequired();
    }
  }

  void updateWatchedMembers() {

    List<Member> members =
        control.getMembership().members().stream()
            .filter(this::isMembershipSource)
            .filter(member -> !member.id().equals(context.getNodeId()))
            .toList();
    if (!members.equals(links.stream().map(PeerLink::getMember).toList())) {
      links.forEach(PeerLink::close);
      links = members.stream().map(member -> new PeerLink(context, member, this)).toList();
    }
  }

  private boolean isMembershipSource(String nodeId) {
    return control.getMembership().findMember(nodeId).filter(this::isMembershipSource).isPresent();
  }

  /** Returns whether {@code member} is in the primary group, or is a promoted replica. */
  private boolean isMembershipSource(Member member) {
    return member.role() == Role.PRIMARY_GROUP
        || member.id().equals(database.getState().primaryId());
  }

  private void renewWatches() {
    for (PeerLink link : links) {
      if (link.isWritable()) {
        link.send(new ControlMessage.WatchMembership(control.getMembership().version()));
      }
    }
  }

  private void adoptMembership(Membership membership) {
    if (control.updateMembership(applyConfiguredOrigins(membership))) {
      updateSharedSettings();
      updateWatchedMembers();
    }
  }

  /**
   * Gives {@code membership} the origins that were moved or added in the file after its
   * publication. Publishing that change needs a primary, which can depend on those origins.
   */
  private Membership applyConfiguredOrigins(Membership membership) {
    if (membership.version() > configuredVersion) {
      return membership;
    }
    var membersById = new LinkedHashMap<String, Member>();
    membership.members().forEach(member -> membersById.put(member.id(), member));
    for (Member origin : configuredOrigins) {
      membersById.merge(
          origin.id(),
          origin,
          (listed, _) ->
              new Member(
                  origin.id(), listed.role(), origin.host(), origin.port(), origin.location()));
    }
    return new Membership(
        membership.version(), List.copyOf(membersById.values()), membership.copyCount());
  }

  @Override
  public void onOpen(Connection connection) {
    connection.send(new ControlMessage.WatchMembership(Membership.EMPTY.version()));
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (message instanceof ControlMessage.MembershipUpdate(Membership membership)
        && isMembershipSource(connection.getPeerId())) {
      adoptMembership(membership);
    }
  }

  private void startLoadIfRequired() {
    loading = loadRequired && gate.checkPrimary() == null;
    if (loading) {
      loadRequired = false;
      readRow(
          this::scheduleNextLoad,
          error -> {
            loadRequired |= error.code() != ErrorCode.INVALID_REQUEST;
            scheduleNextLoad();
          });
    }
  }

  private void scheduleNextLoad() {
    context.schedule(RELOAD_DELAY_NANOS, this::startLoadIfRequired);
  }

  private void readRow(Runnable successHandler, Consumer<RequestError> failureHandler) {
    admission.submitTask(
        new RowRead(successHandler, failureHandler),
        1,
        OriginMessage.ReadPriority.HIGH,
        Long.MAX_VALUE);
  }

  private void adoptRow(byte @Nullable [] value, long readNumber, boolean followsCommit) {
    try {
      MembershipRow row = value == null ? MembershipRow.EMPTY : MembershipCodec.decodeRow(value);
      if (followsCommit) {
        committedMembership = row.membership();
      }
      if (readNumber > storedPolicyReadNumber) {
        storedPolicyReadNumber = readNumber;
        storedPolicy = row.readPolicy();
        updateSharedSettings();
      }
      adoptMembership(replaceForeignMembers(row.membership(), row.isForeign(clusterHash)));
    } catch (MalformedMessageException | IllegalArgumentException e) {
      // Commits are validated, so the row was edited directly. The current membership stays in use.
      context.getMetrics().getCounter("invalid_views_total").increment();
    }
  }

  /**
   * Copied or moved data comes with a row that has too few of this primary group's addresses. Its
   * members would lead this cluster's clients to another cluster. The row of an earlier cluster at
   * the same addresses, or one that is older than the file, can lack the primary's origin.
   */
  private Membership replaceForeignMembers(Membership stored, boolean isForeign) {
    Membership current = control.getMembership();
    long sharedMemberCount =
        current.getMembers(Role.PRIMARY_GROUP).stream().filter(stored.members()::contains).count();
    if ((stored.equals(committedMembership) && !stored.members().isEmpty())
        || (!isForeign
            && stored.version() >= configuredVersion
            && sharedMemberCount >= minSharedMemberCount)) {
      return stored;
    }
    return new Membership(stored.version(), current.members(), current.copyCount());
  }

  private final class RowRead implements AdmissionController.Task {
    private final Runnable successHandler;
    private final Consumer<RequestError> failureHandler;
    private final long startEpoch = epoch;
    private final long startCommitCount = commitCount;
    private long readNumber;

    RowRead(Runnable successHandler, Consumer<RequestError> failureHandler) {
      this.successHandler = successHandler;
      this.failureHandler = failureHandler;
    }

    @Override
    public void onAdmitted(int readCount) {
      readNumber = ++startedReadCount;
      checkedPosition = database.getState().position();
      database.read(
          List.of(rowKey),
          Callback.of(answers -> handleAnswer(answers.getFirst()), failureHandler));
    }

    @Override
    public void onRefused(RequestError error) {
      failureHandler.accept(error);
    }

    private void handleAnswer(@Nullable Answer answer) {
      if (answer == null) {
        onRefused(RequestError.of(ErrorCode.UNAVAILABLE, "key=" + rowKey + " has no answer"));
        return;
      }
      adoptRow(answer.value(), readNumber, startCommitCount > loadedCommitCount);
      loadedCommitCount = Math.max(loadedCommitCount, startCommitCount);
      loadedEpoch = Math.max(loadedEpoch, startEpoch);
      successHandler.run();
    }
  }
}
