package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import org.jspecify.annotations.Nullable;

/**
 * The options of one read request.
 *
 * @param token untrusted text
 * @param syncsConnection whether the request first raises its connection's floor to a new probe
 * @param omitsValues whether the value of each existing row is replaced by an empty one
 */
public record ReadParameters(
    long maxStalenessNanos,
    boolean primaryOnly,
    @Nullable String token,
    boolean syncsConnection,
    boolean omitsValues) {
  public static final ReadParameters DEFAULT =
      new ReadParameters(ReadRequirement.MAX_STALENESS_NANOS, /* primaryOnly= */ false, null);
  public static final ReadParameters EXISTS =
      new ReadParameters(
          ReadRequirement.MAX_STALENESS_NANOS,
          /* primaryOnly= */ false,
          null,
          /* syncsConnection= */ false,
          /* omitsValues= */ true);

  public ReadParameters(long maxStalenessNanos, boolean primaryOnly, @Nullable String token) {
    this(
        maxStalenessNanos,
        primaryOnly,
        token,
        /* syncsConnection= */ false,
        /* omitsValues= */ false);
  }

  /** Returns the parameters of a sync, which fails if {@code token} covers a lost commit. */
  public static ReadParameters createSync(@Nullable String token) {
    return new ReadParameters(
        ReadRequirement.MAX_STALENESS_NANOS,
        /* primaryOnly= */ false,
        token,
        /* syncsConnection= */ true,
        /* omitsValues= */ false);
  }
}
