package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.core.data.Key;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final Caller caller = gateway.openResp(RedisWriteMode.REJECT);

  @BeforeEach
  void putPage() {
    client.putTemplate("page", "seller", "label");
    client.putRow("seller", "1");
    client.putRow("label", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "page", "label", "page seller label"})
  void expandsInEveryReadCommand(String nearCacheKeys) {
    List.of(nearCacheKeys.split(" ")).forEach(key -> client.nearCacheKeys.add(Key.of(key)));
    caller.sendCommands("DB.TOKEN");

    assertThat(caller.sendCommands("GET label", "GET page", "GET seller"))
        .isEqualTo(joinLines("$1", "2", "$5", "[1,2]", "$1", "1"));
    assertThat(caller.sendCommands("MGET page label"))
        .isEqualTo(joinLines("*2", "$5", "[1,2]", "$1", "2"));
    assertThat(gateway.getBufferedBytes()).isZero();
  }

  @Test
  void countsExistingViewWithoutReadingItsParts() {
    assertThat(caller.sendCommands("EXISTS page absent")).isEqualTo(joinLines(":1"));
    assertThat(client.requirements).hasSize(2);
  }

  @Test
  void hasVersionOfRootAndTokenOfNewestPart() {
    caller.sendCommands("DB.TOKEN");
    client.putRow("label", "3");

    assertThat(caller.sendCommands("DB.GET page PRIMARY"))
        .isEqualTo(joinLines("*4", "$5", "[1,3]", ":1", ":1", "$3", "1@4"));
    assertThat(client.requirements).hasSize(3).allMatch(ReadRequirement::primaryOnly);
  }

  @Test
  void changesEntityTagWhenOnlyAPartChanges() {
    Caller http = gateway.openHttp();
    String response = http.exchange(joinLines("GET /v1/keys/page HTTP/1.1", "Host: localhost", ""));
    String tag = response.replaceAll("(?s).*ETag: (\"[^\"]*\").*", "$1");
    String revalidation =
        joinLines("GET /v1/keys/page HTTP/1.1", "Host: localhost", "If-None-Match: " + tag, "");

    assertThat(response).endsWith("[1,2]");
    assertThat(http.exchange(revalidation)).startsWith("HTTP/1.1 304");
    client.putRow("label", "3");
    assertThat(http.exchange(revalidation)).startsWith("HTTP/1.1 200").endsWith("[1,3]");
  }

  @Test
  void failsWithItsPart() {
    client.errorForKey =
        key -> key.equals(Key.of("label")) ? new FreshnessUnprovenException("no label") : null;

    assertThat(caller.sendCommands("GET page")).startsWith("-UNAVAILABLE no label");
  }

  @Test
  void readsAgainWhenEarlierCommandGotNewerPart() {
    client.nearCacheKeys.add(Key.of("seller"));
    caller.sendCommands("GET label");
    client.paused = true;
    caller.sendCommands("GET label", "GET page");
    client.pendingCalls.removeLast().run();
    client.pendingCalls.removeLast().run();
    client.putRow("label", "3");

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines("$1", "3", "$5", "[1,3]"));
  }

  @Test
  void readsAgainWhenPartsExceededTheConnectionLimit() {
    client.putRow("large1", "x".repeat(1 << 20));
    client.putRow("large2", "y".repeat(1 << 20));
    client.putTemplate("page", "large1", "label");
    caller.sendCommands("GET seller");
    client.paused = true;
    caller.sendCommands("GET seller", "GET large2", "GET page");
    while (client.pendingCalls.size() > 1) {
      client.pendingCalls.remove(1).run();
    }

    client.resume();

    assertThat(caller.receiveText()).contains("y\r\n$1048580\r\n[x").endsWith("x,2]\r\n");
    assertThat(gateway.getBufferedBytes()).isZero();
  }
}
