package dev.fencecache.launcher.node;

import dev.fencecache.server.admin.Route;
import java.util.List;

/** The part of a node that depends on its role. */
interface RoleServer {
  /** Returns whether the server has caught up and can take traffic. Called on the event loop. */
  boolean isReady();

  /** Opens the ports that must wait until the server has caught up. Blocks the caller. */
  default void openDelayedPorts() {}

  /** Refuses new requests, completes those in flight and releases resources. Blocks the caller. */
  void stop();

  /** Returns the admin routes that only this role has. */
  default List<Route> createRoutes() {
    return List.of();
  }
}
