package dev.fencecache.gateway.command;

/** One request of a connection, from its parsing until its reply is written. */
public abstract class Command {
  /** The approximate heap size of a reply's command and callbacks. */
  private static final int REPLY_OVERHEAD_BYTES = 128;

  Command() {}

  /** Creates a command that calls no other node and holds {@code byteCount} bytes for its reply. */
  public static Command ofReply(int byteCount, Runnable replyWriter) {
    return new Command() {
      @Override
      boolean tryWriteReply() {
        replyWriter.run();
        return true;
      }

      @Override
      long getByteCount() {
        return (long) REPLY_OVERHEAD_BYTES + byteCount;
      }
    };
  }

  /** Starts the command's reads, once no earlier commit is pending. */
  void start() {}

  /** Returns whether the command waits for all earlier replies, and later commands wait for it. */
  boolean isBarrier() {
    return false;
  }

  /**
   * Writes the reply if it is ready. Otherwise the command calls {@link CommandQueue#advance}
   * later. Called only when every earlier reply has been written.
   */
  abstract boolean tryWriteReply();

  /** Returns the size of the keys and values that the command now holds. */
  abstract long getByteCount();

  /** Releases the command's answers because its connection has closed. */
  void cancel() {}
}
