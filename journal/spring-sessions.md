# A seller's own edits in Spring

## Problem

A session token covers only what the cache has seen, and an ORM's commit bypasses it. With a token alone,
sellers missed 57 of 100 edits through JPA and 98 through Node.

## Options

| Option | Result |
|---|---|
| Call `observeDatabaseCommits()` as the transaction commits | The probe runs while the database connection is held. If it fails, a committed transaction either looks failed or goes unobserved. |
| Observe before the response, and keep the token in one cookie | A page request that began earlier can return later, and replace the cookie with an older token. Two overlapping edits race in the same way. |
| Mark the commit in a second cookie, and observe before the next read (chosen) | Edits do not depend on the cache, and any order of responses is safe. The probe is paid by the next read. |

The first two were rejected by reasoning and not built. `StarterIT.showsEditAfterSlowResponseRestoresOlderToken` has the race.

Spring runs after-commit callbacks before transaction listeners, so a listener alone would leave a
`@TransactionalEventListener` reading the old row. The starter also registers a callback with the highest precedence.

## Result

`ExamplesIT` edits a title and reads the page at once, 100 times, on PostgreSQL 15 over TLS:

| | Misses | Misses without the cookies or token |
|---|---|---|
| JPA, read on a second server | 0 | 90 |
| Node, read on a second connection | 0 | 96 |
| Python, the same | 0 | not measured |
