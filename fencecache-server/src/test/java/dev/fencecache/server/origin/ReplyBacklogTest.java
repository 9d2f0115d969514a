package dev.fencecache.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage.ReadReply;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.Permission;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The large replies that wait for all connections together are bounded by the heap's size. */
class ReplyBacklogTest {
  private static final long HEAP_BYTES = 256L << 20;
  private static final long REPLY_BYTES = 16L << 20;

  private final ReplyBacklog backlog = new ReplyBacklog(HEAP_BYTES);
  private final List<PeerConnection> stalledPeers =
      Stream.generate(PeerConnection::new).limit(200).toList();

  @Test
  void limitsRepliesOfAllStalledPeersButServesWritableOne() {
    long heldCount = stalledPeers.stream().filter(this::trySendReply).count();
    var reader = new PeerConnection();
    reader.isWritable = true;

    assertThat(heldCount * REPLY_BYTES).isBetween(REPLY_BYTES, HEAP_BYTES / 4);
    assertThat(trySendReply(reader)).isTrue();
  }

  @Test
  void holdsNoReplyForClosedConnection() {
    stalledPeers.forEach(this::trySendReply);

    stalledPeers.forEach(backlog::removeConnection);

    assertThat(stalledPeers).noneMatch(this::trySendReply);
    assertThat(trySendReply(new PeerConnection())).isTrue();
  }

  private boolean trySendReply(Connection connection) {
    boolean isAdmitted = backlog.admitsReply(connection, REPLY_BYTES, false);
    if (isAdmitted) {
      backlog.sendReply(connection, new ReadReply(1, List.of(), null, 0), REPLY_BYTES, 0);
    }
    return isAdmitted;
  }

  private static final class PeerConnection implements Connection {
    private boolean isWritable;

    @Override
    public void send(Message message) {}

    @Override
    public boolean isWritable() {
      return isWritable;
    }

    @Override
    public void close() {}

    @Override
    public String getPeerId() {
      return "peer";
    }

    @Override
    public boolean hasPermission(Permission permission) {
      return true;
    }
  }
}
