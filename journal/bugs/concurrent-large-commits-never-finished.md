# Concurrent large commits were disconnected in a loop

- **Found by:** a tester of the core.
- **How it showed:** 32 clients each sent a transaction of 15 MiB. At least 30 had an unknown outcome after 20 s, and the origin closed over 1,300 connections.
- **Cause:** incomplete frames filled the buffer limit, which closed the largest: the one nearest to completion. Its client resent it at once.
- **Fix:** once clients' incomplete large frames take half of the limit, `FrameThrottle` reads only the largest, and TCP holds back the others. That frame is closed if it arrives at under 128 KiB/s for 2 s while others wait. The buffer limit still applies, and closes it last.
- **Test:** `FrameThrottleTest`.
- **Cost:** above half of the limit, a slow sender delays the other frames of over 256 KiB. A client that waits for over 4 s can lose its connection to `TCP_USER_TIMEOUT`, and then resends.
- **Rejected:** reserving a frame's stated length, with which a few slow senders would block all large frames while holding no memory.
