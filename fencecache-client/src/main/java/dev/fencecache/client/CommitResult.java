package dev.fencecache.client;

import dev.fencecache.core.data.Receipt;

/** The acknowledgement of a durable commit. Immutable. */
public final class CommitResult {
  private final Receipt receipt;

  CommitResult(Receipt receipt) {
    this.receipt = receipt;
  }

  /** Returns the version of the transaction's first write. */
  public long getVersion() {
    return getVersion(0);
  }

  /** Returns the version of the write at {@code index}, in the order of the builder's calls. */
  public long getVersion(int index) {
    return receipt.versions()[index];
  }

  /** Returns a position in the commit log at or after the commit's own. */
  public long getPosition() {
    return receipt.indirectPosition();
  }

  /** Returns the id of the database history that the position and the versions belong to. */
  public long getHistoryId() {
    return receipt.historyId();
  }

  @Override
  public String toString() {
    return "CommitResult[version=%d, position=%d]".formatted(getVersion(), getPosition());
  }
}
