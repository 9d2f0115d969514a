# A row that was deleted during a rebuild stayed in its listing

- **Found by:** a tester of listings.
- **Symptom:** After any invalidation of a source table, 10 to 17 of 200 deleted products stayed listed and counted, also with `PRIMARY`.
- **Cause:** Every step of the state `pruning` discarded the queued changes, including those of roots that pruning had already passed. Scanning visits only roots that exist. The seeded tests had fewer rows than one chunk, so they had one such step.
- **Fix:** Only the first step discards changes. The upgrade to format 6 recreates every listing, which removes the wrong entries.
- **Test:** `ListingDifferentialIT.answersAsSqlDoesAfterWritesInEveryStateOfRebuild`, with chunks of 1 to 3 rows.
- **Cost:** A rebuild applies the changes that arrive during pruning, which it used to skip. After the upgrade each listing is behind until it is built.
