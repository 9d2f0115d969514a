package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.launcher.config.ConfigFile;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/** Reads the uncached prefixes that an origin's configuration file has now. Thread-safe. */
final class ReadPolicyLoader {
  private final Path configFile;
  private final Executor eventLoop;

  ReadPolicyLoader(Path configFile, Executor eventLoop) {
    this.configFile = configFile;
    this.eventLoop = eventLoop;
  }

  /**
   * Does not block. The callbacks run on the event loop, in the order in which the file was read.
   */
  void loadPolicy(Callback<ReadPolicy> callback) {
    Thread.ofVirtual().name("read-policy-loader").start(() -> readFile(callback));
  }

  private synchronized void readFile(Callback<ReadPolicy> callback) {
    try {
      ReadPolicy policy = ConfigFile.read(configFile).toReadPolicy();
      eventLoop.execute(() -> callback.onSuccess(policy));
    } catch (RuntimeException e) {
      var error = RequestError.of(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
      eventLoop.execute(() -> callback.onFailure(error));
    }
  }
}
