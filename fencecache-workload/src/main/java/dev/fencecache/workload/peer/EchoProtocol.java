package dev.fencecache.workload.peer;

import dev.fencecache.core.data.Key;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * The client's side of {@link EchoServer}. Every read is one request, and a write sends nothing.
 */
final class EchoProtocol implements CacheProtocol {
  @Override
  public int parsePayloadLength(String line) {
    return Integer.parseInt(line);
  }

  @Override
  public CompletableFuture<Lookup> lookUpKey(PipelinedConnection server, Key key) {
    byte[] keyBytes = key.getBytes();
    return server
        .sendCommand(
            ByteBuffer.allocate(Short.BYTES + keyBytes.length)
                .putShort((short) keyBytes.length)
                .put(keyBytes)
                .array())
        .thenApply(
            reply ->
                reply.payload() != null
                    ? new Lookup.Hit(reply.payload(), false)
                    : new Lookup.Miss(false, _ -> {}));
  }

  @Override
  public CompletableFuture<?> deleteKey(PipelinedConnection server, Key key) {
    return CompletableFuture.completedFuture(key);
  }
}
