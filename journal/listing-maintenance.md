# Maintaining a listing over a join

Modelled in `model/listings.pml`; not built yet, and nothing is measured.

## Problem

A category page goes through a join table and filters on other tables' columns. A view's trigger derives its keys from one row, which cannot name the categories of an edited product.

## Options

| Option | Result in the model |
|---|---|
| The trigger runs the join | Unsound: one transaction links a product while another makes it live, and neither sees the other (`JOIN_IN_TRIGGER`). |
| Rounds update an index table, and invalidate the pages when it changes | Unsound once maintenance is deferred: caches extend the old page past the write (`INVALIDATION_FOLLOWS_INDEX`). |
| **Rounds update the index in the batch's own transaction, or else invalidate the whole view and mark it as behind** | No violation in 5.4 million states. |
| Run the join at each miss | Not modelled. It needs a version for a value that no stored row describes. |

## What the model requires

- The index, the page versions and the mark commit with the batch, and a miss reads them with the last batch in one statement.
- No page is read from an index that is behind (`LAGGING_INDEX_SERVED`). Nothing can then be cached, so one invalidation at the start suffices, and none is needed at the end.
- The backlog also takes the writes of later batches (`CATCH_UP_OMITS_LATER_WRITES`). So maintenance must outrun the writers, or the view stays unserved.
- A round compares each page's content. An inserted product shifts all later pages (`SHIFTED_PAGE_KEPT`).
- A page's version rises only with its invalidation (`PAGES_SHARE_VERSION`).
- A round is skipped only if no row has fallen due (`SKIPPED_ROUND_MISSES_DUE_ROW`).

The model has one category, and no count, failover or migration.
