# The commit rate fell when thousands of commits waited

- **Found by:** a tester of limits.
- **Symptom:** With 8,000 writers of a table that has a trigger, the origin committed between a third and an eighth of what it did with 200.
- **Cause:** To find the pipeline of each commit that started, the event loop put the keys of all queued commits into a set.
- **Fix:** `DependencyIndex` lists the queued commits by key and request id, so a start visits only those that share one. On a busy machine, 8,000 writers then got 58% to 82% of the rate of 200. Each turn of the event loop still searched the whole queue for overdue commits, and for commits that can share a transaction. The first search now ends at the first young commit, and a count replaces the second. Side by side on a busy machine, that raised the share from 56% to 95%.
- **Test:** `DependencyIndexTest.visitsOnlyEarlierCommitsOfSameDependency`; `CommitQueueIT` for the order. No test measures the rate.
- **Cost:** Two hash map operations per key of each commit.
