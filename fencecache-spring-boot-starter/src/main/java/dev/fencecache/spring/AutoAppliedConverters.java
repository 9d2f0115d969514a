package dev.fencecache.spring;

import com.fasterxml.jackson.databind.JavaType;
import jakarta.persistence.AttributeConverter;
import jakarta.persistence.Converter;
import jakarta.persistence.spi.PersistenceUnitInfo;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.factory.BeanFactoryUtils;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.boot.autoconfigure.AutoConfigurationPackages;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.ClassPathScanningCandidateComponentProvider;
import org.springframework.core.ResolvableType;
import org.springframework.core.type.filter.AnnotationTypeFilter;
import org.springframework.orm.jpa.EntityManagerFactoryInfo;
import org.springframework.util.ClassUtils;
import org.springframework.util.function.SingletonSupplier;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/**
 * Finds the converters that JPA applies to a field without an annotation on it: those of the
 * application's persistence units and of its entity packages. The search runs at the first read of
 * an entity, so JPA is on the class path then. Thread-safe.
 */
final class AutoAppliedConverters {
  private static final String FACTORY_INFO = "org.springframework.orm.jpa.EntityManagerFactoryInfo";

  /** The bean that {@code @EntityScan} registers, in Spring Boot 3 and 4. */
  private static final List<String> ENTITY_SCAN_BEAN_NAMES =
      List.of(
          "org.springframework.boot.autoconfigure.domain.EntityScanPackages",
          "org.springframework.boot.persistence.autoconfigure.EntityScanPackages");

  private final ApplicationContext context;
  private final SingletonSupplier<List<Class<?>>> converters =
      SingletonSupplier.of(this::listConverters);

  AutoAppliedConverters(ApplicationContext context) {
    this.context = context;
  }

  /** Returns a converter for {@code fieldType}, or for the elements or keys of that collection. */
  Optional<Class<?>> findConverter(JavaType fieldType) {
    List<Class<?>> types =
        Stream.of(fieldType, fieldType.getContentType(), fieldType.getKeyType())
            .limit(fieldType.isArrayType() ? 1 : 3)
            .filter(Objects::nonNull)
            .<Class<?>>map(JavaType::getRawClass)
            .toList();
    return converters.obtain().stream()
        .filter(converter -> types.stream().anyMatch(type -> convertsType(converter, type)))
        .findFirst();
  }

  private static boolean convertsType(Class<?> converter, Class<?> type) {
    return ClassUtils.isAssignable(
        ResolvableType.forClass(AttributeConverter.class, converter).getGeneric(0).toClass(), type);
  }

  private List<Class<?>> listConverters() {
    var converters = new ArrayList<Class<?>>();
    var classNames = new ArrayList<>(scanEntityPackages());
    if (ClassUtils.isPresent(FACTORY_INFO, getClass().getClassLoader())) {
      for (PersistenceUnitInfo unit : listPersistenceUnits()) {
        classNames.addAll(unit.getManagedClassNames());
        for (String fileName : unit.getMappingFileNames()) {
          for (Element element : readConverterElements(fileName)) {
            if (List.of("true", "1").contains(element.getAttribute("auto-apply").strip())) {
              converters.add(loadClass(element.getAttribute("class")));
            } else {
              classNames.add(element.getAttribute("class"));
            }
          }
        }
      }
    }
    for (String className : classNames) {
      Class<?> type = loadClass(className);
      Converter annotation = type.getAnnotation(Converter.class);
      if (annotation != null && annotation.autoApply()) {
        converters.add(type);
      }
    }
    return List.copyOf(converters);
  }

  /** An application that only reads can have the entities without a persistence unit. */
  private List<String> scanEntityPackages() {
    List<String> packages = listEntityScanPackages();
    if (packages.isEmpty() && AutoConfigurationPackages.has(context)) {
      packages = AutoConfigurationPackages.get(context);
    }
    var scanner = new ClassPathScanningCandidateComponentProvider(false, context.getEnvironment());
    scanner.setResourceLoader(context);
    scanner.addIncludeFilter(new AnnotationTypeFilter(Converter.class));
    return packages.stream()
        .flatMap(name -> scanner.findCandidateComponents(name).stream())
        .map(BeanDefinition::getBeanClassName)
        .filter(Objects::nonNull)
        .toList();
  }

  private List<String> listEntityScanPackages() {
    return ENTITY_SCAN_BEAN_NAMES.stream()
        .filter(context::containsBean)
        .map(name -> new BeanWrapperImpl(context.getBean(name)).getPropertyValue("packageNames"))
        .flatMap(names -> ((List<?>) Objects.requireNonNull(names)).stream())
        .map(String.class::cast)
        .toList();
  }

  private List<PersistenceUnitInfo> listPersistenceUnits() {
    return BeanFactoryUtils.beansOfTypeIncludingAncestors(context, EntityManagerFactoryInfo.class)
        .values()
        .stream()
        .map(EntityManagerFactoryInfo::getPersistenceUnitInfo)
        .filter(Objects::nonNull)
        .toList();
  }

  private List<Element> readConverterElements(String fileName) {
    try (InputStream input = context.getResource("classpath:" + fileName).getInputStream()) {
      var factory = DocumentBuilderFactory.newInstance();
      factory.setNamespaceAware(true);
      // A Hibernate mapping file names a remote DTD.
      factory.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
      NodeList nodes =
          factory.newDocumentBuilder().parse(input).getElementsByTagNameNS("*", "converter");
      return IntStream.range(0, nodes.getLength()).mapToObj(i -> (Element) nodes.item(i)).toList();
    } catch (IOException | ParserConfigurationException | SAXException e) {
      throw new IllegalArgumentException(
          "cannot read the converters of mapping_file=" + fileName, e);
    }
  }

  private Class<?> loadClass(String className) {
    return ClassUtils.resolveClassName(className, context.getClassLoader());
  }
}
