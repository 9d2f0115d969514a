package dev.fencecache.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.launcher.config.ClusterConfig;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InProcessServerIT {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void carriesAWriteToAnotherClientThroughAToken(boolean tls) {
    byte[] page = "page".getBytes(UTF_8);
    try (var server = InProcessServer.start(ClusterConfig.builder().tls(tls));
        var writer = server.createClient();
        var reader = server.createClient()) {
      assertThat(reader.get("product:42").isPresent()).isFalse();

      writer.commitValue("product:42", page);

      assertThat(reader.resumeSession(writer.exportToken()).get("product:42").getValue())
          .isEqualTo(page);
    }
  }
}
