package dev.fencecache.spring;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.springframework.core.annotation.AnnotationUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.StringUtils;

/** Reads JPA's annotations by name, so that the starter does not depend on JPA. */
final class JpaMapping {
  private static final String PACKAGE = "jakarta.persistence.";
  private static final List<String> CLASS_ANNOTATIONS =
      List.of(PACKAGE + "Entity", PACKAGE + "MappedSuperclass", PACKAGE + "Embeddable");

  /** With these, a column's JSON is not the value of the field of its name. */
  private static final List<String> UNSUPPORTED_ANNOTATIONS =
      List.of(
          PACKAGE + "AttributeOverride",
          PACKAGE + "AttributeOverrides",
          PACKAGE + "Convert",
          PACKAGE + "Converts",
          PACKAGE + "Lob",
          "org.hibernate.annotations.ColumnTransformer",
          "org.hibernate.annotations.Formula",
          "org.hibernate.annotations.Type");

  private JpaMapping() {}

  static boolean isPersistentClass(Class<?> type) {
    return !type.isRecord()
        && CLASS_ANNOTATIONS.stream().anyMatch(name -> findAnnotation(type, name).isPresent());
  }

  static boolean isTransient(Field field) {
    return findFieldAnnotation(field, PACKAGE + "Transient").isPresent();
  }

  /** Returns whether {@code field} has an annotation that only a column can have. */
  static boolean isColumn(Field field) {
    return Stream.of("Column", "Id", "Version", "Basic")
        .anyMatch(name -> findFieldAnnotation(field, PACKAGE + name).isPresent());
  }

  /**
   * Returns the names that {@code @Column} can give the column of {@code field}: by Spring Boot's
   * naming strategy, and then by JPA's. Without an explicit name, the result is empty.
   */
  static List<String> listColumnNames(Field field) {
    String name =
        findFieldAnnotation(field, PACKAGE + "Column")
            .map(column -> String.valueOf(AnnotationUtils.getValue(column, "name")))
            .orElse("");
    if (name.isEmpty()) {
      return List.of();
    }
    return name.matches("[\"`].+[\"`]")
        ? List.of(name.substring(1, name.length() - 1))
        : Stream.of(
                PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(name),
                name.toLowerCase(Locale.ROOT),
                name)
            .distinct()
            .toList();
  }

  /**
   * Throws {@link IllegalArgumentException} if JPA would fill {@code field} of {@code type}
   * otherwise.
   */
  static void checkSupported(
      Class<?> type, Field field, JavaType fieldType, AutoAppliedConverters converters) {
    for (String name : UNSUPPORTED_ANNOTATIONS) {
      if (findFieldAnnotation(field, name).or(() -> findAnnotation(type, name)).isPresent()) {
        throw new IllegalArgumentException(
            "cannot apply annotation=%s to field=%s of type=%s; read the key into a record instead"
                .formatted(name, field.getName(), type.getName()));
      }
    }
    boolean isExemptFromConversion =
        Stream.of("Id", "Version", "Enumerated", "Temporal")
            .anyMatch(name -> findFieldAnnotation(field, PACKAGE + name).isPresent());
    Optional<Class<?>> converter =
        isExemptFromConversion ? Optional.empty() : converters.findConverter(fieldType);
    if (converter.isPresent()) {
      throw new IllegalArgumentException(
          "cannot apply converter=%s to field=%s of type=%s; read the key into a record instead"
              .formatted(converter.get().getName(), field.getName(), type.getName()));
    }
    if (field.getType() == Duration.class && !field.isAnnotationPresent(JsonFormat.class)) {
      throw new IllegalArgumentException(
          "field=%s of type=%s needs a unit, as in @JsonFormat(pattern = \"NANOS\")"
              .formatted(field.getName(), type.getName()));
    }
  }

  /** With property access, the annotations are on the getter. */
  private static Optional<Annotation> findFieldAnnotation(Field field, String name) {
    String suffix = StringUtils.capitalize(field.getName());
    return Stream.<AnnotatedElement>concat(
            Stream.of(field),
            Stream.of("get" + suffix, "is" + suffix, field.getName())
                .flatMap(
                    getter ->
                        Stream.ofNullable(
                            ReflectionUtils.findMethod(field.getDeclaringClass(), getter))))
        .flatMap(element -> findAnnotation(element, name).stream())
        .findFirst();
  }

  private static Optional<Annotation> findAnnotation(AnnotatedElement element, String name) {
    return Stream.of(element.getAnnotations())
        .filter(annotation -> annotation.annotationType().getName().equals(name))
        .findFirst();
  }
}
