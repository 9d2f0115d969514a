package dev.fencecache.workload.peer;

import dev.fencecache.core.data.Key;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Cache-aside with GET, SET and DEL. */
record ValkeyProtocol(Duration timeToLive) implements CacheProtocol {
  @Override
  public int parsePayloadLength(String line) {
    // The length of a null bulk string is -1, which equals NO_PAYLOAD.
    return line.startsWith("$")
        ? Integer.parseInt(line, 1, line.length(), 10)
        : PipelinedConnection.NO_PAYLOAD;
  }

  @Override
  public CompletableFuture<Lookup> lookUpKey(PipelinedConnection server, Key key) {
    return sendCommand(server, encodeText("GET"), key.getBytes())
        .thenApply(
            reply ->
                reply.payload() != null
                    ? new Lookup.Hit(reply.payload(), false)
                    : new Lookup.Miss(false, entry -> storeEntry(server, key, entry)));
  }

  @Override
  public CompletableFuture<?> deleteKey(PipelinedConnection server, Key key) {
    return sendCommand(server, encodeText("DEL"), key.getBytes());
  }

  private void storeEntry(PipelinedConnection server, Key key, byte @Nullable [] entry) {
    if (entry != null) {
      var _ =
          sendCommand(
              server,
              encodeText("SET"),
              key.getBytes(),
              entry,
              encodeText("PX"),
              encodeText(Long.toString(timeToLive.toMillis())));
    }
  }

  private static CompletableFuture<PipelinedConnection.Reply> sendCommand(
      PipelinedConnection server, byte[]... arguments) {
    var command = new ByteArrayOutputStream();
    command.writeBytes(encodeText("*" + arguments.length + "\r\n"));
    for (byte[] argument : arguments) {
      command.writeBytes(encodeText("$" + argument.length + "\r\n"));
      command.writeBytes(argument);
      command.writeBytes(PipelinedConnection.LINE_END);
    }
    return server.sendCommand(command.toByteArray());
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
