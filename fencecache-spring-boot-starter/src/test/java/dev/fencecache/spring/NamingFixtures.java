package dev.fencecache.spring;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonView;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.fencecache.spring.ClassMappingTest.ExpectedFields;
import jakarta.persistence.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Classes for {@link ClassMappingTest} with members whose names differ from their field's. */
@SuppressWarnings("unused") // Jackson uses the members by reflection.
final class NamingFixtures {
  private NamingFixtures() {}

  @ExpectedFields("{isActive=true}")
  @JsonNaming(PropertyNamingStrategies.LowerCamelCaseStrategy.class)
  static class NamingFlag {
    @Column(name = "published")
    private boolean isActive;

    public void setActive(boolean value) {
      isActive = value;
    }
  }

  @ExpectedFields("{price=1900, title=Lamp}")
  @JsonNaming
  record NamingRecord(@Column(name = "sale_price") long price, String title) {}

  @ExpectedFields("{price=1900}")
  record AccessorRecord(@Column(name = "sale_price") long price) {
    @Override
    public long price() {
      return price;
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  record AccessorRecordWithId(long id, @Column(name = "sale_price") long price) {
    @Override
    public long price() {
      return price;
    }
  }

  @ExpectedFields("{cost=2500, price=1900}")
  record AccessorSwapped(
      @Column(name = "sale_price") long price, @Column(name = "price") long cost) {
    @Override
    public long price() {
      return price;
    }

    @Override
    public long cost() {
      return cost;
    }
  }

  @ExpectedFields("{id=1, price=1900}")
  record CanonicalRecord(long id, @Column(name = "sale_price") long price) {
    public CanonicalRecord(long id, long price) {
      this.id = id;
      this.price = price;
    }
  }

  @ExpectedFields("{price=1900}")
  record SingleComponentRecord(@Column(name = "sale_price") long price) {}

  @ExpectedFields("{isActive=true}")
  record FlagRecord(@Column(name = "published") boolean isActive) {}

  @ExpectedFields("{active=false, isActive=true}")
  record FlagRecordWithTwoFlags(@Column(name = "published") boolean isActive, boolean active) {}

  @ExpectedFields("{id=1, title=Optional.empty}")
  record OptionalRecord(long id, @Column(name = "absent") Optional<String> title) {}

  @ExpectedFields("{isActive=true}")
  static class FlagOverload {
    @Column(name = "published")
    private boolean isActive;

    public void setActive(boolean value) {
      isActive = value;
    }

    public void setActive(List<String> value) {
      isActive = false;
    }
  }

  @ExpectedFields("{isActive=true}")
  static class FlagPredicate {
    @Column(name = "published")
    public boolean isActive;

    public boolean getActive(int value) {
      return false;
    }
  }

  @ExpectedFields("{price=1901}")
  static class ColumnNamedParameter {
    @Column(name = "sale_price")
    private final long price;

    @JsonCreator
    public ColumnNamedParameter(@JsonProperty("sale_price") long value) {
      this.price = value + 1;
    }
  }

  @ExpectedFields("{userName=Lamp}")
  static class CaseNamed {
    @Column(name = "title")
    private String userName;

    public String getUserName() {
      return userName;
    }

    public void setUserName(String value) {
      userName = value;
    }

    @JsonProperty("login")
    public String getUsername() {
      return userName;
    }
  }

  @ExpectedFields("{userName=Lamp}")
  static class CaseIgnored {
    @Column(name = "title")
    private String userName;

    public String getUserName() {
      return userName;
    }

    public void setUserName(String value) {
      userName = value;
    }

    @JsonIgnore
    public String getUsername() {
      return userName;
    }
  }

  @ExpectedFields("{userName=Lamp}")
  static class CaseOnly {
    @Column(name = "title")
    private String userName;

    public void setUserName(String value) {
      userName = value;
    }

    public String getUsername() {
      return userName;
    }
  }

  @ExpectedFields("{imageURL=Lamp!}")
  static class AcronymField {
    @Column(name = "title")
    private String imageURL;

    public void setImageUrl(String value) {
      imageURL = value + "!";
    }

    public String getImageUrl() {
      return imageURL;
    }
  }

  @ExpectedFields("{password=Lamp}")
  static class IgnoredGetter {
    @Column(name = "title")
    private String password;

    @JsonIgnore
    public String getPassword() {
      return password;
    }

    @JsonProperty
    public void setPassword(String value) {
      password = value;
    }
  }

  @ExpectedFields("{price=1900}")
  static class AnnotatedSetterWithOverload {
    private long price;

    @Column(name = "sale_price")
    public void setPrice(long value) {
      price = value;
    }

    public void setPrice(String value) {
      price = -1;
    }

    public long getPrice(int quantity) {
      return 0;
    }
  }

  @ExpectedFields("{price=1900}")
  static class GetterHelper {
    private long price;

    @Column(name = "sale_price")
    public long getPrice() {
      return price;
    }

    public long getPrice(int quantity) {
      return 0;
    }
  }

  @ExpectedFields("{items=[Review[stars=5], Review[stars=1]]}")
  static class Setterless {
    @Column(name = "reviews")
    private final List<AnnotationFixtures.Review> items = new ArrayList<>();

    public List<AnnotationFixtures.Review> getItems() {
      return items;
    }

    public Object getItems(int index) {
      return null;
    }
  }

  @ExpectedFields("{price=1901}")
  static class FormattedAccessors {
    @Column(name = "sale_price")
    private long price;

    @JsonView(Object.class)
    @JsonFormat
    public long getPrice() {
      return price;
    }

    @JsonDeserialize
    public void setPrice(long value) {
      price = value + 1;
    }
  }

  @ExpectedFields("{id=0, price=1900}")
  @JsonIncludeProperties("sale_price")
  static class IncludedByName {
    @Column(name = "sale_price")
    public long price;

    public long id;
  }

  @ExpectedFields("{id=1, xPrice=1900}")
  static class IgnoredFieldOtherName {
    public long id;

    @JsonIgnore
    @Column(name = "sale_price")
    private long xPrice;

    public void setXPrice(long value) {
      xPrice = value;
    }
  }

  @ExpectedFields("{isActive=true}")
  static class GetterColumnField {
    @JsonProperty private boolean isActive;

    @Column(name = "published")
    public boolean isActive() {
      return isActive;
    }
  }

  @ExpectedFields("{isActive=true}")
  static class GetterColumnFlag {
    public boolean isActive;

    @Column(name = "published")
    public boolean isActive() {
      return isActive;
    }

    public void setActive(boolean value) {
      isActive = value;
    }
  }

  @ExpectedFields("{price=1900}")
  static class WithHelper {
    @Column(name = "sale_price")
    public long price;

    public WithHelper withPrice(long value) {
      return null;
    }

    public static void setPrice(String value) {}
  }
}
