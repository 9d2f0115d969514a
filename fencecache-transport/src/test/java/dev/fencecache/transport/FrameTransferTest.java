package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Signature;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.Permission;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Frames of every size, on connections that share an event loop. */
@Timeout(120)
class FrameTransferTest {
  private static final int CONNECTION_COUNT = 3;
  private static final int VALUE_COUNT = 300;
  private static final TransportSettings SETTINGS =
      TransportSettings.createDefault()
          .withAccessPolicy(AccessPolicy.NONE.withGrant(AccessPolicy.ANONYMOUS, Permission.READ));

  private final ByteBuffer storage = ByteBuffer.allocateDirect(Limits.MAX_VALUE_BYTES);

  enum Transport {
    TCP,
    TLS
  }

  @ParameterizedTest
  @EnumSource
  void echoesEveryByteFromStorageThatIsOverwrittenAfterEachReply(
      Transport transport, @TempDir Path directory) throws Exception {
    TransportSettings settings =
        SETTINGS.withTls(
            transport == Transport.TLS
                ? TestCertificates.createTls(directory, "trusted", "localhost")
                : null);
    try (var server = new NettyRuntime("cache-1", settings);
        var client = new NettyRuntime("client-1", settings)) {
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      var member =
          new Member(
              "cache-1", Role.CACHE, "localhost", server.listen(address, this::echoFill).getPort());
      var replyQueues = new ArrayList<BlockingQueue<Message>>();
      for (int seed = 0; seed < CONNECTION_COUNT; seed++) {
        var replies = new LinkedBlockingQueue<Message>();
        replyQueues.add(replies);
        Connection connection =
            client.call(() -> client.connect(member, (source, reply) -> replies.add(reply)));
        sendFills(client, connection, List.of(new byte[1]));
        replies.take();
        if (seed == 0) {
          client.execute(() -> connection.setMaxTurnBytes(8192));
        }
        sendFills(client, connection, createValues(seed));
      }

      for (int seed = 0; seed < CONNECTION_COUNT; seed++) {
        for (byte[] expected : createValues(seed)) {
          var hit = (CacheMessage.Hit) replyQueues.get(seed).take();
          assertThat(Arrays.mismatch(hit.answer().value(), expected)).isEqualTo(-1);
          assertThat(hit)
              .isEqualTo(new CacheMessage.Hit(1, new Answer(2, hit.answer().value(), 3, 4, 5)));
        }
      }
    }
  }

  private void echoFill(Connection connection, Message message) {
    storage.clear().put(((CacheMessage.Fill) message).answer().answer().value()).flip();
    connection.sendHit(new BorrowedHit(1, 2, 3, 4, 5, storage, 0, storage.limit()));
  }

  private static void sendFills(NettyRuntime client, Connection connection, List<byte[]> values) {
    client.execute(
        () -> {
          for (byte[] value : values) {
            var answer = new SignedAnswer(new Answer(1, value, 1, 1, 1), new Signature(0, 0));
            connection.send(new CacheMessage.Fill(Key.of("key"), 0, answer));
          }
        });
  }

  private static List<byte[]> createValues(long seed) {
    var random = new Random(seed);
    var values = new ArrayList<byte[]>(List.of(new byte[0], new byte[Limits.MAX_VALUE_BYTES]));
    while (values.size() < VALUE_COUNT) {
      values.add(new byte[random.nextInt(Limits.MAX_VALUE_BYTES >> random.nextInt(20))]);
    }
    values.forEach(random::nextBytes);
    return values;
  }
}
