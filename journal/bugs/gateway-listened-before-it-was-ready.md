# A gateway accepted requests before it could answer them

- **Found by:** `scripts/check-upgrade 26d684c`.
- **Symptom:** Reads at a starting gateway got `UNAVAILABLE`.
- **Cause:** It listened at once, but joins the roster later: after 5 s beside a gateway of 26d684c. Reads time out after 3 s.
- **Fix:** It listens once it is ready, or after 10 s, so that callers get errors during a long outage.
- **Test:** `rolling_restart_fails_no_read` in that script.
- **Cost:** A gateway that starts during an outage opens its RESP, HTTP and admin ports 10 s later.
