package dev.fencecache.spring;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import java.lang.annotation.Annotation;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.springframework.core.annotation.AnnotationUtils;
import org.springframework.util.ConcurrentReferenceHashMap;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.StringUtils;

/**
 * A field and its accessors. A JPA annotation on one of them applies to all, whereas Jackson splits
 * members whose names differ.
 *
 * @param name the field's name, or the accessors' if there is no field
 */
record LogicalProperty(String name, List<AccessibleObject> members) {
  private static final Pattern ACCESSOR_PREFIX = Pattern.compile("^(get|is|set|with)(?=[A-Z])");

  private static final Map<Class<?>, List<LogicalProperty>> PROPERTIES_BY_OWNER =
      new ConcurrentReferenceHashMap<>();

  static List<LogicalProperty> listProperties(Class<?> owner) {
    return PROPERTIES_BY_OWNER.computeIfAbsent(owner, LogicalProperty::collectProperties);
  }

  private static List<LogicalProperty> collectProperties(Class<?> owner) {
    var members = new ArrayList<AccessibleObject>();
    ReflectionUtils.doWithFields(owner, members::add, LogicalProperty::isInstanceMember);
    ReflectionUtils.doWithMethods(
        owner,
        members::add,
        method ->
            isInstanceMember(method)
                && method.getParameterCount() <= 1
                && (isAccessor(method) || owner.isRecord()));
    return members.stream()
        .collect(Collectors.groupingBy(member -> resolveName(owner, (Member) member)))
        .entrySet()
        .stream()
        .map(entry -> new LogicalProperty(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the property of {@code owner} that {@code member}, which can be a builder's, fills. */
  static Optional<LogicalProperty> findProperty(Class<?> owner, AnnotatedMember member) {
    String name =
        member instanceof AnnotatedParameter parameter
            ? resolveParameterName(owner, parameter)
            : resolveName(owner, member.getMember());
    return listProperties(owner).stream().filter(each -> each.name.equals(name)).findFirst();
  }

  private static boolean isInstanceMember(Member member) {
    return !Modifier.isStatic(member.getModifiers()) && !member.isSynthetic();
  }

  private static boolean isAccessor(Member member) {
    return member instanceof Method && ACCESSOR_PREFIX.matcher(member.getName()).find();
  }

  private static String resolveName(Class<?> owner, Member member) {
    if (!(member instanceof Method method)
        || (owner.isRecord() && ReflectionUtils.findField(owner, member.getName()) != null)) {
      return member.getName();
    }
    String name =
        StringUtils.uncapitalize(ACCESSOR_PREFIX.matcher(member.getName()).replaceFirst(""));
    return findFieldName(owner, name)
        .filter(fieldName -> !hasExactAccessorBeside(owner, method, fieldName))
        .orElse(name);
  }

  /** Beside {@code getUserName}, {@code getUsername} is not an accessor of {@code userName}. */
  private static boolean hasExactAccessorBeside(Class<?> owner, Method method, String fieldName) {
    String exactName =
        (method.getParameterCount() == 0 ? "get" : "set") + StringUtils.capitalize(fieldName);
    return !exactName.equals(method.getName())
        && exactName.equalsIgnoreCase(method.getName())
        && ReflectionUtils.findMethod(owner, exactName, method.getParameterTypes()) != null;
  }

  private static String resolveParameterName(Class<?> owner, AnnotatedParameter parameter) {
    String name = ColumnAliasIntrospector.getPropertyName(parameter);
    return findFieldName(owner, name)
        .or(
            () ->
                Optional.ofNullable(parameter.getAnnotation(JsonProperty.class))
                    .flatMap(annotation -> findFieldName(owner, annotation.value())))
        .orElse(name);
  }

  /** The usual setter of a boolean field {@code isActive} is {@code setActive}. */
  private static Optional<String> findFieldName(Class<?> owner, String name) {
    var fieldNames = new ArrayList<String>();
    ReflectionUtils.doWithFields(
        owner, field -> fieldNames.add(field.getName()), LogicalProperty::isInstanceMember);
    return Stream.<Predicate<String>>of(
            name::equals, name::equalsIgnoreCase, ("is" + StringUtils.capitalize(name))::equals)
        .flatMap(predicate -> fieldNames.stream().filter(predicate))
        .findFirst();
  }

  boolean isIgnored() {
    return members.stream().anyMatch(LogicalProperty::hasIgnoreMarker);
  }

  static boolean hasIgnoreMarker(AnnotatedElement element) {
    JsonIgnore annotation = element.getAnnotation(JsonIgnore.class);
    return annotation != null && annotation.value();
  }

  List<PropertyName> listColumnNames() {
    return listColumnNames(
        members.stream().flatMap(member -> Stream.of(member.getAnnotations())).toList());
  }

  /**
   * Returns the names that {@code @Column} can give the column: by Spring Boot's naming strategy,
   * and then by JPA's. Reads the annotation by name, because JPA need not be on the class path.
   */
  static List<PropertyName> listColumnNames(Iterable<Annotation> annotations) {
    for (Annotation annotation : annotations) {
      if (annotation.annotationType().getName().equals("jakarta.persistence.Column")
          && AnnotationUtils.getValue(annotation, "name") instanceof String name
          && !name.isEmpty()) {
        Stream<String> names =
            EntityMapping.isQuoted(name)
                ? Stream.of(name.substring(1, name.length() - 1))
                : Stream.of(EntityMapping.toSnakeCase(name), name.toLowerCase(Locale.ROOT), name);
        return names.distinct().map(PropertyName::construct).toList();
      }
    }
    return List.of();
  }
}
