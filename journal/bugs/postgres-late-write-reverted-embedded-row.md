# A late write reverted rows that only a view cached

- **Found by:** a tester of the write path.
- **How it showed:** SQL edited a variant that a page embeds. A write to the product then arrived with an earlier permit and was acknowledged. Its trigger overwrote the variant's price, or its cascade deleted the variant.
- **Cause:** only the keys of installed tables had edit numbers.
- **Fix:** the trigger records [edit keys](../postgres-edit-keys.md) for the rows and columns that only views and listings cache, and a commit compares them with its permit.
- **Tests:** `ViewPermitIT`, and `model/edit_keys.pml`.
- **Cost:** one more outbox row for each such write, about 10 to 30 µs.
