package dev.fencecache.workload.format;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Constraints on the fields of a workload file. Each message starts with the field's name, so that
 * a caller can prepend the path of its object. A null value is an absent field.
 */
final class FieldChecks {
  /** Marks a component that may be neither absent nor null. Primitive components need no mark. */
  @Retention(RetentionPolicy.RUNTIME)
  @JacksonAnnotationsInside
  @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
  @interface Required {}

  private FieldChecks() {}

  /** Runs {@code parser}, and prepends {@code path} to the field name in its error. */
  static <T> T parseAtPath(String path, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (InvalidWorkloadException e) {
      throw new InvalidWorkloadException(path + "." + e.getMessage(), e);
    }
  }

  static void checkField(boolean condition, String message) {
    if (!condition) {
      throw new InvalidWorkloadException(message);
    }
  }

  static void checkRange(String name, @Nullable Number value, long min, long max) {
    checkField(
        value == null
            || (value.doubleValue() >= (double) min && value.doubleValue() <= (double) max),
        name + "=" + value + " must be from " + min + " to " + max);
  }

  static void checkPositive(String name, @Nullable Number value, long max) {
    checkField(
        value == null || (value.doubleValue() > 0 && value.doubleValue() <= (double) max),
        name + "=" + value + " must be above 0 and at most " + max);
  }

  static void checkFraction(String name, @Nullable List<Double> range) {
    checkField(
        range == null
            || (range.size() == 2
                && 0 <= range.getFirst()
                && range.getFirst() <= range.getLast()
                && range.getLast() <= 1),
        name + " must be [from, to] with 0 <= from <= to <= 1, not " + range);
  }

  /** Rejects the field unless it is {@code supported}, which {@code condition} describes. */
  static void checkSupport(
      String name, @Nullable Object value, boolean supported, String condition) {
    checkField(value == null || supported, name + " is not supported here, only " + condition);
  }

  /** Like {@link #checkSupport}, and also requires the field where it is supported. */
  static void checkPresence(
      String name, @Nullable Object value, boolean required, String condition) {
    checkField(value != null || !required, name + " is required " + condition);
    checkSupport(name, value, required, condition);
  }
}
