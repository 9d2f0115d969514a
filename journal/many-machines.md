# Runs on separate machines

All runs used rented VMs joined by a software tunnel, with TLS on. A bare 1.3 KB TCP echo at 5,000 requests/s (`sockperf under-load`) between four pairs took 1.8 to 5.0 ms at p50 and 12 to 23 ms at p99.9, so the deadline that these machines can judge is 50 ms. A link carries about 120 MB/s.

| Run | Machines | Result | What it showed |
|---|---|---|---|
| `flash_sale`, scale 0.05, three phases | 10 | Passed | The parts of the runner work apart. |
| Real faults, scale 0.05 | 10 | No violation, but the group did not return from its second power loss | `cluster.json` was renamed without a sync and came back empty, so `start` failed. Files and directories are now synced. |
| `flash_sale`, scale 1 | 108 | No violation, but all three members exited after about 150 s | An 8 GiB disk cannot hold two snapshots of a 3.3 GiB table and the log. A snapshot that does not fit is now abandoned and counted. |
| The same on larger disks | 108 | No violation in 81.2 million answers; 99.93% or more within 50 ms until `primary_crash`, then a 40 s outage | The runner killed two members: a second machine looked up the leader after the failover. It now resolves the leader beforehand. Restarting a member with this table takes 40 s. |
| Real faults, full rates | 108 | 43,471 P1 violations and one lost write reported | See below. |
| The same with the runner fixed | 108 | No violation in 66.9 million answers, no lost write | Weak evidence for durability, because nearly all writes were timing out when the power failed. |
| Real faults, scale 0.05, the same plan as above | 10 | Passed, and recovered from both power losses | Writes were being acknowledged at each power loss, and none was lost. |
| `flash_sale`, scale 1, after the store changes below | 108 | Passed with no failed read; figures in `docs/benchmarks.md` | Two replicas fell behind during the bulk load and restarted their snapshot copies 6 and 9 times, so loading took 242 s instead of 131 to 150 s. Not fixed. |

## Writes collapsed while the store kept committing

On these links the group committed about 22,000 of the 25,000 offered writes a second. Its proposal queue was bounded by size, and the bound was over 2 s of work, so every write exceeded the 2 s timeout although 88% of them committed. Loopback runs never showed it. Each follower was also sending 90 MB/s to three replicas, and the leader's pings queued behind log entries and caused elections.

The queue is now bounded by waiting time, replicas feed each other, and heartbeats are echoed on an idle connection. Acknowledged writes rose from 1.84 to 5.04 million of the 5.2 million offered. The three changes and the removal of the double kill were measured together, so their separate gains are unknown.

## The violations that were not

All 43,471 came from the read-back after the run, and none from the 65.7 million answers during it. The 80 that were printed had versions within the last 10,000 positions. The runner ended its audit of the outbox before the read-back, while timed-out writes were still in the queue above. Their values were then in the database but not in the audit, and the "lost" row read as absent, as after a late delete. The raw logs were gone by then, so that row's delete is inferred, not seen.

The audit now ends at a probe taken after the read-back. The rerun had the same workload and fault plan, warned that writes were indeed still committing, and passed.

## A replica with an outdated member list

Not from these runs, but from `OperationsIT`, which failed twice with "no suitable origin is reachable" on a saturated machine. The first guess was starvation, and the second a stalled TLS handshake. A loop that opened clients after moving a group member failed one in 26, and asking each node for its view showed the replica still at version 0. Origins watched the primary that their database named, and a real replica names none; the simulated one did, so the unit test passed. Origins now watch the whole primary group.

## Not run

`growth.json`, and the read rate at 20, 80 and 256 cache nodes.
