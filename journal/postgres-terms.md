# Terms order PostgreSQL's primaries

**Invariant:** a server is replaced exactly if another copy of its database has had a higher term. An origin or command refuses it if it has seen that term, or if the server stores it.

A term is `history.term_base` plus the timeline. `confirm_primary()` raises the base, and so does the first round after a `fenced` promotion. A restart changes nothing, so it causes no refusal. The new base is at least:

- the old base plus 1, which orders a copy after its source;
- the stored `successor_term`, which orders a revert after the server that it reverts;
- the server's clock, which orders two servers that know nothing of each other.

Each origin keeps the highest term of each node. When it polls a server with a lower one, it stores the higher term there. The stored value needs no deletion, because the next term exceeds it. Only `member remove` of the successor clears it. `FailoverMachine` makes the one decision for origins and commands.

## Rejected

| Option | Why |
|---|---|
| Record pairs of servers by timeline and confirmation, as three earlier fixes did | The result depended on the order of the polls. Two promotions can choose one timeline number, and a revert goes to a lower one. |
| Let commands read `refused_stamp` | That is a second rule, and an origin that serves the server clears the stamp. |
| Store a list of ancestors instead of a clock | It cannot order two standbys that were promoted from one primary, or a revert that precedes the first poll. |
| Ignore a confirmation while the successor runs | Origins that poll at different times disagree about it. Now the last confirmation counts. |

## Limits

- [No origin that saw the successor has polled the old server](postgres-failover-limits.md#a-replaced-primary-returns-or-an-endpoint-moves-for-some-hosts).
- If a clock is behind by more than the time between two unrelated terms, their order is reversed. The right server is then refused until it is confirmed, and the other is accepted until then.
- A server that stops between its `fenced` promotion and its first round starts its term when it returns. It then looks like a new promotion.
- A reinstallation changes the database's identity, whose terms are not comparable with the old ones.
- A command cannot read the term of a server whose schema is outdated, or whose `history` is locked.

`TermSimulationTest` checks the invariant over seeded sequences, with a copy of `start_term` in Java. `ReplacedPrimaryIT` checks the SQL.
