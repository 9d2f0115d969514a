package dev.fencecache.core.signing;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Signature;
import dev.fencecache.core.data.SignedAnswer;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs and verifies answers and invalidations with the secret that only nodes hold. Not
 * thread-safe.
 */
public final class Signer {
  public static final int SECRET_BYTES = 32;
  private static final String ALGORITHM = "HmacSHA256";
  private static final byte ANSWER_DOMAIN = 1;
  private static final byte INVALIDATION_DOMAIN = 2;
  private static final byte CLUSTER_HASH_DOMAIN = 3;
  private final Mac mac;
  private final ByteBuffer word = ByteBuffer.allocate(Long.BYTES);

  public Signer(byte[] secret) {
    Limits.checkRange("signing_secret_bytes", secret.length, SECRET_BYTES, 1024);
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(secret, ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("algorithm=" + ALGORITHM + " is unavailable", e);
    }
  }

  public SignedAnswer signAnswer(Key key, Answer answer) {
    byte[] value = answer.value();
    startHeader(ANSWER_DOMAIN, answer.historyId(), key);
    addWord(answer.version());
    addWord(answer.validFrom());
    addWord(answer.validThrough());
    addWord(value == null ? -1 : value.length);
    if (value != null) {
      mac.update(value);
    }
    return new SignedAnswer(answer, finishSignature());
  }

  public boolean verifyAnswer(Key key, SignedAnswer signed) {
    return isEqualInConstantTime(signAnswer(key, signed.answer()).signature(), signed.signature());
  }

  public Signature signInvalidation(long historyId, OutboxRecord record) {
    startHeader(INVALIDATION_DOMAIN, historyId, record.key());
    addWord(record.position());
    addWord(record.slotSequence());
    return finishSignature();
  }

  public boolean verifyInvalidation(long historyId, OutboxRecord record, Signature signature) {
    return isEqualInConstantTime(signInvalidation(historyId, record), signature);
  }

  /** Returns a nonzero number that identifies the secret, and so its cluster. */
  public long computeClusterHash() {
    mac.reset();
    addWord(CLUSTER_HASH_DOMAIN);
    return finishSignature().high() | 1;
  }

  private void startHeader(byte domain, long historyId, Key key) {
    mac.reset();
    addWord(domain);
    addWord(historyId);
    addWord(key.getBytes().length);
    mac.update(key.getBytes());
  }

  private void addWord(long value) {
    mac.update(word.putLong(0, value).array());
  }

  /** Returns the first 128 bits of the MAC. */
  private Signature finishSignature() {
    ByteBuffer digest = ByteBuffer.wrap(mac.doFinal());
    return new Signature(digest.getLong(), digest.getLong());
  }

  private static boolean isEqualInConstantTime(Signature first, Signature second) {
    return ((first.high() ^ second.high()) | (first.low() ^ second.low())) == 0;
  }
}
