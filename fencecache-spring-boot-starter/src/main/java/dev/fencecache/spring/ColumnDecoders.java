package dev.fencecache.spring;

import static java.util.Map.entry;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import jakarta.persistence.Column;
import jakarta.persistence.Embeddable;
import java.io.IOException;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Year;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hibernate.type.SqlTypes;
import org.jspecify.annotations.Nullable;
import org.springframework.core.CollectionFactory;
import org.springframework.core.annotation.AnnotationUtils;
import org.springframework.util.ClassUtils;

/**
 * The allow list of an entity's field types, with Hibernate's value for the JSON of each. Any other
 * type or value causes an {@link IllegalArgumentException}.
 */
final class ColumnDecoders {
  /** Decodes the value at the parser's current token, which is not null. */
  interface Decoder {
    Object decodeValue(JsonParser parser, DeserializationContext context) throws IOException;
  }

  private static final Map<Class<?>, Function<String, Object>> PARSERS =
      Map.ofEntries(
          entry(String.class, text -> text),
          entry(char[].class, String::toCharArray),
          entry(Character.class, text -> requireMatch(text, "(?s)[\\x00-\\uffff]").charAt(0)),
          entry(Boolean.class, ColumnDecoders::parseBoolean),
          entry(Byte.class, Byte::valueOf),
          entry(Short.class, Short::valueOf),
          entry(Integer.class, Integer::valueOf),
          entry(Long.class, Long::valueOf),
          entry(Float.class, Float::valueOf),
          entry(Double.class, Double::valueOf),
          entry(BigInteger.class, BigInteger::new),
          entry(BigDecimal.class, BigDecimal::new),
          entry(UUID.class, UUID::fromString),
          entry(URL.class, ColumnDecoders::parseUrl),
          entry(Currency.class, Currency::getInstance),
          entry(Locale.class, ColumnDecoders::parseLocale),
          entry(Year.class, text -> Year.of(Integer.parseInt(text))),
          entry(ZoneId.class, ZoneId::of),
          entry(TimeZone.class, TimeZone::getTimeZone));

  /** With these, Hibernate's value depends only on the field's type. The constants are inlined. */
  private static final Set<Integer> PLAIN_TYPE_CODES =
      Set.of(
          SqlTypes.ARRAY,
          SqlTypes.BIGINT,
          SqlTypes.BOOLEAN,
          SqlTypes.CHAR,
          SqlTypes.DECIMAL,
          SqlTypes.ENUM,
          SqlTypes.INTEGER,
          SqlTypes.INTERVAL_SECOND,
          SqlTypes.LONG32VARCHAR,
          SqlTypes.LONGVARCHAR,
          SqlTypes.NAMED_ENUM,
          SqlTypes.NUMERIC,
          SqlTypes.NVARCHAR,
          SqlTypes.SMALLINT,
          SqlTypes.TIMESTAMP_UTC,
          SqlTypes.TIMESTAMP_WITH_TIMEZONE,
          SqlTypes.TINYINT,
          SqlTypes.UUID,
          SqlTypes.VARCHAR);

  /** The SQL types whose JSON can be a string other than JDBC's text. */
  private static final Pattern REFORMATTED_COLUMN_TYPE =
      Pattern.compile("\\s*(jsonb?|interval|timestamp(tz)?)\\b", Pattern.CASE_INSENSITIVE);

  /** Configured like Hibernate's default mapper for JSON columns. */
  private static final ObjectMapper JSON_MAPPER = new ObjectMapper().findAndRegisterModules();

  private final TimeColumnParsers timeParsers;
  private final boolean hasCustomJsonMapper;

  /** {@code settings} are those of the entity's persistence unit. */
  ColumnDecoders(Map<String, Object> settings) {
    timeParsers = new TimeColumnParsers(settings);
    hasCustomJsonMapper = settings.containsKey("hibernate.type.json_format_mapper");
  }

  Decoder createDecoder(EntityAttribute attribute) {
    if (findHibernateValue(attribute, "JdbcType") instanceof Class<?> jdbcType
        && !jdbcType.getSimpleName().equals("PostgreSQLEnumJdbcType")) {
      throw new IllegalArgumentException("JdbcType=" + jdbcType.getName() + " is not supported");
    }
    JavaType type = attribute.type();
    if (findHibernateValue(attribute, "JdbcTypeCode") instanceof Integer typeCode) {
      if (typeCode == SqlTypes.JSON) {
        return createJsonDecoder(type);
      } else if (!PLAIN_TYPE_CODES.contains(typeCode)) {
        throw new IllegalArgumentException("JdbcTypeCode=" + typeCode + " is not supported");
      }
    }
    Column column = attribute.element().getAnnotation(Column.class);
    if (column != null
        && (type.hasRawClass(String.class) || type.hasRawClass(char[].class))
        && REFORMATTED_COLUMN_TYPE.matcher(column.columnDefinition()).lookingAt()) {
      throw new IllegalArgumentException(
          "the value lacks the text of columnDefinition=" + column.columnDefinition());
    }
    // Hibernate stores arrays of bytes and characters as one value.
    boolean hasElements =
        (type.isArrayType() || type.isCollectionLikeType())
            && !List.of(byte[].class, Byte[].class, char[].class, Character[].class)
                .contains(type.getRawClass());
    return hasElements
        ? createArrayDecoder(type, createScalarDecoder(attribute, type.getContentType()))
        : createScalarDecoder(attribute, type);
  }

