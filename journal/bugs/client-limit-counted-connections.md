# The limit on clients counted connections

- **Found by:** a tester of the core.
- **How it showed:** the primary's origin and the relays refused clients from about 4,500 on, although the limit is 10,000.
- **Cause:** a client has several connections to a node. One of them, that of its search for the primary, stayed open unused.
- **Fix:** the limit counts peer ids. A peer chooses its id, so all clients together get four times as many connections. A search's connections close 3 s after it, which halves the descriptors that the primary needs.
- **Test:** `ConnectionQuotaTest.countsTheConnectionsOfAClientAsOneUpToFourTimesTheLimit`, `PrimaryConnectionTest`. The full limit has not been run.
- **Cost:** a search after 3 s without one needs a handshake. A relay needs about two descriptors for each client.
