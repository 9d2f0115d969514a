package dev.fencecache.spring;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import jakarta.persistence.Access;
import jakarta.persistence.AccessType;
import jakarta.persistence.Id;
import jakarta.persistence.Transient;
import java.lang.annotation.Annotation;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.StringUtils;

/**
 * A persistent field or property.
 *
 * @param element the field or the getter, which has the mapping annotations
 * @param writer the field or the setter
 */
record EntityAttribute(
    String name,
    JavaType type,
    AnnotatedElement element,
    AccessibleObject writer,
    boolean isNullable) {

  /** Returns the attributes in the order in which Hibernate sets them. */
  static List<EntityAttribute> listAttributes(JavaType entityType) {
    var owners = new ArrayList<Class<?>>();
    for (Class<?> type = entityType.getRawClass(); type != null; type = type.getSuperclass()) {
      if (EntityDeserializer.isPersistentClass(type)) {
        owners.add(type);
      }
    }
    boolean hasIdGetter =
        owners.stream()
            .flatMap(owner -> Stream.of(owner.getDeclaredMethods()))
            .anyMatch(method -> method.isAnnotationPresent(Id.class));
    var attributes = new LinkedHashMap<String, EntityAttribute>();
    for (Class<?> owner : owners) {
      Access access = owner.getAnnotation(Access.class);
      JavaType ownerType = entityType.findSuperType(owner);
      Stream<EntityAttribute> declared =
          (access == null ? hasIdGetter : access.value() == AccessType.PROPERTY)
              ? Stream.of(owner.getDeclaredMethods())
                  .filter(method -> isPersistent(method) && isGetter(method))
                  .map(getter -> createForGetter(getter, ownerType))
              : Stream.of(owner.getDeclaredFields())
                  .filter(EntityAttribute::isPersistent)
                  .map(field -> createForField(field, field, ownerType));
      declared.forEach(attribute -> attributes.putIfAbsent(attribute.name, attribute));
    }
    attributes.values().forEach(attribute -> attribute.writer.setAccessible(true));
    return attributes.values().stream()
        .sorted(
            Comparator.comparing((EntityAttribute attribute) -> !attribute.hasAnnotation(Id.class))
                .thenComparing(EntityAttribute::name))
        .toList();
  }

  /** Returns the fields that {@code type} adds to its superclass {@code entityClass}. */
  static List<EntityAttribute> listSubclassFields(JavaType type, Class<?> entityClass) {
    var attributes = new ArrayList<EntityAttribute>();
    for (Class<?> owner = type.getRawClass(); owner != entityClass; owner = owner.getSuperclass()) {
      JpaAnnotations.checkSubclass(owner);
      for (Field field : owner.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())
            || field.isSynthetic()
            || isIgnoredTransient(field)) {
          continue;
        }
        AccessibleObject writer = selectWriter(field, type.getRawClass());
        if (writer instanceof Method || !Modifier.isTransient(field.getModifiers())) {
          writer.setAccessible(true);
          attributes.add(createForField(field, writer, type.findSuperType(owner)));
        }
      }
    }
    return attributes;
  }

  static boolean isIgnoredTransient(Field field) {
    return !isPersistent(field) && LogicalProperty.hasIgnoreMarker(field);
  }

  /** Returns the setter that {@code subclass} has for {@code field}, or else the field. */
  private static AccessibleObject selectWriter(Field field, Class<?> subclass) {
    var setterNames = new ArrayList<>(List.of("set" + StringUtils.capitalize(field.getName())));
    if (field.getName().matches("is[A-Z].*")
        && ReflectionUtils.findField(
                subclass, StringUtils.uncapitalize(field.getName().substring(2)))
            == null) {
      setterNames.add("set" + field.getName().substring(2));
    }
    Method[] setters =
        ReflectionUtils.getUniqueDeclaredMethods(
            subclass,
            method ->
                setterNames.contains(method.getName())
                    && method.getParameterCount() == 1
                    && !Modifier.isStatic(method.getModifiers())
                    && field.getDeclaringClass().isAssignableFrom(method.getDeclaringClass()));
    for (Method setter : setters) {
      if (setter.getParameterTypes()[0] == field.getType()) {
        return setter;
      }
    }
    if (setters.length > 0) {
      throw new IllegalArgumentException(
          "setter=%s must take the type of field=%s"
              .formatted(setters[0].getName(), field.getName()));
    }
    return field;
  }

  private static <T extends Member & AnnotatedElement> boolean isPersistent(T member) {
    return (member.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
        && !member.isSynthetic()
        && !member.isAnnotationPresent(Transient.class);
  }

  private static boolean isGetter(Method method) {
    return method.getParameterCount() == 0
        && method.getReturnType() != void.class
        && method.getName().matches("(get|is).+");
  }

  private static EntityAttribute createForField(
      Field field, AccessibleObject writer, JavaType ownerType) {
    return new EntityAttribute(
        field.getName(),
        resolveType(field.getGenericType(), ownerType),
        field,
        writer,
        ColumnCheckingDeserializer.hasNullableAnnotation(field, field.getAnnotatedType()));
  }

  private static EntityAttribute createForGetter(Method getter, JavaType ownerType) {
    String suffix = getter.getName().replaceFirst("get|is", "");
    String name = StringUtils.uncapitalizeAsProperty(suffix);
    Class<?> owner = getter.getDeclaringClass();
    Method setter = ReflectionUtils.findMethod(owner, "set" + suffix, getter.getReturnType());
    if (setter == null) {
      throw new IllegalArgumentException("field=" + name + " has no setter");
    }
    Field field = ReflectionUtils.findField(owner, name);
    return new EntityAttribute(
        name,
        resolveType(getter.getGenericReturnType(), ownerType),
        getter,
        setter,
        ColumnCheckingDeserializer.hasNullableAnnotation(getter, getter.getAnnotatedReturnType())
            || (field != null && createForField(field, field, ownerType).isNullable));
  }

  private static JavaType resolveType(Type type, JavaType ownerType) {
    return TypeFactory.defaultInstance().resolveMemberType(type, ownerType.getBindings());
  }

  /** Only a field that a plain subclass adds can be transient. */
  boolean isTransient() {
    return element instanceof Field field && !isPersistent(field);
  }

  boolean hasAnnotation(Class<? extends Annotation> annotationType) {
    return element.isAnnotationPresent(annotationType);
  }

  void setValue(Object entity, @Nullable Object value) throws ReflectiveOperationException {
    if (writer instanceof Field field) {
      field.set(entity, value);
    } else {
      ((Method) writer).invoke(entity, value);
    }
  }
}
