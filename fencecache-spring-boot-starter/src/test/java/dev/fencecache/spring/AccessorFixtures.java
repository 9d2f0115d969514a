package dev.fencecache.spring;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder;
import dev.fencecache.spring.ClassMappingTest.ExpectedError;
import dev.fencecache.spring.ClassMappingTest.ExpectedFields;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Transient;
import java.beans.ConstructorProperties;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;

/** Classes for {@link ClassMappingTest} with overloads, helper methods and generated accessors. */
@SuppressWarnings("unused") // Jackson uses the members by reflection.
final class AccessorFixtures {
  private AccessorFixtures() {}

  @ExpectedFields("{price=1900}")
  static class PlainField {
    @Column(name = "sale_price")
    public long price;
  }

  @ExpectedFields("{price=1900}")
  static class FieldWithQuantityGetter {
    @Column(name = "sale_price")
    public long price;

    public long getPrice(int quantity) {
      return price * quantity;
    }
  }

  @ExpectedFields("{name=Lamp}")
  static class FieldWithLocaleGetter {
    @Column(name = "title")
    public String name;

    public String getName(String locale) {
      return name;
    }
  }

  @ExpectedFields("{name=Lamp}")
  static class GetterWithLocaleGetter {
    @Column(name = "title")
    private String name;

    public String getName() {
      return name;
    }

    public String getName(Locale locale) {
      return name;
    }
  }

  @ExpectedFields("{status=Lamp}")
  static class FieldWithPredicate {
    @Column(name = "title")
    public String status;

    public boolean isStatus(String other) {
      return other.equals(status);
    }
  }

  @ExpectedFields("{status=Lamp}")
  static class BeanWithPredicate {
    @Column(name = "title")
    private String status;

    public String getStatus() {
      return status;
    }

    public void setStatus(String value) {
      status = value;
    }

    public boolean isStatus(String other) {
      return other.equals(status);
    }
  }

  @ExpectedFields("{price=1900}")
  static class BeanWithQuantityGetter {
    @Column(name = "sale_price")
    private Long price;

    public Long getPrice() {
      return price;
    }

    public void setPrice(Long value) {
      price = value;
    }

    public long getPrice(int quantity) {
      return price * quantity;
    }
  }

  @ExpectedFields("{discount=1900}")
  static class BeanWithIsGetter {
    @Column(name = "sale_price")
    private long discount;

    public long getDiscount() {
      return discount;
    }

    public void setDiscount(long value) {
      discount = value;
    }

    public boolean isDiscount() {
      return discount > 0;
    }
  }

  @ExpectedFields("{price=190000}")
  static class BeanWithPrivateOverload {
    @Column(name = "sale_price")
    private Long price;

    public Long getPrice() {
      return price;
    }

    public void setPrice(Long value) {
      price = value;
    }

    private void setPrice(double dollars) {
      price = Math.round(dollars * 100);
    }
  }

  @ExpectedFields("{price=190000}")
  static class FieldWithPrivateSetter {
    @Column(name = "sale_price")
    private long price;

    public long getPrice() {
      return price;
    }

    private void setPrice(double dollars) {
      price = Math.round(dollars * 100);
    }
  }

  @ExpectedFields("{price=190000}")
  static class FieldWithPublicSetter {
    @Column(name = "sale_price")
    private long price;

    public long getPrice() {
      return price;
    }

    public void setPrice(double dollars) {
      price = Math.round(dollars * 100);
    }
  }

  @ExpectedFields("{price=1900}")
  static class BeanWithOverload {
    @Column(name = "sale_price")
    private Long price;

    public Long getPrice() {
      return price;
    }

    @JsonSetter
    public void setPrice(Long value) {
      price = value;
    }

    public void setPrice(double dollars) {
      price = Math.round(dollars * 100);
    }
  }

  @ExpectedFields("{price=1900}")
  static class BeanWithNamedOverload {
    @Column(name = "sale_price")
    private long price;

    public long getPrice() {
      return price;
    }

    @JsonProperty("sale_price")
    public void setPrice(long value) {
      price = value;
    }

    public void setPrice(String text) {
      price = Long.parseLong(text) * 100;
    }
  }

  @ExpectedFields("{price=1900}")
  static class BeanWithIgnoredOverload {
    @Column(name = "sale_price")
    private long price;

    public long getPrice() {
      return price;
    }

    public void setPrice(long value) {
      price = value;
    }

    @JsonIgnore
    public void setPrice(String text) {
      price = -1;
    }
  }

  @ExpectedFields("{isVisible=true}")
  static class BooleanBean {
    @Column(name = "published")
    private Boolean isVisible;

    public Boolean getIsVisible() {
      return isVisible;
    }

    public void setIsVisible(Boolean value) {
      isVisible = value;
    }

    public boolean isVisible() {
      return Boolean.TRUE.equals(isVisible);
    }
  }

  @ExpectedFields("{visible=true}")
  static class BooleanTwoGetters {
    @Column(name = "published")
    private Boolean visible;

    public Boolean getVisible() {
      return visible;
    }

    public void setVisible(Boolean value) {
      visible = value;
    }

    public boolean isVisible() {
      return visible;
    }
  }

  @ExpectedFields("{isVisible=true}")
  static class KotlinFlag {
    @Column(name = "published")
    private boolean isVisible;

    public final boolean isVisible() {
      return isVisible;
    }

    public final void setVisible(boolean value) {
      isVisible = value;
    }
  }

  @ExpectedFields("{userName=Lamp}")
  static class CaseGetters {
    @Column(name = "title")
    private String userName;

    public String getUserName() {
      return userName;
    }

    public void setUserName(String value) {
      userName = value;
    }

    public String getUsername() {
      return userName;
    }
  }

