package dev.fencecache.core.message;

import dev.fencecache.core.runtime.Permission;

/** A message that any client with {@link Permission#READ} may send. */
public interface ReaderMessage extends Message {
  @Override
  default Permission getRequiredPermission() {
    return Permission.READ;
  }
}
