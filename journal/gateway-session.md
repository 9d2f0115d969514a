# One session for all gateways

A caller with open connections to two gateways missed its own write in 178 of 200 plain `GET`s, with no fault. A pool behind a load balancer carries no token, so the gateways must share their floors.

## Options

| Option | Cost | Result |
|---|---|---|
| A probe before every read | A round trip through the primary's log per read, and no reads without a primary | Kept as the fallback |
| Each slot has an owning gateway, to which the others forward | With `n` gateways, a second hop for `(n - 1) / n` of all reads, values included, and for each part of a view | Not built |
| Each gateway sends the others a floor before it replies with a new state | One round trip per commit, and per gateway for the first read of a new version | Chosen |

The first two were rejected by reasoning, not by measurement. Reads outnumber new versions by orders of magnitude, and only the third leaves a near-cache hit local. Its weakness is that a key which every gateway reads costs `n * (n - 1)` floors per write. One update is in flight per gateway, so they batch. More than four gateways were not measured.

## Two durations

One lease cannot serve both purposes. If it comes from the database and is short, a failover of the primary stops a lone gateway that would otherwise read for 4.5 s. If it is long, a crashed gateway blocks all commits beyond their timeout. So the roster's membership lasts as long as any answer, and the 500 ms leases are between gateways.

The first version evicted a gateway only after that long membership had expired. With three gateways under 320 pipelined reads and two writers, killing one caused no error, but another fell from about 500,000 reads a second to 11,000 for 6 s: a read with a new probe waits about 30 ms for a cache node's stream. Now a lease is also its grantor's promise not to evict, and a gateway that lacks one has a membership of 0.9 s, so an eviction waits 1 s.

The member list could not be the roster: a drained gateway still serves, a dead one stays listed until an operator removes it, and the list is not proven fresh. Heartbeat rows would write to the user's database all the time. A suspicion that its gateway can clear needs commits only during a failure, and keeps two gateways that cannot reach each other from evicting each other.

## Cost

`scripts/bench-gateways session`, on a 32-vCPU AMD EPYC VM whose host was busy. Three alternating runs, in order:

| Gateways | Measure | `shared_session` off | On |
|---|---|---|---|
| 1 | `GET`, thousands a second | 258, 736, 623 | 718, 529, 772 |
| 1 | The same with four writers | 324, 664, 360 | 731, 390, 572 |
| 1 | `DB.PUT` median, ms | 2.11, 1.48, 2.05 | 1.49, 2.12, 1.49 |
| 4 | `GET`, thousands a second | 1,324, 2,724, 2,196 | 2,620, 1,791, 2,407 |
| 4 | The same with four writers | 1,210, 1,314, 2,309 | 2,169, 1,127, 2,199 |
| 4 | `DB.PUT` median, ms | 2.64, 1.88, 2.26 | 2.06, 3.91, 2.36 |

Runs of one setting differ by a factor of two or more, so this resolves no small cost. Comparing the best runs, four gateways lose about 4% of their reads and a commit takes 0.2 ms longer.

## What the checks found

- The simulation found a stall. After a lost acknowledgement, the holder kept renewing the lease that its publisher was waiting for. A holder now acknowledges again with each grant.
- Wrong guess: that a restarted gateway must start its highest position from a probe, to cover its predecessor's replies. The model's mutant for that survived, because a holder must first adopt a roster that was written after the restart.
- The first model had one roster answer in flight for both gateways, and two mutants survived it. Each needs one gateway to adopt an older roster than the other has seen.
