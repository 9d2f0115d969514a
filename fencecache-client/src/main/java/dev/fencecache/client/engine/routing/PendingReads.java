package dev.fencecache.client.engine.routing;

/** A client's counts of reads, which all of its {@link ReadWindow}s share. */
public interface PendingReads {
  /**
   * Returns the number of reads in progress that have not needed the database, plus all that the
   * client's own limits have refused.
   */
  long countUnansweredReads();

  /** Records a change in the number of reads that wait for a window, and so for no reply. */
  void addHeldCount(int change);
}
