package dev.fencecache.spring;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder;
import dev.fencecache.spring.ClassMappingTest.ExpectedError;
import dev.fencecache.spring.ClassMappingTest.ExpectedFields;
import jakarta.persistence.Column;
import jakarta.persistence.Convert;
import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.Id;
import jakarta.persistence.JoinColumn;
import jakarta.persistence.MappedSuperclass;
import jakarta.persistence.OneToMany;
import jakarta.persistence.Transient;
import java.util.ArrayList;
import java.util.List;
import org.hibernate.annotations.SoftDelete;

/** Classes for {@link ClassMappingTest} with combinations of JPA's and Jackson's annotations. */
@SuppressWarnings("unused") // Jackson uses the members by reflection.
final class AnnotationFixtures {
  private AnnotationFixtures() {}

  @ExpectedFields("{id=1, price=1900}")
  @Entity
  static class PricedEntity {
    @Id Long id;

    @Column(name = "sale_price")
    long price;
  }

  @ExpectedError("Convert")
  @Entity
  static class ConvertedProduct {
    @Id Long id;
    @Convert String title;
    @Convert boolean active;
  }

  @ExpectedError("SoftDelete")
  @Entity
  @SoftDelete
  static class SoftProduct {
    @Id Long id;
    String title;
  }

  @ExpectedError("SoftDelete")
  @MappedSuperclass
  @SoftDelete
  static class SoftBase {
    @Id Long id;
  }

  @ExpectedError("SoftDelete")
  @Entity
  static class SoftChild extends SoftBase {
    String title;
  }

  @ExpectedError("SoftDelete")
  static class SoftPage extends SoftProduct {
    long price;
  }

  @ExpectedError("SoftDelete")
  @Entity
  @SoftDelete
  static class SoftReview {
    @Id Long id;
    int stars;
  }

  @ExpectedError("SoftDelete")
  @Entity
  static class SoftOwner {
    @Id Long id;

    @OneToMany(fetch = FetchType.EAGER)
    @JoinColumn(name = "product_id")
    List<SoftReview> reviews;
  }

  @ExpectedError("SoftDelete")
  record SoftHolder(List<SoftReview> reviews) {}

  record Review(int stars) {}

  @ExpectedError("would not fill field=price")
  @JsonDeserialize(builder = BuiltPrice.Builder.class)
  static final class BuiltPrice {
    @Column(name = "sale_price")
    private final long price;

    BuiltPrice(long price) {
      this.price = price;
    }

    public long getPrice() {
      return price;
    }

    @JsonPOJOBuilder(withPrefix = "")
    static class Builder {
      private long price;

      public Builder price(long price) {
        this.price = price;
        return this;
      }

      public BuiltPrice build() {
        return new BuiltPrice(price);
      }
    }
  }

  @ExpectedError("Convert")
  @JsonDeserialize(builder = BuiltTitle.Builder.class)
  static final class BuiltTitle {
    @Convert private final String title;

    BuiltTitle(String title) {
      this.title = title;
    }

    @JsonPOJOBuilder(withPrefix = "")
    static class Builder {
      private String title;

      public Builder title(String title) {
        this.title = title;
        return this;
      }

      public BuiltTitle build() {
        return new BuiltTitle(title);
      }
    }
  }

  @ExpectedFields("{label=EUR 1900, price=1900}")
  static final class CreatorPrice {
    @Column(name = "sale_price")
    private final long price;

    private final transient String label;

    @JsonCreator
    public CreatorPrice(@JsonProperty("price") long price) {
      this.price = price;
      label = "EUR " + price;
    }

    public long getPrice() {
      return price;
    }
  }

  @ExpectedFields("{price=1900}")
  static final class NamedSetterPrice {
    @Column(name = "sale_price")
    private long price;

    @JsonProperty("price")
    public long getPrice() {
      return price;
    }

    @JsonProperty("price")
    public void setPrice(long price) {
      this.price = price;
    }
  }

  @ExpectedFields("{price=1900}")
  static final class CopiedNamePrice {
    @Column(name = "sale_price")
    @JsonProperty("price")
    private long price;

    public long getPrice() {
      return price;
    }

    @JsonProperty("price")
    public void setPrice(long price) {
      this.price = price;
    }
  }

  @ExpectedFields("{price=1900}")
  static final class UncopiedNamePrice {
    @Column(name = "sale_price")
    @JsonProperty("price")
    private long price;

