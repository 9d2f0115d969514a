package dev.fencecache.cli.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.UnknownMessage;
import dev.fencecache.gateway.shared.GatewayMessageCodec;
import dev.fencecache.store.StoreCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Input is malformed, or decodes to a message whose own encoding decodes to the same bytes. */
final class WireCodecTarget implements FuzzTarget {
  private static final int SEED_ATTEMPT_COUNT = 3000;

  private final MessageCodec codec = createCodec();

  static MessageCodec createCodec() {
    MessageCodec codec = StoreCodec.createCodec();
    GatewayMessageCodec.registerTypes(codec);
    return codec;
  }

  /** Searches sparse random bodies for a valid message of each type, so new types need no seed. */
  @Override
  public List<byte[]> createSeeds() {
    var random = new SplittableRandom(1);
    var seeds = new ArrayList<byte[]>();
    for (int typeId : codec.getCapabilities().typeIds().stream().toArray()) {
      for (int attempt = 0; attempt < SEED_ATTEMPT_COUNT; attempt++) {
        byte[] input = new byte[1 + random.nextInt(64)];
        for (int count = random.nextInt(4); count > 0; count--) {
          input[random.nextInt(input.length)] = 1;
        }
        input[0] = (byte) typeId;
        try {
          seeds.add(encodeMessage(codec.decodeMessage(Unpooled.wrappedBuffer(input))));
          break;
        } catch (MalformedMessageException e) {
          // The next attempt has another body.
        }
      }
    }
    assertThat(seeds).hasSizeGreaterThan(20);
    return seeds;
  }

  @Override
  public void checkInput(byte[] input) {
    Message message;
    try {
      message = codec.decodeMessage(Unpooled.wrappedBuffer(input));
    } catch (MalformedMessageException e) {
      return;
    }
    if (message instanceof UnknownMessage unknown) {
      assertThat(codec.getCapabilities().typeIds().get(unknown.typeId())).isFalse();
      return;
    }
    byte[] encoded = encodeMessage(message);
    assertThat(encodeMessage(codec.decodeMessage(Unpooled.wrappedBuffer(encoded))))
        .isEqualTo(encoded);
  }

  private byte[] encodeMessage(Message message) {
    ByteBuf buffer = Unpooled.buffer();
    codec.encodeMessage(message, buffer);
    return ByteBufUtil.getBytes(buffer);
  }
}
