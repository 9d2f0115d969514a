package dev.fencecache.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.core.data.Key;
import dev.fencecache.gateway.command.Callbacks;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection's state is confined to its event loop, so every callback must run there. */
@Timeout(120)
class ForwardingClientTest {
  private final NettyRuntime clientLoop =
      new NettyRuntime("client", TransportSettings.createDefault());
  private final NettyRuntime callingLoop =
      new NettyRuntime("caller", TransportSettings.createDefault());
  private final ScriptedClient client = new ScriptedClient();
  private final ForwardingClient forwarder = new ForwardingClient(client, clientLoop, callingLoop);
  private final CompletableFuture<Thread> callbackThread = new CompletableFuture<>();

  @AfterEach
  void closeLoops() {
    callingLoop.close();
    clientLoop.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesReadOnCallingLoop(boolean isFailure) throws Exception {
    client.errorForKey = _ -> isFailure ? new HistoryChangedException("lost commit") : null;

    callingLoop.execute(
        () ->
            forwarder.read(
                Key.of("a"),
                ReadRequirement.DEFAULT,
                Callbacks.ofRead(_ -> recordThread(), _ -> recordThread())));

    assertThat(callbackThread.get()).isSameAs(callingLoop.call(Thread::currentThread));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesProbeOnCallingLoop(boolean isFailure) throws Exception {
    client.nextProbeChangesHistory = isFailure;

    callingLoop.execute(
        () -> forwarder.probe(Callbacks.of(_ -> recordThread(), _ -> recordThread())));

    assertThat(callbackThread.get()).isSameAs(callingLoop.call(Thread::currentThread));
  }

  private void recordThread() {
    callbackThread.complete(Thread.currentThread());
  }
}
