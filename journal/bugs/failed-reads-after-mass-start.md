# Reads failed after all clients or a gateway started

- **Found by:** the benchmarks of [a client's start](../client-start.md) and of [routing](../routing.md).
- **Symptom:** A deploy of 100 clients at once failed 0.17% of that phase's reads. A gateway failed reads just after its start, and writes were late after a start of all cache nodes.
- **Cause:** Unknown at full size. [Smaller runs](../client-start.md#all-clients-at-once) had late writes, but no failed read and no wrong answer.
- **Fix (partial):** A gateway [listens only once it is ready](gateway-listened-before-it-was-ready.md). Nothing changed for clients and cache nodes.
- **Test:** None, since the failures did not repeat on one machine.
