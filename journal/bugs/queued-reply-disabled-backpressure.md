# One reader's pipeline made a cache node run out of memory

- **Found by:** a tester of the core.
- **How it showed:** a connection with the read credential sent one forwarded read, pings and 800 signed reads of a 1 MiB value. The node exited with `OutOfMemoryError`.
- **Cause:** once another event loop had queued a call for the connection, its own loop queued every later reply behind it, to keep their order. Those replies reached no send buffer, so the decoder saw no backpressure and dispatched the whole pipeline.
- **Fix:** a call on the connection's own loop first runs the queued calls, and then runs at once. Every reply to a request, of any type, thus meets the socket's backpressure. Counting the bytes of more message types would not have helped, since the decoder does not read that count.
- **Other queued calls:** a forwarded hit has at most 32 KiB, and at most 4,096 are pending. A lease's waiters share one value, and so do the subscribers of a feed frame. Held reads already wait for a writable connection.
- **Test:** `PooledConnectionTest.passesCallOnItsLoopToSocketAtOnceAfterQueuedCalls`.
