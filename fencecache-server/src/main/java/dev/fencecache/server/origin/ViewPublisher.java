package dev.fencecache.server.origin;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.codec.ClusterViewCodec;
import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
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
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an origin's view current. The primary loads the member list row whenever it may have
 * changed, and the other origins watch the primary. Confined to the event loop.
 */
final class ViewPublisher implements AdmissionController.Task, ConnectionHandler {
  private static final long RELOAD_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private final NodeContext context;
  private final Database database;
  private final RequestGate gate;
  private final AdmissionController admission;
  private final ControlService control;
  private @Nullable PeerLink primaryLink;
  private boolean loading;
  private boolean loadRequired;

  ViewPublisher(
      NodeContext context,
      Database database,
      RequestGate gate,
      AdmissionController admission,
      ControlService control) {
    this.context = context;
    this.database = database;
    this.gate = gate;
    this.admission = admission;
    this.control = control;
  }

  void loadViewIfWritten(OutboxBatch batch) {
    if (batch.everyKey()
        || batch.records().stream().anyMatch(record -> record.key().equals(ClusterView.ROW_KEY))) {
      loadView();
    }
  }

  void loadView() {
    loadRequired = true;
    if (!loading) {
      startLoadIfRequired();
    }
  }

  void watchPrimary(String primaryId) {
    if (primaryLink != null) {
      primaryLink.close();
    }
    primaryLink =
        control
            .getView()
            .findMember(primaryId)
            .filter(member -> !member.id().equals(context.getNodeId()))
            .map(member -> new PeerLink(context, member, this))
            .orElse(null);
  }

  @Override
  public void onOpen(Connection connection) {
    connection.send(new ControlMessage.WatchView(control.getView().version()));
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (message instanceof ControlMessage.ViewUpdate(ClusterView view)) {
      control.updateView(view);
    }
  }

  @Override
  public void onAdmitted(int readCount) {
    database.read(
        List.of(ClusterView.ROW_KEY),
        Callback.of(answers -> publishView(answers.getFirst()), this::onRefused));
  }

  @Override
  public void onRefused(RequestError error) {
    loadRequired |= error.code() != ErrorCode.INVALID_REQUEST;
    context.schedule(RELOAD_DELAY_NANOS, this::startLoadIfRequired);
  }

  private void startLoadIfRequired() {
    loading = loadRequired && gate.checkPrimary() == null;
    if (loading) {
      loadRequired = false;
      admission.submitTask(this, 1, OriginMessage.ReadPriority.HIGH, Long.MAX_VALUE);
    }
  }

  private void publishView(@Nullable Answer answer) {
    context.schedule(RELOAD_DELAY_NANOS, this::startLoadIfRequired);
    if (answer == null || answer.value() == null) {
      return;
    }
    try {
      control.updateView(ClusterViewCodec.decodeView(answer.value()));
    } catch (MalformedMessageException | IllegalArgumentException e) {
      // Commits are validated, so the row was edited directly. The current view stays in use.
      context.getMetrics().getCounter("invalid_views_total").increment();
    }
  }
}
