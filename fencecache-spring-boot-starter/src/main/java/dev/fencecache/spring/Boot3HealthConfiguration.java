package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import org.springframework.boot.actuate.autoconfigure.health.ConditionalOnEnabledHealthIndicator;
import org.springframework.boot.actuate.health.AbstractHealthIndicator;
import org.springframework.boot.actuate.health.Health;
import org.springframework.boot.actuate.health.HealthIndicator;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** The health indicator in the packages of Spring Boot 3. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnClass(ConditionalOnEnabledHealthIndicator.class)
final class Boot3HealthConfiguration {
  @Bean
  @ConditionalOnEnabledHealthIndicator("fencecache")
  HealthIndicator fencecacheHealthIndicator(
      FenceCacheClient client, FenceCacheProperties properties) {
    return new AbstractHealthIndicator() {
      @Override
      protected void doHealthCheck(Health.Builder health) {
        health.withDetails(HealthProbe.probeCache(client, properties)).up();
      }
    };
  }
}
