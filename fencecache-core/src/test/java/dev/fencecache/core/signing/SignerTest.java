package dev.fencecache.core.signing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Signature;
import dev.fencecache.core.data.SignedAnswer;
import java.util.List;
import org.junit.jupiter.api.Test;

class SignerTest {
  private static final Key KEY = Key.of("product:1");
  private final Signer signer = new Signer(new byte[Signer.SECRET_BYTES]);

  @Test
  void rejectsAnAnswerWithAnyFieldChanged() {
    byte[] value = {};
    SignedAnswer signed = signer.signAnswer(KEY, new Answer(1, value, 2, 3, 4));
    assertThat(signer.verifyAnswer(KEY, signed)).isTrue();
    assertThat(signer.verifyAnswer(Key.of("product:2"), signed)).isFalse();
    assertThat(
            List.of(
                new Answer(9, value, 2, 3, 4),
                new Answer(1, null, 2, 3, 4),
                new Answer(1, new byte[1], 2, 3, 4),
                new Answer(1, value, 9, 3, 4),
                new Answer(1, value, 2, 9, 4),
                new Answer(1, value, 2, 3, 9)))
        .noneMatch(
            changed -> signer.verifyAnswer(KEY, new SignedAnswer(changed, signed.signature())));
  }

  @Test
  void rejectsAnInvalidationWithAnyFieldChanged() {
    var record = new OutboxRecord(5, KEY, 6);
    Signature signature = signer.signInvalidation(1, record);
    assertThat(signer.verifyInvalidation(1, record, signature)).isTrue();
    assertThat(signer.verifyInvalidation(2, record, signature)).isFalse();
    assertThat(
            List.of(
                new OutboxRecord(9, KEY, 6),
                new OutboxRecord(5, Key.of("product:2"), 6),
                new OutboxRecord(5, KEY, 9)))
        .noneMatch(changed -> signer.verifyInvalidation(1, changed, signature));
  }
}
