package dev.fencecache.client;

import dev.fencecache.client.view.Templates;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.ViewTemplate;
import dev.fencecache.core.data.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A multi-version table with exact positions. */
final class FakeDatabase {
  long historyId = 1;
  long position = 1;
  long lastPermitNumber;

  /** How far receipts exceed the position that the database has reached. */
  long receiptOffset;

  /** Whether a commit can name a predecessor, as on the built-in store. */
  boolean ordersCommits;

  final List<OutboxRecord> outbox = new ArrayList<>();
  private final Map<Key, TreeMap<Long, Write>> versions = new HashMap<>();
  private final Map<RequestId, Receipt> receipts = new HashMap<>();
  private final Set<Key> templateKeys = new HashSet<>();
  private Lineage lineage = Lineage.NONE;

  /** Commits as another writer would whose delete is lost, and returns the version. */
  long putRow(String key, String value) {
    position++;
    applyWrite(new Write(Key.of(key), Codec.UTF_8.encode(value), Write.ANY_VERSION));
    return position;
  }

  /** Commits a view whose references are keys in angle brackets. */
  void putTemplate(String key, String source) {
    templateKeys.add(Key.of(key));
    position++;
    applyWrite(new Write(Key.of(key), Templates.encodeTemplate(source), Write.ANY_VERSION));
  }

  /** Returns the receipt, or null after a conflict. */
  Receipt commit(dev.fencecache.core.data.TransactionRequest transaction) {
    if (receipts.containsKey(transaction.requestId())) {
      return receipts.get(transaction.requestId());
    }
    for (Write write : transaction.writes()) {
      if (write.expectedVersion() != Write.ANY_VERSION
          && write.expectedVersion() != readRow(write.key(), position).version()) {
        return null;
      }
    }
    position++;
    transaction.writes().forEach(this::applyWrite);
    long[] newVersions = new long[transaction.writes().size()];
    Arrays.fill(newVersions, position);
    var receipt =
        new Receipt(
            historyId,
            position + receiptOffset,
            receiptOffset == 0,
            newVersions,
            new long[newVersions.length]);
    receipts.put(transaction.requestId(), receipt);
    return receipt;
  }

  boolean lacksPredecessor(dev.fencecache.core.data.TransactionRequest transaction) {
    RequestId predecessorId = transaction.attempt().predecessorId();
    return predecessorId != null && !receipts.containsKey(predecessorId);
  }

  Answer readRow(Key key, long atPosition) {
    Map.Entry<Long, Write> row = versions.getOrDefault(key, new TreeMap<>()).floorEntry(atPosition);
    byte[] value = row == null ? null : row.getValue().value();
    long validFrom = row == null ? 0 : row.getKey();
    long version = templateKeys.contains(key) ? ViewTemplate.markVersion(validFrom) : validFrom;
    return new Answer(historyId, value, value == null ? 0 : version, validFrom, atPosition);
  }

  void forgetRequestIds() {
    receipts.clear();
  }

  Lineage getLineage() {
    return lineage.historyId() == historyId ? lineage : Lineage.of(historyId);
  }

  /** Starts a history that shares the log through {@code fork}. */
  void forkHistory(long fork, boolean isRestart) {
    Lineage parent = getLineage();
    lineage =
        parent
            .createChild(++historyId, fork)
            .withRestartCount(isRestart ? parent.restartCount() + 1 : 0);
    position = fork;
    versions.values().forEach(rowVersions -> rowVersions.tailMap(fork, false).clear());
    outbox.removeIf(record -> record.position() > fork);
  }

  void restoreEmptyBackup() {
    historyId++;
    position = 1;
    versions.clear();
    receipts.clear();
    outbox.clear();
  }

  private void applyWrite(Write write) {
    versions.computeIfAbsent(write.key(), key -> new TreeMap<>()).put(position, write);
    outbox.add(new OutboxRecord(position, write.key(), OutboxRecord.UNNUMBERED));
  }
}
