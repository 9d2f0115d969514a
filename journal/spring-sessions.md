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

## One session, and one rule for streams

The client bean was one session for all users. Probes hid that after a write, but a user could read version 2 from
the template and then version 1 from the bean, and a lost commit failed only the first user to call the bean.

| Option | Result |
|---|---|
| Make the bean non-injectable | Breaks every application that injects it. |
| A proxy bean | The class is final, and an application's own bean would escape it. |
| The client asks a selector for each call's session (chosen) | Any bean is covered, and the two windows that synchronized the sessions are deleted. |

The probe after a SQL write moved into `Session.recordDatabaseCommit()`, so that an asynchronous call can make it too.
The `writing` cookie now costs one probe for each request: what another request writes later is concurrent with
this one. A `POST` still probes before each read, because a write by another service between two reads is invisible.

For a write after the headers, the starter delayed the response's end by 5 s, guessed streaming handlers from their
signatures, and learned the others. A browser could still send a request before the delayed end. No server can
set a cookie after the headers, so the handler now declares itself, and the three guesses are deleted.

An anonymous `GET` set two cookies, which keeps a response out of most CDNs. Monotonic reads across requests need
state in the browser or a probe for each request. We chose neither by default: a session begins at the first write.
