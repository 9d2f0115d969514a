# Terms order PostgreSQL's primaries

**Invariant:** a server is replaced if another copy of its database has had a later term. An origin or command refuses it if it has seen that term, or if the server stores it. Evidence of the order takes precedence over clocks.

`confirm_primary()` starts a term. So does the first round after a `fenced` promotion, unless the server has restarted in between: the time of that round says nothing about the promotion. A term has three values:

| Value | Meaning |
|---|---|
| Number | `term_base` plus the timeline. A new base exceeds the old one, and is at least the stored `successor_term` and the clock. |
| `known_term` | The highest number that the server had inherited or stored. |
| `term_start_micros` | The server's clock. It is not inherited by the next term, so a past error does not last. |

A term is known to follow another if `known_term` covers it, or if it continues it on a later timeline. Otherwise the start times order the two. That order replaces a server only once the origin has seen the later term on the sole writable server, where it is served and can take commits. So a server that returns beside the primary causes a refusal that ends when it stops.

When an origin polls a replaced server, it stores a higher number there. The stored value needs no deletion, because the next term exceeds it. Only `member remove` of the successor clears it. `FailoverMachine` makes the one decision for origins and commands.

A server whose term cannot be read counts as a successor only if the origin's previous reply from it was a standby's.

## Rejected

| Option | Why |
|---|---|
| Record pairs of servers by timeline and confirmation, as three earlier fixes did | The result depended on the order of the polls. Two promotions can choose one timeline number, and a revert goes to a lower one. |
| Compare only the numbers | They mix evidence with clocks, so a fast clock replaced the right primary, and a past error made them equal. |
| Never let a clock replace a server | Of two standbys that were promoted in turn, the first would be served whenever the second is down. |
| Read the timeline's history file | That needs a superuser's privilege. |
| Let commands read `refused_stamp` | That is a second rule, and an origin that serves the server clears the stamp. |
| Store a list of ancestors instead of a clock | It cannot order two standbys that were promoted from one primary, or a revert that precedes the first poll. |
| Ignore a confirmation while the successor runs | Origins that poll at different times disagree about it. Now the last confirmation counts. |

## Limits

- [No origin that saw the successor has polled the old server](postgres-failover-limits.md#a-replaced-primary-returns-or-an-endpoint-moves-for-some-hosts).
- If the clocks reverse two unrelated terms, the wrong server is accepted when it runs alone. An origin that has seen it alone, before or after the right one, then refuses the right one until it is confirmed. A term that starts after the origin has stored the other in its server is not affected.
- `known_term` covers all lower numbers. If a branch has two terms, and the first has a higher number than a later unrelated term, that looks like evidence. It needs a clock that is or was ahead.
- A server that is isolated from its `fenced` promotion until after the next failover, and does not restart, looks like a new promotion.
- A server that restarts between its `fenced` promotion and its first round precedes each later term that it lacks. It looks the same as one that was promoted before that term. An archive recovery that has neither streamed nor replayed a commit looks like such a restart.
- A reinstallation changes the database's identity, whose terms are not comparable with the old ones.
- A command cannot read the term of a server whose schema is outdated, or whose `history` is locked.

`TermSimulationTest` checks the invariant over seeded sequences with correct and wrong clocks. It has a copy of `start_term` and `accept_timeline` in Java. `ReplacedPrimaryIT` checks the SQL, and `tests/test_term_limits.py` shows three of the limits.
