# A member that answered at two addresses counted twice

- **Found by:** a reading of the code in an independent test of the core.
- **How it showed:** if the address of a stopped member reached another one, as after address reuse without TLS, a member with an empty disk passed its start-up checks on the reports of one peer. The two could then elect a leader without an acknowledged write.
- **Cause:** `PeerChannel` ignored the node id in the handshake.
- **Fix:** it drops a connection that another node answers, and logs that once.
- **Test:** `RecoveryIT.memberThatAnswersAtTwoAddressesDoesNotOpenStartupGate`.
- **Cost:** none.
