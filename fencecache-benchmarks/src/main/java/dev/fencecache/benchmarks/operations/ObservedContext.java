package dev.fencecache.benchmarks.operations;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** A context that shows each received message to {@code observer} after it is handled. */
record ObservedContext(NodeContext delegate, BiConsumer<Member, Message> observer)
    implements NodeContext {
  @Override
  public Connection connect(Member member, ConnectionHandler handler) {
    return delegate.connect(
        member,
        new ConnectionHandler() {
          @Override
          public void onOpen(Connection connection) {
            handler.onOpen(connection);
          }

          @Override
          public void onMessage(Connection connection, Message message) {
            handler.onMessage(connection, message);
            observer.accept(member, message);
          }

          @Override
          public void onWritable(Connection connection) {
            handler.onWritable(connection);
          }

          @Override
          public void onClose(Connection connection) {
            handler.onClose(connection);
          }
        });
  }

  @Override
  public String getNodeId() {
    return delegate.getNodeId();
  }

  @Override
  public Clock getClock() {
    return delegate.getClock();
  }

  @Override
  public Metrics getMetrics() {
    return delegate.getMetrics();
  }

  @Override
  public InjectedFaults getFaults() {
    return delegate.getFaults();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return delegate.schedule(delayNanos, task);
  }
}
