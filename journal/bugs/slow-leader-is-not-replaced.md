# A slow store leader was not replaced

- **Found by:** a benchmark in which the leader's machine lost half of its CPU time.
- **How it showed:** commits took up to 1.4 s and were refused, while both followers were healthy.
- **Cause:** only silence or a complete disk stall changed the leader.
- **Fix:** each member measures how late a thread wakes, and how long a sync of over 40 ms lags both followers. A leader that loses 40% of five successive seconds transfers to a follower that loses at most half as much, and replaces no slow leader for five minutes. Commit latency is not the criterion, because overload raises it on every leader. `../store-failover.md` has the later changes.
- **Second fix:** a processor that is slow without pauses went unnoticed. With only the leader's JVM interpreting, the median commit took 80 ms instead of 14, and it kept leading. Each member now times a fixed calculation ten times a second (`ProcessorBenchmark`), and counts what it loses against 1.4 GHz like a stall. So a leader below about 0.85 GHz hands over after 5 s, which it did in 8 of 8 elections. On a machine with a load average above 100, a window's fastest run took 32 to 36 µs once compiled, and over 330 µs interpreted. A leader above that speed stays, even if its followers are faster. It costs 0.03% of a core. No real processor was slowed down.
- **Test:** `SlowLeaderIT`, `DelayMonitorTest`, `test_leader_with_slow_processor_hands_over`.
- **Cost:** 200 wake-ups a second in each member, and one byte in a status. With this and the larger state digest, the leader took a median of 41.3 µs of CPU time per write, against 41.8 µs before (three runs of `./fencecache bench store --replicas=1 --rows=20000 --intervals=2 --interval-s=4` on 32 AMD EPYC cores).
