package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.exception.FenceCacheException;
import java.util.function.Consumer;

/** Builds a {@link ResultCallback} from two functions. */
final class Callbacks {
  private Callbacks() {}

  static <T> ResultCallback<T> of(
      Consumer<T> resultHandler, Consumer<FenceCacheException> failureHandler) {
    return new ResultCallback<>() {
      @Override
      public void onResult(T result) {
        resultHandler.accept(result);
      }

      @Override
      public void onFailure(FenceCacheException error) {
        failureHandler.accept(error);
      }
    };
  }
}
