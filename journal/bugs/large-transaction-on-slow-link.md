# A large transaction never crossed a slow link

- **Found by:** an independent test of the core.
- **Symptom:** After one transaction of 15 MB, a follower or replica on a link of 24 Mbit/s stayed behind while the entry was sent again and again.
- **Cause:** The timeout of an append or a fetch did not depend on its size.
- **Fix:** `TransferTimeout` adds time for 16 Mbit/s, and doubles it after each timeout, down to 250 kbit/s. A source announces a large reply with `ReplySize`. A higher fixed timeout was rejected, because it would delay the replica after every partition. Both now catch up in 5 s. The blocks of a snapshot keep their fixed timeouts.
- **Test:** `ReplicaTest.fetchesLargeEntryOverSlowLink`. The follower was checked only on a shaped link, outside the test suite.
- **Cost:** A source that fails in the middle of a large reply is replaced later, by 0.5 s per MB on a link without earlier timeouts.
