package dev.fencecache.core.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewTemplateTest {
  @Test
  void splitsTextAtReferences() {
    List<Key> keys = List.of(Key.of("seller:1"), Key.of("k".repeat(Limits.MAX_KEY_BYTES)));
    byte[] encoding =
        ViewTemplate.encode("{\"é\":,\"b\":}".getBytes(UTF_8), new int[] {6, 11}, keys);

    ViewTemplate template = ViewTemplate.decode(encoding);

    assertThat(template.getKeys()).isEqualTo(keys);
    ByteBuffer output = ByteBuffer.allocate(template.getTextLength() + 7);
    template.writeSegment(0, output);
    template.writeSegment(1, output.put("[1]".getBytes(UTF_8)));
    template.writeSegment(2, output.put("null".getBytes(UTF_8)));
    assertThat(output.array()).asString(UTF_8).isEqualTo("{\"é\":[1],\"b\":null}");
  }

  @Test
  void restoresMarkedVersion() {
    long version = 1L << 53;

    assertThat(ViewTemplate.isTemplate(version)).isFalse();
    assertThat(ViewTemplate.isTemplate(ViewTemplate.markVersion(version))).isTrue();
    assertThat(ViewTemplate.unmarkVersion(ViewTemplate.markVersion(version))).isEqualTo(version);
  }
}
