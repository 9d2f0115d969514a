package dev.fencecache.core.signing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Signature;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SipHashTest {
  /** The expected values are from {@code openssl mac SIPHASH} on the padded messages. */
  @ParameterizedTest
  @CsvSource({
    "0, A3817F04BA25A8E66DF67214C7550293",
    "8, 3B62A9BA6258F5610F83E264F31497B4",
    "13, 3C1FC4415743402C710D4733693A2BE0",
    "64, 1EAF077DC0D4CD3F8CAD4D383658A74B",
    "256, 67A00304D3834C4612EAEE7B5F579ACB",
    "1027, DEE5B1F9A0E1B5A6592310E6B7BDD672"
  })
  void matchesOpenSsl(int length, String expectedHex) {
    var mac = new SipHash(createCountingBytes(16));
    ByteBuffer expected =
        ByteBuffer.wrap(HexFormat.of().parseHex(expectedHex)).order(ByteOrder.LITTLE_ENDIAN);
    mac.addWord(1);

    mac.startMessage();
    mac.addPaddedBytes(createCountingBytes(length));

    assertThat(mac.finishMessage())
        .isEqualTo(new Signature(expected.getLong(), expected.getLong()));
  }

  private static byte[] createCountingBytes(int length) {
    var bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) index;
    }
    return bytes;
  }
}
