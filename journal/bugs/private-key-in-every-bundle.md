# A removed node's private key was copied to every host

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After `member remove`, each `hosts/HOST/secrets/` had the node's key. Any stray file, such as `ca.key.bak`, went there too.
- **Cause:** Every file that was not named after a current member counted as shared, and nothing was deleted.
- **Fix:** A bundle gets only the files that its nodes read, and other copies are deleted from it.
- **Test:** `InitCommandTest.distributesNoFileThatAHostDoesNotNeed`.
- **Cost:** Affected clusters need a new authority.
