# A list view missed the session's own write

- **Found by:** the independent check, after which the promise and the checker had been narrowed.
- **How it showed:** after another writer had inserted or moved a row, a session edited it, and then read a list that omitted the row or showed its earlier state.
- **Cause:** a receipt covered only the view keys that the commit itself changed.
- **Fix:** it covers every view of each written table: by key if the view has the row's key, and otherwise by a floor for the view's prefix, which travels in tokens and between gateways like a key's. Listing the row's present keys would miss the list that it has left, and a floor for all keys would defeat the near cache for tables too. The checker again requires P3 in every key that shows the row.
- **Test:** `IndirectWriteIT.readsOwnEditInViewsWhoseColumnsItLeftUnchanged`, and the checker's `test_page_misses_own_update_of_inserted_row`.
- **Cost:** after a commit to a table that a view lists or embeds, the session's next reads of that view wait for a cache node's stream instead of using the near cache. All callers of the gateways are one session, so under constant such commits they rarely get a near hit for that view.
- **Regression:** at first those reads did not wait, and [81% went to the database](../correctness-costs.md), because only a floor for all keys asked the cache node to wait. The same test now covers that.
