# The history continued after two lost disks

- **Found by:** an independent test of the core. The second form was found while modelling the rule.
- **How it showed:** after writes were lost with two disks, no session failed, and caches served the lost values without a time limit.
- **Cause:** the surviving member forgot a peer's restart on any start entry, also an old one that it applied late. It could also be elected by one restarted member before the other had reported its restart.
- **Fix:** `PeerRestartTracker` counts a restart until the member has applied an index beyond the logs of that time. A start-up gate opens only once both peers have had their own starts recorded.
- **Test:** `PeerRestartTrackerTest`, `TwoLostDisksIT.runningMemberIsNotElectedBeforeItKnowsOfBothRestarts`, and `model/peer_restarts.pml` with a mutant for each form.
- **Cost:** one status call for each restart of a peer.
