# A replaced machine or a copied cluster took part in Raft

- **Found by:** independent tests of the built-in store and of the operator's tools.
- **How it showed:** after the old machine of a replaced member had booted once, restarts hung, the real member discarded its intact directory, and one lost disk lost acknowledged writes. A file-level copy of a cluster, on other ports, won an election in the original and erased its writes.
- **Cause:** `RaftRequestHandler` accepted calls from any connection with a member's id and the node credential.
- **Fix:** each process has a random id, which its heartbeats and calls carry. A member accepts only the id that has answered its own heartbeat at the peer's published address. The fields are appended, so a rolling upgrade works.
- **Test:** `UnpublishedProcessIT`.
- **Cost:** 8 bytes per call. A starting member also needs its peers to reach it.
