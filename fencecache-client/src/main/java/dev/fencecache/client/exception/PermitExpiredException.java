package dev.fencecache.client.exception;

/**
 * The permit is too old, so nothing commits under it any more. An earlier attempt may have
 * committed; read the rows to find out.
 */
public final class PermitExpiredException extends FenceCacheException {
  public PermitExpiredException(String message) {
    super(message, /* retrySafe= */ false);
  }
}
