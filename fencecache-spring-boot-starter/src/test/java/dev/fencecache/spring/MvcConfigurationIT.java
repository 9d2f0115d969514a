package dev.fencecache.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.launcher.node.InProcessServer;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.WebApplicationContextRunner;
import org.springframework.context.annotation.Configuration;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.config.annotation.DelegatingWebMvcConfiguration;
import org.springframework.web.servlet.config.annotation.InterceptorRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurationSupport;

/** An application replaces Spring Boot's configuration of Spring MVC. */
class MvcConfigurationIT {
  private final InProcessServer server = InProcessServer.start();
  private final FenceCacheClient writer = server.createClient();

  @Configuration(proxyBeanMethods = false)
  static class OwnConfiguration extends WebMvcConfigurationSupport {}

  @Configuration(proxyBeanMethods = false)
  static class OverridingConfiguration extends DelegatingWebMvcConfiguration {
    @Override
    protected void addInterceptors(InterceptorRegistry registry) {}
  }

  /** {@code writer} stands in for SQL: the application's own client learns of its writes late. */
  @RestController
  record CounterController(FenceCacheTemplate cache, Runnable writer) {
    @GetMapping("/count")
    String readCount() {
      return cache.get("count", Integer.class).orElse(0).toString();
    }

    @GetMapping("/edit")
    void commitEditAfterHeaders(HttpServletResponse response) throws IOException {
      cache.markRequestWriting();
      response.flushBuffer();
      writer.run();
    }
  }

  @AfterEach
  void stopServer() {
    writer.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        OwnConfiguration.class,
        OverridingConfiguration.class,
        DelegatingWebMvcConfiguration.class
      })
  void showsEditThatFollowsHeaders(Class<?> configuration) {
    new WebApplicationContextRunner()
        .withConfiguration(AutoConfigurations.of(FenceCacheAutoConfiguration.class))
        .withPropertyValues("fencecache.seeds=" + String.join(",", server.getSeeds()))
        .withUserConfiguration(configuration)
        .withBean(Runnable.class, () -> () -> writer.commitValue("count", "1", Codec.UTF_8))
        .withBean(CounterController.class)
        .run(
            context -> {
              var browser = new Browser(context);
              assertThat(browser.readCount()).isZero();

              browser.sendRequest("/edit");

              assertThat(browser.cookies).containsKeys("fencecache_commit", "fencecache_writing");
              assertThat(browser.readCount()).isEqualTo(1);
            });
  }
}
