package dev.fencecache.server.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.Permission;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The connection of a client that sent one request. Each getter asserts the reply's type. */
final class RecordingConnection implements Connection {
  private final List<Message> replies = new ArrayList<>();
  boolean writable = true;

  List<Message> getReplies() {
    return replies;
  }

  boolean isWaiting() {
    return replies.isEmpty();
  }

  CacheMessage.LeaseGrant getLease() {
    return getReply(CacheMessage.LeaseGrant.class);
  }

  Answer getAnswer() {
    return getReply(CacheMessage.Hit.class).answer();
  }

  String getValue() {
    byte[] value = getAnswer().value();
    return value == null ? null : new String(value, StandardCharsets.UTF_8);
  }

  ErrorCode getErrorCode() {
    return getReply(ControlMessage.Failure.class).error().code();
  }

  <T extends Message> T getReply(Class<T> type) {
    assertThat(replies).singleElement().isInstanceOf(type);
    return type.cast(replies.getFirst());
  }

  @Override
  public void send(Message message) {
    replies.add(message);
  }

  @Override
  public boolean isWritable() {
    return writable;
  }

  @Override
  public void close() {
    throw new AssertionError("the node closed a client's connection");
  }

  @Override
  public String getPeerId() {
    return "client-1";
  }

  @Override
  public boolean hasPermission(Permission permission) {
    return true;
  }
}
