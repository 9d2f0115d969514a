package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.ControlMessage.Ping;
import dev.fencecache.core.message.ControlMessage.Pong;
import dev.fencecache.core.runtime.BlockingConnection;
import dev.fencecache.core.runtime.InjectedFaults;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockingSocketConnectionTest extends TransportFixture {
  private static final long LONG_NANOS = Duration.ofSeconds(60).toNanos();
  private static final long SHORT_NANOS = Duration.ofMillis(5).toNanos();

  private NettyRuntime client;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsLateReplyOfEarlierCall(boolean tls) throws Exception {
    TransportSettings both =
        settings.withTls(tls ? TestCertificates.createTls(directory, "ca", "localhost") : null);
    startServer(both);
    BlockingConnection connection = connect(both);
    assertThat(connection.call(new Ping(1), LONG_NANOS)).isEqualTo(new Pong(1, 0));

    server.setFaults(createPartition("client"));
    assertThat(connection.call(new Ping(2), SHORT_NANOS)).isNull();
    server.setFaults(InjectedFaults.NONE);

    assertThat(connection.call(new Ping(3), LONG_NANOS)).isEqualTo(new Pong(3, 0));
  }

  @Test
  void closesAfterSeveralUnansweredCalls() throws Exception {
    startServer(settings);
    BlockingConnection connection = connect(settings);
    server.setFaults(createPartition("client"));

    for (int callId = 1; callId <= 4; callId++) {
      assertThat(connection.isOpen()).isTrue();
      assertThat(connection.call(new Ping(callId), SHORT_NANOS)).isNull();
    }

    assertThat(connection.isClosed()).isTrue();
  }

  @Test
  void obeysFaultsOfItsOwnProcess() throws Exception {
    startServer(settings);
    BlockingConnection connection = connect(settings);
    client.setFaults(createPartition("cache-1"));

    assertThat(connection.call(new Ping(1), LONG_NANOS)).isNull();
  }

  @Test
  void verifiesAuthorityAndHostName() throws Exception {
    TransportSettings otherHost =
        settings.withTls(TestCertificates.createTls(directory, "first", "other.example"));
    startServer(otherHost);
    assertThat(connect(otherHost).isClosed()).isTrue();

    startServer(settings.withTls(TestCertificates.createTls(directory, "second", "localhost")));
    assertThat(connect(otherHost).isClosed()).isTrue();
  }

  @Test
  void closesIfCredentialOrMemberIsRefused() throws Exception {
    startServer(settings);
    assertThat(connect(settings.withCredential("wrong")).isClosed()).isTrue();

    NettyRuntime guarded = startRuntime("guarded", settings);
    guarded.setConnectionGuard(member -> "it is not loopback");
    assertThat(guarded.connectBlocking(createMember()).isClosed()).isTrue();
  }

  private BlockingConnection connect(TransportSettings clientSettings) throws InterruptedException {
    client = startRuntime("client", clientSettings);
    BlockingConnection connection = client.connectBlocking(createMember());
    while (!connection.isOpen() && !connection.isClosed()) {
      Thread.sleep(5);
    }
    return connection;
  }

  private Member createMember() {
    return new Member("cache-1", Role.CACHE, "localhost", port);
  }

  private static InjectedFaults createPartition(String peerId) {
    return new InjectedFaults(Set.of(peerId), 0, 0, 0, InjectedFaults.UNTHROTTLED);
  }
}
