# The independent check

The workload checker and the simulator use the product's own positions and its client engine, and
neither goes through the gateway. `scripts/check-independently` was written from the docs and the
public API, by a model that had written none of the product.

## Design

Each put has a unique value. A write precedes another if it was acknowledged or read before the other
was sent, or has a lower version. One writer per key would have given a total order, but no
contention, conditional races or plain SQL on the same rows. "No such row" may reflect any delete that
fits, so only the earliest of those binds later reads. A write with an unknown outcome binds nobody
until a read returns it.

RESP and HTTP show no history id. The checker instead requires that a session's calls between two
`HISTORYCHANGED` errors fit one history. Before the promotion, the recorder disconnects the standby
for 2 s, so it knows which commits PostgreSQL must keep and which it loses.

## Defects found

| Defect | How it showed | Fix |
|---|---|---|
| **P3 violated across gateways.** A write ignored the caller's token. A repeated request id gets its first receipt, so the next token was lower than the previous one. | 1 of 94,059 answers: a write of version 2385 through one gateway, a repeated request through the other, then a read of version 845 there. | Writes take the token, and the next token covers it (`HttpApiTest.tokenOfCommitCoversTokenOfRequest`). |
| A gateway write exchanged a token of an ended history for a current one, with no error. | `history_change_reported` after a PostgreSQL crash | The same (`HttpApiTest.refusesCommitWithTokenOfEarlierHistory`) |
| A gateway acknowledged a commit in the new history before the connection's `HISTORYCHANGED`. From reading the code: a commit could also get the shared session's error in addition to its connection's. | Both history checks | `PipelineTest.acknowledgesNoCommitOfNewHistoryBeforeReportingIt` and the test after it |
| A history change during a connection's opening probe failed every pipelined read. | Once in four changes | The probe is repeated (`PipelineTest.historyChangeDuringOpeningProbeFailsNoRead`). |
| A Java commit in flight consumed the session's one report and threw only "outcome unknown". | Two sessions in one crash never failed. | The next call reports the change. |
| PostgreSQL reused versions after a promotion, so an old `If-Match` could match another value. | One key had versions 1005 and 1114, and then 994. | A new history raises all versions. |
| A rolling restart failed reads on PostgreSQL, whose primary had a single origin. | 26 reads at a load average of 100 on 32 CPUs, and 341 at about 250 | A backup origin takes over (`BackupOriginIT`). |
| The store elected no leader for 5 s if its leader was killed just after the previous one resumed from a pause. | No commit for 6.35 s, seen once. The phase `kill_successor` then reproduced it with 7.16 s. | A deposed leader no longer blocks its own vote. The longest gap in that phase became 0.56 s. |
| **P2 violated** if a standby was promoted and stopped between two checks. The review knew of this, and no phase covered it. | The new part `promotion`: 7,526 violations, up to 28.8 s stale | A refused connection is [no evidence](postgres-failover.md). |
| **A replaced PostgreSQL primary acknowledged commits** for up to 1 s, and they were lost. | `promotion`: 535 violations, all from 8 commits | A commit needs [evidence gathered after it ran](postgres-failover.md#commits-after-a-promotion). The part now runs in CI. |
| A gateway that had just begun to drain refused a new connection with an error. | One such reply in a rolling restart, which the recorder could not parse | It closes the connection (`GatewaySocketTest`). |
| **Stale reads and lost commits** if a listed standby streamed from an unlisted one that was then promoted. Its receiver canceled the other's sender in the count, and a restarted origin even deleted the record. | Two of nine scripted variants of an unlisted standby's promotion, at `80f3e740` | `299029f1`. All nine then refused reads and commits. |

## Does the checker detect real defects?

Mutants from `mutants/mutants.toml` were compiled into a copy of the jars and run for one or two phases.

| Mutant | Violations |
|---|---|
| `no_deadline` | 60 `bounded_staleness`, 61 at return |
| `age_ignores_monotonic_clock` | 2 `bounded_staleness`, 2 at return, 4 `reported_age` |
| `write_raises_no_session_floor` | 5 `read_your_writes` |
| `read_raises_no_session_floor` | 6 `monotonic_reads` |
| `near_entry_not_detached` | 2 `reported_age` |
| `fill_without_fence` | 317 in `backlog_and_lag`, `random_links` and `pause_each_role`, 51 of them `bounded_staleness` |

## Mistakes in the check itself

- Its socket timeout of 40 s was shorter than its own 85 s pause of a gateway, so it reported missing replies.
- It allowed a chain of tokens one `HISTORYCHANGED` per change. Each gateway connection that the chain
  uses also has its own one, if it was opened in the old history or has carried a token of it. The
  corrected rule still fails the three records in which the history defects above were found.
- It was once loosened to pass. It assumes that the old history takes no commit once a promotion has ended. A replaced primary that keeps
  running acknowledged commits for another 0.72 s, which the checker put in the new history, and it reported 295
  violations. Allowing the documented 1 s removed them all, and the runs at `2383799` and `91c013e` had that allowance. It made the
  check less strict, so it was withdrawn. The strict rule was right, and the product has been fixed.
- It checked no condition once a table's versions had been raised, which every bulk write now does.
- It aborted when `DB.TOKEN` was refused, which a gateway may do as for any read.
- It could not read an HTTP body that ends with its connection.
- The upgrade check did not require that a rolling upgrade fails no read, and left out PostgreSQL. Its first run there from `31cc311` reported 540
  violations, because the schema upgrade raises every version. With that time recorded, the same record had none. Raised versions used to end the check of
  repeated request ids; receipts are now compared with each other.
- `./fencecache` rebuilds when a source file changes, so editing the checkout during a run breaks the run.

## Second reading of loosened tests

A model that had written none of these changes read each.

| Change | Verdict |
|---|---|
| The actors no longer read one key twice in a batch. | Sound. Two reads of a view's key are two snapshots. `ReadTest` covers the repeated key. |
| A batch that reports `HISTORYCHANGED` is exempt from `session_holds_near_change`. | Judged sound, and [withdrawn later](bugs/checkers-excuse-acknowledged-commits.md). |
| `NumberedDeleteTest` checked 2 heartbeats instead of 5. | Needed, since the gap is read sooner. It now checks every heartbeat until that read. |
| `BatchingTest` allows a commit to wait 10 ms instead of 1 ms. | It follows the design, but had lost the upper bound. It now asserts the cap of 12 ms. |
| `CongestionTest` slows a node by 5 ms instead of 0.8 ms. | It follows the design. The diversion and the return are asserted more strictly. |
| `SlotAssignmentTest` lets slots move between existing nodes. | Balanced loads require it. It bounds the moves at 1.5 times the minimum, and no slot loses both copies. |
| `BulkWriteIT` forces the limit on recorded rows. | Reaching it took 98 s. In that one run, 4,000,000 updates left 3,058,884 records, and the first and last rows were fresh. No test covers the trigger's own detection. |
| `UpgradeIT` repeats no request id across the upgrade. | `scripts/check-upgrade` does: 26 in one run, each with its first receipt. |
| `UnlistedStandbyIT` and `StandbyMatcherTest` no longer expect a reconnection to resume reads. | Stricter. The old expectation was the defect. |
| `ReadTest` saturates a client that is 10 s old. | It follows the design, and a second test has the limit of a new client. |

## Last runs

| Commit | Database | Phases | Answers | Commits | Highest staleness | Violations |
|---|---|---|---|---|---|---|
| `ff52c4b` | Built-in store | All but the 85 s pause | 129,103 | 8,447 | 3.95 s | 0 |
| `ff52c4b` | PostgreSQL | All but the 85 s pause | 114,830 | 9,086 | 4.43 s | 0 |
| `8577b74` | Built-in store | All, without the final read of every key | 193,582 | 11,951 | 4.10 s | 0 |
| `2383799` | Built-in store | All | 175,393 | 11,115 | 4.11 s | 0 |
| `2383799` | PostgreSQL | All | 162,255 | 12,722 | 4.11 s | 0 |
| `2383799` | PostgreSQL | `promotion` | 7,891 | 601 | 0.19 s | 0 |
| `91c013e` | Built-in store | All | 185,899 | 11,669 | 4.44 s | 0 |
| `91c013e` | PostgreSQL | All | 179,568 | 14,065 | 4.20 s | 0 |
| `91c013e` | PostgreSQL | `promotion` | 7,115 | 584 | 0.17 s | 0 |
| `50046b2` | Built-in store | All | 221,960 | 13,691 | 4.07 s | 0 |
| `50046b2` | PostgreSQL | All | 208,410 | 15,855 | 4.36 s | 0 |
| `50046b2` | PostgreSQL | `promotion` | 7,887 | 586 | 0.15 s | 0 |
| `8ff31210` | Built-in store | All | 371,950 | 23,737 | 2.57 s | 0 |
| `8ff31210` | PostgreSQL | All | 466,116 | 25,424 | 4.40 s | 0 |
| `8ff31210` | PostgreSQL | `promotion` | 19,167 | 949 | 0.16 s | 0 |
| `8ff31210` | PostgreSQL | `restores` | 110,321 | 6,237 | 2.45 s | 0 |
| `8ff31210` | Both | The same four, with TLS | 979,070 | 57,249 | 4.37 s | 0 |

At `50046b2` all 27 checks of single requests passed, and in Chromium none of 72 attempts from three page origins read
or changed a row.

At `8ff31210` all 29 checks of single requests and the 72 browser attempts passed, as did the 24 scenarios of `scripts/check-limits`.
Ten power cuts during 65,635 acknowledged writes lost none. `scripts/check-upgrade` gave:

| From | Answers on the store | On PostgreSQL | Violations |
|---|---|---|---|
| `31cc311 --all-at-once` | 71,887 | 76,191 | 0 |
| `b4d96b85` | 129,809 | 168,044 | 1 failed read on the store: the old build's gateway refused a connection as it began to drain |
| `e08cf3c1`, which has that fix | 126,773 | 149,322 | 0 |

Two runs of the part `store` cannot share a machine. Both move a member to `127.0.0.2:7400`, and one aborted when the other took that port.

## Applications, listings, permits and Patroni

A second model, which had written none of the product, compared the check with the brief and the manual at `681c5cc5`. Every part still ran.
None used a host gateway, the Python or Node package, the Spring starter or a listing. Permits were always used at once, so no run tested their order under
node faults, and the Patroni tests had only RESP and SQL callers of one table.

### The promises and their checks

| Promise | Source | Check |
|---|---|---|
| An acknowledged write is never lost, also in a Patroni failover | Brief, P1 | `no_lost_write`, with a final read of every key |
| An answer is a committed state, and a refused or rolled-back write changes nothing | Brief, P1 | `answer_is_committed` |
| No read is over 5 s stale, at its start or its return, including "no such row" | Brief, P2 | `bounded_staleness`, `bounded_staleness_at_return` |
| A session reads its own writes, in every view, and never goes backward | Brief, P3, P4 | `read_your_writes`, `monotonic_reads`, `pipeline_order` |
| A session is a Java session, all member gateways, one host across its gateway's restarts, a chain of tokens, or a user's cookies | Gateway, host gateway, Python, Node, Spring | The same two, for each kind |
| An unproven read fails with a typed error, and service resumes by itself | Brief, P5 | `error_is_typed`; every endpoint reads and commits within 60 s of a repair |
| Stock counts never come from a cache | Brief | `uncached_prefix` |
| A smaller bound and the reported age hold | Java client, gateway | `max_staleness`, `reported_age` |
| After `DB.SYNC`, a probe or a `POST`, a caller reads its SQL writes; a new connection to a member gateway is current | Gateway, frameworks | `sync_covers_commits`, `new_connection_is_current` |
| A version has one value and rises; a condition holds; a conflict is real | Java client | `version_is_unique`, `version_matches_value`, `versions_rise`, `condition_holds`, `conflict_is_real` |
| A permit commits at most once, whole, and never after a later edit, also one in SQL | Gateway | `request_id_commits_once`, `later_edit_is_kept`, and `test_resent_writes.py` |
| A view's key is one snapshot, and no reference dangles | Views | `view_is_snapshot`, `answer_is_committed` |
| A listing's pages and count, an aggregate, and a time that falls due have the promises of a row | Listings | The checks above, and `count_matches_rows` |
| A session that saw a lost commit fails once; any other continues | Correctness | `history_change_reported`, `history_change_reported_once`, `session_holds_near_change`, `fresh_in_either_history` |
| A rolling restart fails no read | Operations | `rolling_restart_fails_no_read` |

### Design

- **Listings.** One option was to let each SQL transaction compute the expected page under a lock. That serializes the writers, which hides the races of the
  listing's queue, and excludes commits through the cache. Instead a page is decoded into an answer for each row of its shelf: a row that it omits is absent,
  or sorts outside the page's range. A count must lie between the rows that exist in every admissible state and those that exist in any.
  The order is by the written value, so each write moves a row. An offer's start is recorded as a put, and its end as a delete.
- **Frameworks.** Each of two hosts runs a host gateway and three small applications that take the Java driver's requests. A browser keeps its cookies and picks a
  host for each request. The recorder runs the user's SQL and then sends an empty `POST`, so the frameworks' detection of writes in a `GET` is not covered.
- **Two exemptions apply only to the new callers.** The packages resend internally, so their `EXPIRED` and `HISTORYCHANGED` do not prove that nothing changed.
  A pooled connection reports a history change once by itself, so a user can get that error more than once, but still never without a loss.
- The new callers are options, so the part that runs in CI keeps its load.

### Finds

| Find | How it showed | Fix |
|---|---|---|
| **A Django or Express user's session ended at a history change.** The middleware deleted the token and left no cookie, so later reads could go backward. | From reading. In the records, 12 of 24 such errors left a user who had not written for 30 s without a cookie; Spring's 5 did not. The recorder hid it, because it begins a new session when it has no cookie. | The writing cookie is set, so the next read probes and stores a token (`36bf6ee0`). |
| A restarted test host could not create its neighbor entries. | A packet had already created one, and the run aborted. | `neighbor replace` |

### The checker can fail

Its 64 unit tests plant a violation of each check. Two runs of real mutants:

| Mutants | Answers | Violations |
|---|---|---|
| On the store: `permit_ignores_edit_number`, `no_deadline`, and packages that send neither token nor probe | 26,943 | 1,165 `later_edit_is_kept`; 41 of staleness; 6 of P3 and P4, all through Django and Express |
| On PostgreSQL: `probe_ignores_pending_listing`, `receipt_precedes_listing` | 47,466 | 9, all on listings: 5 `read_your_writes`, 2 `reported_age`, 1 `count_matches_rows`, 1 `sync_covers_commits` |

### First runs

They shared 16 cores with other work, at a load average of 60 to 200. Most ran with three zones.

| Product | Run | Phases | Calls | Answers | Commits | Highest staleness | Violations |
|---|---|---|---|---|---|---|---|
| `681c5cc5` | Store, earlier callers; stopped to free the CPUs | 17 | 233,800 | 278,194 | 17,990 | 3.46 s | 0 |
| `681c5cc5` | PostgreSQL, the same | 16 | 132,955 | 243,589 | 12,695 | 3.76 s | 0 |
| `681c5cc5` | PostgreSQL, applications and listings | 3 | 41,612 | 106,084 | 4,742 | 3.43 s | 0 |
| `681c5cc5` | Store, applications | 12 | 273,728 | 323,554 | 23,553 | 3.04 s | 0 |
| `681c5cc5` | PostgreSQL, applications and listings; aborted (1) | 11 | 165,782 | 408,249 | 17,824 | 4.10 s | 0 |
| `681c5cc5` | Patroni; aborted by the neighbor entries | 3 | 30,434 | 76,887 | 2,804 | 0.24 s | 0 |
| `681c5cc5` | Patroni, the other phases | 2 | 24,225 | 53,100 | 2,635 | 3.13 s | 0 |
| `681c5cc5` | `restores`, applications and listings | 4 | 42,206 | 107,162 | 3,656 | 0.23 s | 0 |
| `c15322be` | PostgreSQL with TLS, applications and listings | 8 | 99,630 | 248,860 | 11,272 | 4.10 s | 0 |
| `c15322be` | `promotion`, earlier callers | 2 | 15,479 | 28,926 | 584 | 4.29 s | 0 |

At `c15322be`, the 29 checks of single requests, the 72 browser attempts and three of the slow Patroni tests (47,298 calls) passed. Behind the faulty proxy, with 30 gateways
killed, redis-py, ioredis, Lettuce and HTTP made 37,700 edits on the store and 32,157 on PostgreSQL, through 25,184 cuts, delays and replays, with no violation.

Failures of the check itself:

1. The phases were given in an order that restarted the origin of a replaced primary, which was still running. It rightly refused to serve.
2. One run did not recover from `no_fault` within 60 s: a Spring host had made one commit in the whole run, because its only writing user mostly waited for `psql`.
   Each framework now also has a user who writes only through the cache.
3. At a load average of 200, `fencecache get` printed nothing in one check of single requests. The check keeps neither the exit code nor the error, so a timeout is only
   the likely cause. It passed at 90.
4. Checking 408,249 answers with listings took over 4.5 CPU minutes, because a count matches every state of a row. An index by time made that 3.2, which is still slow.

### The repeat

`scripts/test --slow test_recorded_histories.py` runs every phase with zones, applications and listings, in ten shards. Six of them ran at `36bf6ee0`:

| Shards | Phases | Calls | Answers | Commits | Highest staleness | Violations |
|---|---|---|---|---|---|---|
| Two on PostgreSQL | 19 | 267,334 | 680,858 | 26,789 | 4.24 s | 0 |
| Two on the store | 19 | 304,965 | 369,032 | 25,199 | 3.73 s | 6 `error_is_typed` |
| Patroni, `promotion` | 4 | 34,437 | 83,017 | 2,619 | 3.78 s | 0 |

The six were one HTTP pipeline without a reply, and the recorder's mistake. It sent a 500 KB write behind a large read before it read anything, which filled a
Unix socket both ways. The gateway promises read-ahead only for RESP. A script reproduced the stall, and got both replies when it read while sending, as the recorder now does.

The checker also became stricter. An asynchronous SQL commit had counted as possibly applied at any later time, so one such delete excused every later absence of its
row. It now cannot take effect after its call. The runs above had the looser rule, and those below the stricter one.

**The first attempt at the whole repeat gave no result.** At `d5a8ac6f`, 14 jobs at once on 16 cores reached a load average of 350. Their set-up took about 10 minutes, two timed out
in `no_fault`, only `browser` passed, and the run was stopped. A shard costs 5 to 25 CPU minutes, so all of them need more than 16 cores or 10 minutes.

The second attempt ran four to six clusters at a time, with the JVMs' optimizing compiler off to save CPU, and left out the longest phases. All but `promotion` had zones and applications, and on PostgreSQL listings.

| Product | Part | Phases | Calls | Answers | Commits | Highest staleness | Violations |
|---|---|---|---|---|---|---|---|
| `fd97e4d1` | PostgreSQL | `isolate_readers`, `backlog_and_lag`, `replace_host_gateways`, `pause_primary`, `crash_postgres`, `promote_standby`, `bulk_write`, `rewrite_table` | 67,081 | 169,820 | 7,031 | 3.50 s | 0 |
| `fd97e4d1` | PostgreSQL | `cut_invalidations`, `isolate_primary`, `kill_each_role`, `isolate_zones`, `random_links`, `lose_standby`, `restart_postgres` | 58,201 | 146,607 | 6,617 | 2.72 s | 0 |
| `fd97e4d1` | PostgreSQL | `pause_each_role`, `pause_relays`, `kill_primary`, `separate_gateways`, `cut_feed`, `crash_standby`, `disable_trigger` | 43,244 | 102,709 | 4,512 | 4.21 s | 0 |
| `fd97e4d1` | Patroni | `switch_leader`, `lose_leader_and_zone` | 16,900 | 37,741 | 1,778 | 0.19 s | 0 |
| `fd97e4d1` | Patroni | `lose_synchronous_standby`, `disconnect_leader` | 26,598 | 64,947 | 2,254 | 0.26 s | 0 |
| `fd97e4d1` | `promotion` | All | 14,064 | 26,267 | 416 | 4.13 s | 0 |
| `fd97e4d1` | `restores` | All | 44,988 | 117,678 | 3,744 | 3.11 s | **1** |
| `fd97e4d1` | Store | `isolate_primary`, `cut_invalidations`, `separate_gateways`, `kill_each_role`, `isolate_zones`, `kill_primary_group`, `restore_backup` | 106,297 | 117,774 | 8,480 | 4.04 s | 0 |
| `fd97e4d1` | Store | `isolate_readers`, `pause_primary`, `backlog_and_lag`, `wipe_primary`, `replace_host_gateways` | 57,361 | 70,052 | 5,431 | 4.03 s | 0 |
| `76830a5f`, the last product change | PostgreSQL | `cut_invalidations`, `kill_primary`, `isolate_readers` | 25,639 | 65,878 | 2,517 | 4.01 s | 0 |

At `fd97e4d1` the 29 checks of single requests passed. Behind the faulty proxy, with two gateways killed, the four libraries made 2,923 edits on PostgreSQL and 4,086 on the store, with no violation.

**The violation is a defect of the Java client, since fixed: that error now fails every key of its call.** A session committed a row, a restore lost it, and its next `getAll` failed another key with
`HistoryChangedException` but returned the older row (`session_holds_near_change`). Each key is an operation of its own. The first to see the change runs the listener, whose acknowledgement resets the
floors for the others. `BatchRead` should fail every key once one has that error.

### Not covered

- In the second attempt: `lose_zones`, `drain_zones`, `change_members`, `rolling_restart`, `pause_beyond_retention` and `separate_two_gateways` on either database; 11 more phases of the store; TLS under faults; `browser`.
- At `76830a5f`, which changes only references between listings: everything but the three phases above.
- Load above about 1,000 calls a second, and so the batching, forwarding and refusals that only high rates start. The workloads' own checker covers those.
- The frameworks' fallback to the database, their detection of SQL writes, Django's view classes, and overlapping requests of one user.
- Listings with `distinct`, ancestors or references; a redefinition under load; aggregates other than a count.
- Nodes on separate hosts, apart from `test_patroni.py`, of whose slow tests only three ran. Zones are lost by stopping and killing processes, and no partition cuts off the Spring applications.
- Power loss, upgrades, poolers, and the clocks of clients.

## Overlapping requests, visitors and the fallback

At `ea6ee852` every recorded user sent one request at a time and began with a `POST`, and no application had the fallback. So the check passed while a visitor's reads could go
backward. A model that had written none of the packages added these cases, after their sessions had been rewritten.

### Design

- **Tabs.** Two or three threads share a cookie jar, and each response is held for up to 7 s before its cookies are stored. A call binds its user from then on
  (`read_your_writes_across_tabs`, `monotonic_reads_across_tabs`). Moving the call's end instead would have weakened its host's session, and blamed the delay on the product.
- **Visitors** send only `GET`, and start again without cookies every 12 s.
- **Hosts rarely differ by themselves.** Without a phase for it, the earlier Django and Express packages showed 3 violations outside the fallback. `isolate_each_host` leaves one host with
  stale caches for 1.5 s at a time. With it, and with tabs that prefer cached keys, they showed 51.
- **The fallback has applications of its own,** because it reports no lost commits and the others must. They read through a Django view class and Spring's `getAll`.
  `kill_cluster` kills every node, and restarts PostgreSQL meanwhile. From 5 s after the kill, an answer must reflect every earlier commit (`fallback_is_current`).
  After a promotion their users pause until the applications have restarted with the new primary, since the fallback reads whichever server it is given.

### The extended check can fail

| Product | Answers | Violations |
|---|---|---|
| `ea6ee852`, before `isolate_each_host` existed | 116,037 | 29: 27 reads of visitors and 1 of an Express user with three tabs went backward, and Django's fallback returned 500 once |
| `ea6ee852` | 387,677 | 238: 237 of visitors, in all five applications, and the same 500 |
| `629ff8f7`, with packages that do not probe for a replaced token | 470,222 | 50, in all five applications, and only of users with several tabs |

A read can count under two checks. Only the unit tests have violated `read_your_writes_across_tabs` and `fallback_is_current`.

### Runs

They shared 32 cores with other work, at a load average of 30 to 140. "With applications" means `--zones --listings --applications`.

| Product | Part | Phases | Calls | Answers | Commits | Highest staleness | Violations |
|---|---|---|---|---|---|---|---|
| `fcf6e1c9` | Store | All 25 | 331,029 | 388,387 | 24,484 | 3.65 s | 0 |
| `fcf6e1c9` | `promotion` | All | 17,869 | 34,633 | 542 | 0.18 s | 0 |
| `fcf6e1c9` | `restores` | All | 49,667 | 92,023 | 3,834 | 2.61 s | 0 |
| `fcf6e1c9` | Patroni | All | 58,409 | 107,464 | 4,642 | 0.47 s | 0 |
| `629ff8f7` | PostgreSQL with applications, in two shards | All 31 | 483,324 | 1,280,005 | 43,396 | 4.40 s | 0 |
| `1231717f` | PostgreSQL with applications | 10 | 211,572 | 546,786 | 18,133 | 4.35 s | 0 |
| `1231717f` | `promotion` with applications | All | 24,260 | 69,994 | 812 | 4.32 s | 0 |
| `1231717f` | `restores` with applications | All | 76,778 | 212,266 | 5,849 | 2.85 s | 0 |
| `1231717f` | Patroni with applications | All | 78,122 | 202,347 | 6,311 | 0.41 s | 0 |
| `1231717f` | Store with applications | 3 | 90,821 | 111,892 | 7,468 | 2.16 s | 0 |

The three PostgreSQL records checked 251,657 answers against the user's earlier reads in any tab, 38,223 against their writes, and 2,081 of the fallback during an outage.
At `fcf6e1c9` the 29 checks of single requests passed. `scripts/check-upgrade ea6ee852` gave:

| Product | Upgrade | Answers | Violations |
|---|---|---|---|
| `fcf6e1c9` | Store, one node at a time | 114,073 | 0 |
| `629ff8f7` | PostgreSQL, all at once, as the manual requires for a new schema | 123,170 | 0 |
| `fcf6e1c9` | PostgreSQL, one node at a time | 149,850 | 965 `version_matches_value` |

The last fails because `install` raises every version, which the check allows only with `--all-at-once`. With the first 6 s of the upgrade recorded as that raise, the same record has no violation.

### Still not covered

- Streamed responses, redirects, `writers-only`, cookie domains, and the frameworks' detection of SQL writes in a `GET`.
- The fallback's limit on concurrent reads, a silent database, and an application that starts during an outage.
- TLS and `browser` were not run.
