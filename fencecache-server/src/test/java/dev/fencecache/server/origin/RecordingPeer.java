package dev.fencecache.server.origin;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;

/** A connection that records the messages that it receives. */
public final class RecordingPeer {
  private final List<Message> messages = new ArrayList<>();
  private final Connection connection;

  public RecordingPeer(NodeContext context, Member member) {
    connection = context.connect(member, (source, message) -> messages.add(message));
  }

  public void send(Message message) {
    connection.send(message);
  }

  public <T extends Message> List<T> getMessages(Class<T> type) {
    return messages.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public List<RequestError> getErrors() {
    return getMessages(ControlMessage.Failure.class).stream()
        .map(ControlMessage.Failure::error)
        .toList();
  }

  public List<ErrorCode> getErrorCodes() {
    return getErrors().stream().map(RequestError::code).toList();
  }

  public List<OutboxRecord> getRecords() {
    return getMessages(StreamMessage.StreamBatch.class).stream()
        .flatMap(message -> message.batch().records().stream())
        .toList();
  }
}
