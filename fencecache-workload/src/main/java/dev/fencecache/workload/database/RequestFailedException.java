package dev.fencecache.workload.database;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import java.util.concurrent.CompletionException;

/** An origin refused a request or did not answer it. */
public final class RequestFailedException extends RuntimeException {
  private final transient RequestError error;

  RequestFailedException(RequestError error) {
    super(error.code() + ": " + error.detail(), null, false, false);
    this.error = error;
  }

  /** Returns the error behind the failure of a {@link DatabaseClient} future. */
  public static RequestError extractError(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RequestFailedException known
        ? known.error
        : RequestError.of(ErrorCode.UNAVAILABLE, failure.toString());
  }
}
