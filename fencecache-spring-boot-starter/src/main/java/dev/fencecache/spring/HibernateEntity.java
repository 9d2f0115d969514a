package dev.fencecache.spring;

import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.PersistenceException;
import java.util.Map;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.metamodel.mapping.SelectableMapping;
import org.hibernate.persister.entity.EntityPersister;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanFactoryUtils;
import org.springframework.context.ApplicationContext;

/**
 * What the application's Hibernate knows about an entity beyond its annotations: its subclasses,
 * and the effects of naming strategies, mapping files and settings. Works with Hibernate 6 and 7.
 */
final class HibernateEntity {
  private final EntityPersister persister;
  private final Map<String, Object> settings;

  private HibernateEntity(EntityPersister persister, Map<String, Object> settings) {
    this.persister = persister;
    this.settings = settings;
  }

  /** Returns null unless a persistence unit of Hibernate has {@code type}. */
  static @Nullable HibernateEntity find(ApplicationContext context, Class<?> type) {
    for (EntityManagerFactory factory :
        BeanFactoryUtils.beansOfTypeIncludingAncestors(context, EntityManagerFactory.class)
            .values()) {
      SessionFactoryImplementor sessionFactory;
      try {
        sessionFactory = factory.unwrap(SessionFactoryImplementor.class);
      } catch (PersistenceException otherProvider) {
        continue;
      }
      EntityPersister persister = sessionFactory.getMappingMetamodel().findEntityDescriptor(type);
      if (persister != null) {
        return new HibernateEntity(persister, factory.getProperties());
      }
    }
    return null;
  }

  Map<String, Object> getSettings() {
    return settings;
  }

  boolean hasSubclasses() {
    return persister.hasSubclasses();
  }

  void requireNoLoadHooks() {
    HibernateLoadHooks.requireNoHooks(persister);
  }

  /** Returns the SQL identifier of the column that holds the attribute's unconverted value. */
  String getColumnIdentifier(String attributeName) {
    if (persister.findSubPart(attributeName, null) instanceof SelectableMapping column
        && !column.isFormula()
        && !hasTransformer(column)
        && column.getJdbcMapping().getValueConverter() == null) {
      return column.getSelectionExpression();
    }
    throw new IllegalArgumentException("Hibernate does not map it to one unconverted column");
  }

  /** The read expression of a plain column is its name after a placeholder for the table. */
  private static boolean hasTransformer(SelectableMapping column) {
    String expression = column.getCustomReadExpression();
    return expression != null
        && !expression.replaceFirst("^[^.(]+\\.", "").equals(column.getSelectionExpression());
  }
}
