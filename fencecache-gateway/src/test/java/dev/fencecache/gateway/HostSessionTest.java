package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import dev.fencecache.gateway.resp.RedisWriteMode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The connections of a host gateway share one opening probe, and one token. */
class HostSessionTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;

  @BeforeEach
  void useHostSession() {
    client.useHostSession();
  }

  @Test
  void readsOnNewConnectionAtFirstProbeWhileThereIsNoPrimary() {
    client.putRow("a", "1");
    openCaller().sendCommands("GET a");
    client.putRow("b", "2");
    client.probeError = new FreshnessUnprovenException("no probe");

    assertThat(openCaller().sendCommands("GET a")).isEqualTo(joinLines("$1", "1"));
    assertThat(client.requirements.getLast().minimum()).isEqualTo(new LogPosition(1, 1));
  }

  @Test
  void answersNoConnectionBeforeFirstProbe() {
    client.probeError = new FreshnessUnprovenException("no probe");

    assertThat(openCaller().sendCommands("GET a")).startsWith("-UNAVAILABLE");
    assertThat(openCaller().sendCommands("GET a")).startsWith("-UNAVAILABLE");
  }

  @Test
  void sendsNewProbeForSyncOfNewConnection() {
    openCaller().sendCommands("GET a");
    client.putRow("a", "1");

    assertThat(openCaller().sendCommands("DB.SYNC")).isEqualTo(joinLines("$3", "1@1"));
  }

  @Test
  void sendsNewProbeForSyncOfNewHttpConnection() {
    openCaller().sendCommands("GET a");
    client.putRow("a", "1");

    assertThat(gateway.openHttp().exchange(HttpApiTest.formatRequest("POST /v1/sync", "")))
        .contains("Fencecache-Token: 1@1");
  }

  @Test
  void exportsTokenThatCoversOtherConnections() {
    Caller reader = openCaller();
    reader.sendCommands("GET a");
    openCaller().sendCommands("SET a 1");

    assertThat(reader.sendCommands("DB.TOKEN")).isEqualTo(joinLines("$3", "1@1"));
  }

  @Test
  void sharesNoProbeOfEarlierHistory() {
    client.putRow("a", "1");
    Caller earlier = openCaller();
    earlier.sendCommands("GET a");
    client.historyId = 2;

    assertThat(openCaller().sendCommands("GET a")).startsWith("-HISTORYCHANGED");
    assertThat(openCaller().sendCommands("GET a")).isEqualTo(joinLines("$1", "1"));
    assertThat(client.requirements.getLast().minimum()).isEqualTo(new LogPosition(2, 1));
    assertThat(earlier.sendCommands("GET a")).startsWith("-HISTORYCHANGED");
  }

  @Test
  void reportsLossBeforeFirstCommitOfNewConnection() {
    openCaller().sendCommands("SET a 1");
    client.historyId = 2;
    Caller later = openCaller();

    assertThat(later.sendCommands("SET b 2")).startsWith("-HISTORYCHANGED");
    assertThat(later.sendCommands("GET b")).isEqualTo(joinLines("$-1"));
    assertThat(later.sendCommands("GET a")).isEqualTo(joinLines("$1", "1"));
    assertThat(openCaller().sendCommands("SET c 3", "SET d 4")).isEqualTo(joinLines("+OK", "+OK"));
  }

  @Test
  void reportsNoLossOnNewConnectionAfterOpenOneHas() {
    Caller earlier = openCaller();
    earlier.sendCommands("SET a 1");
    client.historyId = 2;

    assertThat(earlier.sendCommands("GET a")).startsWith("-HISTORYCHANGED");
    assertThat(openCaller().sendCommands("GET a")).isEqualTo(joinLines("$1", "1"));
  }

  private Caller openCaller() {
    return gateway.openResp(RedisWriteMode.COMMIT);
  }
}
