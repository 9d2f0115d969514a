package dev.fencecache.spring;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The tokens whose users have been told of lost commits. A response that has sent its headers by
 * then cannot discard the token, so a later one does. A new entry can replace any other.
 * Thread-safe.
 */
final class FailedTokens {
  private final AtomicLongArray hashes = new AtomicLongArray(16_384);

  void recordToken(int senderHash, String token) {
    long hash = computeHash(senderHash, token);
    hashes.set(Math.floorMod(Long.hashCode(hash), hashes.length()), hash);
  }

  boolean containsToken(int senderHash, String token) {
    long hash = computeHash(senderHash, token);
    return hashes.get(Math.floorMod(Long.hashCode(hash), hashes.length())) == hash;
  }

  private static long computeHash(int senderHash, String token) {
    return ((long) senderHash << Integer.SIZE) | Integer.toUnsignedLong(token.hashCode());
  }
}
