package dev.fencecache.store.migration;

import dev.fencecache.core.data.Answer;
import dev.fencecache.store.state.AppliedEntry;
import dev.fencecache.store.state.LogEntry.EncodedTransaction;
import dev.fencecache.store.state.LogEntry.EncodedWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One version of one row. The key's hash stands for the key, so that the size is fixed. */
record RowVersion(int keyHash, long version) {
  /** Returns the versions that the committed transactions of {@code applied} have created. */
  static List<RowVersion> listWrittenVersions(AppliedEntry applied) {
    List<EncodedTransaction> transactions = applied.entry().decodeTransactions();
    var versions = new ArrayList<RowVersion>();
    long position = applied.through();
    for (int index = transactions.size() - 1; index >= 0; index--) {
      if (!applied.skippedTransactions().get(index)) {
        for (EncodedWrite write : transactions.get(index).writes()) {
          versions.add(new RowVersion(write.key().hashCode(), position));
        }
        position--;
      }
    }
    return versions;
  }

  /** Returns the versions that the conditions of the skipped transactions name. */
  static List<RowVersion> listRejectedVersions(AppliedEntry applied) {
    List<EncodedTransaction> transactions = applied.entry().decodeTransactions();
    return applied.skippedTransactions().stream()
        .mapToObj(transactions::get)
        .flatMap(transaction -> Arrays.stream(transaction.writes()))
        .filter(write -> write.expectedVersion() > Answer.NO_VERSION)
        .map(write -> new RowVersion(write.key().hashCode(), write.expectedVersion()))
        .toList();
  }
}
