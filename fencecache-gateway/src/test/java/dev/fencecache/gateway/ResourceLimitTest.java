package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Limits;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.command.KeyRead;
import dev.fencecache.gateway.resp.RedisWriteMode;
import dev.fencecache.gateway.resp.RespConnection;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResourceLimitTest {
  private static final String LARGEST_VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);

  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final Caller caller = gateway.openResp(RedisWriteMode.COMMIT);

  @Test
  void skipsOversizedCommandsAndNamesLimit() {
    assertThat(
            caller
                .sendCommands(
                    "DB.PUT a " + LARGEST_VALUE + "v",
                    "GET " + "k".repeat(1025),
                    "MGET" + " k".repeat(1001),
                    "MGET" + " k".repeat(50_004),
                    "DB.PUT a " + LARGEST_VALUE)
                .lines())
        .containsExactly(
            "-ERR value_bytes=1048577 exceeds the limit of 1048576",
            "-ERR key_bytes=1025 must be between 1 and 1024",
            "-ERR read_key_count=1001 must be between 0 and 1000",
            "-ERR argument_count=50005 exceeds the limit of 50004",
            ":1");
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void refusesReplyAboveLimit() {
    client.putRow("a", LARGEST_VALUE);

    assertThat(caller.sendCommands("MGET a a a a"))
        .startsWith("-REJECTED the values exceed max_reply_bytes=2097152");
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void boundsAnswersThatWaitBehindSlowCommand() {
    client.putRow("a", LARGEST_VALUE);
    caller.sendCommands("GET b");
    client.paused = true;
    caller.exchange("GET a\r\n".repeat(12));
    while (client.pendingCalls.size() > 1) {
      client.pendingCalls.removeLast().run();
    }
    assertThat(caller.receiveText()).isEmpty();
    assertThat(gateway.getBufferedBytes()).isBetween(1e6, 4e6);

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines("$1048576", LARGEST_VALUE).repeat(12));
  }

  @Test
  void retainsNoValuesForExists() {
    client.putRow("a", LARGEST_VALUE);
    client.putRow("empty", "");
    client.paused = true;
    caller.sendCommands("EXISTS" + " a".repeat(20) + " empty absent");
    for (int count = 0; count < 10; count++) {
      client.pendingCalls.removeFirst().run();
    }
    assertThat(gateway.getBufferedBytes()).isLessThan(10_000);

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines(":21"));
  }

  /** One shared read can answer thousands of connections before any of them checks the limit. */
  @Test
  void encodesLargeReplyOnlyInTurnOfItsConnection() {
    var allocator = new UnpooledByteBufAllocator(true);
    var reader = new Caller(new EmbeddedChannel());
    reader.channel().config().setAllocator(allocator);
    RespConnection.initializeChannel(
        gateway.registry, reader.channel(), EmbeddedGateway.ANONYMOUS, RedisWriteMode.COMMIT);
    client.putRow("a", LARGEST_VALUE);
    client.paused = true;
    reader.sendCommands("GET a");

    client.resume();

    assertThat(allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory())
        .isZero();
    assertThat(reader.receiveText()).isEqualTo(joinLines("$1048576", LARGEST_VALUE));
  }

  /** A hedged read's other call keeps the callback reachable for seconds. */
  @Test
  void dropsAnswerOnceItsReplyIsWritten() {
    client.putRow("a", "1");

    assertThat(caller.sendCommands("GET a")).isEqualTo(joinLines("$1", "1"));
    assertThat(((KeyRead) client.lastReadCallback).hasAnswer()).isFalse();
  }

  @Test
  void acceptsLongPipelineFromCallerThatReadsLater() {
    caller.setWritable(false);
    caller.exchange("GET a\r\n".repeat(10_000));
    assertThat(caller.channel().config().isAutoRead()).isTrue();

    caller.setWritable(true);

    assertThat(caller.receiveText()).isEqualTo(joinLines("$-1").repeat(10_000));
  }

  @Test
  void stopsReadingWhileQueueIsFull() {
    client.paused = true;
    caller.exchange("GET a\r\n".repeat(1000));

    assertThat(caller.channel().config().isAutoRead()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 512", "1048576, 2"})
  void pacesReadsBySizeOfEarlierValues(int valueBytes, int expectedReadCount) {
    client.putRow("a", "v".repeat(valueBytes));
    caller.exchange("EXISTS a\r\n".repeat(20));
    client.paused = true;

    caller.sendCommands("EXISTS" + " a".repeat(1000));

    assertThat(client.pendingCalls).hasSize(expectedReadCount);
  }

  @Test
  void sendsSmallReadWhileLargeReadsWaitForSharedWindow() {
    client.putRow("a", LARGEST_VALUE);
    List<Caller> largeReaders =
        Stream.generate(() -> gateway.openResp(RedisWriteMode.COMMIT)).limit(40).toList();
    largeReaders.forEach(reader -> reader.sendCommands("EXISTS a"));
    client.paused = true;
    largeReaders.forEach(reader -> reader.sendCommands("EXISTS a"));
    assertThat(client.pendingCalls).hasSize(17);
    client.paused = false;

    assertThat(caller.sendCommands("GET b")).isEqualTo(joinLines("$-1"));
    client.resume();
    assertThat(largeReaders).extracting(Caller::receiveText).containsOnly(joinLines(":1"));
  }

  @Test
  void dividesReadsInFlightAmongDeepPipelines() {
    List<Caller> readers =
        Stream.generate(() -> gateway.openResp(RedisWriteMode.COMMIT)).limit(1024).toList();
    readers.forEach(reader -> reader.exchange("EXISTS a\r\n".repeat(20)));
    client.paused = true;
    readers.forEach(reader -> reader.sendCommands("EXISTS" + " a".repeat(100)));

    for (int count = 0; count < 20_000; count++) {
      client.pendingCalls.removeFirst().run();
    }

    assertThat(client.pendingCalls).hasSizeBetween(2048, 3072);
    client.paused = false;
    assertThat(caller.sendCommands("GET b")).isEqualTo(joinLines("$-1"));
    client.resume();
    assertThat(readers).extracting(Caller::receiveText).containsOnly(joinLines(":0"));
  }

  @Test
  void countsUnsentOutputBelowWatermarkUntilItDrains() {
    ChannelPipeline pipeline = caller.channel().pipeline();
    pipeline.addFirst(
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {}
        });
    client.putRow("a", "v".repeat(10_000));

    caller.sendCommands("GET a");
    assertThat(gateway.getBufferedBytes()).isBetween(10_000.0, 11_000.0);
    pipeline.removeFirst();
    pipeline.flush();

    assertThat(caller.receiveText()).startsWith("$10000");
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void countsIncompleteHttpHeaders() {
    gateway.openHttp().exchange("GET / HTTP/1.1\r\n" + "a:\r\n".repeat(100));

    assertThat(gateway.getBufferedBytes()).isGreaterThan(20_000);
  }

  @Test
  void leavesHttpChunksUndecodedWhileConnectionYields() {
    Caller uploader = gateway.openHttp();
    String request =
        "PUT /v1/keys/a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\nFencecache-Permit: "
            + client.drawPermit()
            + "\r\n\r\n"
            + "1\r\nv\r\n".repeat(200_000)
            + "0\r\n\r\n";

    // Decoded at once, the chunks would exceed the buffer limit.
    assertThat(uploader.exchange(request)).startsWith("HTTP/1.1 204");
    assertThat(caller.sendCommands("GET a")).isEqualTo(joinLines("$200000", "v".repeat(200_000)));
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void closesOnlyConnectionThatBuffersMost() {
    Caller largest = gateway.openResp(RedisWriteMode.COMMIT);
    String argument = joinLines("$1048576", LARGEST_VALUE);
    largest.exchange("*15\r\n" + argument.repeat(14));

    caller.exchange("*15\r\n" + argument.repeat(3));

    assertThat(largest.isOpen()).isFalse();
    assertThat(caller.isOpen()).isTrue();
    assertThat(gateway.getBufferedBytes()).isBetween(3e6, 4e6);
  }

  @Test
  void closesStalledButNotIdleRespConnections() {
    Caller stalled = gateway.openResp(RedisWriteMode.COMMIT);
    stalled.exchange("*2\r\n$3\r\nGE");
    Caller slowHeaders = gateway.openHttp();
    slowHeaders.exchange("GET /v1/keys/a HTTP/1.1\r\nHo");

    gateway.registry.closeStalledConnections(0);
    stalled.exchange("T");
    gateway.registry.closeStalledConnections(EmbeddedGateway.LIMITS.stallTimeout().toNanos());

    assertThat(List.of(caller, stalled, slowHeaders))
        .extracting(Caller::isOpen)
        .containsExactly(true, false, false);
  }

  @Test
  void closesConnectionThatNeverAuthenticates() {
    var authenticated = new EmbeddedGateway(EmbeddedGateway.AUTHENTICATED);
    Caller guest = authenticated.openResp(RedisWriteMode.COMMIT);
    authenticated.registry.closeStalledConnections(0);
    assertThat(guest.sendCommands("AUTH " + LARGEST_VALUE)).startsWith("-ERR command_bytes");

    authenticated.registry.closeStalledConnections(EmbeddedGateway.LIMITS.stallTimeout().toNanos());

    assertThat(guest.isOpen()).isFalse();
  }

  @Test
  void replacesOldestUnauthenticatedConnectionAtConnectionLimit() {
    var secured = new EmbeddedGateway(EmbeddedGateway.AUTHENTICATED);
    Caller authenticated = secured.openResp(RedisWriteMode.COMMIT);
    authenticated.sendCommands("AUTH reader");
    Caller oldest = secured.openHttp();
    Caller newest = secured.openResp(RedisWriteMode.COMMIT);

    assertThat(secured.registry.tryAccept(/* atDescriptorLimit= */ false)).isTrue();

    assertThat(oldest.isOpen()).isFalse();
    assertThat(authenticated.isOpen()).isTrue();
    assertThat(newest.isOpen()).isTrue();
  }

  @Test
  void replacesOnlyUnauthenticatedConnectionAtDescriptorLimit() {
    var secured = new EmbeddedGateway(EmbeddedGateway.AUTHENTICATED);
    Caller authenticated = secured.openResp(RedisWriteMode.COMMIT);
    authenticated.sendCommands("AUTH reader");
    Caller unauthenticated = secured.openHttp();

    assertThat(secured.registry.tryAccept(/* atDescriptorLimit= */ true)).isTrue();
    assertThat(unauthenticated.isOpen()).isFalse();

    assertThat(secured.registry.tryAccept(/* atDescriptorLimit= */ true)).isFalse();
    assertThat(authenticated.isOpen()).isTrue();
  }
}
