package dev.fencecache.spring;

import dev.fencecache.client.exception.UnavailableException;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.PersistenceException;
import java.util.Map;
import org.hibernate.Session;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.metamodel.mapping.SelectableMapping;
import org.hibernate.persister.entity.EntityPersister;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanFactoryUtils;
import org.springframework.context.ApplicationContext;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * What the application's Hibernate knows about an entity beyond its annotations: its subclasses,
 * and the effects of naming strategies, mapping files and settings. Works with Hibernate 6 and 7.
 */
final class HibernateEntity {
  private final EntityPersister persister;
  private final EntityManagerFactory factory;

  private HibernateEntity(EntityPersister persister, EntityManagerFactory factory) {
    this.persister = persister;
    this.factory = factory;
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
        return new HibernateEntity(persister, factory);
      }
    }
    return null;
  }

  Map<String, Object> getSettings() {
    return factory.getProperties();
  }

  boolean hasSubclasses() {
    return persister.hasSubclasses();
  }

  void requireNoLoadHooks() {
    HibernateLoadHooks.requireNoHooks(persister);
  }

  /** Returns the columns of the entity's table by name. */
  Map<String, ColumnCatalog.Definition> getColumns(ColumnCatalog catalog) {
    String tableName = persister.getMappedTableDetails().getTableName();
    return catalog.getColumns(factory, tableName, () -> queryColumns(tableName));
  }

  /**
   * The calling thread's entity manager can hold the pool's last connection. If it holds none, it
   * would keep a new one until the request ends.
   */
  private Map<String, ColumnCatalog.Definition> queryColumns(String tableName) {
    try {
      if (TransactionSynchronizationManager.getResource(factory)
              instanceof EntityManagerHolder holder
          && isConnected(holder.getEntityManager())) {
        return queryColumns(holder.getEntityManager(), tableName);
      }
      try (EntityManager manager = factory.createEntityManager()) {
        return queryColumns(manager, tableName);
      }
    } catch (PersistenceException e) {
      throw new UnavailableException(
          "the first read of an entity needs the column types of table=%s: %s"
              .formatted(tableName, e.getMessage()));
    }
  }

  private static boolean isConnected(EntityManager manager) {
    return manager
        .unwrap(SessionImplementor.class)
        .getJdbcCoordinator()
        .getLogicalConnection()
        .isPhysicallyConnected();
  }

  private static Map<String, ColumnCatalog.Definition> queryColumns(
      EntityManager manager, String tableName) {
    return manager
        .unwrap(Session.class)
        .doReturningWork(connection -> ColumnCatalog.queryColumns(connection, tableName));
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
