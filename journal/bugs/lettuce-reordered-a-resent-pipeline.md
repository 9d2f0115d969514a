# Lettuce resent pipelined writes of one key in another order

- **Found by:** a lead from an independent test of the clients, reproduced with Lettuce 7.9.0 and PostgreSQL: 19 times in about 6,700 resets.
- **Symptom:** A caller pipelined writes 0 to 7 of one key, each with an id. All were acknowledged, and the row kept an earlier one.
- **Cause:** A capture of the new connection showed the order `6 7 0 1 2`. Lettuce reorders its commands if a reset occurs while it writes them.
- **What cannot be told apart:** Take one run in which a caller sends A and B, the reset destroys both, and Lettuce resends B and A. In another, the connection is reset while idle, and the caller then sends B and A. The gateway gets the same bytes on both connections, since ids are opaque and RESP has no sequence numbers. The first run must keep B and the second A. Only refusing Lettuce's pipelined writes of one key would cover both, and B can have committed before A arrives.
- **Prevention:** The documented options. With them, about 12,700 connections that were reset under load reordered no write.
- **Test:** `GatewayClientsIT.lettuceWithoutReconnectsSendsNoWriteOnAnotherConnection`; for the default options, `test_reordered_pipeline_keeps_later_write`, as an expected failure.
- **Cost:** With those options, the application reconnects itself.
