package entities;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import jakarta.persistence.*;
import java.time.*;
import java.util.List;
import org.hibernate.annotations.ColumnTransformer;
import org.hibernate.annotations.Filter;
import org.hibernate.annotations.FilterDef;
import org.hibernate.annotations.Formula;
import org.hibernate.annotations.JdbcTypeCode;
import org.hibernate.annotations.SQLRestriction;
import org.hibernate.annotations.SoftDelete;
import org.hibernate.annotations.TimeZoneColumn;
import org.hibernate.annotations.TimeZoneStorage;
import org.hibernate.annotations.TimeZoneStorageType;
import org.hibernate.type.SqlTypes;
import org.jspecify.annotations.Nullable;

// Hibernate fills these in ways that the template does not reproduce.

@Entity @Table(name = "product") @SoftDelete class SoftDeleted extends Identified<Long> {}

@MappedSuperclass @SQLRestriction("not deleted") class RestrictedBase extends Identified<Long> {}

@Entity @Table(name = "product") class Restricted extends RestrictedBase {}

@Entity @Table(name = "product") @Filter(name = "visible")
@FilterDef(name = "visible", defaultCondition = "not deleted", autoEnabled = true, applyToLoadByKey = true)
class Filtered extends Identified<Long> {}

@Entity @Table(name = "product") class Item extends Identified<Long> {}

@Entity class Book extends Item {}

@Entity @Table(name = "product") class Callback extends Identified<Long> { @PostLoad void computePrice() {} }

class PriceListener { @PostLoad void computePrice(Object entity) {} }

@Entity @Table(name = "product") @EntityListeners(PriceListener.class) class Listener extends Identified<Long> {}

@Entity @Table(name = "product") class MixedAccess extends Identified<Long> {
  @Access(AccessType.PROPERTY) Long getPrice() { return 0L; }
  void setPrice(Long price) {}
}

@Embeddable class Dimensions { Integer sizeX; }

@Entity @Table(name = "product") class NullableEmbedded extends Identified<Long> { @Nullable Dimensions dimensions; }

@Entity @Table(name = "product") @SecondaryTable(name = "seller") class TwoTables extends Identified<Long> {
  @Column(table = "seller") String title;
}

@MappedSuperclass class Priced extends Identified<Long> { Long price; }

@MappedSuperclass @AttributeOverride(name = "price", column = @Column(name = "faceValue"))
class OverridingBase extends Priced {}

@Entity @Table(name = "product") class InheritedOverride extends OverridingBase {}

@Entity @Table(name = "product") class Computed extends Identified<Long> { @Formula("price * 2") Long price; }

@Entity @Table(name = "product") class Transformed extends Identified<Long> {
  @ColumnTransformer(read = "upper(title)") String title;
}

@Entity @Table(name = "product") class OffsetColumn extends Identified<Long> {
  @TimeZoneStorage(TimeZoneStorageType.COLUMN) @TimeZoneColumn(name = "quantity") OffsetDateTime publishedAt;
}

@Entity @Table(name = "product") class JsonText extends Identified<Long> { @JdbcTypeCode(SqlTypes.JSON) String title; }

@Entity @Table(name = "product") class Bytes extends Identified<Long> { byte[] title; }

@Entity @Table(name = "product") class BooleanText extends Identified<Long> { String deleted; }

@Entity @Table(name = "product") class TimestampText extends Identified<Long> { String publishedAt; }

@Entity @Table(name = "product") class JsonString extends Identified<Long> { String jsonString; }

@Entity @Table(name = "product") class DeclaredJsonString extends Identified<Long> {
  @Column(columnDefinition = "jsonb") String jsonString;
}

@Entity @Table(name = "product") class NullableJsonNode extends Identified<Long> {
  @JdbcTypeCode(SqlTypes.JSON) JsonNode jsonNull;
}

@Entity @Table(name = "product") class JulianDate extends Identified<Long> { java.util.Date foundedAt; }

@Entity @Table(name = "product") class JulianInstant extends Identified<Long> { Instant foundedAt; }

@Entity @Table(name = "product") class InstantOfLocalTime extends Identified<Long> { Instant saleEnd; }

class SoftDeletedPage extends SoftDeleted {}

@Entity @Table(name = "product") class LocalTimeOfInstant extends Identified<Long> { LocalDateTime publishedAt; }

@Entity @Table(name = "product") class IgnoredAssociation extends Identified<Long> {
  @JsonIgnore @OneToMany @JoinColumn(name = "product_id") List<Review> reviews = List.of();
}

@Entity @Table(name = "product") class MappedCallback extends Identified<Long> {
  String title;

  void clearTitle() { title = ""; }
}
