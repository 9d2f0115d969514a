package dev.fencecache.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextEncodingTest {
  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"a\ud83c", "\ud83ca", "\udf73\ud83c", "🍳\udf73"})
  void refusesUnpairedSurrogate(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Transaction.builder().delete(text))
        .withMessageStartingWith("key has an unpaired surrogate");
    assertThatIllegalArgumentException().isThrownBy(() -> Codec.UTF_8.encode(text));
  }

  @Test
  void encodesSurrogatePair() {
    assertThat(Codec.UTF_8.encode("é🍳?")).asString(UTF_8).isEqualTo("é🍳?");
  }
}
