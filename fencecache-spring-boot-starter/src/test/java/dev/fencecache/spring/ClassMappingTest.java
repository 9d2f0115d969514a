package dev.fencecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import jakarta.persistence.Column;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.context.support.GenericApplicationContext;
import org.springframework.util.ReflectionUtils;

/** Decodes one row into each fixture class, and compares the result with the class's annotation. */
class ClassMappingTest {
  private static final String ROW =
      """
      {"id":1,"title":"Lamp","sale_price":1900,"price":2500,"published":true,"active":false,
       "reviews":[{"id":1,"stars":5},{"id":2,"stars":1}]}""";

  /** The values of all instance fields, sorted by name. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface ExpectedFields {
    String value();
  }

  /** A substring of the exception's message. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface ExpectedError {
    String value();
  }

  static Stream<Class<?>> listFilledClasses() {
    return listFixtures(ExpectedFields.class);
  }

  static Stream<Class<?>> listRefusedClasses() {
    return listFixtures(ExpectedError.class);
  }

  @ParameterizedTest
  @MethodSource("listFilledClasses")
  void fillsFields(Class<?> type) throws IOException {
    assertThat(formatFields(decodeRow(type)))
        .as(type.getSimpleName())
        .isEqualTo(type.getAnnotation(ExpectedFields.class).value());
  }

  @ParameterizedTest
  @MethodSource("listRefusedClasses")
  void refusesClass(Class<?> type) {
    assertThatException()
        .as(type.getSimpleName())
        .isThrownBy(() -> decodeRow(type))
        .withMessageContaining(type.getAnnotation(ExpectedError.class).value());
  }

  /** An expected failure: {@code mPrice} should be 1900, or the class should be refused. */
  @Test
  void ignoresColumnOfFieldWhoseSetterHasAnotherName() throws IOException {
    assertThat(formatFields(decodeRow(PrefixedField.class))).isEqualTo("{mPrice=2500}");
  }

  static final class PrefixedField {
    @Column(name = "sale_price")
    private long mPrice;

    public long getPrice() {
      return mPrice;
    }

    public void setPrice(long price) {
      mPrice = price;
    }
  }

  private static Stream<Class<?>> listFixtures(Class<? extends Annotation> annotationType) {
    return Stream.of(AccessorFixtures.class, AnnotationFixtures.class, NamingFixtures.class)
        .flatMap(owner -> Stream.of(owner.getDeclaredClasses()))
        .filter(type -> type.isAnnotationPresent(annotationType));
  }

  private static String formatFields(Object value) {
    var fields = new TreeMap<String, Object>();
    ReflectionUtils.doWithFields(
        value.getClass(),
        field -> {
          field.setAccessible(true);
          fields.putIfAbsent(field.getName(), field.get(value));
        },
        field -> !Modifier.isStatic(field.getModifiers()));
    return fields.toString();
  }

  private static Object decodeRow(Class<?> type) throws IOException {
    try (var context = new GenericApplicationContext()) {
      context.refresh();
      var decoder = new RowDecoder(List.of(), context);
      return decoder
          .decodeValue(ROW.getBytes(UTF_8), decoder.getTypeFactory().constructType(type))
          .orElseThrow();
    }
  }
}
