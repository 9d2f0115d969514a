# Reproductions of earlier bugs, upgrades and power loss

## Problem

Earlier rounds left 148 scripts, the reproductions of earlier bugs, which run real processes. They use the interfaces of 2121c4d and are outside the repository, so none had run since permits, the failover modes and schema 5. Stored data and power loss needed the same check.

## The reproductions

All but one ran on 681c5cc5, and the one about reads that exhaust a member's heap on 781856b5. Each had its own network namespace, on a machine whose load average was mostly 75 to 190. The table has each script's last run. The two that depend on a race ran once, although their notes ask for three runs.

| | Right | Bug | No result |
|---|---|---|---|
| With the adaptations below | 146 | 2 | 0 |

None showed a lost write or a wrong answer in a documented use. 14 of the scripts on PostgreSQL's tables and commits ran again on 781856b5, and passed.

### The two that still show

| Reproduction | Cause |
|---|---|
| A dump of one table fails to restore elsewhere | Its triggers need the schema `fencecache`. It is a [known issue](../docs/known-issues.md#postgresql-administration) with an expected-failure test. |
| Lettuce commits half of a `MULTI` block across a gateway's restart | It shows only if the script keeps `MULTI` and gives each write a permit. Lettuce sends the second write on a new connection, outside any block, where it is a valid command. A gateway cannot tell that, which is why a write inside `MULTI` is an error: such a program also fails without a restart. With the documented `DB.COMMIT`, both rows commit. |

### Adaptations

| Changed interface | Adaptation |
|---|---|
| Permits | One adapter turns an `ID` into the permit that was drawn at its first use, gives other writes a new permit, and turns a `MULTI` block into `DB.COMMIT`. A script that pauses a node draws before the pause; otherwise the draw would wait, and no write would be in flight. |
| Java and `commit` mode still write without permits | 14 scripts on PostgreSQL also ran without permits, in the gateway's `commit` mode. Two of them, with a counter in a trigger, get `SUPERSEDED` with permits, as documented, and have a result only in that mode. |
| Authentication by default | `--no-authentication` where a script relied on the earlier default. |
| `--failover`, and no `postgres exclude` | `manual` where the old primary keeps running, with `confirm_primary()` after the promotions of the set-up. `fenced` elsewhere. |
| Commits beside an asynchronous standby are refused | `accept_loss` where the loss is the set-up. The script about that loss ran with the default and with a synchronous standby; neither acknowledged a commit that the standby lacked. |
| `acknowledgeHistoryChange()` | Called when the application receives the exception. |
| No cookie before a visitor's first write | `cookie.mode=all-readers`. With the default, a visitor who only reads went backward in 29 of 30 rounds of that script, as the changelog says. |
| `config publish` needs the origins' files | The scripts expect the refusal, and then copy the file. |
| `write_summary` replaces two tables, and keeps an absent row's summary while a permit can precede it | Two scripts about the cleanup call `raise_permit_floor` in place of a wait of up to 20 minutes. |
| Wire protocol 5 | One script that encodes frames has the new handshake and probe, and commits through a gateway. |

Except in the scripts with full-size data, the JVMs mostly ran without the optimizing compiler, to save CPU.

The scripts that promote a standby beside a running primary now all end at one check: the unconfirmed server refuses the write. They tested the detection of standbys, which is gone, so they say less than they did. [Expected failures](removed-failover-tests.md) show the rest. The one with a writer endpoint ran with `fenced`, and had no stale read or lost commit.

### What misled

- A pass can be vacuous. The Lettuce script passed at first because the adapter sent a malformed permit. The script about the cleanup of attached rows passed while nothing was collected; with the floor raised, 27,000 summaries were, and it still passed.
- The script about a redefined view key first reported its bug, with no failed cleanup. The 100 remaining rows were summaries that permits still needed.
- Four set-ups on the built-in store timed out at a load average of 180 on 16 cores, and a fifth while its first node created the start-up cache. Another lost its leader, and got a failure timeout of 10 s in place of 1.5 s. All passed later.

## Found and fixed

- `scripts/check-limits` sent the probe of an earlier protocol and did not check the reply. Its probe flood was a flood of malformed frames, and the other native scenarios had an arbitrary history id. With a valid probe all 24 scenarios pass. The longest wait of the well-behaved connection under that flood was 1.3 s, where the malformed one gave 0.15 s.
- A client with a credential and no `transport()` refuses members beyond loopback. If its first probe needed one, `build()` said only that no cluster answered. The error now has the reason.

## Upgrades

`scripts/check-upgrade COMMIT --all-at-once`, on both databases, had no violation in any of 12 runs. The table has the checked answers.

| From | To 681c5cc5, PostgreSQL | Store | To 781856b5, PostgreSQL | Store |
|---|---|---|---|---|
| 2121c4d | 129,015 | 154,407 | 141,231 | 170,579 |
| 26d684c | 110,610 | 114,907 | 131,375 | 145,330 |
| 31cc311 | 98,283 | 109,202 | 118,544 | 141,153 |

That script was not tried on 5420656, the release with schema 1. Five rows that it wrote, deleted or left unchanged on each database were read correctly after an upgrade to either commit, with no lower version. `UpgradeIT` covers schemas 1 to 4.

## Power loss

Each round kills the processes and shuts an ext4 image down without a flush.

No run lost an acknowledged write.

| Check | On 681c5cc5 | On 781856b5 |
|---|---|---|
| `scripts/check-power-loss 4` | 8,400 writes | 3,500 writes |
| The store at its peak rate, three rounds, every row and version against a model | 1.77 million commits, 59,000 to 69,000 a second | 514,000 commits, 5,600 to 36,000 a second on a busier machine |
| PostgreSQL | 6 rounds, 2,660 commits, 26,602 reads | 4 rounds, 1,105 commits, 12,219 reads |

`scripts/check-power-loss` covers only the built-in store. The check of PostgreSQL was a separate script, with `synchronous_commit = off`, gateway commits, a plain SQL writer and readers of a table and a view. Every second round also killed all nodes. It required that each acknowledged commit and each value that a read returned survives, that no version falls, and that cached answers equal the database afterwards. The plain SQL writer did lose asynchronous commits, so the fault was effective.

## Other checks

Both ran on 681c5cc5.

- `scripts/fuzz 30` found nothing in its eight targets, with 5,828 to 4.3 million runs each.
- The server archive, unpacked outside the checkout, ran its README's PostgreSQL example with the printed results.
