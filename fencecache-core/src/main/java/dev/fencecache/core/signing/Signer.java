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
import org.jspecify.annotations.Nullable;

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
  // The fields before the value. Each call of the MAC costs more than hashing a word.
  private final ByteBuffer header = ByteBuffer.allocate(Limits.MAX_KEY_BYTES + 7 * Long.BYTES);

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
    return new SignedAnswer(answer, finishSignature(value));
  }

  public boolean verifyAnswer(Key key, SignedAnswer signed) {
    return isEqualInConstantTime(signAnswer(key, signed.answer()).signature(), signed.signature());
  }

  public Signature signInvalidation(long historyId, OutboxRecord record) {
    startHeader(INVALIDATION_DOMAIN, historyId, record.key());
    addWord(record.position());
    addWord(record.slotSequence());
    return finishSignature(null);
  }

  public boolean verifyInvalidation(long historyId, OutboxRecord record, Signature signature) {
    return isEqualInConstantTime(signInvalidation(historyId, record), signature);
  }

  /** Returns a nonzero number that identifies the secret, and so its cluster. */
  public long computeClusterHash() {
    header.clear();
    addWord(CLUSTER_HASH_DOMAIN);
    return finishSignature(null).high() | 1;
  }

  private void startHeader(byte domain, long historyId, Key key) {
    header.clear();
    addWord(domain);
    addWord(historyId);
    addWord(key.getBytes().length);
    header.put(key.getBytes());
  }

  private void addWord(long value) {
    header.putLong(value);
  }

  /** Returns the first 128 bits of the MAC. */
  private Signature finishSignature(byte @Nullable [] value) {
    mac.update(header.array(), 0, header.position());
    if (value != null) {
      mac.update(value);
    }
    ByteBuffer digest = ByteBuffer.wrap(mac.doFinal());
    return new Signature(digest.getLong(), digest.getLong());
  }

  private static boolean isEqualInConstantTime(Signature first, Signature second) {
    return ((first.high() ^ second.high()) | (first.low() ^ second.low())) == 0;
  }
}
