package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import org.jspecify.annotations.Nullable;

/** The options of one read request. {@code token} is untrusted text. */
public record ReadParameters(long maxStalenessNanos, boolean primaryOnly, @Nullable String token) {
  public static final ReadParameters DEFAULT =
      new ReadParameters(ReadRequirement.MAX_STALENESS_NANOS, /* primaryOnly= */ false, null);
}
