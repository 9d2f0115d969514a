package dev.fencecache.workload.system;

/** The cache memory of each cache server and of each client process. */
public record MemoryBudget(long serverBytes, long clientBytes) {}
