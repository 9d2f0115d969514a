# Reads alone exhausted the leader's heap

- **Found by:** an independent test at full size.
- **Symptom:** With a heap of 256 MiB, the leader exited after about 180,000 barriers.
- **Cause:** Ratis indexes each entry in about 290 bytes, and only the size of the data decided when the log was purged. One segment of 16 MiB also holds that many barriers, and cannot be purged in part.
- **Fix:** A snapshot is due at one entry per 16 KiB of heap at the latest, and a segment takes at most a 256th of the heap.
- **Test:** `ResourceLimitIT.entryCountAloneCompactsLog`.
- **Cost:** More snapshots of a large table with small entries: with the default heap, one per 190,000 to 260,000 entries. See [the measurement of all fixes together](../correctness-costs.md).
