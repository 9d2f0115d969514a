package dev.fencecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.annotation.JsonProperty;
import jakarta.persistence.Column;
import jakarta.persistence.Convert;
import jakarta.persistence.Entity;
import jakarta.persistence.PostLoad;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.context.support.GenericApplicationContext;

/** JPA's annotations in a class that is not itself a JPA class. */
class ColumnAnnotationTest {
  private static final String ROW =
      "{'price':2500,'sale_price':1900,'saleprice2':1900,'reviews':[{'stars':5}],'title':'Lamp'}";

  @Entity
  static class Product {
    @Column(name = "sale_price")
    long price;

    public void setPrice(long price) {
      this.price = price;
    }
  }

  record Review(int stars) {}

  static final class ProductPage extends Product {
    public List<Review> reviews;

    @Column(name = "title")
    String name;
  }

  record ProductRecord(@Column(name = "sale_price") long price) {}

  record LowerCaseRecord(@Column(name = "salePrice2") long price) {}

  static final class AnnotatedField {
    @Column(name = "\"sale_price\"")
    long price;

    public void setPrice(long price) {
      this.price = price;
    }
  }

  static final class AnnotatedGetter {
    private long price;

    @Column(name = "salePrice")
    public long getPrice() {
      return price;
    }

    public void setPrice(long price) {
      this.price = price;
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        ProductPage.class,
        ProductRecord.class,
        LowerCaseRecord.class,
        AnnotatedField.class,
        AnnotatedGetter.class
      })
  void fillsPropertyFromColumnOfAnnotation(Class<?> type) throws IOException {
    assertThat(decodeRow(type)).extracting("price").isEqualTo(1900L);
  }

  @Test
  void fillsFieldsThatSubclassAdds() throws IOException {
    assertThat(decodeRow(ProductPage.class))
        .extracting("reviews", "name")
        .containsExactly(List.of(new Review(5)), "Lamp");
  }

  @Entity
  static class CallbackEntity {
    public long price;

    @PostLoad
    void computePrice() {
      price *= 2;
    }
  }

  static final class CallbackPage extends CallbackEntity {}

  static final class RenamingPage extends Product {
    @JsonProperty("price")
    long salePrice;
  }

  record ConvertedRecord(@Convert String title) {}

  @ParameterizedTest
  @ValueSource(classes = {CallbackPage.class, RenamingPage.class, ConvertedRecord.class})
  void refusesAnnotationThatWouldHaveNoEffect(Class<?> type) {
    assertThatIOException().isThrownBy(() -> decodeRow(type)).withMessageContaining("annotation=");
  }

  private static Object decodeRow(Class<?> type) throws IOException {
    try (var context = new GenericApplicationContext()) {
      context.refresh();
      var decoder = new RowDecoder(List.of(), context);
      return decoder
          .decodeValue(
              ROW.replace('\'', '"').getBytes(UTF_8), decoder.getTypeFactory().constructType(type))
          .orElseThrow();
    }
  }
}
