# Open: Lettuce mixes two replies after a cut

- **Found by:** a tester of the connectors.
- **Symptom:** After a connection ended during a reply, the reactive `mget` emitted rows under other keys, and `DB.GET` returned nested or shifted elements.
- **Cause:** Lettuce resends the command on its next connection, and appends the reply to the output that it has partly filled.
- **Why it stays:** A crash or the network can cut any reply, and the resent command equals a new one. Redis fixes the shape of `MGET`'s reply. Lettuce's `replayFilter` did not help.
- **Mitigation:** The manual says which calls detect the surplus elements.
- **Test:** `test_lettuce_cut_replies.py` checks the advice for `mget`, and has expected failures for a reactive `mget` and a block of reads.
