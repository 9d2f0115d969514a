# The template and the client bean missed each other's commits

- **Found by:** an independent test of the Spring Boot starter.
- **Symptom:** A thread that committed through one bean read an old view through the other, outside a request and in a `GET` request.
- **Cause:** The two beans are two sessions. Only a request's commit through the client was reported to the other.
- **Fix:** Each bean's reads probe until the other's last commit in that request, or outside any request, is past its timeout and the staleness bound.
- **Test:** `TwoBeansIT`.
- **Cost:** One probe for each such read, as after a JDBC write. A bean's own commits add no probe.
