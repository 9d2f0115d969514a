# Reads after a commit in SQL

## Problem

After a commit in SQL, a session probes and raises its floor for every key. Each cached entry then fails the floor until the stream has caught up, although the commit wrote few of them. In a backlog that takes a heartbeat and a gap repair, so about 1% of the marketplace's reads waited for them.

## Options

| Option | Why not, or why |
|---|---|
| Raise the floor only for the keys that the probe names | The model rejects it (`FLOOR_OF_NAMED_KEYS_ONLY`): a later read of another key misses the commit. |
| The probe names keys with their entries' `validThrough`, and the origin says which are unwritten | The first design. It helps only entries in the near cache, and only reads that are known when the probe is sent. A token, `DB.SYNC` and a request's second read have no such probe. |
| The probe returns the hashes of all recent writes | That is a second feed: 25,000 hashes a second to each client. |
| **The origin returns each key's fence, with or without a probe** | The same fact as a lease: no write in `(fence, through]`. It lowers the floor for any source, so a cache node's entry serves too. |

The origin walks back through the slot's chain of outbox records, at most 64 of them, so writes pay for no index. Stopping early only raises the fence. `model/keyed_probes.pml` has a mutant for each condition: one history, no truncated or unloaded records in the range, and prefix invalidations.

The stream wait remains as the fallback. One session that all threads share can send every read to the primary, so the origin serves 50,000 fences a second and refuses the rest.

A client asks only if the floor is beyond its last hit from a cache node. A key whose fence is also beyond it goes straight to the primary: the node would grant a lease, and a replica would wait 2 ms and decline.

## Probes waited for each other

In the sale, 11% to 20% of the writes missed 100 ms, and nearly all of them were edits that observe their commit. The client, the relay and the origin each allowed one probe in flight, in front of one round at a time. Each stage waits for up to two of the next, so a round of 10 ms became a p99 of 170 to 280 ms. A batch now starts while others are pending, at an interval that grows with the square of their number. A linear interval failed `ProbeTest.probersDoNotFloodASlowPrimary`.

## Spring

A request that follows a write already probed once. A `POST` still probes before each read, because it can write through another service between two reads. Its probe now names the read's keys, so an unwritten key costs that round trip and nothing more.
