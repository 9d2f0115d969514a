# Checking every read cheaply, also on many machines

The flash sale has about 100 million reads and 5 million writes. The generators share their processors with the cluster, clients are killed without warning, and on many machines no checker has the other machines' receipts. The options below were weighed on paper; only the chosen ones were built.

| Problem | Rejected | Chosen |
|---|---|---|
| Value bytes | Log a hash and compare it with the writer's: needs every writer's log. | Values follow from row id, tag and length. The reader compares all bytes and logs the tag. |
| Logs that survive SIGKILL | A system call per record costs more than the read. A mapped disk file can block on the file system's journal, which Raft's fsync keeps busy. | A ring in shared memory that the runner drains. |
| Writes of killed clients and of other machines | Log each write before sending it, and exchange the logs: hundreds of megabytes per machine. | Deterministic schedules, which any checker reproduces. |
| Which outbox record belongs to a write without a receipt | Trust the version that the answer claims: old bytes with a new version would pass. | Counting. When n records of a row have been audited and only n writes scheduled, they are the same writes. A claimed version must name a free record of its write's group. |
| Session order in bounded memory | An entry per session and key grows with the reads. | Entries expire 5 s after their commit, when P2 takes over. |
| A request that never returns | Rely on the client library's timeout, which is under test. | The generator logs the timeout itself, and still checks a later answer. |

Counting is exact for rows whose writes are further apart than the clock error. On hot rows, and after a write that never committed, a group has many writes; a false version is then caught only if it collides with a receipt or with another read.

## Does it catch anything?

`CheckerTest` has constructed histories that break each promise. The peer systems are a second test, with real processes: behind a lagging replica all three fail P2 and P3, and none gets a P1.

## Found along the way

- Reordering the keys of `streams` changed the requests, because seeds followed the file's order. Streams are now sorted by name.
- On real machines, one `kill` of the primary killed two members. Each machine looked for the leader 300 ms ahead, and one got its answer only after the 100 ms failover. The loopback rehearsal had not shown it. Machines now connect in advance, ask 1.5 s ahead, and act no sooner than 1.2 s after their answer.
- A machine's summary was 382 KB, mostly separately compressed histograms and the audit timeline. Histograms are now compressed together, and only one machine reports the timeline.

## Speed

Measured on synthetic logs of a correct system under the flash sale at scale 1: 106.7 million answers, 5.2 million writes, 2.8 GB of logs.

The first version found a value's write by binary search, which was 67% of the profile: the hottest row has about 150,000 writes, and each step missed the CPU cache. With a hash table per hot row and commit times in a primitive array, the check takes 48 s and 523 CPU seconds on 16 cores, in a 4 GB heap. No run of the first version finished on the busy machine, so the gain is not known.

That misses the aim of a few seconds. What remains is spread over dependent cache misses (row, hash slot, write, successor) and the sorting of write objects, which is a quarter of the samples. The next design would keep writes in primitive columns and partition the reads by row before judging them.

## False losses after a restart of the whole group

The first run of `overload.json` on 96 machines after each group start began a new history reported 88 stale answers and 44 lost writes. Every listed one was a "not found" after the restart. A delete from another machine has no receipt here, and its placeholder was put in the first history, before every later write. With exact positions the checker now ignores histories, which also lets it excuse no loss at a restart. `CheckerTest.ordersAnotherMachinesDeleteAfterAGroupRestart` failed in the same way before the change.
