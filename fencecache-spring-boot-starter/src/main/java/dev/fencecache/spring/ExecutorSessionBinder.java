package dev.fencecache.spring;

import static org.springframework.boot.autoconfigure.task.TaskExecutionAutoConfiguration.APPLICATION_TASK_EXECUTOR_BEAN_NAME;

import java.util.function.Supplier;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.core.task.TaskDecorator;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;

/**
 * Runs the tasks of Spring Boot's executor in their submitter's session, around any {@link
 * TaskDecorator} of the application.
 */
final class ExecutorSessionBinder implements BeanPostProcessor {
  /** The executors have no getter for their decorator. */
  private static final String FIELD_NAME = "taskDecorator";

  private final Supplier<SessionLocator> sessions;

  ExecutorSessionBinder(Supplier<SessionLocator> sessions) {
    this.sessions = sessions;
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String beanName) {
    // A subclass can depend on the type of its tasks, as with a priority queue.
    if (!beanName.equals(APPLICATION_TASK_EXECUTOR_BEAN_NAME)
        || (bean.getClass() != ThreadPoolTaskExecutor.class
            && bean.getClass() != SimpleAsyncTaskExecutor.class)) {
      return bean;
    }
    var fields = new DirectFieldAccessor(bean);
    if (fields.isWritableProperty(FIELD_NAME)) {
      TaskDecorator inner =
          fields.getPropertyValue(FIELD_NAME) instanceof TaskDecorator decorator
              ? decorator
              : task -> task;
      SessionLocator locator = sessions.get();
      TaskDecorator outer = task -> locator.bindTask(inner.decorate(task));
      fields.setPropertyValue(FIELD_NAME, outer);
    }
    return bean;
  }
}
