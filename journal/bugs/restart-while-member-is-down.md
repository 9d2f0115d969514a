# A restart while another member was down stopped commits

- **Found by:** the design of the start-up gate, whose price it was.
- **How it showed:** with one member down, the store committed nothing after a restart of a second, until all three ran.
- **Cause:** each start asked both other members, because its disk could be old.
- **Fix:** a member that stops while it reaches one peer leaves the digest of its closed files with that peer. A start with equal files claims that record once, and needs no other member. If it is stopped again before it serves, it leaves a new record. A marker on the member's own disk would not do, because a copy of the disk has it too.
- **Not fixable in general:** a start after a crash. The member and the missing one may have committed a write that the third has not received. With an old disk, the two survivors then have the same state as in a run without that write (`GATE_ASKS_ONE_MEMBER` in `model/mutants.txt`). Members that announce in advance that they commit nothing with a missing peer could narrow this, but would then refuse a peer that returns from a partition while the third is cut off; that was not built.
- **Test:** `StopRecordIT`; the search `stop_records` and its four mutants.
- **Cost:** each start reads up to two more segments, and such a stop makes one more call.
