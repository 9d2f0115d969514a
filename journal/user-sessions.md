# One session protocol for Django, Express and Spring

## Problem

Sessions were written three times. The packages' two cookies let reads go backward after overlapping, streamed or idle requests, and all three gave a visitor no session before their first write. Of the 22 sequences in `tests/test_user_sessions.py`, Django failed 14, Express 15 and Spring 10.

The packages now have the starter's cookies. A token without an id is a valid value of them, so browsers keep their sessions. An older package discards the new value as a forged token and probes, so a rolling upgrade misses no edit.

## Every reader gets a session

Monotonic reads need state in the browser or a probe per request. A cookie is cheaper, but a CDN then stores no response that sets it.

One visitor made 500 requests, alternately to two hosts, for a row that was edited 20 times a second. Each cell has three runs, on a machine that other tests were loading.

| Median in ms | Without cookies | With cookies | Responses that set them |
|---|---|---|---|
| Django | 1.9 to 2.0 | 1.8 to 1.9 | 10 to 13 |
| Express | 1.4 to 1.5 | 1.3 to 1.7 | 9 to 13 |
| Spring | 1.1 to 1.3 | 1.7 to 2.6 | 18 to 30 |

A visitor's first response that reads sets 150 to 200 bytes of cookies. A slower visitor gets a new token with nearly every page. The 99th percentile rose from 4 to 7 ms to 5 to 13 ms.

When every request probes, the median is 3 to 6 ms. That lasts 6 s for a new visitor if over 8 without cookies arrive at one process within 6 s, with the same address and user agent.

The checks of age and the new socket pools changed a call's CPU time as follows, in three alternating runs with much noise:

| µs | Client's `get` | Session's `get` | Session's 24 keys |
|---|---|---|---|
| Python before | 34 to 52 | 69 to 85 | 373 to 397 |
| Python after | 49 to 53 | 72 to 88 | 292 to 364 |
| Node before | 45 to 60 | 48 to 63 | 280 to 293 |
| Node after | 39 to 74 | 64 to 112 | 299 to 320 |

## A Django thread without a scope

| Option | Why not, or why |
|---|---|
| Tell users to copy the context | The default stays wrong. |
| Refuse such reads in a web process | It breaks background threads, and a write cannot be refused. |
| Patch `ThreadPoolExecutor` | It misses every other way to start a thread. |
| **Count the read or write for every active scope** | It needs no knowledge of the thread, and costs only probes. |

A middleware before ours cannot be served in that way, because its scope has not begun or has ended. Django's request signals identify its thread, so its read is refused.

## Streamed responses

A streamed response sets the cookies of a write, whether or not it will read. Django knows that a response is streamed. Node knows that neither `end()` nor a header has fixed the body. Spring knows it only for asynchronous output, since its message converters flush complete bodies too.

Such a response cannot discard a lost token.

| Option | Why not, or why |
|---|---|
| Drop the token, or let it expire, with every streamed response | A download would hide a later loss. |
| Verify the token before the headers | Node's hook cannot wait, and downloads would wait for the cache. |
| **Remember in the process that the token has failed for this sender** | It needs no call, but only a second request to that process ends the errors. |

## What stays open

A `GET` can write where no library sees it: through a `SELECT` of a function in Django, at all in Express, or after the headers of a synchronous handler in Spring. Its handler must declare that. `test_user_reads_undeclared_edit_of_get` shows each.

The reproductions of the streamed, idle and exported cases read a Django view by its plain name. They were rerun with `name` set in that view, since views are now installed under a digest.