    public long getPrice() {
      return price;
    }

    public void setPrice(long price) {
      this.price = price;
    }
  }

  @ExpectedFields("{salePrice=2500}")
  static final class NamedSetterLaterColumn {
    @Column(name = "price")
    private long salePrice;

    @JsonProperty("sale_price")
    public void setSalePrice(long salePrice) {
      this.salePrice = salePrice;
    }
  }

  @ExpectedFields("{price=1900}")
  static final class NamedGetterPrice {
    @Column(name = "sale_price")
    private long price;

    @JsonProperty("amount")
    public long getPrice() {
      return price;
    }

    public void setPrice(long price) {
      this.price = price;
    }
  }

  @ExpectedFields("{price=1900}")
  static final class NamedFieldPrice {
    @JsonProperty("price")
    private long price;

    @Column(name = "sale_price")
    public long getPrice() {
      return price;
    }

    public void setPrice(long price) {
      this.price = price;
    }
  }

  @ExpectedFields("{isActive=true}")
  static final class NamedFlag {
    @Column(name = "published")
    private boolean isActive;

    @JsonProperty("active")
    public boolean isActive() {
      return isActive;
    }

    public void setActive(boolean value) {
      isActive = value;
    }
  }

  @ExpectedFields("{isActive=true}")
  static final class WrapperFlag {
    @Column(name = "published")
    private Boolean isActive;

    public Boolean getIsActive() {
      return isActive;
    }

    public void setIsActive(Boolean value) {
      isActive = value;
    }
  }

  @ExpectedFields("{isActive=true}")
  static final class PublicFlag {
    @Column(name = "published")
    public boolean isActive;

    public void setActive(boolean value) {
      isActive = value;
    }
  }

  @ExpectedFields("{isActive=true}")
  static final class AliasedFlag {
    @Column(name = "absent")
    @JsonAlias("published")
    private boolean isActive;

    public void setActive(boolean value) {
      isActive = value;
    }
  }

  @ExpectedFields("{xPrice=1900}")
  static final class ShortPrefix {
    @Column(name = "sale_price")
    private long xPrice;

    public long getXPrice() {
      return xPrice;
    }

    public void setXPrice(long value) {
      xPrice = value;
    }
  }

  @ExpectedFields("{Price=1900}")
  static final class CapitalField {
    @Column(name = "sale_price")
    private long Price;

    public long getPrice() {
      return Price;
    }

    public void setPrice(long value) {
      Price = value;
    }
  }

  @ExpectedFields("{listPrice=2500, price=1900}")
  record SwappedRecord(
      @Column(name = "sale_price") long price, @Column(name = "price") long listPrice) {}

  @ExpectedFields("{price=1900, salePrice=2500}")
  record CrossedRecord(
      @Column(name = "sale_price") long price, @Column(name = "price") long salePrice) {}

  @ExpectedError("Duplicate creator property")
  record TwiceRecord(@Column(name = "sale_price") long price, long salePrice) {}

  @ExpectedError("cannot set field=price")
  static final class TwiceFields {
    @Column(name = "sale_price")
    public long price;

    public long salePrice;
  }

  @ExpectedFields("{listPrice=2500, price=1900}")
  static final class SwappedBean {
    @Column(name = "sale_price")
    private long price;

    @Column(name = "price")
    private long listPrice;

    public void setPrice(long value) {
      price = value;
    }

    public void setListPrice(long value) {
      listPrice = value;
    }
  }

  @ExpectedFields("{price=1900}")
  record FactoryRecord(@Column(name = "sale_price") long price) {
    @JsonCreator
    static FactoryRecord create(@JsonProperty("price") long price) {
      return new FactoryRecord(price);
    }
  }

  @ExpectedFields("{price=1900, title=Lamp}")
  record CompactRecord(@Column(name = "sale_price") long price, String title) {
    public CompactRecord {}
  }

  @ExpectedFields("{price=1900, title=Lamp}")
  record SecondConstructorRecord(@Column(name = "sale_price") long price, String title) {
    public SecondConstructorRecord(long price) {
      this(price, "");
    }
  }

  @ExpectedFields("{price=1900}")
  record CamelRecord(@Column(name = "salePrice") @JsonAlias("absent") long price) {}

  @ExpectedFields("{id=1, price=null}")
  record IgnoredRecord(long id, @JsonIgnore @Column(name = "sale_price") Long price) {}

