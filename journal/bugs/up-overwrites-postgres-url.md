# `up --config` replaced the URL of `--postgres-url`

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A staging cluster wrote to the production database.
- **Cause:** The secrets beside the file were copied over the URL that had just been checked.
- **Fix:** Different URLs are refused, also between the file's secrets and an existing cluster. Preferring the option would have given the staging cluster production's credentials and ports.
- **Test:** `StandbyCommandsIT.refusesUrlsThatContradictTheSecretsOfTheConfiguration`.
- **Cost:** None.
