# With TLS, a lost PostgreSQL host blocked all commits for minutes

- **Found by:** an independent test of the libraries' behavior.
- **Symptom:** after a failover behind a writer endpoint, reads worked and commits failed for up to 15 minutes.
- **Cause:** `SSLSocket.close` waits for a blocked writer, so aborting the connection did not end its task, which kept its keys. No timeout covered a send.
- **Fix:** the driver's sockets have `SO_LINGER` 0, with which `close` does not wait. `SqlExecutor` gives each task a deadline.
- **Test:** `ConnectionIT.endsTaskWhoseSendIsBlocked`.
- **Cost:** one timer per task. The 15 s now limit a whole task, and not each reply.
