package dev.fencecache.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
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
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClassLoaderIT {
  /** Commits and reads over TLS, given the secrets directory and a seed. */
  public static final class Application implements BiConsumer<Path, String> {
    @Override
    public void accept(Path secrets, String seed) {
      try (var client =
          FenceCacheClient.builder()
              .seeds(seed)
              .transport(
                  TransportSettings.createDefault()
                      .withTls(TlsContexts.loadForClient(secrets.resolve("ca.pem"))))
              .credential(Files.readString(secrets.resolve("commit.credential")).strip())
              .build()) {
        client.commitValue("product:42", "Blue kettle", Codec.UTF_8);
        client.getAllAsync(List.of("product:42", "product:43")).join();
        System.out.println(
            client.resumeSession(client.exportToken()).get("product:42").decode(Codec.UTF_8));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /**
   * Deploys the application twice, each time in a new class loader, from a thread that lives on.
   */
  static final class ApplicationServer {
    private static final String APPLICATION = "dev.fencecache.packaging.ClassLoaderIT$Application";

    public static void main(String[] arguments) throws Exception {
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
          (BiConsumer<Path, String>) loader.loadClass(APPLICATION).getConstructor().newInstance();
      application.accept(Path.of(arguments[1]), arguments[2]);
      Thread.currentThread().setContextClassLoader(ClassLoader.getSystemClassLoader());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void collectsTheClassLoaderOfAClosedClient(boolean serverHasItsOwnCopy) throws Exception {
    String classPath = System.getProperty("java.class.path");
    Path testClasses =
        Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI());
    try (var server =
        InProcessServer.start(
            ClusterConfig.builder().cacheMemory(ByteSize.ofMebibytes(16)).tls(true))) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  serverHasItsOwnCopy ? classPath : testClasses.toString(),
                  ApplicationServer.class.getName(),
                  classPath,
                  server.getSecretsDirectory().toString(),
                  server.getSeeds().getFirst())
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
