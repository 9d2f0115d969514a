# Running the marketplace workload

Plain PostgreSQL cannot run `flash_sale_sql.json` at scale 1: one row gets 750 writes a second, and the runner held its lock across a round trip. A result on that workload measured the runner. `marketplace.json` has the same rates with capped keys, small edits and three zones, and needed five decisions. The figures below are from short runs at scale 0.01 on a shared machine; they show that a mechanism works, and are not benchmarks.

## Values that a write changes in part

The checker needs every byte of a value to follow from the row id and the write's tag.

| Option | Why not, or why |
|---|---|
| Each stream has its own `changed_bytes` | The kept bytes would depend on the earlier writes, whose order the reader does not know. |
| Log a hash of the kept part | Nobody would know the right hash. |
| **One `changed_bytes` per workload; the kept part follows from id and length** | A reader still verifies all bytes alone. A workload that mixes sizes is refused. |

The built-in store gets the same JSON, so there is one format to test. The writer sends whole rows in an upsert, although an edit changes 64 bytes. Sending only the edit would need a second round trip whenever a row turns out to be deleted. The cost is that the writers' bytes between zones are higher than an application's; the report lists them separately.

## The SQL writer

Four connections behind one queue let the writes to one blocked row stop all others. More connections alone only move the limit, since a hot row's waiters fill any pool. A client now keeps a row's later writes out of the pool until the earlier one ends.

A feed is one upsert in id order, followed by the delete of rows that the upsert has locked. A separate delete would take its locks in a second order and could deadlock.

The runner used to skip `read_after_write_share` for SQL writes. The marketplace sets both on the same stream, so such a write now calls `observeDatabaseCommits()` and is read back. That adds reads to the older SQL workloads, and removes none.

## The requests of lost clients

| Option | Why not, or why |
|---|---|
| Exclude them, as for `kill` | The survivors would carry two thirds of the load during the loss of a zone. |
| Hand them back when the client reports that it is ready | Load machines have no channel to each other, and a write sent twice would look like a violation. |
| **Fixed interval, until 10 s after the fault** | Every machine computes the same sender for each request. A client that starts later than that is scored as late. |

A skipped read draws no keys. Substitutes that replay one schedule would therefore all read the same keys, and hit each other's fills. Each has its own seed for keys.

With 3 clients, of which one was lost for 6 s, the rate stayed at 3,275 reads/s against 3,329 before, and no request was excluded.

The loss is SIGSTOP, which needs no root. Unlike a dead host, the kernel still acknowledges packets, so TCP keepalive never ends a connection and a new connection is accepted into the backlog.

## Bytes between zones

| Option | Why not, or why |
|---|---|
| A counter in the transport | Older versions, the peer systems and JDBC would be missing. |
| Packet filter counters | They need root, and cannot tell two clients on one address apart. |
| **Per-socket counters from `ss`** | Any version and any system. Only the connecting end is counted, so it works across machines. It misses a closed connection's last second. |

## A fault that was skipped

On three CPUs the common pool has two threads. Both waited for `LocalServer`'s lock to sample its processes, while `crash` held that lock and waited for `Process.onExit`, which completes on the same pool. The primary never restarted, the next fault found no primary, and the report had only a warning. `crash` now uses `waitFor`, and a fault that selects nothing or comes too late fails the run. Random schedules can legitimately aim at a primary during an election that another fault caused, so that one case remains a warning.

## A returning client that was left out

`ZoneRunIT` once scored 528 of 600 requests a second on a host with much steal time. The shortfall equals the last 4 s of the lost client, which follow its handover. The runner took a client that was still starting as finished, and so excluded its requests when the run ended first. Its outage now ends with the handover, and the runner waits for it. The cause was found by reading, and `GeneratorProcessTest` holds the JVM before `main` to show it. `marketplace.json` has 10 s more after `zone_return`, and its clients start within seconds.

## The runner's own CPU

In the sale at scale 0.5, the runner's process takes 0.29 cores and its `ss` calls 0.175, neither of which a report counts. With `--processes`, `ss` reads every file descriptor of the machine. The monitor now passes that option only when it sees a new socket. With about 310 processes and 940 sockets, the calls fell from 0.063 to 0.021 cores, in one pair of runs side by side.

The rest was profiled and left:

| Work | Cost | Why it stays |
|---|---|---|
| Listing PostgreSQL's processes, and the clients' threads | 0.045 cores in that run | Sampling less often would move CPU time between phases. |
| A client's SQL threads | 0.04 cores at 240 transactions a second | Most of it is the driver and its socket calls. |
| The runner's other code in a client | Under a fifth of the client's samples | No method has over 3%. The largest verifies each answer's bytes. |
