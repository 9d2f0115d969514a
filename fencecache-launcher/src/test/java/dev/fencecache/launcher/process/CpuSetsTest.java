package dev.fencecache.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class CpuSetsTest {
  @Test
  void dividesAllowedCpusIntoGroupsOfAtLeastThree() {
    BitSet cpus = BitSet.valueOf(new long[] {0b1111_0111_00});

    assertThat(CpuSets.selectCpuGroup(cpus, 0).stream()).containsExactly(2, 3, 4);
    assertThat(CpuSets.selectCpuGroup(cpus, 1).stream()).containsExactly(6, 7, 8, 9);
    assertThat(CpuSets.selectCpuGroup(cpus, 2).stream()).containsExactly(2, 3, 4);
    assertThat(CpuSets.selectCpuGroup(cpus.get(0, 4), 5).stream()).containsExactly(2, 3);
    assertThat(CpuSets.selectCpuGroup(new BitSet(), 5).stream()).isEmpty();
  }

  @Test
  void keepsEventLoopsOffTheSpareCpus() {
    BitSet cpus = BitSet.valueOf(new long[] {0xFF});

    assertThat(CpuSets.selectEventLoopCpus(cpus, 1).stream()).containsExactly(3, 4, 5);
    assertThat(CpuSets.selectSpareCpus(cpus).stream()).containsExactly(6, 7);
  }

  @Test
  void alternatesAmongTheAllowedCpus() {
    BitSet cpus = BitSet.valueOf(new long[] {0b1111_0111_00});

    assertThat(CpuSets.selectAlternateCpus(cpus).stream()).containsExactly(3, 6, 8);
  }

  @Test
  void hasNoSpareCpusOnSmallMachine() {
    BitSet cpus = BitSet.valueOf(new long[] {0b11});

    assertThat(CpuSets.selectEventLoopCpus(cpus, 7).stream()).containsExactly(0, 1);
    assertThat(CpuSets.selectSpareCpus(cpus).stream()).isEmpty();
  }
}