  /** Reads the annotation by name, because Hibernate need not be on the class path. */
  private static @Nullable Object findHibernateValue(EntityAttribute attribute, String name) {
    return Stream.of(attribute.element().getAnnotations())
        .filter(each -> each.annotationType().getName().equals("org.hibernate.annotations." + name))
        .findFirst()
        .map(AnnotationUtils::getValue)
        .orElse(null);
  }

  private Decoder createJsonDecoder(JavaType type) {
    JavaType content = type;
    while (content.isContainerType()) {
      content = content.getContentType();
    }
    Class<?> contentClass = content.getRawClass();
    // Hibernate gives a String or an Object the column's text, whose spacing the cache omits.
    if (type.hasRawClass(String.class)
        || type.isJavaLangObject()
        || contentClass.isAnnotationPresent(Embeddable.class)) {
      throw new IllegalArgumentException(
          "JSON of type=" + type.toCanonical() + " is not supported");
    } else if (hasCustomJsonMapper
        && !List.of(Object.class, String.class, JsonNode.class).contains(contentClass)) {
      throw new IllegalArgumentException("hibernate.type.json_format_mapper applies to it");
    }
    ObjectReader reader = JSON_MAPPER.readerFor(type);
    return (parser, context) -> reader.readValue(parser);
  }

  private static Decoder createArrayDecoder(JavaType type, Decoder elementDecoder) {
    Class<?> elementClass = type.getContentType().getRawClass();
    return (parser, context) -> {
      if (!parser.isExpectedStartArrayToken()) {
        throw new IllegalArgumentException("the value is not an array");
      }
      var elements = new ArrayList<@Nullable Object>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        boolean isNull = parser.hasToken(JsonToken.VALUE_NULL);
        elements.add(isNull ? null : elementDecoder.decodeValue(parser, context));
      }
      if (!type.isArrayType()) {
        Collection<@Nullable Object> collection =
            type.hasRawClass(Collection.class)
                ? new ArrayList<>()
                : CollectionFactory.createCollection(type.getRawClass(), elementClass, 0);
        collection.addAll(elements);
        return collection;
      }
      Object array = Array.newInstance(elementClass, elements.size());
      for (int index = 0; index < elements.size(); index++) {
        Array.set(array, index, elements.get(index));
      }
      return array;
    };
  }

  private Decoder createScalarDecoder(EntityAttribute attribute, JavaType type) {
    Class<?> valueClass = ClassUtils.resolvePrimitiveIfNecessary(type.getRawClass());
    Function<String, Object> textParser = selectParser(attribute, valueClass);
    return (parser, context) -> {
      // JDBC spells a boolean as "t" or "f".
      JsonToken token = parser.currentToken();
      if (!token.isScalarValue() || (token.isBoolean() && valueClass != Boolean.class)) {
        throw new IllegalArgumentException("token=" + token + " does not fit its type");
      }
      try {
        return textParser.apply(parser.getText());
      } catch (DateTimeException e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      }
    };
  }

  private Function<String, Object> selectParser(EntityAttribute attribute, Class<?> type) {
    if (type.isEnum()) {
      return createEnumParser(type);
    } else if (type == Duration.class) {
      return createDurationParser(attribute.element().getAnnotation(JsonFormat.class));
    }
    Function<String, Object> parser =
        PARSERS.containsKey(type) ? PARSERS.get(type) : timeParsers.findParser(attribute, type);
    if (parser == null) {
      throw new IllegalArgumentException("type=" + type.getTypeName() + " is not supported");
    }
    return parser;
  }

  /** A column has either names or ordinals, and no name is a number. A char(n) pads its name. */
  private static Function<String, Object> createEnumParser(Class<?> type) {
    Stream.of(type.getDeclaredFields()).forEach(JpaAnnotations::checkElement);
    var constants = new HashMap<String, Object>();
    Object[] values = type.getEnumConstants();
    for (int ordinal = 0; ordinal < values.length; ordinal++) {
      constants.put(((Enum<?>) values[ordinal]).name(), values[ordinal]);
      constants.put(Integer.toString(ordinal), values[ordinal]);
    }
    return text -> {
      Object constant = constants.get(text.trim());
      if (constant == null) {
        throw new IllegalArgumentException("the value is no constant of enum=" + type.getName());
      }
      return constant;
    };
  }

  /** Hibernate stores an interval, or a number of nanoseconds. */
  private static Function<String, Object> createDurationParser(@Nullable JsonFormat format) {
    boolean hasNanos = format != null && format.pattern().equals("NANOS");
    return text -> {
      if (text.startsWith("P")) {
        return Duration.parse(text);
      } else if (!hasNanos) {
        throw new IllegalArgumentException("a number needs @JsonFormat(pattern = \"NANOS\")");
      }
      return Duration.ofNanos(Long.parseLong(text));
    };
  }

  private static boolean parseBoolean(String text) {
    return switch (text) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default -> throw new IllegalArgumentException("the value is not a boolean");
    };
  }

  private static Locale parseLocale(String text) {
    return Locale.forLanguageTag(requireMatch(text, "[a-z]{2,3}(_[A-Z]{2})?").replace('_', '-'));
  }

  private static URL parseUrl(String text) {
    try {
      return URI.create(text).toURL();
    } catch (MalformedURLException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static String requireMatch(String text, String pattern) {
    if (!text.matches(pattern)) {
      throw new IllegalArgumentException("the value does not match pattern=" + pattern);
    }
    return text;
  }
}
