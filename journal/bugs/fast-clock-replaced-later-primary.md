# A fast clock replaced the later primary

- **Found by:** a tester of failovers on real servers.
- **Symptom:** a standby whose clock was 30 s ahead was promoted and failed. It later ran for 3 s beside the current primary, which then stayed refused.
- **Cause:** origins stored a replacement that only the clocks supported.
- **Fix:** the clocks count only for a [term](../postgres-terms.md) that an origin has seen on the sole writable server.
- **Test:** `TermSimulationTest` with skewed clocks.
- **Cost:** an origin keeps every term that it has seen, instead of one for each node.