  @ExpectedFields("{price=1900}")
  static class Wither {
    @Column(name = "sale_price")
    private long price;

    public long getPrice() {
      return price;
    }

    public Wither withPrice(long value) {
      return new Wither();
    }
  }

  @ExpectedFields("{price=1900}")
  static class ChainedBean {
    @Column(name = "sale_price")
    private long price;

    public long getPrice() {
      return price;
    }

    public ChainedBean setPrice(long value) {
      price = value;
      return this;
    }
  }

  @ExpectedFields("{price=1900}")
  static class FluentBean {
    @Column(name = "sale_price")
    private long price;

    public long price() {
      return price;
    }

    public FluentBean price(long value) {
      price = value;
      return this;
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  static final class PropertiesValueClass {
    private final long id;

    @Column(name = "sale_price")
    private final long price;

    @ConstructorProperties({"id", "price"})
    public PropertiesValueClass(long id, long price) {
      this.id = id;
      this.price = price;
    }

    public long getId() {
      return id;
    }

    public long getPrice() {
      return price;
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  static class AllArgumentsBean {
    private long id;

    @Column(name = "sale_price")
    private long price;

    public AllArgumentsBean() {}

    public AllArgumentsBean(long id, long price) {
      this.id = id;
      this.price = price;
    }

    public long getId() {
      return id;
    }

    public void setId(long value) {
      id = value;
    }

    public long getPrice() {
      return price;
    }

    public void setPrice(long value) {
      price = value;
    }
  }

  @ExpectedFields("{price=2500}")
  static class ParentPrice {
    protected long price;

    public long getPrice() {
      return price;
    }

    public void setPrice(long value) {
      price = value;
    }
  }

  @ExpectedFields("{price=1900}")
  static class OverridingGetter extends ParentPrice {
    @Override
    @Column(name = "sale_price")
    public long getPrice() {
      return price;
    }
  }

  @ExpectedFields("{amount=2500}")
  static class ColumnParent {
    @Column(name = "price")
    protected long amount;

    public long getAmount() {
      return amount;
    }

    public void setAmount(long value) {
      amount = value;
    }
  }

  @ExpectedError("[price, sale_price]")
  static class OverridingColumn extends ColumnParent {
    @Override
    @Column(name = "sale_price")
    public long getAmount() {
      return amount;
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  record PlainRecord(long id, @Column(name = "sale_price") long price) {}

  @ExpectedFields("{id=1, price=1900}")
  record RecordWithGetter(long id, @Column(name = "sale_price") long price) {
    public String getPrice() {
      return "$" + price;
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  record RecordWithQuantityGetter(long id, @Column(name = "sale_price") long price) {
    public long getPrice(int quantity) {
      return price * quantity;
    }
  }

  @ExpectedFields("{id=1, visible=true}")
  record RecordWithIsGetter(long id, @Column(name = "published") boolean visible) {
    public boolean isVisible() {
      return visible;
    }
  }

  @ExpectedFields("{id=1, status=Lamp}")
  record RecordWithPredicates(long id, @Column(name = "title") String status) {
    public boolean isStatus(String other) {
      return true;
    }

    public String getStatus(String locale) {
      return status;
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  record RecordWithWither(long id, @Column(name = "sale_price") long price) {
    public RecordWithWither withPrice(long value) {
      return new RecordWithWither(id, value);
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  record RecordWithConstructor(long id, @Column(name = "sale_price") long price) {
    public RecordWithConstructor(long price) {
      this(0, price);
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  record RecordWithFactory(long id, @Column(name = "sale_price") long price) {
    public static RecordWithFactory of(long price) {
      return new RecordWithFactory(0, price);
    }
  }

  @ExpectedFields("{salePrice=1900, title=Lamp}")
  @JsonDeserialize(builder = Built.Builder.class)
  static final class Built {
    @Column(name = "sale_price")
    private final long salePrice;

    @Column(name = "TITLE")
    private final String title;

    Built(long salePrice, String title) {
      this.salePrice = salePrice;
      this.title = title;
    }

    @JsonPOJOBuilder(withPrefix = "")
    static class Builder {
      private long salePrice;
      private String title;

      public Builder salePrice(long value) {
        salePrice = value;
        return this;
      }

      public Builder title(String value) {
        title = value;
        return this;
      }

      public Built build() {
        return new Built(salePrice, title);
      }
    }
  }

  @ExpectedFields("{id=1, price=0}")
  static class IgnoredColumn {
    public long id;

    @JsonIgnore
    @Column(name = "sale_price")
    private long price;

    public long getPrice() {
      return price;
    }

    public void setPrice(long value) {
      price = value;
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  @JsonIgnoreProperties("price")
  static class IgnoredByName {
    public long id;

    @Column(name = "sale_price")
    private long price;

    public long getPrice() {
      return price;
    }

    public void setPrice(long value) {
      price = value;
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  @Entity
  static class AccessorEntity {
    @Id Long id;

    @Column(name = "sale_price")
    long price;
  }

  @ExpectedFields("{id=1, note=Optional.empty, price=1900}")
  static class TransientHelperPage extends AccessorEntity {
    @Transient Optional<String> note = Optional.empty();
  }

  @ExpectedFields("{id=1, lock=null, price=1900}")
  static class TransientLockPage extends AccessorEntity {
    @Transient final ReentrantLock lock = null;
  }

  @ExpectedFields("{id=1, note=none, price=1900}")
  static class TransientIgnoredPage extends AccessorEntity {
    @Transient @JsonIgnore String note = "none";
  }

  @ExpectedError("field=title must not be an Optional")
  static class TransientOptionalColumnPage extends AccessorEntity {
    @Transient Optional<String> title = Optional.empty();
  }
}
