package dev.fencecache.workload.system;

import dev.fencecache.workload.format.EnumNames;

/** The values of {@code --interface}. */
public enum ClientInterface {
  /** The asynchronous client, in each client process. */
  JAVA,
  /** Blocking workers that use the Redis protocol. */
  RESP,
  /** Blocking workers that use HTTP. */
  HTTP;

  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
