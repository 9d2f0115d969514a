package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.exception.FenceCacheException;
import java.util.function.Consumer;

/** Builds the client's callbacks from two functions. */
public final class Callbacks {
  private Callbacks() {}

  public static ReadCallback ofRead(
      Consumer<FreshAnswer> answerHandler, Consumer<FenceCacheException> failureHandler) {
    return new ReadCallback() {
      @Override
      public void onAnswer(FreshAnswer answer) {
        answerHandler.accept(answer);
      }

      @Override
      public void onFailure(FenceCacheException error) {
        failureHandler.accept(error);
      }
    };
  }

  public static <T> ResultCallback<T> of(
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
