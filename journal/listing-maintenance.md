# Maintaining a listing over a join

## Problem

A category page goes through a join table and filters on other tables' columns. A view's trigger derives its keys from one row, which cannot name the categories of an edited product.

## Options

| Option | Result in `model/listings.pml` |
|---|---|
| The trigger runs the join | Unsound: one transaction links a product while another makes it live, and neither sees the other (`JOIN_IN_TRIGGER`). |
| Rounds update an entry table, and invalidate the pages when it changes | Unsound once maintenance is deferred: caches extend the old page past the write (`INVALIDATION_FOLLOWS_INDEX`). |
| **Rounds update the entries in the batch's own transaction, or else invalidate the whole view and mark it as behind** | No violation. |
| Run the join at each miss | Not modelled. Nothing would invalidate the value. It is now the fallback below. |

The first model had no failover, and found that a catch-up needs no invalidation at its end. That was wrong: an answer counts as valid back to its key's last invalidation, so a failover would keep a page with lost writes (`CATCH_UP_ENDS_SILENTLY`).

## Choices in the implementation

- **A queue beside the outbox.** Changes in the outbox would travel to every cache node as invalidations of keys that do not exist, and a backlog must outlive its truncation.
- **A later snapshot than the batch's.** The join need not see exactly the batch, only one snapshot that includes it. So the round's other steps did not change.
- **The round's own transaction id joins its snapshot.** A page's invalidation is then an ordinary outbox row, and versions, forks and cleanup needed no new case.
- **Changes lead to roots.** Entries could instead be indexed by each table's join columns. That handles a view whose own table is `category`, but needs an index per table, and cannot split the change of a seller with 100,000 products into steps.
- **No user's type in the entries.** A sort column of an enum type would make `DROP TYPE` fail in the user's migration.
- **A limit on rows, and a timeout only as a backstop.** With a timeout alone, an overloaded server would invalidate its listings and so get more load.

## The cost of a round

One million products, 2,000 categories of up to 200,000, and 20 pages of 24. Each edit gives a random product a random price, and about 36% of the products are on some page. These are single runs of `append_batch` on a shared machine.

| Variant | 1 edit | 200 edits | 2,000 edits |
|---|---|---|---|
| Scan each changed list before and after (a busy machine, with a base cost of 6 ms) | 10 ms | 107 ms | 735 ms |
| **Store the pages' digests and the last shown item** (base cost 0.5 ms) | 2.3 ms | 50 ms | 460 ms |
| Edits that change no entry | 2.2 ms | 12 ms | 88 ms |

The two scans were 85% of the first variant. We expected them to read only the index, but random edits leave almost no page of the table all-visible. Invalidating all pages of a changed list instead is no way out: by our estimate, 20 outbox rows cost as much as the scan.

Rounds are serial, so one listing keeps up with about 4,000 such edits a second, and several listings share that. One run of `scripts/bench-postgres listings --seconds 8` at commit 7bd50a61, on 6 vCPUs, agrees:

| Edits a second | Share of the time in which the listing was current |
|---|---|
| 2,500 | 100% |
| 5,000 | 54% |
| 7,300 | 28% |

In that run the first build took 61 s, and a rebuild after a `GRANT` 37 s. A miss took 4.0 ms, and the writers had 80% of their reference rate.

## A listing that is behind

At first its reads waited and failed. Then any `GRANT` or new column came to invalidate a table, which made a rebuild a routine event.

| Change | Result |
|---|---|
| A rebuild compares entries instead of deleting them all | 30 s instead of 48 s for a million items, and almost no WAL. Half of the rest is the join, root by root; `CREATE TABLE AS` needs 2 to 3 s. |
| A miss runs the join | A page of the largest category takes under 1 ms in plain SQL, and its count 440 ms. So this serves a quiet shop, and not a sale. |

The join's value has no invalidation, so the read writes its own key. Our first draft wrote it only after the join. A writer could then commit, probe, get the old position because nothing was in the outbox, and be answered by a slow read that was already running.

Not tried: several connections for a rebuild or a round, split by the hash of the root or the key.
