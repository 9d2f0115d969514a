package dev.fencecache.launcher.node;

import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An immutable value that is written to a JSON file in the background, until a write succeeds.
 * Thread-safe.
 */
class StateFile<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateFile.class);
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Thread::startVirtualThread);

  private final Path file;
  private final String writeFailureHint;
  private T state;
  private CompletableFuture<Void> lastWrite = CompletableFuture.allOf();
  private boolean writeQueued;
  private boolean retryScheduled;

  // Confined to the writes, which run one at a time.
  private boolean lastWriteFailed;

  /** Starts with {@code defaultState} if {@code file} is missing or unreadable. */
  StateFile(
      Path file, Class<T> type, T defaultState, String readFailureHint, String writeFailureHint) {
    this.file = file;
    this.writeFailureHint = writeFailureHint;
    state = defaultState;
    try {
      if (Files.exists(file)) {
        state = Objects.requireNonNullElse(Json.parse(Files.readAllBytes(file), type), state);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot read file={}; {}", file, readFailureHint, e);
    }
  }

  public synchronized T getState() {
    return state;
  }

  /** Starts to write {@code newState} if it differs. Does not block. */
  public synchronized void saveState(T newState) {
    if (!newState.equals(state)) {
      state = newState;
      queueWrite();
    }
  }

  /** Returns a future that completes when the writes started so far have ended. */
  synchronized CompletableFuture<Void> getLastWrite() {
    return lastWrite;
  }

  /** A queued write takes the latest state, so a stalled disk accumulates none. */
  private synchronized void queueWrite() {
    if (!writeQueued) {
      writeQueued = true;
      lastWrite =
          lastWrite.thenRunAsync(() -> writeFile(dequeueState()), Thread::startVirtualThread);
    }
  }

  private synchronized T dequeueState() {
    writeQueued = false;
    return state;
  }

  private synchronized void scheduleRetry() {
    if (!retryScheduled) {
      retryScheduled = true;
      RETRY_EXECUTOR.execute(this::retryWrite);
    }
  }

  private synchronized void retryWrite() {
    retryScheduled = false;
    queueWrite();
  }

  private void writeFile(T newState) {
    try {
      FileOperations.replaceFile(file, Json.formatIndented(newState));
      lastWriteFailed = false;
    } catch (UncheckedIOException e) {
      if (!lastWriteFailed) {
        LOGGER.warn("Cannot write file={}; until a retry succeeds, {}", file, writeFailureHint, e);
      }
      lastWriteFailed = true;
      scheduleRetry();
    }
  }
}
