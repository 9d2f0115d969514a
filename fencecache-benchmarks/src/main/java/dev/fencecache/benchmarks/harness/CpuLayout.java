package dev.fencecache.benchmarks.harness;

import java.util.Arrays;
import java.util.BitSet;

/** Divides this process's CPUs among a benchmark's roles. Roles share CPUs if there are too few. */
public final class CpuLayout {
  private static final int MAX_CLIENT_CPU_COUNT = 4;
  private static final int MAX_DATABASE_CPU_COUNT = 8;

  private final int[] cpus = CpuAffinity.getAllowedCpus().stream().toArray();

  public int getClientCpuCount() {
    return Math.clamp(cpus.length / 2, 1, MAX_CLIENT_CPU_COUNT);
  }

  public BitSet getAllCpus() {
    return selectCpus(0, cpus.length);
  }

  public BitSet getClientCpus() {
    return getClientCpus(getClientCpuCount());
  }

  public BitSet getClientCpus(int cpuCount) {
    return selectCpus(0, cpuCount);
  }

  public BitSet getDatabaseCpus() {
    return selectCpus(
        getClientCpuCount(),
        Math.clamp(cpus.length - getClientCpuCount() - 1L, 1, MAX_DATABASE_CPU_COUNT));
  }

  public BitSet getServerCpus(int cpuCount) {
    return selectCpus(Math.max(0, cpus.length - cpuCount), cpuCount);
  }

  private BitSet selectCpus(int firstIndex, int cpuCount) {
    var selected = new BitSet();
    Arrays.stream(cpus).skip(firstIndex).limit(cpuCount).forEach(selected::set);
    return selected;
  }
}
