# Staying on time through the four failures

## Problem

The `baseline` commit kept its promises in `all_failures` by refusing 14% of reads: with the relays
and the replicas both behind, only the primary could prove anything.

## What each response gains

Each row removes one response from the full system. `short_sale.json` (Zipf 0.8) at scale 0.1, with
12 cache nodes and 2 clients on 8 vCPUs, four such clusters at a time, and near caches of 1/32 of
the memory. One run each and two of the full system; on-time shares above 99.8% are within noise.
"Reads" are database reads per 1,000 keys. The primary's capacity is 3,000 reads/s.

| Variant | `sale` reads | `backlog` on time | `cache_restart` reads | `all_failures` on time | Its reads | Its primary peak |
|---|---|---|---|---|---|---|
| Full | 9.2, 9.6 | 99.90%, 99.83% | 22.3, 22.4 | 99.97%, 99.96% | 17.6, 17.2 | 235, 140 |
| Revalidation, no numbered deletes | 11.2 | 90.50% | 22.8 | 52.20% | 67.2 | 3,046 |
| No writer fills | 48.2 | 99.40% | 68.9 | 99.94% | 71.2 | 1,601 |
| Frozen values instead of writer fills | 44.9 | 98.81% | 62.8 | 99.95% | 66.6 | 1,290 |
| One copy | 8.8 | 99.94% | 92.5 | 99.98% | 71.6 | 890 |
| No fences on ranks 3 and 4 | 10.8 | 99.88% | 25.9 | 99.95% | 22.2 | 1,062 |

[overload-and-hot-keys](overload-and-hot-keys.md) has the gains of hedging, back-off and revalidation.

## Decisions

- **Numbered deletes.** They are the only response whose removal causes an outage: 42% refused.
- **Writer fills, not frozen values.** They cut database reads by four fifths. Frozen values (commit
  0df0d73, in the history but not in the tree) saved under a tenth, and raised visibility p99 from
  0.17 s to 4.1 s, because an edited key that is rarely read stays frozen until it expires. That
  variant served them for 250 ms after any fill slower than 4 ms; a stricter trigger would be less
  stale and save even less.
- **Two copies.** Wrong guess: we expected one copy to miss the target. With fences on the next
  ranks, lagging replicas refill a quarter of the keys in time. The second copy buys a fourfold cut
  in database reads during a restart, and a warm node to hedge to. `copy_count=1` stays for
  clusters that are short of memory.
- **Refill from peers, not on demand.** In a separate run, on a host so contended that only its
  database figures are usable, refilling on demand cost 87 reads per 1,000 keys in `all_failures`
  instead of 17, saturated the primary, and had 1.15% of reads refused. The price of the peer
  refill is that a restarted node takes several seconds to serve all its slots ([restart-time](restart-time.md)).
- **Fences on two more ranks.** They cost two deferred messages per write and cut the primary's peak
  by about four fifths.

## What other workloads showed

- `overload.json`: while the primary group was down, every refusal was a 2 s timeout. Clients now
  refuse in about 50 ms.
- `overload.json`: after a total cold start, all 80 nodes connected to each other to copy nothing,
  and the next phase was 84% on time on a busy machine. A refill now stops when most peers are
  starting too. The next run had 100%, but on an idle machine, so the gain is not isolated.
  Refusals during the cold start itself took 606 ms at p99; [the cause](overload-and-hot-keys.md) was CPU contention.
- `gray_failures.json`, 20 nodes: 99.5% or more with no error in every fault phase but the rolling
  restart, which exposed the starvation described in [restart-interference](restart-interference.md).
  After that fix it reached 99.99%. That run's host was contended, and its other phases had 90% to
  100%, again with no error.
- `small_memory.json` and `large_values.json`, 12 nodes each and sharing 16 vCPUs: no errors after
  warm-up, and at least 97.7% and 98.9% on time. [Later runs](overload-and-hot-keys.md) were quieter.
