package dev.fencecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import jakarta.persistence.Column;
import jakarta.persistence.Convert;
import jakarta.persistence.Entity;
import jakarta.persistence.Lob;
import jakarta.persistence.PostLoad;
import jakarta.persistence.Transient;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.context.support.GenericApplicationContext;

/** JPA's annotations in a class that is not itself a JPA class. */
class ColumnAnnotationTest {
  private static final String ROW =
      "{'price':2500,'sale_price':1900,'saleprice2':1900,'reviews':[{'stars':5}],'title':'Lamp',"
          + "'published':true,'active':false}";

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

  record JsonNamedRecord(@Column(name = "sale_price") @JsonProperty("price") long price) {}

  record AliasedRecord(@Column(name = "absent") @JsonAlias("sale_price") long price) {}

  static final class AliasedField {
    @Column(name = "absent")
    @JsonAlias("sale_price")
    public long price;
  }

  static final class NamedAccessors {
    @Column(name = "sale_price")
    private long price;

    @JsonProperty("price")
    public long getPrice() {
      return price;
    }

    @JsonProperty("price")
    public void setPrice(long value) {
      price = value;
    }
  }

  static final class NamedField {
    @JsonProperty("price")
    private long price;

    @Column(name = "sale_price")
    public long getPrice() {
      return price;
    }

    public void setPrice(long value) {
      price = value;
    }
  }

  static final class WriteOnlyField {
    @JsonIgnore
    @Column(name = "sale_price")
    long price;

    @JsonProperty
    public void setPrice(long value) {
      price = value;
    }
  }

  static final class NamedParameter {
    @JsonIgnore
    @Column(name = "sale_price")
    final long price;

    @JsonCreator
    NamedParameter(@JsonProperty("price") long value) {
      price = value;
    }
  }

  static final class ConvenienceConstructor {
    @Column(name = "sale_price")
    public long price;

    ConvenienceConstructor() {}

    ConvenienceConstructor(long price) {
      this.price = -price;
    }
  }

  @JsonDeserialize(builder = NamedBuilderMethod.Builder.class)
  record NamedBuilderMethod(@Column(name = "sale_price") long price) {
    static final class Builder {
      private long price;

      @JsonProperty("sale_price")
      Builder withPrice(long value) {
        price = value;
        return this;
      }

      NamedBuilderMethod build() {
        return new NamedBuilderMethod(price);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        NamedAccessors.class,
        NamedField.class,
        WriteOnlyField.class,
        NamedParameter.class,
        ConvenienceConstructor.class,
        NamedBuilderMethod.class,
        JsonNamedRecord.class,
        AliasedRecord.class,
        AliasedField.class,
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

  static final class TransientPage extends Product {
    @Transient List<Review> reviews = List.of();
    @Transient String label = "initial";
    transient String title = "";

    public void setTitle(String value) {
      title = value;
    }
  }

  @Test
  void fillsTransientFieldOfSubclassOnlyIfValueHasIt() throws IOException {
    assertThat(decodeRow(TransientPage.class))
        .extracting("reviews", "label", "title")
        .containsExactly(List.of(new Review(5)), "initial", "Lamp");
  }

  static final class AmbiguousAlias {
    @Column(name = "price")
    @JsonAlias("sale_price")
    public long price;
  }

  @Test
  void refusesValueWithColumnAndItsAlias() {
    assertThatIOException()
        .isThrownBy(() -> decodeRow(AmbiguousAlias.class))
        .withMessageContaining("column=price of @Column and its alias=sale_price");
  }

  static final class FlagBean {
    @Column(name = "published")
    private boolean isActive;

    public boolean isActive() {
      return isActive;
    }

    public void setActive(boolean value) {
      isActive = value;
    }
  }

  @Test
  void appliesColumnOfBooleanFieldToItsSetter() throws IOException {
    assertThat(decodeRow(FlagBean.class)).extracting("active").isEqualTo(true);
  }

  static final class SetterPage extends Product {
    String title = "";

    @Column(name = "published")
    boolean isHidden = true;

    public void setTitle(String value) {
      title = value + "!";
    }

    public void setHidden(boolean isPublished) {
      isHidden = !isPublished;
    }
  }

  @Test
  void callsSettersThatSubclassAdds() throws IOException {
    assertThat(decodeRow(SetterPage.class))
        .extracting("title", "isHidden")
        .containsExactly("Lamp!", false);
  }

  static final class ConvertingSetterPage extends Product {
    String title = "";

    public void setTitle(long value) {
      title = Long.toHexString(value);
    }
  }

  @Test
  void refusesSubclassSetterOfOtherType() {
    assertThatIOException()
        .isThrownBy(() -> decodeRow(ConvertingSetterPage.class))
        .withMessageContaining("setter=setTitle must take the type of field=title");
  }

  static final class IgnoredField {
    public long price;
    @JsonIgnore @Lob public @Nullable String longNotes;
  }

  static final class IgnoredGetter {
    public long price;
    @Lob private @Nullable String title;

    @JsonIgnore
    public @Nullable String getTitle() {
      return title;
    }

    public void setTitle(String value) {
      title = value;
    }
  }

  record IgnoredComponent(long price, @JsonIgnore @Lob String longNotes) {}

  @ParameterizedTest
  @ValueSource(classes = {IgnoredField.class, IgnoredGetter.class, IgnoredComponent.class})
  void allowsAnyMappingOnIgnoredProperty(Class<?> type) throws IOException {
    assertThat(decodeRow(type)).extracting("price").isEqualTo(2500L);
  }

  static final class IgnoredColumn {
    @JsonIgnore
    @Column(name = "notes")
    @Lob
    private String title = "initial";

    public String getTitle() {
      return title;
    }

    public void setTitle(String value) {
      title = value;
    }
  }

  @Test
  void skipsSetterOfIgnoredFieldWithColumn() throws IOException {
    assertThat(decodeRow(IgnoredColumn.class)).extracting("title").isEqualTo("initial");
  }

  record LobRecord(@Lob String title) {}

  static final class WriteOnlyConverted {
    @JsonIgnore @Convert String title = "";

    @JsonProperty
    public void setTitle(String value) {
      title = value;
    }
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

  @JsonDeserialize(builder = BuiltPrice.Builder.class)
  record BuiltPrice(@Column(name = "sale_price") long price) {
    static final class Builder {
      private long price;

      Builder withPrice(long value) {
        price = value;
        return this;
      }

      BuiltPrice build() {
        return new BuiltPrice(price);
      }
    }
  }

  @JsonDeserialize(builder = BuiltTitle.Builder.class)
  record BuiltTitle(@Convert String name) {
    static final class Builder {
      private String title = "";

      Builder withTitle(String value) {
        title = value;
        return this;
      }

      BuiltTitle build() {
        return new BuiltTitle(title);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        BuiltPrice.class,
        BuiltTitle.class,
        CallbackPage.class,
        RenamingPage.class,
        ConvertedRecord.class,
        LobRecord.class,
        WriteOnlyConverted.class
      })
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
