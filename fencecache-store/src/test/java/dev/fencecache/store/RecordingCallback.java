package dev.fencecache.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Records the outcome of one database call. */
public final class RecordingCallback<T> implements Callback<T> {
  private final AtomicInteger completionCount = new AtomicInteger();
  private T result;
  private RequestError error;

  /** Makes the call and returns its callback. */
  public static <T> RecordingCallback<T> recordCall(Consumer<Callback<T>> call) {
    var callback = new RecordingCallback<T>();
    call.accept(callback);
    return callback;
  }

  @Override
  public void onSuccess(T value) {
    result = value;
    completionCount.incrementAndGet();
  }

  @Override
  public void onFailure(RequestError failure) {
    error = failure;
    completionCount.incrementAndGet();
  }

  public boolean isDone() {
    return completionCount.get() > 0;
  }

  public boolean hasSucceeded() {
    return isDone() && error == null;
  }

  public T getResult() {
    assertThat(completionCount).hasValue(1);
    assertThat(error).isNull();
    return result;
  }

  public ErrorCode getErrorCode() {
    assertThat(completionCount).hasValue(1);
    assertThat(error).as("error of a call with result=%s", result).isNotNull();
    return error.code();
  }
}
