# Maintaining a listing over a join

## Problem

A category page goes through a join table and filters on other tables' columns. A view's trigger derives its keys from one row, which cannot name the categories of an edited product.

## Options

| Option | Result |
|---|---|
| The trigger runs the join | Unsound: one transaction links a product while another makes it live, and neither sees the other (`JOIN_IN_TRIGGER`). |
| Update an entry table later, and invalidate the pages when it changes | Unsound by itself: caches extend the old page past the write, and a probe accepts it (`PROBE_IGNORES_LISTING`). |
| Rounds update the entries in the batch's own transaction (fe91e712) | Sound, but every commit, permit, primary read and invalidation waited for it, and all listings shared one core. At 2,500 to 2,900 edits a second, rounds took 150 to 570 ms. |
| Leave a transaction with unapplied changes out of the batch | Not built. A later write to the same row could get an earlier position. |
| Workers apply most changes, and the round the rest | Not built. The rest is what arrives during a step, so it grows with the rate and is serial again. |
| **Steps are ordinary writers, and only probes and commits to the listing's tables wait for them** | No violation in `model/listing_probes.pml`. |
| A floor of its own for each listing | Not built. No probe would wait, but sessions, tokens and gateways would have to carry "this listing's floor is not known yet". |

The first model had no failover, and found that a catch-up needs no invalidation at its end. That was wrong: an answer counts as valid back to its key's last invalidation, so a failover would keep a page with lost writes (`CATCH_UP_ENDS_SILENTLY`). The second model first had positions and versions as numbers, and its search did not finish. With two flags per answer instead, it allows any number of rounds.

## Choices in the implementation

- **A queue beside the outbox.** Changes in the outbox would travel to every cache node as invalidations of keys that do not exist, and a backlog must outlive its truncation.
- **Changes lead to roots.** Entries could instead be indexed by each table's join columns. That handles a view whose own table is `category`, but needs an index per table, and cannot split the change of a seller with 100,000 products into steps.
- **Shares are lists, not roots.** Each list then changes in one transaction and one snapshot, and helpers never write the same row. In exchange, every share repeats the join up to the key's table. A listing with one list gains nothing.
- **The step's own transaction deletes the changes, and commits after its helpers.** Shares need no cursor, so their number can differ from step to step.
- **A receipt has a second position.** One later position would have made every commit to a listing's table inexact, and so cost its fill and its numbered delete.
- **No user's type in the entries.** A sort column of an enum type would make `DROP TYPE` fail in the user's migration.
- **A limit on rows, and a timeout only as a backstop.** With a timeout alone, an overloaded server would invalidate its listings and so get more load.

## Where a step's time goes

One million products, 2,000 categories of up to 200,000, and 20 pages of 24. Each edit gives a random product a random price, and about 36% of the products are on some page. This is one run of 40 steps of 200 edits on one connection of a busy machine, from `pg_stat_statements`.

| Part | µs per edit | µs per item of a build |
|---|---|---|
| Find the roots | 11 | 1 |
| Join them | 38 | 16 |
| Compare with the stored entries | 38 | 8 |
| Replace entries | 29 | 15 |
| Scan the changed lists, and record their pages | 332 | 1 |

A step also has a fixed cost of about 2.5 ms. For comparison, the writer's batched `UPDATE` costs 42 µs a row, and `CREATE TABLE AS` of the join 2 µs.

The scan takes 2.1 µs per item, and 0.28 µs directly after a `VACUUM`: random edits leave almost no page of the entry table all-visible, so each index entry costs a random heap fetch. An earlier variant scanned each list before and after; storing the pages' digests and the last shown item halved that. These would avoid it:

| Way | Result |
|---|---|
| Invalidate every page of a changed list | Not built: 20 outbox rows cost about as much as the scan, and cause three times the misses. |
| Store one item per page with its rank, and shift the ranks | Not built: about 25 µs a list, but a fifth more invalidations once the ranks drift. |
| Store the shown items' digests | Not built: up to 8 KB of WAL a list. |
| **Store a 4-byte hash of each shown item, and seek each new item's predecessor** | 140, 165 and 132 µs an edit against 311, 343 and 324, in three alternations, with a tenth more WAL. Indexes decide the invalidations, so a repeated hash only costs a scan. So does a NULL in a new item's sort columns. |

Before that last change, these were runs of `scripts/bench-postgres listings` on 10 shared vCPUs; [the manual](../docs/benchmarks.md#listings) has the current figures.

| | In rounds | In steps |
|---|---|---|
| A build of a million items | 52 s | 21 to 24 s |
| Current while writers make about 5,000 and 7,400 edits a second | 54% and 28%, on 6 vCPUs | 100% and 100% |

| With steps, on 10 vCPUs | Scanning each list | Shifting its window |
|---|---|---|
| Writers' highest rate, as a share of the reference's; nine alternations | 72% (67-86) | 95% (70-105); on a busier host 87% (69-102) |
| p99 of `DB.SYNC` at 2,500 edits a second; three runs | 113 ms (69-238) | 50 ms (40-63) |
| The same at the writers' highest rate | 681 ms (460-858) | 205 ms (186-232), at 7,400 to 8,800 a second |

The columns are separate runs on a noisy host. In rounds, the writers had 79-95%, but the listing was then behind most of the time and did little.

**What stands in the way** is that a probe waits for up to two steps, whose length grows as the rate nears their capacity. A step now has no dominant part: the join, the comparison, the new entries and the pages' records each take 25 to 50 µs an edit. So the delay can go only with a floor of its own for each listing.

The reference for reads per CPU second has a poor plan for small categories, also when each is planned by itself. The count of the largest category alone would limit it to about 13 reads per CPU second.

`listing_sale.json` checks every page, but keeps each product on one page, so that the checker can tell when it is missing. Shifts between pages and changing counts are checked only by `ListingDifferentialIT` and `ListingWindowIT`. A listing page there has about 100 keys, and was late about four to six times as often as a product page. At half the scale, 99.93% were on time in both phases, in one run.

## The edit that took 4.2 s to show

The benchmark showed this for a plain view, beside a listing's load. We blamed the rounds, but none in those seconds took 200 ms, and 5,000 products at 200 edits a second showed it too. The counters had 28 fence reads in 4.2 s, one per reuse interval. After `DB.SYNC` a read asks the primary for the key's fence. The client served its near entry although the fence showed a later write, since the entry met the session's floor, and stored it again. That renewed it until the staleness floor passed it. The fix is one comparison in `ReadOperation`.

## A listing that is behind

At first its reads waited and failed. Then any `GRANT` or new column came to invalidate a table, which made a rebuild a routine event.

| Change | Result |
|---|---|
| A rebuild compares entries instead of deleting them all | 30 s instead of 48 s for a million items, and almost no WAL. |
| A miss runs the join | A page of the largest category takes under 1 ms in plain SQL, and its count 440 ms. On one connection, every page waited behind such counts. |
| Four connections, and one running join per key | Eight readers had 99.7% and 96.5% of their reads served in two rebuilds. The capacity is still that of the joins, so this does not serve a sale. |

The join's value has no invalidation, so the read writes its own key. Our first draft wrote it only after the join. A writer could then commit, probe, get the old position because nothing was in the outbox, and be answered by a slow read that was already running. The differential test cannot catch that, because it never probes during a read; `ListingStepIT` does.
