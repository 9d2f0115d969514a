# The Python and Node packages

A Django shop needed 65 lines of glue, and a first attempt at it decoded 11 of 209 products wrongly. It now needs three settings and its view classes.

## A user's own edits

| Option | Why not, or why |
|---|---|
| `DB.SYNC` after the write, and its token in a cookie | The write fails or goes unobserved while the cache is down, and a slow response can restore an older token. |
| Only a marker cookie, with a probe in each request | Reads can go backward once the marker has expired, and a lost commit goes unnoticed. |
| **Both: a 30 s marker for edits, and a token for reads** | A write needs no cache, and no order of responses hides an edit. |

Spring's further cookies, which reveal a restored older token, were not copied. That let reads go backward, and [they were copied later](user-sessions.md).

`DB.SYNC` took no token. A session that exported its probe's token therefore dropped the old one unchecked, and with it the report of a lost commit. It now takes `TOKEN`.

An independent reading found five ways to miss one's own edit, each in 20 of 20 attempts. In Django they were a streamed response, a session held across a commit, a nested scope, and `callproc` between two reads. In Node, `AsyncLocalStorage` lost the session in event and pool callbacks, so the session is now fetched from the request. It also found that a library's hidden resend can be refused after the first copy has committed. Once a permit is drawn, a commit that runs out of time therefore always has an unknown outcome.

## Decoding

A column's JSON becomes what the driver would have returned, and then passes through the field's own converters. A test compares each supported type with the ORM. It found that Django's `parse_duration` returns `None` for PostgreSQL's `P-1DT23H`, so a negative duration silently read as NULL. The package has its own parser for that form, and refuses types that it does not know.

In Node, `JSON.parse` rounds a `bigint` id above 2^53 to another row's id. The package uses lossless-json.

## The fallback's limit

A semaphore limits nothing among pre-forked workers. The limit is a set of PostgreSQL advisory locks, which holds across hosts and through a transaction pooler. It costs a statement per read.

## One socket or several in Node

A gateway runs a connection's commands in order, and `DB.SYNC` raises its floor. On one shared socket, one user's commit or probe would delay every user's reads. Those commands use up to 16 further sockets.
