# Late writes reverted the rows of a table that had become a partition

- **Found by:** a review of the [fix for copies of a table](postgres-unlocked-write-was-folded.md), before its release.
- **How it showed:** an installed, partitioned table was attached to a new parent. A late write's trigger then reverted its rows, and the second of two writes with rising permits was `SUPERSEDED`.
- **Cause:** the trigger compared the installed name only with the written partition and its root, so it took the table for a copy. A copy's writes get no permit number and are not compared.
- **Fix:** `is_member_table` tests all ancestors. It runs only after the usual test has failed.
- **Test:** `AttachedTableIT`.
