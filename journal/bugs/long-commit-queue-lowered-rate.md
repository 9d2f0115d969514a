# The commit rate fell when thousands of commits waited

- **Found by:** a tester of limits.
- **Symptom:** With 8,000 writers of a table that has a trigger, the origin committed between a third and an eighth of what it did with 200.
- **Cause:** To find the pipeline of each commit that started, the event loop put the keys of all queued commits into a set.
- **Fix:** `DependencyIndex` lists the queued commits by key and request id, so a start visits only those that share one. On a busy machine, 8,000 writers then got 58% to 82% of the rate of 200. The search for overdue commits still visits the whole queue once per turn of the event loop.
- **Test:** `DependencyIndexTest.visitsOnlyEarlierCommitsOfSameDependency`; `CommitQueueIT` for the order. No test measures the rate.
- **Cost:** Two hash map operations per key of each commit.
