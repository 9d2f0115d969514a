package dev.fencecache.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.launcher.node.InProcessServer;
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
                () -> context.getBean(FenceCacheClient.class).commitValue("row", "1", Codec.UTF_8),
                () ->
                    context
                        .getBean(FenceCacheTemplate.class)
                        .get("view", String.class)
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
          var session =
              new UserSession(
                  () -> context.getBean(FenceCacheClient.class), null, false, () -> {}, () -> {});
          SessionLocator.bindTask(() -> assertClientReflectsCommitsOfTemplate(context), session)
              .run();
        });
  }

  private void assertClientReflectsCommitsOfTemplate(ApplicationContext context) {
    assertReadsReflectCommits(
        () ->
            context
                .getBean(FenceCacheTemplate.class)
                .execute(session -> session.commitValue("row", "1", Codec.UTF_8)),
        () -> context.getBean(FenceCacheClient.class).get("view").decode(Codec.UTF_8));
  }

  /** The store has no views, so another client writes the key that a commit would change. */
  private void assertReadsReflectCommits(Runnable commit, Supplier<String> readView) {
    for (int count = 1; count <= 20; count++) {
      writer.commitValue("view", Integer.toString(count), Codec.UTF_8);
      commit.run();

      for (int index = 0; index < 5; index++) {
        assertThat(readView.get()).isEqualTo(Integer.toString(count));
      }
    }
  }

  private void runApplication(ContextConsumer<ApplicationContext> consumer) {
    new ApplicationContextRunner()
        .withConfiguration(AutoConfigurations.of(FenceCacheAutoConfiguration.class))
        .withPropertyValues("fencecache.seeds=" + String.join(",", server.getSeeds()))
        .run(consumer);
  }
}
