package dev.fencecache.core.message;

import dev.fencecache.core.runtime.Permission;

/** A message that needs {@link Permission#COMMIT}. */
public interface WriterMessage extends Message {
  @Override
  default Permission getRequiredPermission() {
    return Permission.COMMIT;
  }
}
