# A restarted origin served a writer endpoint's replaced primary

- **Found by:** a review of assumption A5.
- **Symptom:** A pooler still led to the old primary. The origin refused it only until its own restart.
- **Cause:** The replaced servers were kept in memory.
- **Fix:** They are stored in `postgres-failover.json`.
- **Test:** `WriterEndpointIT.servesNoReplacedPrimaryAfterRestartOfOrigin`, `FailoverStateFileTest`.
- **Cost:** One file write for each start of the primary.
