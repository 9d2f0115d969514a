# A full store locked out a restarted gateway

- **Found by:** an independent test of the gateway.
- **Symptom:** The gateway served nothing, and `member replace` failed.
- **Cause:** The row limit applied to the roster and the member list.
- **Fix:** Both rows are exempt from the limits on rows and ids.
- **Test:** `RequestHistoryTest.fullStoreAcceptsMemberListAndGatewayRoster`.
- **Cost:** None.
