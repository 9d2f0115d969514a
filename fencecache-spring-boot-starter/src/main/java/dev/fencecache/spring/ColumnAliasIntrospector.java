package dev.fencecache.spring;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.PropertyNamingStrategy;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.introspect.VisibilityChecker;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.StringUtils;

/**
 * Fills {@code addressLine1} also from a column {@code address_line_1} or {@code "addressLine1"},
 * unless an annotation names the property's columns. Jackson expects only {@code address_line1}.
 * JPA's {@code @Column} names a column also in a record or a plain class. Hides the annotations of
 * a JPA class, which could replace its {@link EntityDeserializer}.
 */
final class ColumnAliasIntrospector extends JacksonAnnotationIntrospector {
  private static final Pattern DIGIT_SEPARATOR = Pattern.compile("(?<=[a-z])_(?=[0-9])");

  private final Set<String> shadowedAliases;

  ColumnAliasIntrospector(Set<String> shadowedAliases) {
    this.shadowedAliases = shadowedAliases;
  }

  /**
   * Returns the aliases that share an object with their property's own column. Jackson would use
   * whichever comes last, or fail.
   */
  static Set<String> findShadowedAliases(JsonParser parser) throws IOException {
    var aliases = new HashSet<String>();
    var openObjects = new ArrayDeque<Set<String>>();
    for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
      if (token == JsonToken.START_OBJECT) {
        openObjects.push(new HashSet<>());
      } else if (token == JsonToken.FIELD_NAME) {
        openObjects.element().add(parser.currentName());
      } else if (token == JsonToken.END_OBJECT) {
        Set<String> names = openObjects.pop();
        for (String name : names) {
          String columnName = toColumnName(name);
          if (!columnName.equals(name) && names.contains(columnName)) {
            aliases.add(name);
          }
        }
      }
      if (parser.getParsingContext().inRoot()) {
        break;
      }
    }
    return aliases;
  }

  static String toColumnName(String alias) {
    String name = PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(alias);
    return name.equals(alias) ? DIGIT_SEPARATOR.matcher(alias).replaceAll("") : name;
  }

  @Override
  public VisibilityChecker<?> findAutoDetectVisibility(
      AnnotatedClass type, VisibilityChecker<?> defaults) {
    return super.findAutoDetectVisibility(
        type, hasOnlyFields(type) ? defaults.withFieldVisibility(Visibility.ANY) : defaults);
  }

  /** Jackson would leave every field of such a class unset that is not public and has no getter. */
  private static boolean hasOnlyFields(AnnotatedClass type) {
    return type.getRawType().getClassLoader() != null
        && !type.getRawType().isEnum()
        && type.getConstructors().isEmpty()
        && StreamSupport.stream(type.memberMethods().spliterator(), false)
            .allMatch(
                method -> method.getParameterCount() == 0 || method.getName().equals("equals"));
  }

  @Override
  protected <A extends Annotation> @Nullable A _findAnnotation(Annotated element, Class<A> type) {
    return element instanceof AnnotatedClass
            && EntityDeserializer.findPersistentClass(element.getRawType()) != null
        ? null
        : super._findAnnotation(element, type);
  }

  @Override
  public @Nullable Object findNamingStrategy(AnnotatedClass type) {
    return super.findNamingStrategy(type) instanceof Class<?> strategyClass
        ? new ColumnNamingStrategy(
            BeanUtils.instantiateClass(strategyClass, PropertyNamingStrategy.class))
        : null;
  }

  /**
   * Applies Jackson's annotations on a field {@code isActive} with a column to {@code setActive}.
   */
  @Override
  public @Nullable PropertyName findRenameByField(
      MapperConfig<?> config, AnnotatedField field, PropertyName implicitName) {
    if (!field.getName().matches("is[A-Z].*") || listJpaColumnNames(field).isEmpty()) {
      return null;
    }
    String accessorName = StringUtils.uncapitalize(field.getName().substring(2));
    return ReflectionUtils.findField(field.getDeclaringClass(), accessorName) == null
        ? PropertyName.construct(accessorName)
        : null;
  }

  @Override
  public @Nullable PropertyName findNameForDeserialization(Annotated member) {
    return selectExplicitName(member, super.findNameForDeserialization(member));
  }

  /** A getter's name also applies to its field and setter. */
  @Override
  public @Nullable PropertyName findNameForSerialization(Annotated member) {
    return selectExplicitName(member, super.findNameForSerialization(member));
  }

  /**
   * An explicit name makes Jackson select a member, so only one that has {@code @Column} or a
   * {@code jacksonName} gets the column's. {@link ColumnNamingStrategy} names the others.
   */
  private static @Nullable PropertyName selectExplicitName(
      Annotated member, @Nullable PropertyName jacksonName) {
    // The compiler does not copy @Column to a parameter of a record's constructor.
    boolean isComponent =
        member instanceof AnnotatedParameter parameter && parameter.getDeclaringClass().isRecord();
    List<PropertyName> columnNames =
        isComponent || (jacksonName != null && jacksonName.hasSimpleName())
            ? listJpaColumnNames(member)
            : listOwnColumnNames(member);
    return columnNames.isEmpty() ? jacksonName : columnNames.get(0);
  }

  /** Returns the column names from {@code @Column} on any member of the element's property. */
  static List<PropertyName> listJpaColumnNames(@Nullable Annotated element) {
    List<PropertyName> names = listOwnColumnNames(element);
    return names.isEmpty() && element instanceof AnnotatedMember member && !isIgnored(member)
        ? LogicalProperty.findProperty(member.getDeclaringClass(), member)
            .map(LogicalProperty::listColumnNames)
            .orElse(names)
        : names;
  }

  /** An explicit name would limit {@code @JsonIgnore} to one member of the property. */
  private static List<PropertyName> listOwnColumnNames(@Nullable Annotated element) {
    return element instanceof AnnotatedMember member
            && member.getAllAnnotations() != null
            && !isIgnored(member)
        ? LogicalProperty.listColumnNames(member.getAllAnnotations().annotations())
        : List.of();
  }

  private static boolean isIgnored(AnnotatedMember member) {
    JsonIgnore annotation = member.getAnnotation(JsonIgnore.class);
    return annotation != null && annotation.value();
  }

  /** The usual setter of a boolean field {@code isActive} is {@code setActive}. */
  private static @Nullable Field findFlagField(Annotated member) {
    if (!(member instanceof AnnotatedMethod method)) {
      return null;
    }
    String javaName = getPropertyName(method);
    return ReflectionUtils.findField(method.getDeclaringClass(), javaName) == null
        ? ReflectionUtils.findField(
            method.getDeclaringClass(), "is" + StringUtils.capitalize(javaName))
        : null;
  }

  @Override
  public @Nullable List<PropertyName> findPropertyAliases(Annotated member) {
    List<PropertyName> columnNames = listJpaColumnNames(member);
    if (!columnNames.isEmpty()) {
      return Stream.concat(
              columnNames.stream()
                  .skip(1)
                  .filter(alias -> !shadowedAliases.contains(alias.getSimpleName())),
              Stream.ofNullable(super.findPropertyAliases(member)).flatMap(List::stream))
          .toList();
    }
    PropertyName explicitName = findNameForDeserialization(member);
    if (member.hasAnnotation(JsonAlias.class)
        || (explicitName != null && explicitName.hasSimpleName())) {
      return super.findPropertyAliases(member);
    }
    String javaName = getPropertyName(member);
    // Jackson derives xcoord instead of x_coord from setXCoord.
    boolean needsColumnAlias =
        member instanceof AnnotatedMethod
            && javaName.length() > 1
            && Character.isUpperCase(javaName.charAt(1));
    Stream<String> aliases = listAliases(javaName, needsColumnAlias);
    Field flagField = findFlagField(member);
    if (flagField != null) {
      aliases =
          Stream.concat(aliases, listAliases(flagField.getName(), /* needsColumnAlias= */ true));
    }
    return aliases
        .filter(alias -> !shadowedAliases.contains(alias))
        .map(PropertyName::construct)
        .toList();
  }

  static Stream<String> listAliases(String javaName, boolean needsColumnAlias) {
    String columnName = PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(javaName);
    return Stream.of(javaName, columnName, columnName.replaceAll("(?<=[a-z])(?=[0-9])", "_"))
        .distinct()
        .filter(alias -> needsColumnAlias || !alias.equals(columnName));
  }

  static String getPropertyName(Annotated member) {
    if (member instanceof AnnotatedParameter parameter) {
      return ((Executable) parameter.getMember()).getParameters()[parameter.getIndex()].getName();
    }
    return member instanceof AnnotatedMethod
        ? StringUtils.uncapitalize(member.getName().replaceFirst("^(set|with|get)(?=[A-Z])", ""))
        : member.getName();
  }
}
