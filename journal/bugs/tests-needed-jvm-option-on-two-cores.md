# The tests turned off the optimizing compiler on few cores

- **Found by:** a review of the project's checks.
- **How it showed:** `scripts/test` set `-XX:TieredStopAtLevel=1` on four cores or fewer, after `PostgresCommandsIT` had [failed on two](../review.md#two-cores).
- **Cause:** not proven. Other jobs saturated those two cores, and the failure was late reads, with no violation.
- **Fix:** the option is removed, so the tests run the nodes as users do.
- **Test:** without the option, on two cores at a raised priority, `PostgresCommandsIT` passed three of three times, and the whole of `scripts/test` passed at b4db528.
- **Cost:** that run took 59 minutes, against 51 with the option. Both shared the machine with other jobs.
