package dev.fencecache.spring;

import java.lang.reflect.Modifier;
import java.sql.Connection;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.util.ClassUtils;

/**
 * Makes every {@link DataSource} record its writes outside Spring transactions, such as in
 * auto-commit mode.
 */
final class JdbcWriteRecorder implements BeanPostProcessor {
  private final Supplier<SessionLocator> sessions;

  JdbcWriteRecorder(Supplier<SessionLocator> sessions) {
    this.sessions = sessions;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (!(bean instanceof DataSource)) {
      return bean;
    }
    MethodInterceptor interceptor =
        invocation -> {
          Object result = invocation.proceed();
          return result instanceof Connection connection
              ? RecordingConnection.wrapConnection(
                  connection, () -> sessions.get().getCurrentSession().recordCommit())
              : result;
        };
    var factory = new ProxyFactory(bean);
    factory.addAdvice(interceptor);
    // A subclass can still be injected as the pool's own type.
    factory.setProxyTargetClass(canOverrideMethods(ClassUtils.getUserClass(bean)));
    return factory.getProxy();
  }

  private static boolean canOverrideMethods(Class<?> type) {
    return !Modifier.isFinal(type.getModifiers())
        && Stream.of(type.getMethods())
            .noneMatch(
                method ->
                    Modifier.isFinal(method.getModifiers())
                        && method.getDeclaringClass() != Object.class);
  }
}
