package dev.fencecache.simulator.check;

/** Ends a simulation in which an invariant does not hold. */
public final class InvariantViolationException extends RuntimeException {
  private final Invariant invariant;

  public InvariantViolationException(Invariant invariant, String detail) {
    super(invariant + ": " + detail);
    this.invariant = invariant;
  }

  public Invariant getInvariant() {
    return invariant;
  }
}
