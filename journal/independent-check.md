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
