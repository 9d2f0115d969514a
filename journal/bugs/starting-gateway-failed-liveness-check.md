# A starting gateway failed its liveness check

- **Found by:** an independent test of the delayed opening of a gateway's ports.
- **Symptom:** A gateway that started during an outage refused `/livez` for 10 s, and exited with 143 on `SIGTERM`.
- **Cause:** It waited for readiness in its constructor, before the admin port and the shutdown hook existed.
- **Fix:** Only the RESP and HTTP ports wait.
- **Test:** `GatewayStartupTest`.
- **Cost:** None.
