package dev.fencecache.spring;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.sql.Connection;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.Advisor;
import org.springframework.aop.RawTargetAccess;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.scope.ScopedObject;
import org.springframework.aop.support.DelegatingIntroductionInterceptor;
import org.springframework.aop.support.StaticMethodMatcherPointcutAdvisor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.InfrastructureProxy;
import org.springframework.core.PriorityOrdered;
import org.springframework.transaction.support.TransactionSynchronizationUtils;
import org.springframework.util.ClassUtils;

/**
 * Makes every {@link DataSource} record its writes outside Spring transactions, such as in
 * auto-commit mode.
 */
final class JdbcWriteRecorder implements BeanPostProcessor, PriorityOrdered {
  private final Supplier<SessionLocator> sessions;

  /** Without {@link RawTargetAccess}, a proxy would return itself in place of its target. */
  public interface DataSourceProxy extends InfrastructureProxy, RawTargetAccess {
    @Override
    Object getWrappedObject();
  }

  JdbcWriteRecorder(Supplier<SessionLocator> sessions) {
    this.sessions = sessions;
  }

  /** Precedes the post-processors whose own dependencies can include a data source. */
  @Override
  public int getOrder() {
    return LOWEST_PRECEDENCE;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    // Each target of a scoped proxy is a bean too, and gets its own proxy.
    if (!(bean instanceof DataSource) || bean instanceof ScopedObject) {
      return bean;
    }
    SessionLocator locator = sessions.get();
    MethodInterceptor interceptor =
        invocation -> {
          // A pool recognizes its connections by their identity or class.
          Arrays.asList(invocation.getArguments()).replaceAll(RecordingConnection::unwrapProxy);
          Object result = invocation.proceed();
          if (invocation.getMethod().getName().equals("unwrap") && !bean.equals(result)) {
            // A proxy for the result would hide its fields from Spring Boot's pool metrics.
            locator.markUserWriting();
          }
          return result instanceof Connection connection
              ? RecordingConnection.wrapConnection(
                  connection, () -> locator.getCurrentSession().recordCommit())
              : result;
        };
    var factory = new ProxyFactory(bean);
    factory.addAdvisor(createConnectionClassAdvisor(locator));
    factory.addAdvice(interceptor);
    // Spring binds a transaction to its data source's identity, which all proxies must share.
    Object transactionKey = TransactionSynchronizationUtils.unwrapResourceIfNecessary(bean);
    DataSourceProxy identity = () -> transactionKey;
    factory.addAdvice(new DelegatingIntroductionInterceptor(identity));
    // A subclass can still be injected as the pool's own type.
    factory.setProxyTargetClass(canOverrideMethods(ClassUtils.getUserClass(bean)));
    return factory.getProxy();
  }

  /**
   * Removes the recording proxy from a connection whose declared type is a class. Unlike an
   * interceptor, a pointcut distinguishes such a method from its bridge, which returns {@link
   * Connection}.
   */
  private static Advisor createConnectionClassAdvisor(SessionLocator locator) {
    MethodInterceptor interceptor =
        invocation -> {
          locator.markUserWriting();
          return RecordingConnection.unwrapProxy(invocation.proceed());
        };
    return new StaticMethodMatcherPointcutAdvisor(interceptor) {
      @Override
      public boolean matches(Method method, Class<?> targetClass) {
        Class<?> type = method.getReturnType();
        return Connection.class.isAssignableFrom(type) && !type.isInterface();
      }
    };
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