  @ExpectedError("Duplicate creator property")
  record IgnoredSameRecord(@Column(name = "title") String name, @JsonIgnore String title) {}

  @ExpectedFields("{name=Lamp, title=null}")
  static final class IgnoredSameBean {
    @Column(name = "title")
    public String name;

    @JsonIgnore public String title;
  }

  @ExpectedError("lacks columns=[absent]")
  static final class IgnoredGetterColumn {
    public long id;

    @Column(name = "absent")
    private String secret;

    @JsonIgnore
    public String getSecret() {
      return secret;
    }

    public void setSecret(String value) {
      secret = value;
    }
  }

  @ExpectedError("Convert")
  static final class IgnoredFlag {
    public long id;
    @JsonIgnore @Convert private boolean isActive;

    public boolean isActive() {
      return isActive;
    }

    public void setActive(boolean value) {
      isActive = value;
    }
  }

  @ExpectedError("Convert")
  static final class IgnoredRenamedSetter {
    public long id;
    @JsonIgnore @Convert private String name;

    @JsonProperty("title")
    public void setName(String value) {
      name = value;
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  static final class IgnoredWriteOnlyColumn {
    public long id;

    @JsonIgnore
    @Column(name = "sale_price")
    private long price;

    @JsonProperty
    public void setPrice(long value) {
      price = value;
    }
  }

  @ExpectedFields("{price=1900}")
  static final class IgnoredCreatorColumn {
    @JsonIgnore
    @Column(name = "sale_price")
    private final long price;

    @JsonCreator
    IgnoredCreatorColumn(@JsonProperty("price") long price) {
      this.price = price;
    }
  }

  @ExpectedError("Convert")
  static final class IgnoredCreatorConverted {
    @JsonIgnore @Convert private final String title;

    @JsonCreator
    IgnoredCreatorConverted(@JsonProperty("title") String title) {
      this.title = title;
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  record WriteOnlyRecord(
      long id,
      @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) @Column(name = "sale_price")
          long price) {}

  @ExpectedFields("{id=1, price=0}")
  static final class ReadOnlyColumn {
    public long id;

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    @Column(name = "sale_price")
    public long price;
  }

  @ExpectedFields("{price=1900}")
  record RequiredRecord(
      @JsonProperty(value = "cost", required = true) @Column(name = "sale_price") long price) {}

  @ExpectedFields("{id=1, price=1900, reviews=[Review[stars=5], Review[stars=1]]}")
  static class TransientPage extends PricedEntity {
    @Transient public List<Review> reviews;
  }

  @ExpectedFields("{id=1, price=1900, reviews=[Review[stars=5], Review[stars=1]]}")
  static class TransientSetterPage extends PricedEntity {
    @Transient private List<Review> reviews = List.of();

    public void setReviews(List<Review> value) {
      reviews = value;
    }

    public List<Review> getReviews() {
      return reviews;
    }
  }

  @ExpectedFields("{id=1, price=1900, title=Lamp}")
  static class FluentPage extends PricedEntity {
    String title;

    public FluentPage setTitle(String value) {
      title = value;
      return this;
    }
  }

  @ExpectedError("must take the type of field=salePrice")
  static class BoxedPage extends PricedEntity {
    Long salePrice;

    public void setSalePrice(long value) {
      salePrice = value;
    }
  }

  @ExpectedFields("{id=1, price=1900, reviews=[Review[stars=5], Review[stars=1]]}")
  static class CollectionPage extends PricedEntity {
    final List<Review> reviews = new ArrayList<>();

    public void setReviews(List<Review> value) {
      reviews.clear();
      reviews.addAll(value);
    }
  }

  @ExpectedFields("{id=1, price=2500}")
  static class ShadowPage extends PricedEntity {
    @SuppressWarnings("HidingField") // The test is about the hidden field.
    long price;

    public void setPrice(long value) {
      price = value;
    }
  }

  static class GenericPage<T> extends PricedEntity {
    List<T> reviews;

    public void setReviews(List<T> value) {
      reviews = value;
    }
  }

  @ExpectedFields("{id=1, price=1900, reviews=[Review[stars=5], Review[stars=1]]}")
  static class ConcretePage extends GenericPage<Review> {}

  @ExpectedFields("{id=1, label=none, price=1900}")
  static class SetterOnlyPage extends PricedEntity {
    transient String label = "none";

    public void setTitle(String value) {
      label = value;
    }
  }
}
