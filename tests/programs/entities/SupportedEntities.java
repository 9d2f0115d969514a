package entities;

import com.fasterxml.jackson.annotation.*;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import jakarta.persistence.*;
import java.math.*;
import java.net.URL;
import java.time.*;
import java.util.*;
import org.hibernate.annotations.CreationTimestamp;
import org.hibernate.annotations.DynamicUpdate;
import org.hibernate.annotations.JdbcTypeCode;
import org.hibernate.type.SqlTypes;
import org.jspecify.annotations.Nullable;
import org.springframework.data.jpa.domain.support.AuditingEntityListener;

// The template must fill these as Hibernate does.

@MappedSuperclass class Identified<T> { @Id T id; }

enum Grade {
  A, B, C;

  @JsonValue int getCode() { return ordinal() + 1; }
}

class Attributes { public String colorName; public String color_name; public double weight; }

@Entity @Table(name = "product") class ScalarTypes extends Identified<Long> {
  String title;
  Character letter;
  Boolean deleted;
  @Column(name = "quantity") Byte quantityByte;
  @Column(name = "ordinal") Short ordinalShort;
  Integer sizeX;
  Long price;
  BigInteger faceValue;
  BigDecimal amount;
  Float ratio;
  Double weight;
  UUID code;
  URL link;
  Locale locale;
  Currency currency;
  Year madeIn;
  ZoneId zone;
  @Enumerated(EnumType.STRING) Grade grade;
}

@Entity @Table(name = "product") class OtherColumnTypes extends Identified<Long> {
  Grade ordinal;
  @JdbcTypeCode(SqlTypes.NAMED_ENUM) @Enumerated(EnumType.STRING) Grade namedGrade;
  @JdbcTypeCode(SqlTypes.INTEGER) Boolean quantity;
  @JdbcTypeCode(SqlTypes.INTERVAL_SECOND) @JsonFormat Duration warranty;
  @JsonFormat(pattern = "NANOS") Duration faceValue;
  String amount;
  TimeZone zone;
  char[] title;
  List<String> tags;
  Integer[] sizes;
  Double[] offsets;
  @JdbcTypeCode(SqlTypes.JSON) Map<String, Object> attributes;
}

@Entity @Table(name = "product") class JsonObject extends Identified<Long> {
  @JdbcTypeCode(SqlTypes.JSON) Attributes attributes;
}

@Entity @Table(name = "product") class EdgeValues extends Identified<Long> {
  @Enumerated(EnumType.STRING) Grade paddedGrade;
  @JdbcTypeCode(SqlTypes.JSON) @Column(nullable = false) JsonNode jsonNull;
  @JdbcTypeCode(SqlTypes.JSON) JsonNode sqlNull;
}

@Entity @Table(name = "product") class Instants extends Identified<Long> {
  Instant publishedAt;
  @Column(name = "publishedAt", insertable = false, updatable = false) Date date;
  LocalDate releasedOn;
}

@Entity @Table(name = "product") class SqlDates extends Identified<Long> {
  java.sql.Timestamp publishedAt;
  java.sql.Date releasedOn;
  @Temporal(TemporalType.DATE) Date saleEnd;
}

@Entity @Table(name = "product") class OffsetTimes extends Identified<Long> { OffsetDateTime publishedAt; }

@Entity @Table(name = "product") class ZonedTimes extends Identified<Long> { ZonedDateTime publishedAt; }

@Entity @Table(name = "product") class LocalTimes extends Identified<Long> { LocalDateTime saleEnd; LocalTime opensAt; }

@Entity @Table(name = "product") class SqlTimes extends Identified<Long> { Date saleEnd; java.sql.Time opensAt; }

@Entity @Table(name = "product") class Calendars extends Identified<Long> {
  Calendar saleEnd;
  @Temporal(TemporalType.DATE) Calendar releasedOn;
}

@Entity @Table(name = "product") class ColumnNames extends Identified<Long> {
  @Nullable String imageURL;
  @Nullable Integer sizeX;
  @Column(name = "userName") String name;
  @Column(name = "\"review avg\"") BigDecimal rating;
  String title;

  @Column(name = "username") String getTitle() { return title; }
}

@Entity @Table(name = "product")
@JsonIgnoreProperties("title") @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) @JsonDeserialize(builder = Attributes.class)
class JacksonAnnotations extends Identified<Long> {
  String title;
  @JsonProperty(access = JsonProperty.Access.READ_ONLY) Long price;
  @JsonProperty("price") Long faceValue;
  @JsonIgnore Boolean deleted;
  @JsonFormat(pattern = "yyyy-MM-dd") Date publishedAt;
}

@Entity @Table(name = "product") class PropertyAccess {
  private Long key;
  private BigDecimal dollars;

  @Id Long getId() { return key; }
  void setId(Long id) { key = id; }
  @Column(name = "price") Long getCents() { return dollars == null ? null : dollars.movePointRight(2).longValue(); }
  void setCents(Long cents) { dollars = cents == null ? null : BigDecimal.valueOf(cents, 2); }
}

class Unmapped { String title = "initial"; }

@Entity @Table(name = "product") @DynamicUpdate @EntityListeners(AuditingEntityListener.class)
class WriteAnnotations extends Unmapped {
  @Id @GeneratedValue(strategy = GenerationType.IDENTITY) long id;
  @CreationTimestamp Instant publishedAt;
  @Transient String username = "initial";

  @PrePersist void resetTitle() { title = null; }
}

@Entity @Table(name = "product") @IdClass(CompositeKey.Key.class) class CompositeKey {
  record Key(Long id) {}

  @Id Long id;
  String title;
}

@Entity class Seller extends Identified<Long> { @JsonIgnore String name; }

@Entity class Review extends Identified<Long> { @Column(name = "stars") int rating; double score; }

@Entity @Table(name = "product") class Associations extends Identified<Long> {
  @ManyToOne Seller seller;
  @OneToMany @JoinColumn(name = "product_id") @OrderBy("id") List<Review> reviews;
}
