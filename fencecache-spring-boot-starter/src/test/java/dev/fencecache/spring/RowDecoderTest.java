package dev.fencecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowDecoderTest {
  private final RowDecoder decoder = new RowDecoder(List.of());

  static final class Account {
    private boolean isActive;

    public boolean isActive() {
      return isActive;
    }

    public void setActive(boolean active) {
      isActive = active;
    }
  }

  static final class Offer {
    private boolean isInStock2;

    public void setInStock2(boolean inStock2) {
      isInStock2 = inStock2;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"12 Monkeys", "\"Heroes\" (1977)", "null and void", "1 2", "{} {}"})
  void refusesTextAfterValue(String value) {
    assertThatIOException().isThrownBy(() -> decodeValue(value, Object.class));
  }

  @Test
  void acceptsWhitespaceAfterValue() throws IOException {
    assertThat(decodeValue("12 \r\n", Integer.class)).contains(12);
  }

  @ParameterizedTest
  @ValueSource(strings = {"is_active", "isActive", "active"})
  void fillsBooleanFieldWithIsPrefix(String columnName) throws IOException {
    assertThat(decodeValue("{\"" + columnName + "\":true}", Account.class).orElseThrow().isActive())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "inStock2",
        "in_stock2",
        "in_stock_2",
        "isInStock2",
        "is_in_stock2",
        "is_in_stock_2"
      })
  void fillsBooleanFieldByEachNameOfFieldAndSetter(String columnName) throws IOException {
    assertThat(decodeValue("{\"" + columnName + "\":true}", Offer.class).orElseThrow().isInStock2)
        .isTrue();
  }

  private <T> Optional<T> decodeValue(String value, Class<T> type) throws IOException {
    return decoder.decodeValue(value.getBytes(UTF_8), decoder.getTypeFactory().constructType(type));
  }
}
