package dev.fencecache.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.launcher.node.InProcessServer;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.autoconfigure.task.TaskExecutionAutoConfiguration;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.context.ApplicationContext;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.core.task.TaskDecorator;

/** A task runs in its submitter's session although the application has its own decorators. */
class TaskSessionIT {
  @AutoClose private final InProcessServer server = InProcessServer.start();

  private final ApplicationContextRunner runner =
      new ApplicationContextRunner()
          .withConfiguration(
              AutoConfigurations.of(
                  FenceCacheAutoConfiguration.class, TaskExecutionAutoConfiguration.class))
          .withPropertyValues(
              "fencecache.seeds=" + String.join(",", server.getSeeds()),
              "spring.task.execution.pool.core-size=1");

  private record CountingDecorator(AtomicInteger runCount) implements TaskDecorator {
    @Override
    public Runnable decorate(Runnable task) {
      return () -> {
        runCount.incrementAndGet();
        task.run();
      };
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passesSessionAndKeepsOwnDecorator(boolean usesVirtualThreads) {
    runner
        .withPropertyValues("spring.threads.virtual.enabled=" + usesVirtualThreads)
        .withBean(CountingDecorator.class, () -> new CountingDecorator(new AtomicInteger()))
        .run(
            context -> {
              assertOnlyTaskOfUserHasSession(context);
              assertThat(context.getBean(CountingDecorator.class).runCount()).hasValue(2);
            });
  }

  @Test
  void passesSessionIfSpringBootIgnoresSeveralDecorators() {
    runner
        .withBean("first", TaskDecorator.class, () -> task -> task)
        .withBean("second", TaskDecorator.class, () -> task -> task)
        .run(TaskSessionIT::assertOnlyTaskOfUserHasSession);
  }

  @SuppressWarnings("try")
  private static void assertOnlyTaskOfUserHasSession(ApplicationContext context) throws Exception {
    var executor = context.getBean(AsyncTaskExecutor.class);
    Callable<Optional<UserSession>> task = context.getBean(SessionLocator.class)::findUserSession;
    var session = new UserSession(() -> context.getBean(FenceCacheClient.class), null, false);

    try (var binding = SessionLocator.bindSession(session)) {
      assertThat(executor.submit(task).get(1, TimeUnit.MINUTES)).containsSame(session);
    }
    assertThat(executor.submit(task).get(1, TimeUnit.MINUTES)).isEmpty();
  }
}
