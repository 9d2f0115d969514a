# Two processes of one gateway member missed each other's writes

- **Found by:** an independent test of the gateway.
- **Symptom:** With a second `gateway-1` on another `bind_host`, 20 of 20 reads missed the caller's own write.
- **Cause:** The roster named a gateway by its id and advertised address, so each process took the one entry for its own.
- **Fix:** The id in the roster includes a hash of the kernel's boot id, the network namespace and the bound address, and a lease request names its publisher. Duplicates are then two gateways that cannot reach each other, which the proof and the model already cover. A random id for each start was rejected, because every restart would wait 5 s. Refusing the second process was not needed for safety.
- **Test:** `GatewaySimulationIT.keepsOneSessionWhenTwoProcessesRunOneMember`.
- **Cost:** A gateway whose earlier entry remains needs a commit and up to 5 s to start after a reboot, in a new container, or outside Linux. Gateways of 26d684c get no lease from newer ones, so they probe before each read during an upgrade.
