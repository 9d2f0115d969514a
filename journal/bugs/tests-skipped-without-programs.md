# Tests were skipped when their programs were missing

- **Found by:** a review of the project's claims.
- **How it showed:** `scripts/test` passed without running the tests of Redis clients, recipes, the browser or Valkey if it could not install them.
- **Cause:** the script ignored failed installations, and the tests assumed their programs.
- **Fix:** a failed installation ends the script, and a test without its program fails.
- **Test:** the tests themselves, such as `GatewayClientsIT` and `ExamplesIT`.
- **Cost:** on Debian 12, which has no Valkey package, the tests need `micromamba` or an own `valkey-server`.
