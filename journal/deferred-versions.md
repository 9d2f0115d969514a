# The checker's versions, computed after the run

## Problem

The checker needs the version of each acknowledged write. It orders a row's writes by them, also against those of other load machines, and compares them with the versions that answers claim. A SQL writer used to call `find_write_version` before each commit. In the marketplace's sale that was 28% of the instructions that the primary spent on writes, and no user runs that query.

## Options

A version is an offset, plus the write's number, plus the count of its key's writes. The count is the expensive part: two index descents per key, and a plan with several joins to start per transaction.

Thousands of instructions under callgrind, in a backend of PostgreSQL 15. The last column is millions for one second of the sale: 5,000 single rows and 730 feeds of 27.

| Option | One row | 27 rows | One second | Why not, or why |
|---|---|---|---|---|
| The query in each transaction | 222 | 1,263 | 2,030 | |
| A leaner query, with the offset read once (prototype) | 135 | 1,059 | 1,450 | The descents remain. |
| One connection copies the outbox every second (prototype) | 21 | 173 | 230 | The cleanup deletes a row after 5 to 10 s. A saturated primary can delay the copy that long, and the runs that matter most would be invalid. |
| A trigger that copies what the cleanup deletes (not built) | | | | The product treats a foreign trigger on its tables as a reason to invalidate. |
| Each writer only reads its write numbers (not built) | | | | The count needs the writes of killed clients and of other machines. |
| **Each transaction copies its own outbox rows** | 61 | 176 | 430 | It commits with the writes, so it is never late or incomplete. |

The chosen design costs 200 million more than the periodic copy, about 3% of the former write budget. It has no timer and no further process.

The writer logs a random receipt id in place of the version. After the run each load machine asks the primary for the versions of its own receipts, and rewrites its logs. The checker's code and input are therefore unchanged. It no longer takes the count from the product, so a wrong count is now a violation.

## Gain

`marketplace.json --database postgres --set tls=true --scale 0.5 --cache-count 12 --client-count 12 --phases steady,sale` on a 32-vCPU AMD EPYC VM. ea6ee852 ran alternately with and without this change alone. In `sale`:

| | The query | The copy |
|---|---|---|
| Cores of the primary with its origin | 4.96, 4.72, 4.62 | 4.18, 4.24, 4.31 |
| Cores of all roles | 24.1, 21.7, 21.2 | 20.7, 21.0, 21.2 |
| Database reads per 1,000 keys | 69, 68, 68 | 68, 68, 68 |
| Reads on time, % | 97.02, 99.67, 99.71 | 98.90, 97.24, 99.87 |
| Steal time, % | 1.1, 0.7, 0.1 | 1.2, 7.5, 0.4 |

The primary needs about 0.5 cores less, and 0.3 in the quietest pair. The total and the share on time vary more than that between runs. This is the runner's gain, so both sides of a comparison must have it.

## Checks

- `ReceiptResolverIT` runs both methods in the same transactions of three concurrent writers, and gets equal receipts after the outbox has been emptied.
- A client whose observation raises no session floor had 2,758 violations of P3. A version without the summary's count had 38,031 of P1.
- A run with two load machines, a killed client and a lost zone had no violation, on a machine so overloaded that half of the writes were late.

## What went wrong, and limits

We assumed that every write has an outbox row. The first test repeated its commits, and the trigger skips an update that leaves a value column as it was. Values under 5 bytes can repeat in a real run, so such workloads keep the query.

So do workloads in which the formula's terms can change or the copy can lack a write: a fault of the primary, commits through the cache, a catalog, or a run long enough for a deleted row's summary to be collected. A changed offset or history, or a write without a copy, fails the run.

The copy takes about 70 bytes a row in the primary's buffers, an estimated 460 MB in a full run at scale 1. It writes no WAL.

The query after the run is not free. With 6.4 million synthetic rows, as at scale 1, it took 9 s for one of 25 load machines and 60 s for all receipts, on a busy machine.
