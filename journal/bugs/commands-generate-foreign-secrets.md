# Commands generated secrets that the cluster does not have

- **Found by:** an independent test of the operator's tools.
- **Symptom:** With only an operator's secrets, `config publish` took effect, exited with 2 and wrote random credentials. Without `ca.pem`, `config generate` overwrote `ca.key`.
- **Cause:** Every write of the configuration generated all missing files.
- **Fix:** `Deployment.updateConfig` generates nothing, `member add` requires the existing secrets, and an authority is created only where none was.
- **Test:** `OperationsIT.publishesWithOnlyTheSecretsOfAnOperator`, `InitCommandTest`.
- **Cost:** None.
