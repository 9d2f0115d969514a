# A recognized resend reverted another writer's column

- **Found by:** an independent test of the clients, with ioredis and PostgreSQL.
- **Symptom:** A connection set `balance`, another writer changed it, and the first set `owner`. A proxy dropped the replies and closed in order. Both resends committed, and restored the first balance.
- **Cause:** After an orderly close, each write was checked against its connection's last version of the row. That is safe only if the last write replaces the whole row.
- **Fix:** A write takes over the later version only if that write is a delete or has an exact receipt, or if their slot sequences are adjacent, so that no write lies between them.
- **Test:** `ResentWriteTest.refusesResentPartialUpdatesOnlyIfAnotherWriteWasBetweenThem`.
- **Cost:** A program that writes a JSON row twice without ids, and is rerun within 12 s, is refused if another of the slot's keys (1 in 4,096) was written between its two writes.
