# One-byte HTTP chunks stalled a gateway's reads

- **Found by:** a load test of the gateway's buffer limit.
- **Symptom:** While thousands of connections sent bodies in one-byte chunks, other callers' reads took seconds or timed out.
- **Cause:** Netty decoded each socket read at once, up to 10,000 chunks, before the connection could yield. One event loop iteration did that for every connection.
- **Fix:** `HttpConnection` runs the decoder one object at a time, so decoding counts towards the limits of `YieldQueue`. In one run each with 4,500 such connections for 15 s on a loaded machine, the slowest RESP miss fell from 2.5 s to 0.25 s, and the slowest `GET` on a new connection from 3.7 s to 0.43 s.
- **Test:** `ResourceLimitTest.leavesHttpChunksUndecodedWhileConnectionYields`.
- **Cost:** One more handler in each HTTP connection's pipeline.
