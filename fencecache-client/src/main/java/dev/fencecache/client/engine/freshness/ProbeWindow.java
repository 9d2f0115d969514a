package dev.fencecache.client.engine.freshness;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Lineage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The recent probe samples of one history. A sample proves that every write committed before it was
 * sent is at or before its position. Immutable, so any thread may use it.
 */
public final class ProbeWindow {
  /** The result of {@link #findFloor} when no sample is recent enough. */
  public static final long NO_FLOOR = -1;

  /** The result of {@link #computeAgeNanos} when no sample is at or before the position. */
  public static final long UNKNOWN_AGE = Long.MAX_VALUE;

  public static final long MAX_SAMPLE_AGE_NANOS = ReadRequirement.DEFAULT.getMaxSampleAgeNanos();
  static final ProbeWindow EMPTY = new ProbeWindow(Lineage.NONE, 0, 0, new Sample[0]);

  // Bounds the sample count when callers probe continuously.
  private static final long MIN_SAMPLE_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  // A slower probe has waited, as for an election, and its position did not exist when it was sent.
  private static final long MAX_REPLY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * A probed position, with both clocks as read before the probe was sent.
   *
   * @param firstSeenAtNanos about when the primary first reported this position
   * @param knownPosition one that existed before the probe was sent
   */
  private record Sample(
      long sentAtNanos,
      long sentAtWallMillis,
      long position,
      long firstSeenAtNanos,
      long knownPosition) {
    /** The wall clock covers a suspend, and the monotonic clock a backward step. */
    long computeAgeNanos(long nowNanos, long nowWallMillis) {
      return Math.max(
          nowNanos - sentAtNanos, TimeUnit.MILLISECONDS.toNanos(nowWallMillis - sentAtWallMillis));
    }
  }

  public final long historyId;
  public final Lineage lineage;

  /** The position of this client's first probe that survives: the first {@code baseFloor}. */
  public final long openingPosition;

  /**
   * The position of this client's first probe in the history, which covers every surviving write.
   */
  final long adoptionPosition;

  // Invariant: send times and positions both ascend. Omitting a sample can only raise a floor.
  private final Sample[] samples;

  private ProbeWindow(
      Lineage lineage, long openingPosition, long adoptionPosition, Sample[] samples) {
    this.historyId = lineage.historyId();
    this.lineage = lineage;
    this.openingPosition = openingPosition;
    this.adoptionPosition = adoptionPosition;
    this.samples = samples;
  }

  /** Returns the window of a new history, with the samples at or before its fork. */
  ProbeWindow adoptHistory(Lineage newLineage, long probedPosition) {
    long fork = newLineage.findFork(historyId);
    return new ProbeWindow(
        newLineage,
        openingPosition <= fork ? openingPosition : probedPosition,
        probedPosition,
        Arrays.stream(samples).filter(sample -> sample.position() <= fork).toArray(Sample[]::new));
  }

  /**
   * Returns this window with the result of a probe that was sent after all of its samples.
   *
   * @param receivedAtNanos used only by {@link #estimateLagNanos}
   */
  ProbeWindow addSample(Prober.Ticket ticket, long position, long receivedAtNanos) {
    long sentAtNanos = ticket.sentAtNanos();
    long sentAtWallMillis = ticket.sentAtWallMillis();
    var retained = new ArrayList<Sample>(samples.length + 1);
    long firstSeenAtNanos =
        receivedAtNanos - Math.min(receivedAtNanos - sentAtNanos, MAX_REPLY_DELAY_NANOS);
    for (Sample older : samples) {
      if (older.position() >= position) {
        firstSeenAtNanos = older.firstSeenAtNanos();
        break;
      }
      if (older.computeAgeNanos(sentAtNanos, sentAtWallMillis) <= MAX_SAMPLE_AGE_NANOS) {
        retained.add(older);
      }
    }
    int count = retained.size();
    if (count >= 2
        && sentAtNanos - retained.get(count - 2).sentAtNanos() < MIN_SAMPLE_SPACING_NANOS) {
      retained.remove(count - 1);
    }
    retained.add(
        new Sample(
            sentAtNanos, sentAtWallMillis, position, firstSeenAtNanos, ticket.knownPosition()));
    return new ProbeWindow(
        lineage, openingPosition, adoptionPosition, retained.toArray(new Sample[0]));
  }

  /** Returns the smallest position among the samples of at most {@code maxAgeNanos}. */
  public long findFloor(long maxAgeNanos, long nowNanos, long nowWallMillis) {
    for (Sample sample : samples) {
      if (sample.computeAgeNanos(nowNanos, nowWallMillis) <= maxAgeNanos) {
        return sample.position();
      }
    }
    return NO_FLOOR;
  }

  /**
   * Returns the age of the newest sample at or before {@code validThrough}. An answer proven
   * through that position meets the staleness floor for this age and any greater one.
   */
  long computeAgeNanos(long validThrough, long nowNanos, long nowWallMillis) {
    for (int index = samples.length - 1; index >= 0; index--) {
      if (samples[index].position() <= validThrough) {
        return samples[index].computeAgeNanos(nowNanos, nowWallMillis);
      }
    }
    return UNKNOWN_AGE;
  }

  /**
   * Returns a position such that every listing, at the {@code validThrough} of {@code answer},
   * reflects the rows that were written through it. Returns 0 if no sample proves one.
   */
  public long findListedPosition(Answer answer) {
    for (int index = samples.length - 1; index >= 0 && answer.historyId() == historyId; index--) {
      if (samples[index].position() <= answer.validThrough()) {
        return samples[index].knownPosition();
      }
    }
    return 0;
  }

  /**
   * Returns about how long a source at {@code position} has been behind: the age of the oldest
   * sample that it has not reached. For routing, never a proof.
   */
  public long estimateLagNanos(long position, long nowNanos) {
    long lagNanos = 0;
    for (int index = samples.length - 1;
        index >= 0 && samples[index].position() > position;
        index--) {
      lagNanos = nowNanos - samples[index].firstSeenAtNanos();
    }
    return lagNanos;
  }

  /** Returns a position that every staleness floor of this window has reached. */
  public long getOldestPosition() {
    return samples.length == 0 ? 0 : samples[0].position();
  }

  public long getNewestPosition() {
    return samples.length == 0 ? 0 : samples[samples.length - 1].position();
  }
}
