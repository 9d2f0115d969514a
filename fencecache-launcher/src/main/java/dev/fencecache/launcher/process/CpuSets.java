package dev.fencecache.launcher.process;

import java.util.Arrays;
import java.util.BitSet;

/** Divides a set of CPUs between event loops and other work. */
public final class CpuSets {
  private static final int MIN_GROUP_CPU_COUNT = 3;
  private static final int SPARE_CPU_DIVISOR = 4;

  private CpuSets() {}

  /**
   * Returns one of the small groups into which the CPUs other than the spare ones divide. A thread
   * that stays in it finds its code and data in their caches. Consecutive {@code index} values get
   * different groups.
   */
  public static BitSet selectEventLoopCpus(BitSet allCpus, int index) {
    var cpus = (BitSet) allCpus.clone();
    cpus.andNot(selectSpareCpus(allCpus));
    return selectCpuGroup(cpus, index);
  }

  static BitSet selectCpuGroup(BitSet allCpus, int index) {
    int[] cpus = allCpus.stream().toArray();
    int groupCount = Math.max(1, cpus.length / MIN_GROUP_CPU_COUNT);
    int groupIndex = index % groupCount;
    var group = new BitSet();
    Arrays.stream(
            cpus,
            groupIndex * cpus.length / groupCount,
            (groupIndex + 1) * cpus.length / groupCount)
        .forEach(group::set);
    return group;
  }

  /** Returns the last quarter of {@code allCpus}, or none if that is less than two. */
  static BitSet selectSpareCpus(BitSet allCpus) {
    int selectedCount = allCpus.cardinality() / SPARE_CPU_DIVISOR;
    var selected = new BitSet();
    if (selectedCount >= 2) {
      allCpus.stream().skip(allCpus.cardinality() - selectedCount).forEach(selected::set);
    }
    return selected;
  }

  /** Returns every second CPU, which leaves some of each group and of the spare ones. */
  static BitSet selectAlternateCpus(BitSet allCpus) {
    int[] cpus = allCpus.stream().toArray();
    var selected = new BitSet();
    for (int index = 1; index < cpus.length; index += 2) {
      selected.set(cpus[index]);
    }
    return selected;
  }
}
