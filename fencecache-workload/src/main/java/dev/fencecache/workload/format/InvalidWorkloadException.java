package dev.fencecache.workload.format;

/** A workload file or run option that the runner does not support. The message names the cause. */
public final class InvalidWorkloadException extends IllegalArgumentException {
  public InvalidWorkloadException(String message) {
    super(message);
  }

  public InvalidWorkloadException(String message, Throwable cause) {
    super(message, cause);
  }
}
