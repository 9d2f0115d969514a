# A store member that was cut off counted as healthy

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `status --check` exited with 0 while a follower received no entries, and `restart` of the other follower then stopped all commits.
- **Cause:** a node never leaves the state `SERVING`, and the check, the guard and the alert read only that.
- **Fix:** each member exports `raft_peer_disconnected` for a peer that has answered none of its heartbeats for eight failure timeouts. `status`, `restart`, `member replace` and `PrimaryGroupDegraded` use it.
- **Test:** `MembershipIT`, `ClusterStatusTest.warnsOfServingNodeThatMemberCannotReach` and `monitoring/alerts_test.yml`.
- **Cost:** none on the read or commit path. A cut shows after 2.4 s by default.
