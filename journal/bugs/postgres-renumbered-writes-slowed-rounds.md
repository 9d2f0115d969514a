# After a dump's restore, a long snapshot stopped all reads

- **Found by:** a tester at the limits.
- **How it showed:** a restored table had once lost a column. While one session held a snapshot through 400,000 transactions, rounds slowed until every read and commit failed.
- **Cause:** each write of such a table adds a row to `renumbered_write`. Every round scanned that table once, and again for each prefix, including the dead rows that the snapshot kept.
- **Fix:** a round visits only the ids that have ended since the last batch, through an index that starts with the id. For that to miss no row, no round skips its catalog check while such a row exists, and a new history deletes a dump's rows. A round that finds one appends a batch, so that the range moves on even if the writes changed no cached column.
- **Test:** `ColumnSwapIT.visitsNoEarlierRenumberedWriteBesideLongSnapshot` counts the blocks that a round reads.
- **Cost:** a round asks for the size of that table's file, where it used to scan the empty table.
