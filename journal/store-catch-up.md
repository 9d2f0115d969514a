# Catching up after a restart

## Problem

A restarted member with 3 million rows caught up in 22 s, and in 21 to 50 s during the flash sale. Meanwhile the group tolerates no
further failure. About half of the time was loading, and half was receiving the entries that it had missed.

The figures are single runs of `bench store` on 8 cores of a shared VM, whose speed varied by a factor of two within the hour.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The pacer's rate rose only while the allowance stayed negative after a refill. | With almost no slow commit, it needed 10 s instead of 1.5 to rise from 6 to 79 MB/s. | It rises whenever the allowance was negative before the refill. |
| The pacer kept only 0.5 MB of the allowance that a burst of commits earned. | At 50,000 writes/s a follower fell behind and stayed behind. All six replicas moved to the other, and 11 of 13 intervals refused writes. In the next run, none of 10 did. | It keeps 12 MB. |
| Ratis loads a whole segment into its cache for a lagging follower, and evicts newer segments only one per signal. | The leader's heap filled, and its collector took 1.2 cores; afterwards 0.14. The mechanism is from the source; no heap dump confirmed it. | `LogReader` reads old entries from the files. |

**A mistake:** the first `LogReader` reopened its segment for any index that it had already returned. Each request begins with the entry
that did not fit in the previous one, so the leader read 8 MB per request. Catch-up took 31 s twice, against 29 s twice before all these
changes. After the correction it took 22 and 33 s, so a gain is not established. In the slower run, commits had a median of 93 ms,
at which the pacer yields.

## Left

- Loading takes 7 to 9 s on two threads that finish together: the replay, and the pass in which Ratis checks every entry with a CRC
  written in Java. Speeding up one gains nothing.
- In a flash sale that saturated the machine, the member did not serve within 58 s. It was confined to the spare CPUs, and for 20 s,
  while 20 cache nodes restarted there, its loader ran for 8% of the time.

## A member with little processor time

A follower with 300,000 rows of 300 bytes was killed and started while eight callers wrote. One run each, on a busy machine:

| Share of the time that it ran | Until it served, s | Of that running, s | CPU time, s | Failed commits |
|---|---|---|---|---|
| All | 13 | 13 | 11 | 0 |
| 8%, by signals | 204 | 17 | 21 | 0 |

So it does catch up, and the delay is mostly its work divided by its share. Raising its priority would take the processor from the nodes
that serve, and needs a privilege; that was not built. `test_member_restarts_within_a_minute_on_8_percent_of_a_core` is expected to fail.
It compares CPU time, so that the machine's load hardly matters.
