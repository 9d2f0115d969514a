# A restart applied log entries that the snapshot already had

- **Found by:** an independent test of the built-in store.
- **How it showed:** after a restart with about 80 MiB of log behind the snapshot, rejected writes were committed, acknowledged ones reverted, and each member had other versions. Nothing was logged. Once the outbox expired, the followers with a lower position exited on `truncate_through`, at every start.
- **Cause:** `RecoveryPlan.loadState` replayed the whole segment that contains the snapshot's index. State is built by live entries, by recovery and by an installed snapshot, and nothing compared the results.
- **Fix:** recovery skips those entries, and `StoreState.advanceLogIndex` refuses an index that does not rise. `StateVerifier` compares each follower's digest with the leader's. A follower that differs stops answering, makes the leader start a history without ancestors, and is refilled. A truncation beyond the position is clamped, so the log of a diverged leader opens. Comparing positions alone was rejected: the next start entry makes them equal while the rows still differ. A digest inside log entries was rejected too: one wrong digest would stop every member at every start. The leader's state wins; [a later fix](upgrade-lost-conditional-writes.md) selects that leader in an upgrade.
- **Test:** `StateAgreementIT`, with directories that diverged under 26d684c, and `StateDigestTest`.
- **Cost:** each write hashes its new and its old row. In three runs of `./fencecache bench store --replicas=1 --rows=100000 --intervals=2 --interval-s=8` on 32 AMD EPYC cores, the leader took 31.6 µs of CPU per write (31.0 to 31.7), against 31.7 (31.6 to 34.5) before. A starting follower waits for one round trip to the leader, and then makes two small calls a second. Each repair empties the caches and fails each session once.
