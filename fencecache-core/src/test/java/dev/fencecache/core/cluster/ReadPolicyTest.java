package dev.fencecache.core.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadPolicyTest {
  @ParameterizedTest
  @CsvSource({
    "stock:1, stock:, true",
    "stock:1, stock:1, true",
    "stock, stock:, false",
    "stocks:1, stock:, false",
    "stock@0a:1, stock:, true",
    "stock@0a:, stock:, true",
    "stock@0a:12, stock:1, true",
    "stock@0a:1, stock@0a:, true",
    "stock@0a:1, stock@0b:, false",
    "stock@0a:2, stock:1, false",
    "stock@0a:1, stock:12, false",
    "stock@0a:1, stocks:, false",
    "stock@0a, stock:, false",
    "user:ann@shop:1, user:ann:, false"
  })
  void matchesPrefixWithOrWithoutDigestOfView(String key, String prefix, boolean expected) {
    assertThat(ReadPolicy.matchesPrefix(key.getBytes(UTF_8), prefix.getBytes(UTF_8)))
        .isEqualTo(expected);
  }
}
