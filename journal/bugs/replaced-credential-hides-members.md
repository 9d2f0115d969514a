# A replaced monitoring credential made running members look stopped

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `restart` refused, so the documented replacement could not be completed. The guard of `restore` passed for the same reason.
- **Cause:** A refused credential counted as no answer.
- **Fix:** The guards then ask the public `/readyz`.
- **Test:** `OperationsIT.recognizesRunningMembersAfterTheMonitoringCredentialIsReplaced`.
- **Cost:** None.
