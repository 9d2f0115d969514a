package dev.fencecache.core.signing;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Signature;
import dev.fencecache.core.data.SignedAnswer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;

/**
 * Signs and verifies answers and invalidations with the secret that only nodes hold. Not
 * thread-safe.
 */
public final class Signer {
  public static final int SECRET_BYTES = 32;
  private static final String KEY_DIGEST_ALGORITHM = "SHA-256";
  private static final byte ANSWER_DOMAIN = 1;
  private static final byte INVALIDATION_DOMAIN = 2;
  private final SipHash mac;

  public Signer(byte[] secret) {
    Limits.checkRange("signing_secret_bytes", secret.length, SECRET_BYTES, 1024);
    try {
      mac = new SipHash(MessageDigest.getInstance(KEY_DIGEST_ALGORITHM).digest(secret));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("algorithm=" + KEY_DIGEST_ALGORITHM + " is unavailable", e);
    }
  }

  public SignedAnswer signAnswer(Key key, Answer answer) {
    byte[] value = answer.value();
    startHeader(ANSWER_DOMAIN, answer.historyId(), key);
    mac.addWord(answer.version());
    mac.addWord(answer.validFrom());
    mac.addWord(answer.validThrough());
    mac.addWord(value == null ? -1 : value.length);
    if (value != null) {
      mac.addPaddedBytes(value);
    }
    return new SignedAnswer(answer, mac.finishMessage());
  }

  public boolean verifyAnswer(Key key, SignedAnswer signed) {
    return isEqualInConstantTime(signAnswer(key, signed.answer()).signature(), signed.signature());
  }

  public Signature signInvalidation(long historyId, OutboxRecord record) {
    startHeader(INVALIDATION_DOMAIN, historyId, record.key());
    mac.addWord(record.position());
    mac.addWord(record.slotSequence());
    return mac.finishMessage();
  }

  public boolean verifyInvalidation(long historyId, OutboxRecord record, Signature signature) {
    return isEqualInConstantTime(signInvalidation(historyId, record), signature);
  }

  private void startHeader(byte domain, long historyId, Key key) {
    mac.startMessage();
    mac.addWord(domain);
    mac.addWord(historyId);
    mac.addWord(key.getBytes().length);
    mac.addPaddedBytes(key.getBytes());
  }

  private static boolean isEqualInConstantTime(Signature first, Signature second) {
    return ((first.high() ^ second.high()) | (first.low() ^ second.low())) == 0;
  }
}
