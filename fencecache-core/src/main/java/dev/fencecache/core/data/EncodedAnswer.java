package dev.fencecache.core.data;

import org.jspecify.annotations.Nullable;

/** An answer as it is sent: whole, or as its difference from an earlier one. */
public sealed interface EncodedAnswer permits Answer, AnswerDelta {

  /**
   * Returns the answer, or null if that needs another {@code base}.
   *
   * @param base the receiver's answer for the same key, however outdated
   */
  @Nullable Answer decodeAnswer(@Nullable Answer base);

  /** Returns the size of the value, or of what stands for it. */
  int countValueBytes();
}
