package dev.fencecache.simulator.cluster;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The part of a simulated database that outlives its processes, and the faults that it supports.
 */
public interface DatabaseBackend {
  /**
   * The database instance of one process.
   *
   * @param handlerWrapper adds the instance's own messages to the origin's handler
   */
  record Instance(Database database, UnaryOperator<ConnectionHandler> handlerWrapper) {}

  /** A copy of the database. */
  interface Backup {
    /** Replaces the database with the copy, and returns the nodes that must restart. */
    List<String> restoreDatabase();
  }

  Instance openInstance(SimulatedProcess process, Role role, Membership membership);

  LogPosition getHead();

  String getPrimaryId();

  /** Moves the primary role without losing a commit. */
  void setPrimaryId(String primaryId);

  /** An isolated instance learns nothing from the others, including that it was deposed. */
  void setIsolated(String nodeId, boolean isolated);

  /** Commits as a program that bypasses the cache and sends no delete. */
  void commitWrites(List<Write> writes);

  /** Like {@link #commitWrites}, with prefix records if the database has them. */
  void commitBulkWrites(List<Write> writes);

  /** Discards the whole outbox and collects all tombstones. */
  void truncateLog();

  /** Starts a history that can lack committed writes, and returns the nodes that must restart. */
  List<String> startNewHistory();

  Backup createBackup();
}
