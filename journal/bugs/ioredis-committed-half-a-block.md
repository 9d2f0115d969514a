# ioredis committed half of a `MULTI` block after a reset

- **Found by:** an independent test of the clients.
- **Symptom:** With `multi({pipeline: false})`, a reset between two writes left only the second committed.
- **Cause:** ioredis sends the remaining writes without `MULTI`, and unlike Lettuce also drops the `EXEC`.
- **Fix (partial):** If a gateway sees an ioredis connection end within a block, those that open in the next 5 s get `INDETERMINATE` for their leading commits, until a read, a `MULTI`, or 200 ms after the first refusal.
- **What cannot be told apart:** At another or a restarted gateway, and after those 200 ms, a remaining write has the same bytes as a separate one or its retry, and no later command marks it.
- **Prevention:** The documented options rule the case out in the library (`GatewayClientsIT.ioredisWithoutReconnectsSendsNoWriteOnAnotherConnection`).
- **Test:** `InterruptedBlockTest.refusesRemainderOfIoredisBlockWithoutWaitingForExec`.
- **Cost:** Another ioredis connection that opens in those 5 s and begins with a commit must repeat it.
