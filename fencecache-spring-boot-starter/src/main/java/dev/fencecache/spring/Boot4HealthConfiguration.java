package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingClass;
import org.springframework.boot.health.autoconfigure.contributor.ConditionalOnEnabledHealthIndicator;
import org.springframework.boot.health.contributor.AbstractHealthIndicator;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** The health indicator in the packages of Spring Boot 4. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnClass(ConditionalOnEnabledHealthIndicator.class)
@ConditionalOnMissingClass("org.springframework.boot.actuate.health.HealthIndicator")
final class Boot4HealthConfiguration {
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
