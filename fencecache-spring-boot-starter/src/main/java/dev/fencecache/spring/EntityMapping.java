package dev.fencecache.spring;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import jakarta.persistence.Column;
import jakarta.persistence.ElementCollection;
import jakarta.persistence.Embeddable;
import jakarta.persistence.Enumerated;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToMany;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.OneToOne;
import jakarta.persistence.Temporal;
import jakarta.persistence.Version;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.context.ApplicationContext;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Creates an entity from its columns as Hibernate would. What it cannot reproduce causes an {@link
 * IllegalArgumentException}. Thread-safe.
 */
final class EntityMapping {
  private static final String DEFAULT_DISCRIMINATOR_COLUMN = "dtype";

  /**
   * The source of an attribute's value.
   *
   * @param aliases the names that can stand for {@code columnName} in a value that lacks it
   */
  private record Binding(
      EntityAttribute attribute,
      String columnName,
      List<String> aliases,
      ColumnDecoders.Decoder decoder) {}

  private final AutoAppliedConverters converters;
  private final @Nullable HibernateEntity hibernateEntity;
  private final ColumnDecoders decoders;
  private final Constructor<?> constructor;
  private final List<Binding> bindings = new ArrayList<>();
  private final Set<String> columnNames;

  EntityMapping(JavaType type, ApplicationContext context, AutoAppliedConverters converters)
      throws NoSuchMethodException {
    Class<?> entityClass =
        Objects.requireNonNull(EntityDeserializer.findPersistentClass(type.getRawClass()));
    this.converters = converters;
    hibernateEntity =
        ClassUtils.isPresent("org.hibernate.SessionFactory", getClass().getClassLoader())
            ? HibernateEntity.find(context, entityClass)
            : null;
    decoders =
        new ColumnDecoders(hibernateEntity == null ? Map.of() : hibernateEntity.getSettings());
    JpaAnnotations.checkHierarchy(entityClass);
    if (hibernateEntity != null && hibernateEntity.hasSubclasses()) {
      throw new IllegalArgumentException("another entity extends it");
    }
    if (hibernateEntity != null) {
      hibernateEntity.requireNoLoadHooks();
    }
    constructor = ReflectionUtils.accessibleConstructor(type.getRawClass());
    for (EntityAttribute attribute : EntityAttribute.listAttributes(type)) {
      try {
        JpaAnnotations.checkElement(attribute.element());
        bindings.add(isAssociation(attribute) ? bindAssociation(attribute) : bindColumn(attribute));
      } catch (IllegalArgumentException e) {
        throw describeFailure(attribute, e);
      }
    }
    for (EntityAttribute field : EntityAttribute.listSubclassFields(type, entityClass)) {
      bindings.add(bindSubclassField(field));
    }
    columnNames = bindings.stream().map(Binding::columnName).collect(Collectors.toSet());
  }

  private static boolean isAssociation(EntityAttribute attribute) {
    return Stream.of(
            ManyToOne.class,
            OneToOne.class,
            OneToMany.class,
            ManyToMany.class,
            ElementCollection.class)
        .anyMatch(attribute::hasAnnotation);
  }

  /** The target's mapping is checked only if a value has the field. */
  private Binding bindAssociation(EntityAttribute attribute) {
    JavaType type = attribute.type();
    Class<?> target = (type.isContainerType() ? type.getContentType() : type).getRawClass();
    ColumnDecoders.Decoder decoder =
        EntityDeserializer.isPersistentClass(target)
            ? (parser, context) -> context.readValue(parser, type)
            : (parser, context) -> createDecoder(attribute).decodeValue(parser, context);
    String name = attribute.name();
    return new Binding(attribute, toSnakeCase(name), listAliases(name), decoder);
  }

  /** Hibernate does not know the field, so Jackson decodes its value. */
  private static Binding bindSubclassField(EntityAttribute field) {
    if (!field.isTransient()) {
      requireNoOptional(field);
    }
    return createBinding(
        field,
        (parser, context) -> context.readValue(new SignedByteParser(parser), field.type()),
        /* hibernateEntity= */ null);
  }

  private static void requireNoOptional(EntityAttribute field) {
    if (field.type().hasRawClass(Optional.class)) {
      throw new IllegalArgumentException("field=" + field.name() + " must not be an Optional");
    }
  }

  private Binding bindColumn(EntityAttribute attribute) {
    if (attribute.type().getRawClass().isAnnotationPresent(Embeddable.class)) {
      throw new IllegalArgumentException("an embedded type is not supported");
    }
    return createBinding(attribute, createDecoder(attribute), hibernateEntity);
  }

