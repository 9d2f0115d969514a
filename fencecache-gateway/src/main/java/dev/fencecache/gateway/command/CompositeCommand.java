package dev.fencecache.gateway.command;

import java.util.List;

/**
 * Commands other than commits whose replies are the elements of one reply. A caller gets no element
 * before the last, so the freshness of all is checked when the reply is complete.
 */
public final class CompositeCommand extends Command {
  private final List<Command> elements;
  private final List<ReadCommand> reads;
  private final long requestBytes;
  private long valueBytes;
  private long pendingPartBytes;

  // The number of leading reads that have results whose versions are in order.
  private int preparedCount;

  public CompositeCommand(List<Command> elements) {
    this.elements = elements;
    reads =
        elements.stream()
            .filter(ReadCommand.class::isInstance)
            .map(ReadCommand.class::cast)
            .toList();
    requestBytes = elements.stream().mapToLong(Command::getByteCount).sum();
    reads.forEach(read -> read.setComposite(this));
  }

  @Override
  void start() {
    reads.forEach(ReadCommand::start);
  }

  @Override
  boolean tryWriteReply() {
    while (preparedCount < reads.size()) {
      if (!reads.get(preparedCount).tryPrepareReply()) {
        return false;
      }
      preparedCount++;
    }
    if (!recheckReads()) {
      return false;
    }
    for (Command element : elements) {
      if (element instanceof ReadCommand read) {
        read.writeReply();
      } else {
        element.tryWriteReply();
      }
    }
    return true;
  }

  @Override
  long getByteCount() {
    return requestBytes + valueBytes;
  }

  @Override
  void cancel() {
    reads.forEach(ReadCommand::cancel);
  }

  boolean isNextElement(ReadCommand read) {
    return preparedCount < reads.size() && reads.get(preparedCount).equals(read);
  }

  long getValueBytes() {
    return valueBytes;
  }

  void addValueBytes(int difference) {
    valueBytes += difference;
  }

  long getPendingPartBytes() {
    return pendingPartBytes;
  }

  void addPendingPartBytes(long difference) {
    pendingPartBytes += difference;
  }

  /** Repeats all reads that have expired, concurrently, and returns whether there were none. */
  private boolean recheckReads() {
    for (int index = 0; index < reads.size(); index++) {
      if (!reads.get(index).tryPrepareReply()) {
        preparedCount = Math.min(preparedCount, index);
      }
      if (index > preparedCount) {
        reads.get(index).invalidateOrder();
      }
    }
    return preparedCount == reads.size();
  }
}
