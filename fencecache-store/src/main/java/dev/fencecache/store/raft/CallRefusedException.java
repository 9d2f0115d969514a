package dev.fencecache.store.raft;

import java.io.IOException;

/** Declines a Raft call that can succeed later. Unlike other I/O errors, it is not fatal. */
final class CallRefusedException extends IOException {
  CallRefusedException(String message) {
    super(message);
  }
}
