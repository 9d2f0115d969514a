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
