package dev.fencecache.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.Transaction;
import dev.fencecache.client.exception.InvalidTokenException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.client.exception.VersionConflictException;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.node.InProcessServer;
import dev.fencecache.transport.TlsContexts;
import dev.fencecache.transport.TransportSettings;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClassLoaderIT {
  /**
   * Builds, uses and closes a client, each on another thread of the server. Its arguments are the
   * secrets directory, a seed, and whether to use TLS.
   */
  public static final class Application implements BiConsumer<List<String>, List<Executor>> {
    @Override
    public void accept(List<String> arguments, List<Executor> threads) {
      FenceCacheClient client =
          CompletableFuture.supplyAsync(() -> buildClient(arguments), threads.get(0)).join();
      CompletableFuture.runAsync(() -> useClient(client), threads.get(1)).join();
      CompletableFuture.runAsync(client::close, threads.get(2)).join();
      expectError(UnavailableException.class, () -> client.commitDelete("product:42"));
    }

    private static FenceCacheClient buildClient(List<String> arguments) {
      Path secrets = Path.of(arguments.get(0));
      var builder =
          FenceCacheClient.builder()
              .seeds(arguments.get(1))
              .timeout(Duration.ofMinutes(1))
              .connectTimeout(Duration.ofMinutes(1));
      if (Boolean.parseBoolean(arguments.get(2))) {
        builder.transport(
            TransportSettings.createDefault()
                .withTls(TlsContexts.loadForClient(secrets.resolve("ca.pem"))));
      }
      try {
        return builder
            .credential(Files.readString(secrets.resolve("commit.credential")).strip())
            .build();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private static void useClient(FenceCacheClient client) {
      client.commitValue("product:42", "Blue kettle", Codec.UTF_8);
      client.commitValue("image:42", new byte[500_000]);
      client.get("image:42", ReadOptions.primary());
      client.getAllAsync(List.of("product:42", "product:43")).join();
      while (client.getStatistics().nearCacheHitCount() < 1000) {
        client.get("product:42");
      }
      expectError(
          VersionConflictException.class,
          () ->
              client.commit(Transaction.builder().putIfAbsent("product:42", new byte[1]).build()));
      expectError(InvalidTokenException.class, () -> client.resumeSession("malformed"));
      System.out.println(
          client.resumeSession(client.exportToken()).get("product:42").decode(Codec.UTF_8));
    }

    private static void expectError(Class<? extends RuntimeException> type, Runnable call) {
      try {
        call.run();
      } catch (RuntimeException e) {
        if (type.isInstance(e)) {
          return;
        }
        throw e;
      }
      throw new AssertionError("the call did not throw type=" + type.getName());
    }
  }

  /** Deploys the application twice, each time in a new class loader, on threads that live on. */
  static final class ApplicationServer {
    private static final String APPLICATION = "dev.fencecache.packaging.ClassLoaderIT$Application";

    private static final List<ExecutorService> THREADS =
        Stream.generate(
                () -> Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory()))
            .limit(3)
            .toList();

    public static void main(String[] arguments) throws Exception {
      // A thread that started during a deployment would inherit its context class loader.
      for (ExecutorService thread : THREADS) {
        thread.submit(() -> {}).get();
      }
      for (int count = 0; count < 2; count++) {
        WeakReference<ClassLoader> loader = deployApplication(arguments);
        while (!loader.refersTo(null)) {
          System.gc();
          Thread.sleep(100);
        }
      }
      if (System.getProperty("java.class.path").equals(arguments[0])) {
        runApplication(ClassLoader.getSystemClassLoader(), arguments);
      }
    }

    private static WeakReference<ClassLoader> deployApplication(String[] arguments)
        throws Exception {
      var urls = new ArrayList<URL>();
      for (String entry : arguments[0].split(File.pathSeparator, -1)) {
        urls.add(Path.of(entry).toUri().toURL());
      }
      try (var loader =
          new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
        runApplication(loader, arguments);
        return new WeakReference<>(loader);
      }
    }

    @SuppressWarnings("unchecked") // The class is Application.
    private static void runApplication(ClassLoader loader, String[] arguments) throws Exception {
      Thread.currentThread().setContextClassLoader(loader);
      var application =
          (BiConsumer<List<String>, List<Executor>>)
              loader.loadClass(APPLICATION).getConstructor().newInstance();
      application.accept(List.of(arguments).subList(1, 4), List.copyOf(THREADS));
      Thread.currentThread().setContextClassLoader(ClassLoader.getSystemClassLoader());
    }
  }

  /** With TLS, Netty's classes are initialized earlier and by another thread. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void collectsTheClassLoaderOfAClosedClient(boolean serverHasItsOwnCopy, boolean usesTls)
      throws Exception {
    String classPath = System.getProperty("java.class.path");
    Path testClasses =
        Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI());
    try (var server =
        InProcessServer.start(
            ClusterConfig.builder().cacheMemory(ByteSize.ofMebibytes(16)).tls(usesTls))) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  serverHasItsOwnCopy ? classPath : testClasses.toString(),
                  ApplicationServer.class.getName(),
                  classPath,
                  server.getSecretsDirectory().toString(),
                  server.getSeeds().getFirst(),
                  Boolean.toString(usesTls))
              .start();
      try {
        assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(1));
        assertThat(process.exitValue()).as(process.errorReader().readAllAsString()).isZero();
        assertThat(process.inputReader().lines())
            .hasSize(serverHasItsOwnCopy ? 3 : 2)
            .containsOnly("Blue kettle");
      } finally {
        process.destroyForcibly();
      }
    }
  }
}
