# Bytes between zones, and deltas

## Problem

On `marketplace.json`, `cross_zone_byte_share` was 0.19 to 0.22 on PostgreSQL, against a target of 0.15. An edit changes 64 of about 1,150 bytes.

Unless stated, the figures are single runs at scale 0.06 with 6 cache nodes, 6 clients and 3 standbys, after 55 s of the sale's writes. A temporary counter in the transport divided the bytes by message type.

## The floor

As a share of the value bytes that reads return. None of it depends on the scale.

| Bytes that must cross | Share |
|---|---|
| The runner's writers send whole rows, and two thirds are not in the primary's zone | 0.045 |
| A zone fetches a row that it has not read yet or had no memory for: a fifth of the remote reads | 0.05 to 0.07 |
| Invalidations, fences and deltas of the hot set, once per zone | 0.01 |
| **PostgreSQL** | **0.11 to 0.13** |
| The built-in store's writers also send each value to its owner | + 0.048 |

The second row falls only with more memory or more database reads. After the owned rows, a zone has room for under half of the others. Reading those misses from the zone's standby would reach 0.10 within twice the database reads, but a miss costs a standby about 0.5 ms of CPU, and CPU decides the on-time share. So 0.10 was not pursued.

## Options

| | fe91e712 | Deltas of every row | **Deltas of popular rows** |
|---|---|---|---|
| Writers | 0.048 | 0.047 | 0.048 |
| Hits and fills between clients and other zones' nodes | 0.076 | 0.063 | 0.065 |
| Feed | 0.055 | 0.034 | 0.027 |
| Deltas between copies | | 0.014 | 0.005 |
| Outbox, heartbeats and the rest | 0.012 | 0.012 | 0.012 |
| Total | 0.191 | 0.170 | 0.157 |
| Database reads per 1,000 keys | 67 | 73 | 64 |

The last column also writes a range's slots in one byte each, which is 0.006 of its gain in the feed. About 0.012 of its total is fixed traffic, which shrinks with the scale.

**In the feed,** a node sends a delta from the version that it pushed last. A client's feed fell from 0.73 to 0.35 MB/s. The share of local keys stayed at 76.8%, although a client without the base now gets no value.

**Between copies,** the first design sent the delta of every row, and each copy told the owner which written rows had had readers. The wrong guess was that writes cause most misses in a zone. Most are first reads, and memory was already full: the deltas kept unread rows alive, and evictions rose from none to 1,000 a second. Now a delta needs two reads of the old value at the sender and one at the receiver, and the reports are gone.

By itself, with near caches of 0.6% of the table as with 100 clients:

| Deltas between copies | Reads answered by another zone, a second | Their bytes and the deltas' |
|---|---|---|
| Off | 1,668 | 0.080 |
| On | 1,402 | 0.071 |

At scale 0.5 the sale then had 0.143 on a quiet host: writers 0.047, clients' reads and fills 0.075, feed and deltas 0.014. With 61 and 707 s of stolen processor time it had 0.150 and 0.173, because reads leave stalled nodes. With Zipf 0.8 at scale 0.06, the clients' reads and fills alone are 0.155.

| Not built | Why |
|---|---|
| A feed that each zone collects from its own copies | It saves about 0.02. A large edit would reach near caches only after a miss in each zone. |
| Deltas from a standby to its refresher | They stay within a zone. |
| The store's writer sends its value only to its zone's copy, which forwards a delta | That copy has under half of the rows, so it saves 0.02 and still misses the target. |

## Encoding

A common prefix and suffix would do for this workload, but a real edit changes a price near the start and a time near the end. `ValueEdits` therefore probes for further runs. Deflate with the old value as its dictionary was not tried.

The base is named by its version, so the proof needs no hash. A checksum of the result guards against a version that repeats by mistake.

## A second reading

It found no defect.

| Attempt | Why it fails |
|---|---|
| A client sends a delta, which has no signature | `Deltas` needs the permission `NODE`. |
| An outdated base answers a read, or reaches a peer or the feed | Only `findBase` returns it. Compaction and a rewind keep its kind. |
| A late delta replaces a newer value | Its result is an ordinary fill, which the fence rejects. |
| A base from a lost history has the same version | A new history gets a new `DeltaSender`, and a rewind removes each base beyond the fork. |
| The feed pairs a delta with the proof of a later version | `encodeAnswer` compares version and checksum. |

Deltas have no model. The restored answer equals the sender's or is dropped, so `leases.pml` and `near_cache.pml` cover it as a fill and a pushed value.
