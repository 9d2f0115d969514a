# One lost keepalive probe closed an idle connection

- **Found by:** a search for the cause of 799 dropped TLS connections in a run on many machines. That run's logs are gone, so this is a possible cause and not a proven one.
- **Symptom:** A connection that had been idle for 60 s closed after one dropped packet.
- **Cause:** Linux applies `TCP_USER_TIMEOUT` to keepalive instead of the probe count, and 4 s is less than the probe interval.
- **Fix:** The option is cleared after 20 to 40 s without a write, and set again by the next.
- **Test:** `UserTimeoutHandlerTest`. A real cache node's connection also survived a probe that the packet filter dropped.
- **Cost:** Two system calls per idle period.
