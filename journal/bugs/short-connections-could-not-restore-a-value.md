# Short connections could not restore a value

- **Found by:** an independent test of the refusal of resent writes, with redis-py, ioredis and Lettuce.
- **Symptom:** Three runs of a program wrote `on`, `off` and `on` without an id. The third got `INDETERMINATE`, as did every further run for 10 minutes. The error named the first write's id, so a repeat under that id was acknowledged and changed nothing.
- **Cause:** Every close of those libraries, and every half-close, counted as a lost reply.
- **Fix:** `QUIT`, and the orderly end of inline commands, confirm the replies. After another orderly close, a write is checked for 6 to 12 s, against the versions that its whole connection left, and only until a newer connection of its library writes the key. A write of one row that already has its value commits. The error names no id, and neither does that of a `DEL`, whose id cannot be repeated. Treating every orderly close as a confirmation was rejected: behind a proxy, that is how a reply gets lost.
- **What remains:** A new write is still refused if another library changed the row within those seconds, or if the first connection is still open. Take three ioredis connections that write `on`, `off` and `on`, while the first stays open and silent. In one run they are three programs, and the last write must commit. In another, a proxy dropped the first reply and closed only its caller's side, and the third connection is that caller's resend, which must not commit. The gateway's inputs are identical, since the library sends no identity and acknowledges no reply. The gateway refuses both, because a refusal can be repaired with an id and a reverted edit cannot.
- **Test:** `ResentWriteTest`.
- **Cost:** A resend behind a proxy is not recognized if it arrives after those seconds, or after such a write of a newer connection.
