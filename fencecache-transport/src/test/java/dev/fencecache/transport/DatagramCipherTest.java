package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DatagramCipherTest {
  private static final byte[] KEYS = new byte[DatagramCipher.KEY_BYTES];
  private static final int LENGTH = DatagramCipher.OVERHEAD_BYTES + 1;

  @Test
  void opensReorderedDatagramsOnceAndNoForgedOrOldOne() {
    var sender = new DatagramCipher(KEYS, 0);
    var receiver = new DatagramCipher(KEYS, 0);
    byte[][] datagrams = new byte[100][LENGTH];
    for (int index = 0; index < datagrams.length; index++) {
      sender.sealFrames(7, Unpooled.buffer().writeByte(index), datagrams[index]);
    }
    datagrams[99][LENGTH - 1]++;

    assertThat(
            IntStream.of(2, 1, 1, 2, 99, 3, 90, 4, 80, 80)
                .filter(index -> receiver.openDatagram(datagrams[index], LENGTH) != null))
        .containsExactly(2, 1, 3, 90, 80);
  }
}
