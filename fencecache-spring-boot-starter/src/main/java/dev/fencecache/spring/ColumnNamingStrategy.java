package dev.fencecache.spring;

import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.PropertyNamingStrategy;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import java.util.List;

/**
 * Names a property by its {@code @Column}, or else by another strategy. Jackson calls a strategy
 * after it has collected the members, so a name cannot turn a method into a setter.
 */
final class ColumnNamingStrategy extends PropertyNamingStrategy {
  private final PropertyNamingStrategy fallback;

  ColumnNamingStrategy(PropertyNamingStrategy fallback) {
    this.fallback = fallback;
  }

  @Override
  public String nameForField(MapperConfig<?> config, AnnotatedField field, String name) {
    return selectName(field, fallback.nameForField(config, field, name));
  }

  @Override
  public String nameForGetterMethod(MapperConfig<?> config, AnnotatedMethod getter, String name) {
    return fallback.nameForGetterMethod(config, getter, name);
  }

  @Override
  public String nameForSetterMethod(MapperConfig<?> config, AnnotatedMethod setter, String name) {
    return selectName(setter, fallback.nameForSetterMethod(config, setter, name));
  }

  @Override
  public String nameForConstructorParameter(
      MapperConfig<?> config, AnnotatedParameter parameter, String name) {
    return selectName(parameter, fallback.nameForConstructorParameter(config, parameter, name));
  }

  private static String selectName(AnnotatedMember member, String defaultName) {
    List<PropertyName> columnNames = ColumnAliasIntrospector.listJpaColumnNames(member);
    return columnNames.isEmpty() ? defaultName : columnNames.get(0).getSimpleName();
  }
}
