package dev.fencecache.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** One process of examples/catalog, started from its Spring Boot jar. */
record ShopServer(Process process, int port, File logFile) implements AutoCloseable {
  static final Path PROJECT_DIRECTORY = Path.of("../../examples/catalog");
  static final Path BOOT_4_PROJECT_DIRECTORY = Path.of("../catalog-boot4");

  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  static ShopServer launch(
      Path projectDirectory, int port, Map<String, String> environment, Path logDirectory)
      throws IOException {
    File logFile = logDirectory.resolve("shop-" + port + ".log").toFile();
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-XX:TieredStopAtLevel=1",
            "-jar",
            projectDirectory.resolve("target/catalog.jar").toString(),
            "--server.port=" + port);
    builder.environment().putAll(environment);
    return new ShopServer(
        OwnedProcesses.start(builder.redirectErrorStream(true).redirectOutput(logFile)),
        port,
        logFile);
  }

  void waitUntilStarted() {
    String marker = "Started CatalogApplication";
    Polling.waitUntil(
        START_TIMEOUT, () -> !process.isAlive() || contentOf(logFile).contains(marker));
    assertThat(logFile).content().contains(marker);
  }

  HttpResponse<String> fetchPage(HttpClient user, String path)
      throws IOException, InterruptedException {
    return user.send(createRequest(path).build(), HttpResponse.BodyHandlers.ofString());
  }

  void sendEdit(HttpClient user, String method, String path, String json)
      throws IOException, InterruptedException {
    HttpRequest request =
        createRequest(path)
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(json))
            .build();
    HttpResponse<String> response = user.send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(204);
  }

  String createUrl(String path) {
    return "http://127.0.0.1:" + port + path;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(createUrl(path)));
  }
}
