package dev.fencecache.launcher.node;

import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An immutable value that is written to a JSON file in the background. Thread-safe. */
class StateFile<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateFile.class);

  private final Path file;
  private final String writeFailureHint;
  private T state;
  private CompletableFuture<Void> lastWrite = CompletableFuture.allOf();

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
      lastWrite = lastWrite.thenRunAsync(() -> writeFile(newState), Thread::startVirtualThread);
    }
  }

  /** Returns a future that completes when the writes started so far have ended. */
  synchronized CompletableFuture<Void> getLastWrite() {
    return lastWrite;
  }

  private void writeFile(T newState) {
    try {
      FileOperations.replaceFile(file, Json.formatIndented(newState));
    } catch (UncheckedIOException e) {
      LOGGER.warn("Cannot write file={}; {}", file, writeFailureHint, e);
    }
  }
}
