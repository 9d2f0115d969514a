package dev.fencecache.cli.fuzz;

import java.util.List;

/** A parser with the property that it must have for any input. */
public interface FuzzTarget {
  /** Returns valid inputs to mutate. */
  List<byte[]> createSeeds() throws Exception;

  /** Parses {@code input}, and throws only if the property does not hold. */
  void checkInput(byte[] input) throws Exception;
}
