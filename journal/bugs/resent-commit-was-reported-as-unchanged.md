# A committed write was reported as unavailable when it was resent

- **Found by:** an independent test of the clients.
- **Symptom:** A write committed under a chosen id. Its resend during an outage got `UNAVAILABLE`, which means that nothing changed.
- **Cause:** A call counted only its own attempts.
- **Fix:** With a chosen id or a repeated `Transaction`, unavailability is an unknown outcome, in the Java client and in the gateway's own refusals. `OVERLOADED` still describes only the present call, because its caller needs the retry delay and repeats the same request.
- **Test:** `CommitTest.reportsUnknownOutcomeOfRepeatWhilePrimaryIsUnreachable`, `ResentWriteTest.reportsUnknownOutcomeOfChosenIdDuringOutage`.
- **Cost:** The first use of a chosen id during an outage has an unknown outcome too.
