package dev.fencecache.spring;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.ContextualDeserializer;
import com.fasterxml.jackson.databind.deser.std.DateDeserializers.CalendarDeserializer;
import com.fasterxml.jackson.databind.deser.std.DateDeserializers.DateDeserializer;
import com.fasterxml.jackson.databind.deser.std.DateDeserializers.SqlDateDeserializer;
import com.fasterxml.jackson.databind.deser.std.DateDeserializers.TimestampDeserializer;
import com.fasterxml.jackson.databind.deser.std.StdScalarDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Calendar;
import java.util.Date;
import java.util.function.Function;

/** Reads a time without an offset in the JVM's zone, as JDBC does. Jackson would assume UTC. */
@SuppressWarnings("JavaUtilDate")
final class JdbcTimeModule extends SimpleModule {
  static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendLiteral('T')
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .parseLenient()
          .appendPattern("[XXX][XX]")
          .optionalEnd()
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .toFormatter();

  JdbcTimeModule() {
    addDeserializer(
        Timestamp.class, new TimeDeserializer<>(new TimestampDeserializer(), time -> time));
    addDeserializer(
        java.sql.Date.class,
        new TimeDeserializer<>(
            new SqlDateDeserializer(), time -> new java.sql.Date(time.getTime())));
    addDeserializer(
        Date.class,
        new TimeDeserializer<>(new DateDeserializer(), time -> new Date(time.getTime())));
    addDeserializer(
        Calendar.class,
        new TimeDeserializer<>(
            new CalendarDeserializer(), time -> new Calendar.Builder().setInstant(time).build()));
  }

  /** Leaves other formats, and properties with their own pattern or zone, to {@code standard}. */
  private static final class TimeDeserializer<T> extends StdScalarDeserializer<T>
      implements ContextualDeserializer {
    private final JsonDeserializer<T> standard;
    private final Function<Timestamp, T> converter;

    TimeDeserializer(JsonDeserializer<T> standard, Function<Timestamp, T> converter) {
      super(standard.handledType());
      this.standard = standard;
      this.converter = converter;
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, BeanProperty property) throws JsonMappingException {
      JsonFormat.Value format = findFormatOverrides(context, property, handledType());
      return format.hasPattern() || format.hasTimeZone()
          ? ((ContextualDeserializer) standard).createContextual(context, property)
          : this;
    }

    @Override
    public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      try {
        return converter.apply(parseTimestamp(parser));
      } catch (DateTimeException e) {
        return standard.deserialize(parser, context);
      }
    }
  }

  private static Timestamp parseTimestamp(JsonParser parser) throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      return new Timestamp(parser.getLongValue());
    }
    TemporalAccessor time = FORMAT.parse(parser.getText());
    return time.isSupported(ChronoField.OFFSET_SECONDS)
        ? Timestamp.from(OffsetDateTime.from(time).toInstant())
        : Timestamp.valueOf(LocalDateTime.from(time));
  }
}
