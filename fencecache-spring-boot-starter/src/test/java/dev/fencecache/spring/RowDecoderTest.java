package dev.fencecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import jakarta.persistence.AttributeOverride;
import jakarta.persistence.Column;
import jakarta.persistence.Convert;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.MappedSuperclass;
import jakarta.persistence.Transient;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.context.support.GenericApplicationContext;

class RowDecoderTest {
  private final RowDecoder decoder = new RowDecoder(List.of(), createContext());

  private static GenericApplicationContext createContext() {
    var context = new GenericApplicationContext();
    context.refresh();
    return context;
  }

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

  @MappedSuperclass
  static class BaseEntity {
    @Id
    @JsonIgnore
    @Column(name = "PRODUCT_ID")
    Long id;
  }

  @Entity
  static final class ProductEntity extends BaseEntity {
    @Column(name = "PRODUCT_SHIP")
    private boolean productShipeable;

    @Column(name = "\"ReviewAvg\"")
    @JsonProperty("stars")
    BigDecimal rating;

    String skuCode;

    @Column(name = "displayName")
    String title;

    @Transient String label;

    public boolean isProductShipeable() {
      return productShipeable;
    }

    public void setProductShipeable(boolean isShipeable) {
      productShipeable = !isShipeable;
    }
  }

  @Entity
  static final class ConvertedEntity {
    @Convert String code;
  }

  @Entity
  static final class DurationEntity {
    Duration code;
  }

  @Entity
  @AttributeOverride(name = "id", column = @Column(name = "code"))
  static final class OverridingEntity extends BaseEntity {}

  static final class FieldHolder {
    long id;
    boolean isActive;
  }

  record Item(long id, String title, @Nullable String note, Optional<String> color) {}

  record Basket(String title, List<Item> items) {}

  @ParameterizedTest
  @ValueSource(strings = {"display_name", "displayname"})
  void fillsEntityFromColumnsOfItsAnnotations(String titleColumn) throws IOException {
    String row =
        "{'id':9,'product_id':1,'product_ship':true,'ReviewAvg':4.50,'sku_code':'a','label':'b','%s':'c'}"
            .formatted(titleColumn);

    ProductEntity product = decodeValue(row.replace('\'', '"'), ProductEntity.class).orElseThrow();

    assertThat(product)
        .extracting("id", "productShipeable", "rating", "skuCode", "title", "label")
        .containsExactly(1L, true, new BigDecimal("4.50"), "a", "c", null);
  }

  @ParameterizedTest
  @ValueSource(classes = {ConvertedEntity.class, DurationEntity.class})
  void refusesEntityThatJpaWouldFillDifferently(Class<?> type) {
    assertThatIOException()
        .isThrownBy(() -> decodeValue("{\"code\":1,\"product_id\":2}", type))
        .withMessageContaining("field=");
  }

  @Test
  void refusesEntityThatOverridesColumn() {
    assertThatIOException()
        .isThrownBy(() -> decodeValue("{\"code\":1,\"product_id\":2}", OverridingEntity.class))
        .withMessageContaining("annotation=jakarta.persistence.AttributeOverride");
  }

  @ParameterizedTest
  @ValueSource(strings = {"displayname", "dtype"})
  void refusesColumnThatOnlyPersistenceUnitCouldExplain(String columnName) {
    String row = "{\"display_name\":\"a\",\"%s\":\"b\"}".formatted(columnName);

    assertThatIOException()
        .isThrownBy(() -> decodeValue(row, ProductEntity.class))
        .withMessageContaining("column=" + columnName);
  }

  @Entity
  static final class NullableEntity {
    @Nullable String status = "active";
  }

  @Test
  void clearsNullableEntityFieldWithoutColumn() throws IOException {
    assertThat(decodeValue("{}", NullableEntity.class).orElseThrow().status).isNull();
  }

  static final class FieldAndMethod {
    int weight;

    int computeWeight(int count) {
      return weight * count;
    }
  }

  static final class FluentAccessors {
    private int weight;

    public int weight() {
      return weight;
    }

    public void weight(int weight) {
      this.weight = weight;
    }
  }

  static final class TwoConstructors {
    int weight;

    TwoConstructors() {}

    TwoConstructors(int weight) {
      this.weight = weight;
    }
  }

  static final class PartialSetters {
    int weight;
    String upperCaseTitle;
    @JsonIgnore int stock;

    public void setTitle(String title) {
      upperCaseTitle = title.toUpperCase(Locale.ROOT);
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        FieldAndMethod.class,
        FluentAccessors.class,
        TwoConstructors.class,
        PartialSetters.class
      })
  void refusesClassWhoseFieldWouldMissItsColumn(Class<?> type) {
    assertThatIOException()
        .isThrownBy(() -> decodeValue("{\"title\":\"a\",\"weight\":5}", type))
        .withMessageContaining("cannot set field=weight");
  }

  @Test
  void refusesClassWithFieldsButNoProperty() {
    assertThatIOException()
        .isThrownBy(() -> decodeValue("{\"mass\":5}", FieldAndMethod.class))
        .withMessageContaining("cannot set field=weight");
  }

  @Test
  void fillsClassWithComputedAndIgnoredFields() throws IOException {
    assertThat(decodeValue("{\"title\":\"a\",\"stock\":5}", PartialSetters.class).orElseThrow())
        .extracting("upperCaseTitle", "stock")
        .containsExactly("A", 0);
  }

  @ParameterizedTest
  @ValueSource(classes = {ProductEntity.class, FieldHolder.class, Account.class, Item.class})
  void refusesValueWithoutColumnForProperty(Class<?> type) {
    assertThatIOException()
        .isThrownBy(
            () ->
                decodeValue(
                    "{\"id\":1,\"other\":{\"title\":1,\"active\":1,\"is_active\":1}}", type))
        .withMessageContaining("lacks columns=");
  }

  @Test
  void checksColumnsOfEachNestedObject() {
    assertThatIOException()
        .isThrownBy(() -> decodeValue("{\"title\":\"a\",\"items\":[{\"id\":1}]}", Basket.class))
        .withMessageContaining("columns=[title] of type=" + Item.class.getName());
    assertThatIOException()
        .isThrownBy(() -> decodeValue("{\"items\":[{\"id\":1,\"title\":\"a\"}]}", Basket.class))
        .withMessageContaining("columns=[title] of type=" + Basket.class.getName());
  }

  @Test
  void acceptsNullColumnAndMissingOptionalColumns() throws IOException {
    assertThat(decodeValue("{\"other\":[{}],\"id\":1,\"title\":null}", Item.class))
        .contains(new Item(1, null, null, Optional.empty()));
  }

  @Test
  void fillsClassThatHasOnlyFields() throws IOException {
    assertThat(decodeValue("{\"id\":1,\"is_active\":true}", FieldHolder.class).orElseThrow())
        .extracting("id", "isActive")
        .containsExactly(1L, true);
  }

  private <T> Optional<T> decodeValue(String value, Class<T> type) throws IOException {
    return decoder.decodeValue(value.getBytes(UTF_8), decoder.getTypeFactory().constructType(type));
  }
}
