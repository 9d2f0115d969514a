# Probes that name keys

Modelled in `model/keyed_probes.pml`; not built yet, and nothing is measured.

## Problem

After a commit in SQL, a session probes and raises its floor for every key. Each near-cache entry then fails the floor until the feed has caught up, although the commit wrote few of them.

## Design

The probe names the keys that the request will read, with each entry's history and `validThrough`. The origin answers from its outbox in memory which of them are unwritten, and the client extends those entries to the probe's position.

The model finds no violation in 1.0 million states if "unwritten" requires all of these. Each has a mutant.

- The entry is of the current history.
- The outbox is not truncated past the entry's `validThrough`.
- The outbox is loaded through the probe's position, which a large batch is not at first.
- No prefix invalidation in that range covers the key.

Raising the session's floor only for the named keys would save the other keys' wait. The model rejects that (`FLOOR_OF_NAMED_KEYS_ONLY`): a later read of another key misses the commit.
