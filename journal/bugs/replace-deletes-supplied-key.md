# `member replace --host` deleted a supplied key

- **Found by:** an independent test of the operator's tools.
- **Symptom:** With an own authority, the command stopped the member, deleted its key, published and then failed. It also accepted the host of another member, and dropped `bind_host`.
- **Cause:** It always deleted the certificate, and issued one after the commit.
- **Fix:** A certificate that names the new host is kept. Without one or `ca.key`, or on a shared host, the command refuses before any change.
- **Test:** `OperationsIT.movesAMemberWithASuppliedCertificate`, `InitCommandTest.refusesToMoveAMemberToTheHostOfAnother`.
- **Cost:** None.
