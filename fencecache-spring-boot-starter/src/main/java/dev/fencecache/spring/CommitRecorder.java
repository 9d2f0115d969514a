package dev.fencecache.spring;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.Ordered;
import org.springframework.core.PriorityOrdered;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Records each writing transaction of every transaction manager in the current user's session. */
final class CommitRecorder implements BeanPostProcessor, PriorityOrdered {
  private final Supplier<SessionLocator> sessions;

  CommitRecorder(Supplier<SessionLocator> sessions) {
    this.sessions = sessions;
  }

  /** Precedes the post-processors whose own dependencies can include a transaction manager. */
  @Override
  public int getOrder() {
    return LOWEST_PRECEDENCE;
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String beanName) {
    if (bean instanceof AbstractPlatformTransactionManager manager) {
      manager.addListener(new CommitListener(sessions.get()));
    }
    return bean;
  }

  private record CommitListener(SessionLocator sessions)
      implements TransactionExecutionListener, TransactionSynchronization {
    /** The application's after-commit callbacks precede the listeners, and may read the cache. */
    @Override
    public void beforeCommit(TransactionExecution transaction) {
      if (isWriting(transaction) && TransactionSynchronizationManager.isSynchronizationActive()) {
        TransactionSynchronizationManager.registerSynchronization(this);
      }
    }

    @Override
    public int getOrder() {
      return Ordered.HIGHEST_PRECEDENCE;
    }

    @Override
    public void afterCommit() {
      sessions.getCurrentSession().recordCommit();
    }

    /** A commit that reports a failure may have happened too. */
    @Override
    public void afterCommit(TransactionExecution transaction, @Nullable Throwable commitFailure) {
      if (isWriting(transaction)) {
        afterCommit();
      }
    }

    private static boolean isWriting(TransactionExecution transaction) {
      return transaction.isNewTransaction() && !transaction.isReadOnly();
    }
  }
}
