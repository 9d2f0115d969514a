# A resent conditional write conflicted with its own first copy

- **Found by:** an independent test of the clients, with ioredis.
- **Symptom:** `DB.PUT` with `IFVERSION` and no id committed, its reply was lost, and the resend got `CONFLICT`. A compare-and-set loop then applied its edit twice.
- **Cause:** Such a write cannot commit twice, so it had no fingerprint. With `IFVERSION 0`, a recognized resend was given `CONFLICT` too.
- **Fix (partial):** The conflict of a possible resend is `INDETERMINATE` if the original's connection was reset or ended with unanswered requests.
- **What cannot be told apart:** If that connection is still open or a proxy closed it in order, the gateway gets the same input as from two programs that compete for one lock or increment one counter. Their loser must get `CONFLICT`, without any fault.
- **Prevention:** The documented options rule the case out in the library (`GatewayClientsIT.ioredisWithoutReconnectsSendsNoWriteOnAnotherConnection`). So does an id.
- **Test:** `ResentWriteTest.reportsNoConflictOfResendWithItsOriginal`.
- **Cost:** Conditional writes without an id count towards the 16,384 fingerprints. After a reset, another caller's identical write can get `INDETERMINATE` instead of `CONFLICT`.
