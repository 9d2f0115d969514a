package dev.fencecache.launcher.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigFileTest {
  private static final String MINIMAL_CONFIG =
      """
      {
        "copy_count": 1,
        "members": [
          {"id": "relay-1", "role": "relay", "host": "localhost", "port": 7400, "admin_port": 7401},
          {"id": "primary-1", "role": "primary_group", "host": "127.0.0.1", "port": 1, "admin_port": 2},
          {"id": "primary-2", "role": "primary_group", "host": "127.0.0.1", "port": 3, "admin_port": 4},
          {"id": "primary-3", "role": "primary_group", "host": "::1", "port": 5, "admin_port": 6}
        ]
      }
      """;

  @TempDir Path directory;

  @Test
  void acceptsByteOrderMarkCommentsAndTrailingCommas() throws IOException {
    String edited =
        "\uFEFF// Staging\n" + MINIMAL_CONFIG.replace("6}", "6}, # last").replace("\n", "\r\n");

    assertThat(readConfig(edited)).isEqualTo(readConfig(MINIMAL_CONFIG));
  }

  @Test
  void keepsCopyOnlyOfReplacedFileWithComments() throws IOException {
    String commented = "// Staging\n" + MINIMAL_CONFIG;
    Path file = Files.writeString(directory.resolve(ConfigFile.DEFAULT_NAME), commented);

    ConfigFile.write(file, ConfigFile.read(file));
    ConfigFile.write(file, ConfigFile.read(file));

    assertThat(directory.toFile().listFiles((_, name) -> name.contains(".before-")))
        .singleElement()
        .satisfies(copy -> assertThat(copy).hasContent(commented));
  }

  @Test
  void readsWhatItWrote() throws IOException {
    ClusterConfig config =
        readConfig(MINIMAL_CONFIG).toBuilder()
            .cacheMemory(new ByteSize(123_456_789))
            .uncachedPrefixes(List.of("stock:"))
            .jvmOptions(Map.of(Role.PRIMARY_GROUP, List.of("-Xss1m")))
            .build();
    config = config.withMember(config.getMember("relay-1").withDrained(true));
    Path file = directory.resolve("written.json");

    ConfigFile.write(file, config);

    assertThat(ConfigFile.read(file)).isEqualTo(config);
    assertThat(config.toMembership().findMember("relay-1")).isEmpty();
  }

  @Test
  void dividesTheProcessorsAmongTheNodesOfACacheHost() throws IOException {
    var ports = List.of(7, 8).iterator();
    ClusterConfig config =
        readConfig(MINIMAL_CONFIG)
            .withMember(MemberConfig.create("cache-1", Role.CACHE, "localhost", ports));

    assertThat(List.of(1, 8, 64)).map(config::computeCacheThreads).containsExactly(1, 4, 8);
    assertThat(config.toBuilder().cacheThreads(3).build().computeCacheThreads(1)).isEqualTo(3);
  }

  @Test
  void enablesTlsAndAuthenticationBeyondLoopbackByDefault() throws IOException {
    ClusterConfig config = readConfig(MINIMAL_CONFIG.replace("localhost", "relay.example"));

    assertThat(config.tls()).isTrue();
    assertThat(config.authentication()).isTrue();
    assertThat(readConfig(MINIMAL_CONFIG).tls()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"0.0.0.0", "::", "127.0.0.1.example", "localhost\", \"bind_host\": \"0.0.0.0"})
  void refusesToListenBeyondLoopbackWithoutAuthentication(String host) {
    String text =
        MINIMAL_CONFIG
            .replace("localhost", host)
            .replace("\"copy_count\": 1", "\"authentication\": false");

    assertThatThrownBy(() -> readConfig(text))
        .hasMessageContaining("id=relay-1 listens beyond loopback");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      copy_count        | copy_cuont              | line 2, copy_cuont: unknown key
      "copy_count": 1   | "copy_count": 1.5       | line 2, copy_count: value=1.5 must be an integer
      "copy_count": 1   | "copy_count": 0         | copy_count=0 must be between 1 and 8
      "copy_count": 1   | "cache_memory": "1 GB"  | line 2, cache_memory: size=1 GB must be
      "copy_count": 1   | "cache_memory": null    | line 2, cache_memory: a value is required
      "copy_count": 1   | "format_version": 2     | format_version=2
      "copy_count": 1   | "tls": true, "tls": false | Duplicate field
      "copy_count": 1,  | "copy_count": 1         | line 3
      7401              | 7401, "prot": 1         | members[0].prot: unknown key
      "role": "relay"   | "role": "proxy"         | line 4, members[0].role: value=proxy must be one of
      "role": "relay",  | ''                      | members[0].role: a value is required
      "port": 7400,     | ''                      | members[0].port
      7401              | 7400                    | port=7400 of id=relay-1 is used twice
      7401              | 70000                   | line 4, members[0]: admin_port=70000 must be between
      relay-1           | primary-1               | id=primary-1 twice
      relay-1           | ../relay                | id=../relay must match
      localhost         | localhost:7400          | without a port
      "role": "relay"   | "role": "cache"         | requires a node with role=relay
      "role": "relay"   | "role": "gateway"       | resp_port and http_port
      """)
  void namesTheCauseOfAnInvalidFile(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(MINIMAL_CONFIG.replace(original, replacement)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private ClusterConfig readConfig(String text) throws IOException {
    return ConfigFile.read(Files.writeString(directory.resolve("fencecache.json"), text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"8589934592", "\"8589934592\"", "\"8GiB\""})
  void acceptsEverySizeAsNumberOrString(String size) throws IOException {
    String sizes =
        "\"cache_memory\": X, \"store_heap\": X, \"store_min_log\": X".replace("X", size);

    ClusterConfig config = readConfig(MINIMAL_CONFIG.replace("\"copy_count\": 1", sizes));

    assertThat(List.of(config.cacheMemory(), config.storeHeap(), config.storeMinLog()))
        .containsOnly(new ByteSize(8L << 30));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1", "1.5", "true", "[]"})
  void namesInvalidSize(String size) {
    String text = MINIMAL_CONFIG.replace("\"copy_count\": 1", "\"cache_memory\": " + size);

    assertThatThrownBy(() -> readConfig(text)).hasMessageContaining("cache_memory: size=" + size);
  }

  @Test
  void enablesAuthenticationOnLoopbackInFrontOfPostgres() {
    ClusterConfig config =
        ClusterConfig.builder()
            .postgres(new PostgresConfig(List.of()))
            .members(new Topology(1, 0, 0, 0, 0).createLoopbackMembers(List.of(1, 2).iterator()))
            .build();

    assertThat(config.authentication()).isTrue();
    assertThat(config.tls()).isFalse();
  }
}
