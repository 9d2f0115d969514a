# The parts of views filled a gateway's heap

- **Found by:** a tester of limits.
- **Symptom:** About 55 callers pipelined `MGET`s of 1,000 views with 100 references each, and read no reply. Another caller's reads then failed for up to 45 s, and once the gateway ran out of heap. 30 such callers held 900 MB for 60 MB of values.
- **Cause:** A view kept about 290 bytes for each part until its reply, and `buffer_memory` counted only values. Neither did it count the parts of views that waited for reads.
- **Fix:** `KeyRead` discards the parts once they have met their session floors with every earlier reply written. Staleness is still checked at the reply, on the expanded answer, which has the oldest part's `validThrough`. Other complete views keep `PackedParts`, and all parts count towards `buffer_memory`. `ExpansionQueue` delays a connection's further views while its incomplete ones exceed 2 MiB, unless they [wait for slow parts](slow-part-serialized-views.md). HTTP and the host gateway read through the same `ReadCommand`.
- **Rejected:** Counting the parts' objects in the connection's limit for answers. That limit discards answers, so 128 pipelined views of 100 uncached parts fell from 2,800 to 1,550 a second.
- **Test:** `ViewMemoryTest`.
- **Cost:** None beyond the noise of a shared machine. In the gateway's CPU time, a `GET` of 5 near-cache parts took 26 to 28 µs against 31 to 36 before, one of 100 took 43 to 51 against 45 to 53, and one of 100 without a near cache took 410 to 560 against 420 to 550.
