package dev.fencecache.spring;

import static java.util.Map.entry;

import jakarta.persistence.Temporal;
import jakarta.persistence.TemporalType;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Calendar;
import java.util.Date;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link ColumnDecoders} for dates and times. It refuses a value that Hibernate would
 * move to another time zone.
 */
@SuppressWarnings("JavaUtilDate")
final class TimeColumnParsers {
  private static final String ZONE_SETTING = "hibernate.jdbc.time_zone";
  private static final String STORAGE_SETTING = "hibernate.timezone.default_storage";
  private static final Set<String> UTC_STORAGE_TYPES = Set.of("DEFAULT", "NATIVE", "NORMALIZE_UTC");

  /** The Gregorian calendar has begun in every time zone. */
  private static final Instant MIN_GREGORIAN_INSTANT = Instant.parse("1582-10-16T00:00:00Z");

  private final boolean usesDefaultZone;
  private final boolean returnsUtcOffset;
  private final Map<Class<?>, Function<String, Object>> parsers =
      Map.ofEntries(
          entry(Instant.class, text -> requireGregorian(OffsetDateTime.parse(text)).toInstant()),
          entry(OffsetDateTime.class, this::parseOffsetDateTime),
          entry(ZonedDateTime.class, text -> parseOffsetDateTime(text).toZonedDateTime()),
          entry(LocalDateTime.class, this::parseLocalDateTime),
          entry(LocalDate.class, TimeColumnParsers::parseLocalDate),
          entry(LocalTime.class, this::parseLocalTime),
          entry(Timestamp.class, this::parseTimestamp),
          entry(Date.class, this::parseTimestamp),
          entry(Calendar.class, text -> toCalendar(parseTimestamp(text))),
          entry(java.sql.Date.class, TimeColumnParsers::parseSqlDate),
          entry(Time.class, this::parseSqlTime));

  TimeColumnParsers(Map<String, Object> settings) {
    Object zone = settings.getOrDefault(ZONE_SETTING, ZoneId.systemDefault());
    TimeZone jdbcZone = zone instanceof TimeZone own ? own : TimeZone.getTimeZone(zone.toString());
    usesDefaultZone = jdbcZone.toZoneId().getRules().equals(ZoneId.systemDefault().getRules());
    returnsUtcOffset =
        UTC_STORAGE_TYPES.contains(
            settings.getOrDefault(STORAGE_SETTING, "DEFAULT").toString().toUpperCase(Locale.ROOT));
  }

  @Nullable Function<String, Object> findParser(EntityAttribute attribute, Class<?> type) {
    Temporal temporal = attribute.element().getAnnotation(Temporal.class);
    TemporalType precision = temporal == null ? TemporalType.TIMESTAMP : temporal.value();
    if (precision == TemporalType.TIMESTAMP
        || (precision == TemporalType.DATE
            && (type == LocalDate.class || type == java.sql.Date.class))
        || (precision == TemporalType.TIME && (type == LocalTime.class || type == Time.class))) {
      return parsers.get(type);
    } else if (precision == TemporalType.DATE && type == Date.class) {
      return TimeColumnParsers::parseSqlDate;
    } else if (precision == TemporalType.DATE && type == Calendar.class) {
      return text -> toCalendar(parseSqlDate(text));
    }
    return null;
  }

  private OffsetDateTime parseOffsetDateTime(String text) {
    if (!returnsUtcOffset) {
      throw new IllegalArgumentException(STORAGE_SETTING + " changes its offset");
    }
    return requireGregorian(OffsetDateTime.parse(text));
  }

  private static OffsetDateTime requireGregorian(OffsetDateTime time) {
    if (time.toInstant().isBefore(MIN_GREGORIAN_INSTANT)) {
      throw new IllegalArgumentException("JDBC would read the value in the Julian calendar");
    }
    return time;
  }

  private Timestamp parseTimestamp(String text) {
    TemporalAccessor time = JdbcTimeModule.FORMAT.parse(text);
    return time.isSupported(ChronoField.OFFSET_SECONDS)
        ? Timestamp.from(requireGregorian(OffsetDateTime.from(time)).toInstant())
        : Timestamp.valueOf(parseLocalDateTime(text));
  }

  /** Hibernate passes it through a {@link Timestamp}, which moves a time that the zone skips. */
  private LocalDateTime parseLocalDateTime(String text) {
    requireDefaultZone();
    return Timestamp.valueOf(parseWithoutOffset(text)).toLocalDateTime();
  }

  private static LocalDate parseLocalDate(String text) {
    return parseWithoutOffset(text).toLocalDate();
  }

  private static java.sql.Date parseSqlDate(String text) {
    return java.sql.Date.valueOf(parseLocalDate(text));
  }

  private static LocalDateTime parseWithoutOffset(String text) {
    TemporalAccessor time = JdbcTimeModule.FORMAT.parse(text);
    if (time.isSupported(ChronoField.OFFSET_SECONDS)) {
      throw new IllegalArgumentException("the value has an offset, and its type has none");
    }
    return LocalDateTime.from(time);
  }

  /** Hibernate passes it through a {@link Time}, which has milliseconds. */
  private LocalTime parseLocalTime(String text) {
    requireDefaultZone();
    LocalTime time = LocalTime.parse(text);
    return time.with(ChronoField.MILLI_OF_SECOND, time.get(ChronoField.MILLI_OF_SECOND));
  }

  private Time parseSqlTime(String text) {
    return new Time(Timestamp.valueOf(parseLocalTime(text).atDate(LocalDate.EPOCH)).getTime());
  }

  private static Calendar toCalendar(Date time) {
    Calendar calendar = Calendar.getInstance();
    calendar.setTime(time);
    return calendar;
  }

  private void requireDefaultZone() {
    if (!usesDefaultZone) {
      throw new IllegalArgumentException(
          "the value has no offset, and " + ZONE_SETTING + " is not the JVM's time zone");
    }
  }
}
