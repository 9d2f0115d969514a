package dev.fencecache.cli.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.message.HandshakeMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Guards rolling upgrades: within a protocol version, a message changes only by appended fields.
 */
class WireFormatTest {
  private static final Path SAMPLE_FILE =
      Path.of("src/test/resources/wire-format-" + HandshakeMessage.PROTOCOL_VERSION + ".txt");

  private final MessageCodec codec = WireCodecTarget.createCodec();

  @Test
  void decodesEachRecordedMessageAndEncodesItWithAtMostAppendedFields() throws IOException {
    assertThat(Files.readAllLines(SAMPLE_FILE))
        .allSatisfy(
            sample -> {
              ByteBuf encoded = Unpooled.buffer();
              codec.encodeMessage(
                  codec.decodeMessage(Unpooled.wrappedBuffer(HexFormat.of().parseHex(sample))),
                  encoded);
              assertThat(ByteBufUtil.hexDump(encoded)).startsWith(sample);
            });
  }

  @Test
  void hasARecordedMessageOfEachSeededType() throws IOException {
    List<String> recordedTypeIds =
        Files.readAllLines(SAMPLE_FILE).stream().map(sample -> sample.substring(0, 2)).toList();

    assertThat(
            new WireCodecTarget()
                .createSeeds().stream()
                    .map(HexFormat.of()::formatHex)
                    .filter(sample -> !recordedTypeIds.contains(sample.substring(0, 2))))
        .as("lines to append to file=%s", SAMPLE_FILE)
        .isEmpty();
  }
}
