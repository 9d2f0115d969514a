# A Python or Node session was not told that its commit was lost

- **Found by:** a tester of earlier leads.
- **Symptom:** A failover lost a commit right after its reply. `put` succeeded, and the session then read the older row without an error.
- **Cause:** The session ignored any error of the `DB.TOKEN` after a commit, so no token covered that commit.
- **Fix:** A commit returns only with its token. Otherwise it is repeated under its permit, like one whose reply was lost.
- **Test:** `test_repeats_commit_until_it_has_the_token`, `test_confirms_no_commit_without_its_token`, and their counterparts in `session.test.js`.
- **Cost:** A commit whose token stays unavailable for 10 s is now indeterminate.
