package dev.fencecache.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.launcher.node.InProcessServer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.boot.test.context.runner.ContextConsumer;
import org.springframework.context.ApplicationContext;

/** A thread commits through the client bean and reads through the template, or the reverse. */
class TwoBeansIT {
  private final InProcessServer server = InProcessServer.start();
  private final FenceCacheClient writer = server.createClient();

  @AfterEach
  void stopServer() {
    writer.close();
    server.close();
  }

  @Test
  void templateReflectsCommitOfClientOutsideRequest() {
    runApplication(
        context ->
            assertReadsReflectCommits(
                count ->
                    context.getBean(FenceCacheClient.class).commitValue("row", count, Codec.UTF_8),
                () ->
                    context
                        .getBean(FenceCacheTemplate.class)
                        .get("row", String.class)
                        .orElseThrow()));
  }

  @Test
  void clientReflectsCommitOfTemplateOutsideRequest() {
    runApplication(this::assertClientReflectsCommitsOfTemplate);
  }

  @Test
  void clientReflectsCommitOfTemplateInSessionOfUser() {
    runApplication(
        context -> {
          var session = new UserSession(() -> context.getBean(FenceCacheClient.class), null, false);
          SessionLocator.bindTask(() -> assertClientReflectsCommitsOfTemplate(context), session)
              .run();
        });
  }

  private void assertClientReflectsCommitsOfTemplate(ApplicationContext context) {
    assertReadsReflectCommits(
        count ->
            context
                .getBean(FenceCacheTemplate.class)
                .execute(session -> session.commitValue("row", count, Codec.UTF_8)),
        () -> context.getBean(FenceCacheClient.class).get("row").decode(Codec.UTF_8));
  }

  @Test
  void reflectsCommitsBetweenTwoClientBeans() {
    createRunner()
        .withBean(
            "primary", FenceCacheClient.class, server::createClient, bean -> bean.setPrimary(true))
        .withBean("secondary", FenceCacheClient.class, server::createClient)
        .run(
            context -> {
              FenceCacheClient secondary = context.getBean("secondary", FenceCacheClient.class);
              FenceCacheTemplate cache = context.getBean(FenceCacheTemplate.class);
              assertReadsReflectCommits(
                  count -> secondary.commitValue("row", count, Codec.UTF_8),
                  () -> cache.get("row", String.class).orElseThrow());
              assertReadsReflectCommits(
                  count -> cache.execute(session -> session.commitValue("row", count, Codec.UTF_8)),
                  () -> secondary.get("row").decode(Codec.UTF_8));
            });
  }

  @Test
  void clientReturnsNoOlderVersionThanTemplate() {
    runApplication(
        context ->
            assertReadsReflectCommits(
                count -> {
                  writer.commitValue("row", count, Codec.UTF_8);
                  context
                      .getBean(FenceCacheTemplate.class)
                      .get("row", String.class, ReadOptions.primary());
                },
                () -> context.getBean(FenceCacheClient.class).get("row").decode(Codec.UTF_8)));
  }

  private void assertReadsReflectCommits(Consumer<String> commit, Supplier<String> read) {
    for (int count = 1; count <= 20; count++) {
      commit.accept(Integer.toString(count));
      for (int index = 0; index < 5; index++) {
        assertThat(read.get()).isEqualTo(Integer.toString(count));
      }
    }
  }

  private void runApplication(ContextConsumer<ApplicationContext> consumer) {
    createRunner().run(consumer);
  }

  private ApplicationContextRunner createRunner() {
    return new ApplicationContextRunner()
        .withConfiguration(AutoConfigurations.of(FenceCacheAutoConfiguration.class))
        .withPropertyValues("fencecache.seeds=" + String.join(",", server.getSeeds()));
  }
}
