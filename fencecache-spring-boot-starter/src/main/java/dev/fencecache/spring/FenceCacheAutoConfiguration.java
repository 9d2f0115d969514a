package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.client.micrometer.FenceCacheMetrics;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.apache.commons.logging.LogFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.context.annotation.Role;
import org.springframework.core.task.TaskDecorator;
import org.springframework.util.ClassUtils;
import org.springframework.util.function.SingletonSupplier;
import org.springframework.web.servlet.HandlerExceptionResolver;

/** Creates the client, a {@link FenceCacheTemplate}, and the parts that follow each user. */
@AutoConfiguration
@EnableConfigurationProperties(FenceCacheProperties.class)
@Import({Boot3HealthConfiguration.class, Boot4HealthConfiguration.class})
public final class FenceCacheAutoConfiguration {
  FenceCacheAutoConfiguration() {}

  @Bean
  static CommitRecorder fenceCacheCommitRecorder(ObjectProvider<SessionLocator> sessions) {
    return new CommitRecorder(sessions::getObject);
  }

  @Bean
  static JdbcWriteRecorder fenceCacheJdbcWriteRecorder(ObjectProvider<SessionLocator> sessions) {
    return new JdbcWriteRecorder(sessions::getObject);
  }

  @Bean
  static AsyncSessionBinder fenceCacheAsyncSessionBinder(ObjectProvider<SessionLocator> sessions) {
    return new AsyncSessionBinder(
        SingletonSupplier.of((Supplier<SessionLocator>) sessions::getObject));
  }

  @Bean
  static ExecutorSessionBinder fenceCacheExecutorSessionBinder(
      ObjectProvider<SessionLocator> sessions) {
    return new ExecutorSessionBinder(sessions::getObject);
  }

  /** Spring Boot's executors use a decorator only if there is exactly one. */
  @Bean
  @ConditionalOnMissingBean
  TaskDecorator fenceCacheTaskDecorator(SessionLocator sessions) {
    return sessions::bindTask;
  }

  @Bean
  @ConditionalOnMissingBean
  FenceCacheClient fenceCacheClient(FenceCacheProperties properties) throws IOException {
    FenceCacheClient.Builder builder = properties.createClientBuilder();
    try {
      return builder.build();
    } catch (UnavailableException e) {
      if (properties.maxFallbackReads() == 0) {
        throw e;
      }
      LogFactory.getLog(FenceCacheAutoConfiguration.class)
          .warn("Reads go to the database until the cache answers: " + e.getMessage());
      return builder.connectTimeout(Duration.ZERO).warmUpTimeout(Duration.ZERO).build();
    }
  }

  /** The client is resolved late, because the application's client can depend on a data source. */
  @Bean
  @ConditionalOnMissingBean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  static SessionLocator fenceCacheSessionLocator(ObjectProvider<FenceCacheClient> client) {
    return new SessionLocator(client::getObject, Optional::empty);
  }

  @Bean
  static BeanPostProcessor fenceCacheSessionSelectorSetter(
      ObjectProvider<SessionLocator> sessions) {
    return new BeanPostProcessor() {
      @Override
      public Object postProcessAfterInitialization(Object bean, String beanName) {
        if (bean instanceof FenceCacheClient client) {
          SessionLocator locator = sessions.getObject();
          client.setSessionSelector(() -> locator.getCurrentSession().selectSession(client));
        }
        return bean;
      }
    };
  }

  /**
   * The application's own mapper describes its HTTP API, not its columns. The dependency on {@code
   * client} keeps it open for as long as the template's users exist.
   */
  @Bean
  FenceCacheTemplate fenceCacheTemplate(
      SessionLocator sessions,
      FenceCacheClient client,
      FenceCacheProperties properties,
      ObjectProvider<DataSource> dataSource,
      ObjectProvider<com.fasterxml.jackson.databind.Module> modules,
      ApplicationContext context) {
    if (isReactive(context)) {
      throw new IllegalStateException(
          "the fencecache starter cannot show a WebFlux user their own edits; depend on fencecache-client instead, and pass session tokens");
    }
    int maxReadCount = properties.maxFallbackReads();
    return new FenceCacheTemplate(
        sessions,
        new RowDecoder(modules.orderedStream().toList(), context),
        maxReadCount == 0
            ? null
            : new DatabaseFallback(client, dataSource.getObject(), maxReadCount));
  }

  /** Spring Boot 3 and 4 have the interface in different packages. */
  private static boolean isReactive(ApplicationContext context) {
    ClassLoader loader = context.getClass().getClassLoader();
    return Stream.of("reactive.context", "context.reactive")
        .map(name -> "org.springframework.boot.web." + name + ".ReactiveWebApplicationContext")
        .filter(name -> ClassUtils.isPresent(name, loader))
        .anyMatch(name -> ClassUtils.resolveClassName(name, loader).isInstance(context));
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  static final class ServletConfiguration {
    @Bean
    SessionCookieFilter fenceCacheSessionCookieFilter(
        FenceCacheClient client, FenceCacheProperties properties) {
      return new SessionCookieFilter(client, properties.cookie());
    }

    @Bean
    EarlySessionFilter.Registration fenceCacheEarlySessionFilter(SessionCookieFilter cookieFilter) {
      return new EarlySessionFilter.Registration(cookieFilter);
    }

    @Bean
    ForwardCookieFilter.Registration fenceCacheForwardCookieFilter() {
      return new ForwardCookieFilter.Registration();
    }

    @Bean
    @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
    static SessionLocator fenceCacheRequestSessionLocator(ObjectProvider<FenceCacheClient> client) {
      return new SessionLocator(client::getObject, SessionCookieFilter::findRequestSession);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  @ConditionalOnClass(HandlerExceptionResolver.class)
  static final class MvcConfiguration {
    @Bean
    RefusalResolver fenceCacheRefusalResolver() {
      return new RefusalResolver();
    }

    @Bean
    HistoryChangeResolver fenceCacheHistoryChangeResolver() {
      return new HistoryChangeResolver();
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(MeterBinder.class)
  static final class MetricsConfiguration {
    @Bean
    @ConditionalOnMissingBean
    FenceCacheMetrics fenceCacheMetrics(FenceCacheClient client) {
      return new FenceCacheMetrics(client, "fencecache");
    }
  }
}
