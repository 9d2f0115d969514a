# A TLS gateway did not recover while its callers reconnected

- **Found by:** an independent test of the gateway.
- **Symptom:** After a pause of 3 s, about 740 of 2,500 callers with a timeout of 100 ms stayed in the kernel's backlog for all 40 s of the run.
- **Cause:** The listener was set to accept 128 connections per poll, but Netty's epoll transport stops after one while `respectMaybeMoreData` is set. `HandshakeQueue` thus had nothing to reorder, and each handshake was for a caller that had timed out. All nodes use this listener.
- **Fix:** The option is off. All callers were then connected 6 s after the pause. A separate thread for accepting was not needed.
- **Test:** `ChannelOpenerTest.acceptsWholeBacklogBeforeRunningAnyTask`.
- **Cost:** None.
