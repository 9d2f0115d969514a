package dev.fencecache.gateway.command;

import java.util.function.ObjLongConsumer;
import dev.fencecache.core.data.Answer;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.exception.FenceCacheException;
import java.util.function.Consumer;

/** Builds the client's callbacks from two functions. */
public final class Callbacks {
  private Callbacks() {}

  public static ReadCallback ofRead(
      ObjLongConsumer<Answer> answerHandler, Consumer<FenceCacheException> failureHandler) {
    return new ReadCallback() {
      @Override
      public void onAnswer(Answer answer, long ageNanos) {
        answerHandler.accept(answer, ageNanos);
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
