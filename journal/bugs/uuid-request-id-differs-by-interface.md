# A UUID committed once through each interface

- **Found by:** an independent test of recorded histories.
- **Symptom:** One idempotency key committed through a gateway and again in Java.
- **Cause:** Only the gateway parsed the text of a UUID.
- **Fix:** Both use `RequestId.fromIdempotencyKey`.
- **Test:** `CommitTest.takesTextOfUuidAsThatRequestId`.
- **Cost:** The id of such text changes in Java.
