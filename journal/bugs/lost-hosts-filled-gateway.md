# Connections of a lost host counted against a gateway's limit for two hours

- **Found by:** a review of the connection limits.
- **Symptom:** `ss` showed a keepalive timer of 119 minutes on an idle RESP connection. The pools of hosts that vanished could fill `max_connection_count` for that long.
- **Cause:** Only the cluster port set the keepalive intervals.
- **Fix:** RESP and HTTP connections get the same ones: the first probe after 60 s, then one every 5 s. A live caller's kernel answers them, so its idle connections stay open.
- **Test:** `ConnectionQuotaTest.probesIdleConnectionOfAnotherProtocolAfterOneMinute`.
- **Cost:** Two packets a minute per idle connection. A partition of 45 to 105 s can close one.
