package dev.fencecache.spring;

import jakarta.persistence.Access;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityListeners;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/**
 * The allow list of mapping annotations. Any other one can change which rows or values Hibernate
 * returns, so it causes an {@link IllegalArgumentException}.
 */
final class JpaAnnotations {
  private static final String JACKSON_PREFIX = "com.fasterxml.jackson.";
  private static final List<String> PACKAGE_PREFIXES =
      List.of("jakarta.persistence.", "org.hibernate.annotations.", "org.eclipse.persistence.");

  /** {@link EntityMapping} or {@link ColumnDecoders} applies these. */
  private static final String APPLIED_NAMES =
      """
      Access Basic Column ElementCollection Embeddable Entity EntityListeners Enumerated Id IdClass
      JdbcType JdbcTypeCode ManyToMany ManyToOne MappedSuperclass OneToMany OneToOne Temporal
      Transient Version""";

  /** The key and the view's definition take the place of these. */
  private static final String VIEW_NAMES =
      """
      CollectionTable JoinColumn JoinColumns JoinTable MapsId NotFound OrderBy OrderColumn
      PrimaryKeyJoinColumn PrimaryKeyJoinColumns SQLOrder Table""";

  /** These concern only the schema, writes, queries or the time at which Hibernate loads. */
  private static final String UNRELATED_NAMES =
      """
      Array BatchSize Cache Cacheable Cascade Check Checks Collate ColumnDefault Comment Comments
      CreationTimestamp CurrentTimestamp DynamicInsert DynamicUpdate ExcludeDefaultListeners
      ExcludeSuperclassListeners Fetch FetchProfile FetchProfiles FilterDef FilterDefs
      FractionalSeconds Generated GeneratedColumn GeneratedValue GenericGenerator GenericGenerators
      IdGeneratorType Immutable LazyGroup NamedEntityGraph NamedEntityGraphs NamedNativeQueries
      NamedNativeQuery NamedQueries NamedQuery NamedStoredProcedureQueries NamedStoredProcedureQuery
      Nationalized NaturalId NaturalIdCache OnDelete OptimisticLock OptimisticLocking PartitionKey
      PostPersist PostRemove PostUpdate PrePersist PreRemove PreUpdate Proxy SQLDelete SQLDeleteAll
      SQLInsert SQLUpdate SelectBeforeUpdate SequenceGenerator SequenceGenerators
      SqlResultSetMapping SqlResultSetMappings Synchronize TableGenerator TableGenerators
      UpdateTimestamp UuidGenerator ValueGenerationType""";

  private static final Set<String> ALLOWED_NAMES =
      Set.of(String.join(" ", APPLIED_NAMES, VIEW_NAMES, UNRELATED_NAMES).split("\\s+"));

  private JpaAnnotations() {}

  /** Checks {@code type}, its superclasses, and their packages, methods and listeners. */
  static void checkHierarchy(Class<?> type) {
    for (Class<?> owner = type; owner != Object.class; owner = owner.getSuperclass()) {
      if (owner != type && owner.isAnnotationPresent(Entity.class)) {
        throw new IllegalArgumentException("it extends entity=" + owner.getName());
      }
      checkElement(owner);
      checkElement(owner.getPackage());
      checkMethods(owner);
      EntityListeners listeners = owner.getAnnotation(EntityListeners.class);
      if (listeners != null) {
        Stream.of(listeners.value()).forEach(JpaAnnotations::checkMethods);
      }
      if (Stream.of(owner.getDeclaredFields(), owner.getDeclaredMethods())
          .flatMap(Stream::of)
          .anyMatch(member -> member.isAnnotationPresent(Access.class))) {
        throw new IllegalArgumentException("annotation=Access is supported only on a class");
      }
    }
  }

  /** Checks a plain subclass of a JPA class, whose fields have the mapping of its columns. */
  static void checkSubclass(Class<?> type) {
    for (Field field : type.getDeclaredFields()) {
      if (!EntityAttribute.isIgnoredTransient(field)) {
        checkElement(field);
        requireNoAnnotation(field, name -> name.startsWith(JACKSON_PREFIX));
      }
    }
    for (Method method : type.getDeclaredMethods()) {
      requireNoAnnotation(
          method, name -> name.startsWith(JACKSON_PREFIX) || name.equals(Column.class.getName()));
    }
  }

  private static <T extends Member & AnnotatedElement> void requireNoAnnotation(
      T member, Predicate<String> isRefusedName) {
    for (Annotation annotation : member.getDeclaredAnnotations()) {
      String name = annotation.annotationType().getName();
      if (isRefusedName.test(name)) {
        throw new IllegalArgumentException(
            "annotation=%s of %s is not supported in a subclass".formatted(name, member.getName()));
      }
    }
  }

  /** Getters are checked with their attributes. */
  private static void checkMethods(Class<?> type) {
    ReflectionUtils.doWithMethods(
        type, JpaAnnotations::checkElement, method -> method.getReturnType() == void.class);
  }

  static void checkElement(AnnotatedElement element) {
    Class<?> type = findUnsupportedAnnotation(element);
    if (type != null) {
      throw new IllegalArgumentException(
          "annotation=%s of %s is not supported"
              .formatted(
                  type.getName(), element instanceof Member member ? member.getName() : element));
    }
  }

  /** An application's own annotation can carry a mapping, so its annotations count too. */
  static @Nullable Class<?> findUnsupportedAnnotation(AnnotatedElement element) {
    for (Annotation annotation : element.getDeclaredAnnotations()) {
      Class<?> type = annotation.annotationType();
      Stream<Class<?>> mappingTypes =
          isMapping(type)
              ? Stream.of(type)
              : Stream.of(type.getAnnotations()).map(Annotation::annotationType);
      if (mappingTypes.anyMatch(
          each -> isMapping(each) && !ALLOWED_NAMES.contains(each.getSimpleName()))) {
        return type;
      }
    }
    return null;
  }

  private static boolean isMapping(Class<?> annotationType) {
    return PACKAGE_PREFIXES.stream().anyMatch(annotationType.getName()::startsWith);
  }
}
