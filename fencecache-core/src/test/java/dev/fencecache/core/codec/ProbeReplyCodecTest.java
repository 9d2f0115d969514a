package dev.fencecache.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.ControlMessage.ProbeReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class ProbeReplyCodecTest {
  private final MessageCodec codec = new MessageCodec();
  private final Lineage lineage =
      Lineage.of(1).createChild(2, 10).createChild(3, 20).withRestartCount(1);

  @Test
  void carriesRestartCount() {
    assertThat(((ProbeReply) codec.decodeMessage(encodeReply())).lineage()).isEqualTo(lineage);
  }

  @Test
  void takesEveryForkForRestartIfCountIsAbsent() {
    ByteBuf bytes = encodeReply();
    bytes.writerIndex(bytes.writerIndex() - Integer.BYTES);

    assertThat(((ProbeReply) codec.decodeMessage(bytes)).lineage().restartCount()).isEqualTo(2);
  }

  private ByteBuf encodeReply() {
    ByteBuf bytes = Unpooled.buffer();
    codec.encodeMessage(new ProbeReply(1, new LogPosition(3, 30), lineage, 0, null), bytes);
    return bytes;
  }
}
