package dev.fencecache.spring;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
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
  private static final DateTimeFormatter FORMAT =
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
    addConverter(Timestamp.class, time -> time);
    addConverter(java.sql.Date.class, time -> new java.sql.Date(time.getTime()));
    addConverter(Date.class, time -> new Date(time.getTime()));
    addConverter(Calendar.class, time -> new Calendar.Builder().setInstant(time).build());
  }

  private <T> void addConverter(Class<T> type, Function<Timestamp, T> converter) {
    addDeserializer(
        type,
        new StdScalarDeserializer<T>(type) {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context)
              throws IOException {
            try {
              return converter.apply(parseTimestamp(parser));
            } catch (DateTimeException e) {
              throw context.weirdStringException(parser.getText(), type, e.getMessage());
            }
          }
        });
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
