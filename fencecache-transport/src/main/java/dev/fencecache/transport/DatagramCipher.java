package dev.fencecache.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Protects one direction of a {@link DatagramPath} with AES-GCM. A datagram is the path id, a
 * sequence number that is also the nonce, the encrypted frames and the tag. Not thread-safe.
 */
final class DatagramCipher {
  static final int KEY_BYTES = 16;
  private static final int HEADER_BYTES = 2 * Long.BYTES;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  static final int OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;

  private final SecretKeySpec key;
  private final Cipher cipher;
  private long lastSequence;
  // Bit n is set if the datagram lastSequence - n has been opened.
  private long replayWindow;

  DatagramCipher(byte[] keys, int keyIndex) {
    key = new SecretKeySpec(keys, keyIndex * KEY_BYTES, KEY_BYTES, "AES");
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Writes the datagram of the heap buffer {@code frames}, and returns its length. */
  int sealFrames(long pathId, ByteBuf frames, byte[] datagram) {
    ByteBuffer.wrap(datagram).putLong(pathId).putLong(++lastSequence);
    try {
      initializeCipher(Cipher.ENCRYPT_MODE, datagram);
      return HEADER_BYTES
          + cipher.doFinal(
              frames.array(),
              frames.arrayOffset() + frames.readerIndex(),
              frames.readableBytes(),
              datagram,
              HEADER_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the frames, or null if the datagram is forged, replayed or too old to tell. */
  byte @Nullable [] openDatagram(byte[] datagram, int length) {
    long age = lastSequence - ByteBuffer.wrap(datagram).getLong(Long.BYTES);
    if (age >= Long.SIZE || (age >= 0 && (replayWindow >>> age & 1) != 0)) {
      return null;
    }
    try {
      initializeCipher(Cipher.DECRYPT_MODE, datagram);
      byte[] frames = cipher.doFinal(datagram, HEADER_BYTES, length - HEADER_BYTES);
      if (age < 0) {
        replayWindow = -age < Long.SIZE ? replayWindow << -age : 0;
        lastSequence -= age;
      }
      replayWindow |= 1L << Math.max(0, age);
      return frames;
    } catch (GeneralSecurityException e) {
      return null;
    }
  }

  private void initializeCipher(int mode, byte[] datagram) throws GeneralSecurityException {
    cipher.init(
        mode,
        key,
        new GCMParameterSpec(
            TAG_BYTES * Byte.SIZE, datagram, HEADER_BYTES - NONCE_BYTES, NONCE_BYTES));
  }
}
