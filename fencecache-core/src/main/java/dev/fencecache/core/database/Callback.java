package dev.fencecache.core.database;

import dev.fencecache.core.data.RequestError;
import java.util.function.Consumer;

/** Receives the outcome of one asynchronous call: exactly one method is called, once. */
public interface Callback<T> {
  void onSuccess(T result);

  void onFailure(RequestError error);

  static <T> Callback<T> of(Consumer<T> successHandler, Consumer<RequestError> failureHandler) {
    return new Callback<>() {
      @Override
      public void onSuccess(T result) {
        successHandler.accept(result);
      }

      @Override
      public void onFailure(RequestError error) {
        failureHandler.accept(error);
      }
    };
  }
}
