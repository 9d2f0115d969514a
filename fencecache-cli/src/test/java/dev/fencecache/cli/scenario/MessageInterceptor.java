package dev.fencecache.cli.scenario;

import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.message.WriterMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Drops or delays some of the messages that a production client sends. */
final class MessageInterceptor {
  final AtomicInteger droppedDeleteCount = new AtomicInteger();
  final AtomicInteger cacheReadCount = new AtomicInteger();
  private final boolean dropsDeletes;
  private final CompletableFuture<Void> databaseReadStart;

  /**
   * Creates an interceptor.
   *
   * @param dropsDeletes whether cache nodes get nothing from the client about its commits
   * @param databaseReadStart the client's database reads are delayed until this completes
   */
  MessageInterceptor(boolean dropsDeletes, CompletableFuture<Void> databaseReadStart) {
    this.dropsDeletes = dropsDeletes;
    this.databaseReadStart = databaseReadStart;
  }

  NodeContext wrapContext(NodeContext context) {
    return createProxy(
        NodeContext.class,
        (_, method, arguments) -> {
          Object result = method.invoke(context, arguments);
          return result instanceof Connection connection
              ? wrapConnection(context, connection)
              : result;
        });
  }

  private Connection wrapConnection(NodeContext context, Connection connection) {
    return createProxy(
        Connection.class,
        (_, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof Message message) {
            if (dropsDeletes
                && message instanceof CacheMessage
                && message instanceof WriterMessage) {
              droppedDeleteCount.incrementAndGet();
              return null;
            }
            if (message instanceof OriginMessage.ReadRequest) {
              return databaseReadStart.thenRunAsync(
                  () -> connection.send(message), context::execute);
            }
            if (message instanceof CacheMessage.Get) {
              cacheReadCount.incrementAndGet();
            }
          }
          return method.invoke(connection, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
