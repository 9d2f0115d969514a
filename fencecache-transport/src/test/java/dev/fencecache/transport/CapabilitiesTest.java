package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.codec.WireReader;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.message.ControlMessage.Failure;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.ReaderMessage;
import dev.fencecache.core.runtime.InjectedFaults;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Peers of two releases, of which the later has added a field and a message type. */
class CapabilitiesTest extends TransportFixture {
  private static final int SHARED_TYPE_ID = 250;
  private static final int ADDED_TYPE_ID = 251;
  private static final String ABSENT_LABEL = "absent";

  private record Original(long callId) implements ReaderMessage {}

  private record Extended(long callId, String label) implements ReaderMessage {}

  private record Added(long callId) implements ReaderMessage {}

  @Test
  void earlierServerSkipsAnAppendedFieldAndLaterClientSuppliesItsDefault() throws Exception {
    startReplying(createEarlierSettings(), request -> request);

    assertThat(new Peer(createLaterSettings()).exchange(new Extended(1, "label")))
        .isEqualTo(new Extended(1, ABSENT_LABEL));
  }

  @Test
  void laterServerServesBothReleases() throws Exception {
    startReplying(createLaterSettings(), request -> request);

    assertThat(new Peer(createEarlierSettings()).exchange(new Original(1)))
        .isEqualTo(new Original(1));
    var peer = new Peer(createLaterSettings());
    assertThat(peer.exchange(new Extended(1, "label"))).isEqualTo(new Extended(1, "label"));
    assertThat(peer.exchange(new Added(2))).isEqualTo(new Added(2));
    assertThat(peer.runtime.call(() -> peer.connection.isSupported(Added.class))).isTrue();
  }

  @Test
  void failsAnUnknownRequestBeforeAndAfterOpeningAndStaysOpen() throws Exception {
    startReplying(createEarlierSettings(), request -> request);
    server.setFaults(new InjectedFaults(Set.of("client-1"), 0, 0, 0, InjectedFaults.UNTHROTTLED));
    var peer = new Peer(createLaterSettings());
    peer.send(new Added(1));
    assertThat(peer.runtime.call(() -> peer.connection.isSupported(Added.class))).isTrue();
    server.setFaults(InjectedFaults.NONE);

    assertUnsupported(peer.events.take(), 1);
    assertUnsupported(peer.exchange(new Added(2)), 2);
    assertThat(peer.runtime.call(() -> peer.connection.isSupported(Added.class))).isFalse();
    assertThat(peer.exchange(new Extended(3, ""))).isEqualTo(new Extended(3, ABSENT_LABEL));
  }

  @Test
  void failsACallWhoseReplyTheClientCannotDecode() throws Exception {
    startReplying(createLaterSettings(), request -> new Added(request.callId()));

    assertUnsupported(new Peer(createEarlierSettings()).exchange(new Original(1)), 1);
  }

  private static void assertUnsupported(Object reply, long callId) {
    var failure = (Failure) reply;
    assertThat(failure.callId()).isEqualTo(callId);
    assertThat(failure.error().code()).isEqualTo(ErrorCode.UNSUPPORTED);
    assertThat(failure.error().detail()).contains("message=Added");
  }

  private void startReplying(
      TransportSettings serverSettings, UnaryOperator<Message> replyFactory) {
    server = startRuntime("cache-1", serverSettings);
    port =
        server
            .listen(ANY_PORT, (connection, request) -> connection.send(replyFactory.apply(request)))
            .getPort();
  }

  private TransportSettings createEarlierSettings() {
    var codec = new MessageCodec();
    codec.registerType(
        SHARED_TYPE_ID,
        Original.class,
        (out, message) -> out.writeLong(message.callId()),
        in -> new Original(in.readLong()));
    return settings.withCodec(codec);
  }

  private TransportSettings createLaterSettings() {
    var codec = new MessageCodec();
    codec.registerType(
        SHARED_TYPE_ID,
        Extended.class,
        (out, message) -> out.writeLong(message.callId()).writeString(message.label()),
        in -> new Extended(in.readLong(), in.readAppended(WireReader::readString, ABSENT_LABEL)));
    codec.registerType(
        ADDED_TYPE_ID,
        Added.class,
        (out, message) -> out.writeLong(message.callId()),
        in -> new Added(in.readLong()));
    return settings.withCodec(codec);
  }
}
