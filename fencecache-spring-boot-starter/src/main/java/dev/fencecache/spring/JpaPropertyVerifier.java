package dev.fencecache.spring;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import java.util.List;
import java.util.function.Predicate;

/**
 * Refuses a class if the properties that Jackson has collected contradict its JPA annotations. This
 * checks the result, so it does not depend on which members have which annotations.
 */
final class JpaPropertyVerifier extends BeanDeserializerModifier {
  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription description, BeanDeserializerBuilder builder) {
    AnnotatedMethod buildMethod = builder.getBuildMethod();
    Class<?> type = buildMethod == null ? description.getBeanClass() : buildMethod.getRawType();
    builder
        .getProperties()
        .forEachRemaining(
            settable -> {
              AnnotatedMember member = settable.getMember();
              if (member != null
                  && !settable.isIgnorable()
                  && !builder.hasIgnorable(settable.getName())) {
                LogicalProperty.findProperty(type, member)
                    .ifPresent(
                        property -> verifyProperty(type, property, settable.getName()::equals));
              }
            });
    if (buildMethod != null) {
      // A builder's method need not have the name of the field that it sets.
      for (LogicalProperty property : LogicalProperty.listProperties(type)) {
        if (!property.isIgnored()) {
          verifyProperty(type, property, name -> builder.hasProperty(PropertyName.construct(name)));
        }
      }
    }
    return builder;
  }

  private static void verifyProperty(
      Class<?> type, LogicalProperty property, Predicate<String> isFilledFromColumn) {
    property.members().forEach(JpaAnnotations::checkElement);
    List<PropertyName> columnNames = property.listColumnNames();
    if (!columnNames.isEmpty() && !isFilledFromColumn.test(columnNames.get(0).getSimpleName())) {
      throw new IllegalArgumentException(
          "Jackson would not fill field=%s of type=%s from column=%s of its annotation=Column; repeat that name in @JsonProperty on its setter, parameter or builder method"
              .formatted(property.name(), type.getName(), columnNames.get(0)));
    }
  }
}
