# An origin that saw only the successor served the old primary

- **Found by:** a tester of failovers on real servers.
- **Symptom:** an origin restarted during a failover. Later the successor stopped, the old primary started, and the origin served it.
- **Cause:** an origin marked only the servers that it had polled before their successor.
- **Fix:** it compares each server with the highest [term](../postgres-terms.md) that it has seen.
- **Test:** `TermSimulationTest`.
