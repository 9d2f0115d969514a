# Repeating an interrupted command skipped its last step

- **Found by:** an independent test of the operator's tools.
- **How it showed:** after a repeated `member replace --host`, the member had its old host's certificate. A repeated `config publish` returned before a new prefix bound every client.
- **Cause:** both steps ran only if the same call had made the change.
- **Fix:** `--host` always checks the certificate, and `config generate` replaces one for another host if it has the authority's key. `config publish` also waits for prefixes that are already stored.
- **Test:** `OperationsIT.issuesTheCertificateThatAnInterruptedReplacementLacks`, `InitCommandTest.reissuesOnlyTheCertificateOfAMovedMember`, `ViewPublicationIT.waitsForPrefixThatInterruptedPublicationCommitted`.
- **Cost:** publishing an unchanged file that has uncached prefixes takes 5 s.
