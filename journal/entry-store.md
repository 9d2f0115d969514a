# Entry store

## Problem

A cache node has a hard memory limit that covers everything, as little as 15 MB with two thirds of
it live. Values run from a few bytes to 1 MiB, every edit replaces one, and a read is late after
10 ms. In our spike, heap maps cost 124 to 188 bytes per entry and put the data in front of the
garbage collector; memcached cost 160 bytes with 1 KiB values.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Size classes, as in memcached | About 11% of each value is padding, and 15 MB cannot give every class a page that holds 1 MiB. |
| Free lists with coalescing | Room for a large value needs the eviction of arbitrary neighbors, or compaction anyway. |
| Log of fixed segments | A segment must hold 1 MiB, so a small node has a dozen of them and each eviction drops 8% of it. |
| Two circular logs of exact-size records | Chosen. No padding and no fragmentation, and the logs are S3-FIFO's two queues, so eviction needs no per-entry links. |

The cost is copying: space freed by an overwrite is reclaimed by moving the live records in front of
it. That is `live / (1 - live)` bytes per byte written, so above 90% live the tail evicts instead.

The index is one hash table per slot, stored as a record in the main log. A single table would need
either a guess at the entry count or a pause to resize, and copying or dropping one slot would scan
the whole node.

## What the tests showed

- With the flash sale's mix of sizes and constant eviction, all memory other than keys and values is
  under 70 bytes per entry (`EntryStoreTest`). Fences take another 1/64 of the node's memory.
- Wrong guess: freeing a slot's table as soon as it was empty. With few entries per slot, each
  scanned key then allocated a table in the main log, which turned the log and evicted keys that
  were being read. Empty tables are now freed when the tail reaches them.
