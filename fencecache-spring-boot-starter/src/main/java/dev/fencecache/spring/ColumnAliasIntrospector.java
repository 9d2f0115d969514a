package dev.fencecache.spring;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import java.lang.reflect.Executable;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.StringUtils;

/**
 * Fills {@code addressLine1} also from a column {@code address_line_1} or {@code "addressLine1"},
 * unless an annotation names the property's columns. Jackson expects only {@code address_line1}.
 */
final class ColumnAliasIntrospector extends JacksonAnnotationIntrospector {
  @Override
  public @Nullable List<PropertyName> findPropertyAliases(Annotated member) {
    PropertyName explicitName = findNameForDeserialization(member);
    if (member.hasAnnotation(JsonAlias.class)
        || (explicitName != null && explicitName.hasSimpleName())) {
      return super.findPropertyAliases(member);
    }
    String javaName = getPropertyName(member);
    String columnName = PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(javaName);
    return Stream.of(javaName, columnName.replaceAll("(?<=[a-z])(?=[0-9])", "_"))
        .filter(alias -> !alias.equals(columnName))
        .map(PropertyName::construct)
        .toList();
  }

  private static String getPropertyName(Annotated member) {
    if (member instanceof AnnotatedParameter parameter) {
      return ((Executable) parameter.getMember()).getParameters()[parameter.getIndex()].getName();
    }
    return member instanceof AnnotatedMethod
        ? StringUtils.uncapitalize(member.getName().replaceFirst("^(set|with|get)(?=[A-Z])", ""))
        : member.getName();
  }
}
