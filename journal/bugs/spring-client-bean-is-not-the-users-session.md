# The client bean's reads are outside the user's session

- **Status:** open.
- **Found by:** an independent test of the Spring Boot starter.
- **How it showed:** after an SQL write and a template read with `ReadOptions.primary()`, the client bean returned an older version in 20 of 20 requests; a second template read did so in none. With default options on one server, none of 20 went backward. After a restore, a user who had read a lost commit through the client bean got "no such row" and no 503, because another user had received the error.
- **Cause:** the client bean is one session for all users of a process. The starter tells it only whether its caller has a recent commit. Its floors are in no user's cookie, and it fails once after lost commits.
- **Why it is open:** three fixes were considered, and none was implemented. Running the bean's calls in the user's session takes the default session's guarantees from callers without cookies. Running them in both sessions sets a cookie on every response that reads, which keeps it out of shared HTTP caches, and needs sessions that merge floors. Probing after each read of the other bean turns most reads of an application that uses both into database reads.
- **Workaround:** make every call through the template, with `execute` for the rest of the client's API.
- **Test:** `tools/known-issues/test_spring_client_bean.py`, as expected failures.
