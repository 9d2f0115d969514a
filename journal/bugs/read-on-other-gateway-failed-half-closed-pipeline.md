# A read on another gateway failed a half-closed pipeline

- **Found by:** an independent test of the refusal of delayed commits.
- **Symptom:** A half-closed pipeline wrote one key 500 times while a caller of another gateway read it. 499 commits got `UNAVAILABLE`.
- **Cause:** Every key floor of another gateway counted as a later write, although reads publish floors too.
- **Fix:** An appended field of `FloorUpdate` marks the floors of commits.
- **Test:** `GatewaySimulationIT.reportsCommitsButNotReadsAsWritesOfPeer`.
- **Cost:** One byte per key floor.
