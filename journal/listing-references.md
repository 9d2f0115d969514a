# Null references beside a listing

## Problem

An expansion accepts a `null` once the referrer and the absent row are each proven through the other's write. That assumed that one transaction's keys share a position. Since steps run outside the rounds, a page changes at a later position than its rows. A reading of both mechanisms found this, and `tests/test_listing_references.py` confirmed it: in one run of 100 deletes and inserts, 3 of 40 distinct pages had a `null` card, and one reference to a new row of a listing was `null`. Another run had none, so the unit tests script the order.

## Options

| Option | Why not, or why |
|---|---|
| The origin delays an absent answer until the listings reflect it | Every miss of an absent key would go to the primary and wait for a step. Writers' own signed deletes would bypass it. |
| Probe for every `null` | An optional reference is how a view has an outer join. Each hit would cost a probe, and fail during a failover. |
| **Probe only if no earlier probe has followed the write** | Each sample stores the position that was known when it was sent. Two flags in the template exempt views that involve no listing. |

## Result

Single runs on a loaded machine, through a gateway. 600 deletes and inserts gave no `null` and no error. A page with five permanent `null`s had a median of 0.12 ms, so it needs no probe, and 32 ms while its listing was behind.

## A target that is redefined

The flag of a reference to a listing is computed when the referrer is read. After its target was redefined as a listing, a cached referrer lacked the flag, and one version had two values. The test showed that first. It does not show a wrong `null`, which a reading had predicted and which we could not construct: the listing is built after every write that such a referrer reflects. But the proof, and deltas, rely on one value per version.

| Option | Verdict |
|---|---|
| Flag every reference | Each miss of a view with an optional reference would cost a probe. |
| Refuse the redefinition | Adding a join to a referenced view is an ordinary change. |
| **`install` invalidates each view whose flags change, in the same transaction** | Chosen. It costs one flush of the referrer, beside that of the target. |

## A row that is deleted again during the read

After one probe, a pair of referrer and target was exempt for the rest of the read. So a row that returned and was deleted again after that probe was `null`. The earlier test missed this because no id returned. A writer that alternates one row between two ids showed it, in single runs of 10 s on a loaded machine:

| Writes a second | `null` in the listing, before | After | `null` in a view that refers to a listing, before | After |
|---|---|---|---|---|
| 5 | 0 of 2,418 | | 0 of 2,459 | |
| 18 | 6 of 2,160 | 0 of 1,873 | 3 of 2,199 | 2 of 1,801 |
| 63 | 18 of 1,674 | 0 of 1,653 | 21 of 1,408 | 21 of 1,696 |
| 100 to 130 | 10 of 996 | 0 of 793 | 8 of 1,165 | 4 of 822 |

A listing now probes again if the absent row's `validFrom` has risen. That alone would fail every `PRIMARY` read of a page with a permanent `null`, because PostgreSQL reported the head as `validFrom`, and an absent row has no version. So the primary's origin lowers it to the key's fence, from its outbox in memory. With six permanent `null`s and 200 unrelated writes a second, none of 2,020 cached and 273 `PRIMARY` reads failed.

## A reference to a listing whose row comes and goes

That left the other direction, and we first meant to keep it as a known issue. But an unproven answer must be an error.

| Option | Verdict |
|---|---|
| Accept the `null` after three probes | It is rarer, and still not proven. |
| Probe again while the referrer's version rises | Sound for a referrer that is no listing, and kept as the fallback. A page that is edited faster than a probe returns fails. Two listings prove nothing in this way, since each skips states. |
| Evaluate both joins in one snapshot on the primary | Covers everything, but needs a new request, and a join for each read of a permanent `null`. Not built. |
| Invalidate a referring listing's page whenever one of its roots changes | Every change of stock would invalidate pages. |
| **A step records a write of a changed root's key if it has no entry** | Chosen. An absent answer then proves an uninterrupted absence, so any earlier answer of the referrer that overlaps it will do. After the probe only the target is read again. |

Steps record these writes only for a listing that a view references. The key of a skipped state is known only if it is the root's primary key, so with another key a `null` between two listings is an error. `install` first refused such references, which broke an existing test of enum and `citext` keys that has no `null` at all.

Single runs of 6 s through a gateway, on a loaded machine. A row that alternates between two ids 18 and 100 times a second gave no `null` and no error in 2,458 reads. With a permanent `null` and an edited referrer, these reads failed:

| Referrer and target | 10 edits/s | 100 edits/s |
|---|---|---|
| A view, and a listing by its primary key | 0 of 1,419 | 0 of 809 |
| Two listings | 0 of 1,199 | 0 of 1,099 |
| A view, and a listing by another key (the fallback) | 0 of 1,374 | 16 of 81 |

A listing that is behind answers from a join, which shows one moment. A referring view spans that moment, but a referring listing cannot, so its `null` fails until the target has caught up.