  private static Binding createBinding(
      EntityAttribute attribute,
      ColumnDecoders.Decoder decoder,
      @Nullable HibernateEntity hibernateEntity) {
    Column column = attribute.element().getAnnotation(Column.class);
    String name = column == null || column.name().isEmpty() ? attribute.name() : column.name();
    var aliases = new ArrayList<>(isQuoted(name) ? List.of() : listAliases(name));
    String identifier;
    if (hibernateEntity != null) {
      identifier = hibernateEntity.getColumnIdentifier(attribute.name());
    } else {
      identifier = isQuoted(name) ? name : toSnakeCase(name);
      // The name under JPA's own naming strategy.
      aliases.add(name.toLowerCase(Locale.ROOT));
    }
    String columnName =
        isQuoted(identifier)
            ? identifier.substring(1, identifier.length() - 1)
            : identifier.toLowerCase(Locale.ROOT);
    return new Binding(attribute, columnName, aliases.stream().distinct().toList(), decoder);
  }

  private ColumnDecoders.Decoder createDecoder(EntityAttribute attribute) {
    if (Stream.of(Id.class, Version.class, Enumerated.class, Temporal.class)
        .noneMatch(attribute::hasAnnotation)) {
      Class<?> converter = converters.findConverter(attribute.type()).orElse(null);
      if (converter != null) {
        throw new IllegalArgumentException("converter=" + converter.getName() + " applies to it");
      }
    }
    return decoders.createDecoder(attribute);
  }

  private static List<String> listAliases(String name) {
    return ColumnAliasIntrospector.listAliases(name, /* needsColumnAlias= */ true).toList();
  }

  static boolean isQuoted(String identifier) {
    return identifier.matches("[\"`].+[\"`]");
  }

  /** Spring Boot's default naming strategy. It turns {@code imageURL} into {@code imageurl}. */
  static String toSnakeCase(String name) {
    return name.replaceAll("(?<=[\\p{Ll}\\d])(?=\\p{Lu}[\\p{Ll}\\d])", "_")
        .toLowerCase(Locale.ROOT);
  }

  Object createEntity(Map<String, TokenBuffer> columns, DeserializationContext context)
      throws IOException, ReflectiveOperationException {
    if (hibernateEntity == null
        && columns.containsKey(DEFAULT_DISCRIMINATOR_COLUMN)
        && !columnNames.contains(DEFAULT_DISCRIMINATOR_COLUMN)) {
      throw new IllegalArgumentException("column=dtype shows that another entity extends it");
    }
    Object entity = constructor.newInstance();
    var missingNames = new ArrayList<String>();
    for (Binding binding : bindings) {
      EntityAttribute attribute = binding.attribute();
      try {
        TokenBuffer column = findColumn(binding, columns);
        if (attribute.isTransient()) {
          if (column == null) {
            continue;
          }
          requireNoOptional(attribute);
        }
        if (column != null) {
          attribute.setValue(entity, decodeColumn(binding, column, context));
        } else if (attribute.isNullable() && !attribute.type().isPrimitive()) {
          // The field's initial value would look like the row's.
          attribute.setValue(entity, null);
        } else {
          missingNames.add(binding.columnName());
        }
      } catch (IllegalArgumentException e) {
        throw describeFailure(attribute, e);
      }
    }
    if (!missingNames.isEmpty()) {
      throw new IllegalArgumentException(
          "the value lacks columns=%s; add them to the view, or declare their fields @Nullable"
              .formatted(missingNames));
    }
    return entity;
  }

  private @Nullable TokenBuffer findColumn(Binding binding, Map<String, TokenBuffer> columns) {
    TokenBuffer column = columns.get(binding.columnName());
    if (column != null && hibernateEntity != null) {
      return column;
    }
    for (String alias : binding.aliases()) {
      if (columns.containsKey(alias) && !columnNames.contains(alias)) {
        if (column != null) {
          throw new IllegalArgumentException("column=" + alias + " and another one match its name");
        }
        column = columns.get(alias);
      }
    }
    return column;
  }

  private static @Nullable Object decodeColumn(
      Binding binding, TokenBuffer column, DeserializationContext context) throws IOException {
    if (column.firstToken() != JsonToken.VALUE_NULL) {
      return binding.decoder().decodeValue(column.asParserOnFirstToken(), context);
    } else if (binding.attribute().type().isPrimitive()) {
      throw new IllegalArgumentException("a primitive type cannot be null");
    }
    return isJsonNull(binding.attribute()) ? NullNode.getInstance() : null;
  }

  /** A value spells SQL's NULL like JSON's null, so only a NOT NULL column proves the latter. */
  private static boolean isJsonNull(EntityAttribute attribute) {
    Column column = attribute.element().getAnnotation(Column.class);
    return attribute.type().hasRawClass(JsonNode.class) && column != null && !column.nullable();
  }

  private static IllegalArgumentException describeFailure(
      EntityAttribute attribute, IllegalArgumentException cause) {
    return new IllegalArgumentException(
        "field=" + attribute.name() + ": " + cause.getMessage(), cause);
  }
}
