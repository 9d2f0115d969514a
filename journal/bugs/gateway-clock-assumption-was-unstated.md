# The README omitted the assumption about gateways' clocks

- **Found by:** a review of the promises.
- **Symptom:** The README named one timing assumption, and the proof has two.
- **Cause:** A gateway waits out another's lease on its own clock, so that clock must not be fast.
- **Fix:** The README states it. It cannot be removed: a gateway that hears nothing cannot tell a crashed peer from one that still reads from its near cache. Unless its clock bounds real time, either each read needs a round trip, or commits stop until the peer returns. Tokens need no such assumption.
- **Test:** None for the text. `GatewaySimulationIT.keepsOneSessionUnderRandomFaults` runs clocks at both limits.
- **Cost:** None.
