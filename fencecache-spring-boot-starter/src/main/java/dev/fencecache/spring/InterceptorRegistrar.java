package dev.fencecache.spring;

import org.springframework.beans.factory.config.InstantiationAwareBeanPostProcessor;
import org.springframework.web.servlet.handler.AbstractHandlerMapping;

/**
 * Appends a {@link CommitBarrierInterceptor} to each handler mapping, because an application's own
 * {@code WebMvcConfigurationSupport} ignores {@code WebMvcConfigurer} beans. A second instance in a
 * chain has no effect. The configurer remains for child contexts, which inherit no post-processor.
 */
final class InterceptorRegistrar implements InstantiationAwareBeanPostProcessor {
  /** A mapping copies its interceptors before {@code postProcessBeforeInitialization}. */
  @Override
  public boolean postProcessAfterInstantiation(Object bean, String beanName) {
    if (bean instanceof AbstractHandlerMapping mapping) {
      mapping.setInterceptors(new CommitBarrierInterceptor());
    }
    return true;
  }
}
