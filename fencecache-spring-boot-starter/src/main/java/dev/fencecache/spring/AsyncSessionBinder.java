package dev.fencecache.spring;

import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.scheduling.annotation.AsyncAnnotationAdvisor;

/**
 * Runs each {@code @Async} method in its caller's session, on any executor. It has no order, so it
 * follows the post-processor that adds the asynchronous advice.
 */
final class AsyncSessionBinder implements BeanPostProcessor {
  private static final String ATTRIBUTE_NAME = UserSession.class.getName();

  private final Supplier<SessionLocator> sessions;

  AsyncSessionBinder(Supplier<SessionLocator> sessions) {
    this.sessions = sessions;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof Advised proxy && !proxy.isFrozen()) {
      for (Advisor advisor : proxy.getAdvisors()) {
        if (advisor instanceof AsyncAnnotationAdvisor async) {
          int index = proxy.indexOf(async);
          MethodInterceptor onCaller = this::captureSession;
          MethodInterceptor onExecutor = AsyncSessionBinder::invokeInSession;
          proxy.addAdvisor(index + 1, new DefaultPointcutAdvisor(async.getPointcut(), onExecutor));
          proxy.addAdvisor(index, new DefaultPointcutAdvisor(async.getPointcut(), onCaller));
        }
      }
    }
    return bean;
  }

  private @Nullable Object captureSession(MethodInvocation invocation) throws Throwable {
    ((ProxyMethodInvocation) invocation)
        .setUserAttribute(ATTRIBUTE_NAME, sessions.get().findUserSession().orElse(null));
    return invocation.proceed();
  }

  @SuppressWarnings("try")
  private static @Nullable Object invokeInSession(MethodInvocation invocation) throws Throwable {
    Object session = ((ProxyMethodInvocation) invocation).getUserAttribute(ATTRIBUTE_NAME);
    try (var binding = SessionLocator.bindSession((UserSession) session)) {
      return invocation.proceed();
    }
  }
}
