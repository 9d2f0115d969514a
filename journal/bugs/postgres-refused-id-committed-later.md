# A request id that PostgreSQL had refused committed later

- **Found by:** an independent test of the gateway.
- **How it showed:** A delayed attempt committed after its repeat had been answered with a conflict, and undid an acknowledged delete.
- **Cause:** Only commits recorded their id.
- **Fix:** A conflict is recorded in its transaction. A rejection rolls that back, so another transaction records it, or finds that another attempt has won, before the reply.
- **Test:** `CommitAttemptIT.repeatsConflictAfterConditionHasBecomeTrue` and `repeatsRejectionAfterConstraintIsGone`.
- **Cost:** A refusal writes a row and waits for the synchronous standbys. A corrected write needs a new id.
