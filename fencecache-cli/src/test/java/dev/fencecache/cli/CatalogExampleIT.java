package dev.fencecache.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.launcher.node.InProcessServer;
import dev.fencecache.launcher.process.OwnedProcesses;
import java.io.IOException;
import java.net.CookieManager;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CatalogExampleIT {
  private static final Path SOURCE_FILE =
      Path.of("../examples/catalog/src/main/java/example/catalog/CatalogServer.java");

  private final List<Process> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(Process::destroyForcibly);
  }

  @Test
  @Timeout(180)
  void showsEachEditOnTheOtherServerAtOnce() throws IOException, InterruptedException {
    try (var cluster = InProcessServer.start();
        var seller = HttpClient.newBuilder().cookieHandler(new CookieManager()).build()) {
      URI firstUri = startServer(cluster).resolve("42");
      URI secondUri = startServer(cluster).resolve("42");
      for (int price = 0; price < 20; price++) {
        String page = "Kettle, " + price + " EUR";
        seller.send(
            HttpRequest.newBuilder(firstUri).PUT(HttpRequest.BodyPublishers.ofString(page)).build(),
            HttpResponse.BodyHandlers.discarding());

        HttpResponse<String> response =
            seller.send(
                HttpRequest.newBuilder(secondUri).build(), HttpResponse.BodyHandlers.ofString());

        assertThat(response.body()).isEqualTo(page);
        assertThat(response.headers().firstValue("Set-Cookie").orElseThrow())
            .containsPattern("catalog_token=[^;]+");
      }
    }
  }

  private URI startServer(InProcessServer cluster) throws IOException {
    Process server =
        OwnedProcesses.start(
            new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-cp",
                    System.getProperty("java.class.path"),
                    "--source",
                    "17",
                    SOURCE_FILE.toString(),
                    "0",
                    String.join(",", cluster.getSeeds()))
                .redirectError(ProcessBuilder.Redirect.DISCARD));
    servers.add(server);
    String address = server.inputReader(UTF_8).readLine();
    assertThat(address).as("first output line of %s", SOURCE_FILE).isNotNull();
    return URI.create(address);
  }
}
