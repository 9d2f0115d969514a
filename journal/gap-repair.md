# SQL writers in a backlog

## Problem

Writers that use plain SQL send no deletes. While the relays lag, each of a slot's four ranks read each missing record from the primary, after waiting 1 s. `flash_sale_sql.json` writes at five sixths of the primary's read capacity, so slots fell behind the deadline and their reads went to the database.

Reading each record once is not enough when the replicas lag too. At scale 0.1, 2,500 records and an estimated 1,350 refills a second exceed the capacity of 3,000.

## Design

| Part | Reason |
|---|---|
| The first node to ask reads a gap and sends it to the other ranks. The origin skips that gap for 200 ms. | No rank owns the read, so a dead node costs nothing. |
| A read returns only each key's last write. | Half of the edits are skewed. |
| Repairs use spare capacity until a slot is 2.5 s behind. | Under overload the lag grows until repeated writes to a key save enough records and refills. |
| One request per node, at random times about 50 ms apart | Requests at each heartbeat would together exceed the 80 ms burst. |
| A delete counts as lost after 200 ms. | Edits are to show within 1 s. |

Options that were not built:

- **A cache of records in the origin** needs no traffic between nodes, but returns records that are not charged.
- **Timeouts staggered by rank** stop working under overload, when every rank is overdue.
- **Reading from a standby** does not help when the replicas lag, which is the only phase that exceeded the capacity. A PostgreSQL standby's origin also has no numbered log. It is needed once SQL writes alone exceed the primary's capacity.

## Results

The parts were measured only together. `./fencecache run workloads/flash_sale_sql.json --database postgres --scale 0.1 --phases backlog,all_failures`, alternately on one 32-core VM, with no violation. The host was contended during the first pair.

| | 16a12ce | aabdecf |
|---|---|---|
| `backlog`: visibility p99, s | 4.10, 4.26, 4.26 | 2.39, 1.04, 0.64 |
| `backlog`: database reads per 1,000 keys | 249, 142, 135 | 79, 79, 80 |
| `backlog`: % on time | 42.6, 67.1, 76.5 | 62.8, 69.3, 89.8 |
| `all_failures`: % refused | 11.8, 7.7, 8.5 | 0.02, 0, 0 |
| `all_failures`: % on time | 61.7, 71.9, 82.8 | 75.9, 80.1, 90.5 |

The refusals are gone, but the targets of 99.9% and 99% within 10 ms are missed. Both commits used 18 to 23 cores. On a busy machine, `sale`, which has no backlog, was as late as `backlog`, so the cause is not the repair. postgres-late-reads.md has it.
