# A waiting host gateway exited when its predecessor was killed

- **Found by:** a tester of the contracts with outside libraries.
- **How it showed:** the predecessor had 6,000 connections and got `SIGKILL`. The successor failed with "Address already in use", and the host had no gateway.
- **Cause:** the kernel releases the lock before it has closed all of the process's sockets.
- **Fix:** after a takeover, the gateway waits up to `--start-timeout` for its ports. Without a predecessor, a busy port still fails at once.
- **Test:** `test_successor_waits_for_port_that_outlasts_the_lock`.
