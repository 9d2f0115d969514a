package dev.fencecache.gateway.connection;

/** Lets a test in another package decide in place of the {@link LoopBalancer}. */
public final class MoveRequests {
  private MoveRequests() {}

  /** Makes the next active connection of {@code source} move to {@code target}. */
  public static void requestMove(ConnectionRegistry source, ConnectionRegistry target) {
    source.requestMove(target);
  }
}
