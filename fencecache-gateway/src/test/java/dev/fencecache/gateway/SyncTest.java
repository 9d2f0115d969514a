package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import org.junit.jupiter.api.Test;

class SyncTest {
  private static final String SYNC_REQUEST =
      joinLines("POST /v1/sync HTTP/1.1", "Host: localhost", "");

  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final Caller caller = gateway.openResp(RedisWriteMode.REJECT);

  @Test
  void raisesFloorOfItsOwnConnectionOnly() {
    Caller other = gateway.openResp(RedisWriteMode.REJECT);
    caller.sendCommands("GET a");
    other.sendCommands("GET a");
    client.putRow("a", "1");

    assertThat(caller.sendCommands("DB.SYNC", "GET a"))
        .isEqualTo(joinLines("$3", "1@1", "$1", "1"));
    assertThat(getLastMinimum()).isEqualTo(1);

    other.sendCommands("GET a");
    assertThat(getLastMinimum()).isZero();
  }

  @Test
  void doesNotUseProbeThatWasSentBeforeIt() {
    client.delaysProbeReplies = true;
    caller.sendCommands("GET a");
    client.putRow("a", "1");
    assertThat(caller.sendCommands("DB.SYNC", "GET a")).isEmpty();

    client.resume();

    assertThat(caller.receiveText()).isEqualTo(joinLines("$1", "1", "$3", "1@1", "$1", "1"));
    assertThat(getLastMinimum()).isEqualTo(1);
  }

  @Test
  void returnsTokenOverHttp() {
    Caller http = gateway.openHttp();
    http.exchange(SYNC_REQUEST);
    client.putRow("a", "1");

    assertThat(http.exchange(SYNC_REQUEST))
        .startsWith("HTTP/1.1 204")
        .contains("Fencecache-Token: 1@1");
    assertThat(http.exchange(SYNC_REQUEST.replace("POST", "GET"))).startsWith("HTTP/1.1 405");
  }

  @Test
  void doesNotReplaceTokenThatCoversLostCommit() {
    client.historyId = 2;

    assertThat(caller.sendCommands("DB.SYNC TOKEN 1@1")).startsWith("-HISTORYCHANGED");
    assertThat(
            gateway
                .openHttp()
                .exchange(HttpApiTest.formatRequest("POST /v1/sync", "", "Fencecache-Token: 1@1")))
        .startsWith("HTTP/1.1 409")
        .doesNotContain("Fencecache-Token");
  }

  @Test
  void failsWithoutProbe() {
    caller.sendCommands("GET a");
    client.probeError = new FreshnessUnprovenException("no probe");

    assertThat(caller.sendCommands("DB.SYNC")).startsWith("-UNAVAILABLE");
    assertThat(gateway.openHttp().exchange(SYNC_REQUEST)).startsWith("HTTP/1.1 503");
  }

  private long getLastMinimum() {
    return client.requirements.getLast().minimum().position();
  }
}
