# Reviews

A model that wrote none of the protocol code reviewed the project four times. The first review read the Raft, transport, gateway and
PostgreSQL code and the client's floors and near cache. The second also read the cache node, relay and origin,
and then each later change. The third read each change since, and moved the scripted scenarios to real processes.
The fourth read shared memory, Raft forwarding, fence polls, slot-by-slot serving and the standby evidence again, and then each later change.

## Defects that the first review found

| Defect | How it was found | Fix |
|---|---|---|
| The old PostgreSQL primary took a refused connection as proof that a standby had not been promoted, even if it had not observed that standby for a long time. A smart shutdown also refuses connections while open sessions still commit. | Reading, and PostgreSQL's shutdown documentation | A refusal first counted only if the checks had no gap of 3 s, which left a hole. It [no longer counts](postgres-failover.md). |
| A `PUT` with `Transfer-Encoding: gzip, chunked` committed the compressed bytes. Netty requires only that `chunked` comes last. | `HttpObjectDecoder` | 400. `HttpApiTest.commitsNothingOfBodyWithAnotherTransferCoding` |
| A thread created while a starting cache node left idle priority could inherit that priority and keep it. | Reading | List the threads until none is new. `CpuSchedulingTest` |
| A rolling restart stopped halfway if a member was briefly not serving between two restarts. | `OperationsIT` on a saturated machine | The majority check waits up to 10 s for running members. No test forces this timing. |
| The peer benchmark's test needed Valkey or micromamba, and `scripts/test` installed neither. | Comparing the programs that tests start with those installed | Install Valkey, or skip that test with a message. |
| The status page's test failed if the page was rendered while there was no primary. | A run on a saturated machine | It renders again, with the same assertions. |

## Defects that the second review found

It found no way for a cache node, relay or origin to give an unsound answer. The defects were in recovery,
retries and cleanup, where the simulator's invariants were weakest.

| Defect | Fix | Test |
|---|---|---|
| With a client timeout above 75 s, a commit was sent again after the database had forgotten its request id, and committed twice. | Resending stops before that. | `CommitTest.doesNotResendAfterDatabaseMayHaveForgottenRequestId` |
| A cache node that restarted while every relay was down never served from its cache, and kept sending gap reads to the primary. | It starts a new stream from a heartbeat. | `FailureScenarioTest.nodeThatRestartsWhileEveryRelayIsDownServesFromCache` |
| An origin published a new member list only once a relay read its outbox record. | It no longer waits for a relay. | `OriginTest.publishesMemberListWhileNoRelayReadsTheOutbox` |
| A node subscribed to the member list once per connection, so one lost message left it with an old list. | The subscription is renewed every 2 s. | A new recovery invariant, which failed 4 of 400 seeds |
| A replaced PostgreSQL primary refused probes, but acknowledged commits without limit. | Commits first failed after 1 s without evidence, and now [need evidence of their own](postgres-failover.md#commits-after-a-promotion). | `PromotionIT`, and the [independent check](independent-check.md) |
| A probe could skip a standby whose exclusion had ended. | Each probe reads the exclusions itself. | The mutant `EXCLUSIONS_CACHED` |
| A bulk reload left tombstones beside live rows, and the collector never got past the first 1,000 of them. | It clears them. | `CleanupIT.collectsTombstoneAfterBulkReloadOfDeletedRows` |
| A lease sent a large value to each waiter on the connection for small ones, whose send buffer about 24 values of 1 MiB fill. | Waiters are sent to the other connection. | `LeaseTest.sendsValueAboveWaitersLimitOnlyIfItWasNotStored` |
| A gateway encoded one shared answer of 1 MiB for hundreds of connections before any of them checked `buffer_memory`, and ran out of direct memory. | Large replies wait for their connection's turn. | `scripts/check-limits`, `ResourceLimitTest.encodesLargeReplyOnlyInTurnOfItsConnection` |
| A pending hedged call kept an answer reachable after its reply was written. This is the suspected cause of one heap exhaustion in the same check. | The answer is dropped. | `ResourceLimitTest.dropsAnswerOnceItsReplyIsWritten` |
| The alert `StoreNearlyFull` could not fire at the default heap size, because the store refused writes below its threshold. | It uses the store's own limit. | `scripts/check-alerts`, `LocalCommandsIT.exportsTheMetricsThatAlertRulesUse` |
| `init` put roles without a host list on 127.0.0.1, out of the other hosts' reach. | An error | `InitCommandTest.refusesRoleThatOtherHostsCannotReach` |

None of 175 variants of import, configuration and workload files (encodings, line endings, quoting, truncation)
was misread silently or caused a crash.

## Defects that the third review found

| Defect | How it was found | Fix and test |
|---|---|---|
| While the database failed, a hot key that had just been edited caused 86,876 database reads in 10 s, for 50,000 calls. Reads with a session floor never shared a bypass read. | The first run of the stampede scenario on real processes. In the simulated one, a near cache had answered until the session floor no longer mattered. | They share a read whose floor covers theirs. `PostgresScenarioIT`; the simulated test without a near cache made 66,133 reads before the fix. |
| A cache node could send a shared-memory wake-up ahead of queued replies, or inside a partly written value. | Reading the change on the day that it landed | No wake-up precedes the node's own switch. `SharedMemoryTest.keepsQueuedRepliesWhenRequestsFillTheRingDuringTheSwitch` |
| The delay that lets reads share packets took lease waits for congestion, and delayed hits on idle nodes. | `HotKeyTest` failed, and passed at the change's parent. | It also requires queued pings. |
| An unpaired surrogate became `?` in the key of an HTTP batch read, an imported key or value, a `Codec.UTF_8` value and a request id. A batch read also replaced invalid bytes. | Bad input through HTTP, then a search for `getBytes` | All are refused. `HttpApiTest`, `ImportCommandTest`, `TextEncodingTest` |
| In `commit` mode, `DEL` counted the keys named, so each of several callers was told that it had consumed a key. | Comparison with Redis | [Below](#counting-deleted-rows). `DeleteCountTest` |
| The leader reported that a running follower had lost acknowledged entries, when one append had overtaken another. | The members' logs of the independent check | Only an entry acknowledged before the call was sent counts (store-forwarding.md). |
| Ratis rejected a hedged append that repeated a committed entry, and empty appends stepped back without end from a follower's snapshot. | Reading `RaftServerImpl.checkInconsistentAppendEntries` | The follower drops those entries, and a rejected empty call is followed by one with entries. |
| Undecodable bytes in `--key-prefix` or `--uncached-prefix` were replaced silently. | A bad command line | Every text argument is checked. `UsageErrorTest` |
| A truncated JSON file and a bad `--set`, `--cache-memory` or `--encoding` printed Java class names. | 73 variants of a configuration and a workload file, none of which was misread, and 18 bad command lines | `UsageErrorTest` |

The scenarios on real processes caught each of four mutants tried: `fill_without_fence`,
`write_raises_no_session_floor`, `no_deadline` and `heartbeat_ignores_missing_delete`.

### Staleness while a node starts

Once restarted nodes served each slot as soon as it was copied, the stalest read of a full-scale run rose from under
300 ms to 1,748 ms. A slot that is copied before the writers reconnect lacks their deletes until its fences are copied
again. In one simulated restart, with deletes lost for 500 ms and no near cache:

| Reads of a starting node | Stalest read | First hit |
|---|---|---|
| With the usual floor | 342 ms | 128 ms |
| None | 39 ms | 1,679 ms |
| Only after the slot's second copy | 39 ms | 796 ms |
| Hits only, with a floor of 250 ms | 83 ms | 128 ms |

The code has the last row. A node that lacks the key or misses that floor refuses at once, and the client asks the other
copy. The first version ended this with the refill, but a small refill ends before its fences are copied again, so it now
also covers the first 2 s of the connection. `StartingNodeTest` reads outdated values without it.

That this caused the 1,748 ms is inferred: in three further runs with the first row, the stalest read of a restart phase
was 299 ms.

### Counting deleted rows

| Option | Result |
|---|---|
| Report existence in the receipt | Needs no read, but changes the wire format, the store's snapshots (for repeated request ids) and the PostgreSQL schema. Not built. |
| Read, then delete | Two concurrent callers both count the row. Not built. |
| Read, then delete on condition of the versions read | Chosen. The count is exact even from a stale read, so only a retry reads the primary. A row that changes during 32 attempts gives `OVERLOADED`. |

## Findings of the fourth review

It found no wrong answer, lost write or leak.

| Finding | How it was found | Result |
|---|---|---|
| The independent check's clients made about 100 reads a second, too few for fence polls. Nothing showed whether they used shared memory. | Comparing its load with the thresholds in `FencePoller` and `SharedMemoryUpgrade` | Three clients get a background load, and a run must show both in the metrics. |
| Every fault test of the store had moved to separate addresses, and then direct I/O was added for members that share a host. | Reading the changed tests | The independent check installs a snapshot before it separates the members. |
| Skipping a backlog became a safety rule of the near cache, with a new test only of what it keeps. | Reading the change | Another test and two mutants |
| A caller that sends its own request could close a channel, and so change Netty's map of registrations while the waking loop reads it. | `EpollIoHandler.processReady`; not reproduced | Only the loop's thread changes the map. 312,585 blocking reads from virtual and platform threads had passed under interrupts and node kills even before. |
| The README's PostgreSQL commands failed after the preceding ones, whose cluster had the same directory. | Following it in order | They name another directory. |
| The start-up cache was created three times for one build, for about 25 s each on two cores. | The same | One cache serves all tuning options. |
| An import error named an option of the JSON parser. | 132 variants of import and configuration files, none of which was misread | `ImportCommandTest.namesNoParserOptionInSyntaxError` |

The demo, the quick start, PostgreSQL and the catalog example worked for an unprivileged user in a path with a space. A client
on Java 17 moved to shared memory and unmapped it on closing, and one of another user stayed on its sockets. Each of the eight
fuzz targets ran for 200 s, on two shared cores, with no finding.

The tests that had been changed with the behavior that they test (`NearCacheTest`, `SlowStartTest`, `PeerRefillTest`,
`CatchUpPacerTest`, `InstallerIT`) are as strict as before. `LostWriteRaceIT` is stricter, since it can no longer skip itself.

### Violations reported after a promotion

On two cores at `db97ac2`, `PostgresCommandsIT` failed with 10 violations of P2 and one lost write. The five printed reads were
answered in the new history, and lacked writes that the old primary had committed 0.6 to 0.7 s after the promotion was due.
The other five were not printed, and the test deleted its logs, so the cause is inferred.

The workload checker excused the old history's writes from 1 s before the audit saw the standby's last position. If the audit
missed that batch, it took the next one, of the new history, which on a slow machine comes over 1 s later. In seven instrumented
runs this bound was between 0.95 s before and 1.31 s after the standby's last replayed commit, and after it in two.

The bound is now that commit's time, from `pg_last_xact_replay_timestamp()`, with no allowance. All seven runs pass with it.
It is looser in one case: a standby that has replayed no commit since its start reports no time, which excuses the whole history.
The workload and the assertions of `PostgresCommandsIT` are unchanged, and another model read the change.

## Assumptions that held

| Assumption | Source read |
|---|---|
| `bytesBeforeUnwritable()` exceeds the high watermark only if nothing is queued, so a direct socket write cannot overtake a queued one. | Netty 4.2.21 `ChannelOutboundBuffer`. It depends on a `+ 1` there; without that, the direct write is never used. |
| A request body cut off by a disconnect yields no last chunk, and so no commit. | `HttpObjectDecoder.decodeLast` |
| A `+` in a key's path stays a `+`. | `QueryStringDecoder` |
| By default, the flush index rises after `force`. | Ratis 3.3.1 `SegmentedRaftLogWorker`, `BufferedWriteChannel` |
| A leader holds a write's share of its byte limit until it applies the entry or steps down, so `RecoveryPlan` replays only committed entries. | Ratis 3.3.1 `PendingRequests` |
| Ratis flushes before it closes a segment, because it flushes whenever its next task is not a write. The second review had wrongly concluded otherwise. | Ratis 3.3.1 `SegmentedRaftLogWorker.shouldFlush` |

## Open

- `OperationsIT` once found no reachable origin on a saturated machine, and this review put that down to CPU
  starvation. That was a wrong guess: replicas never learned a new member list, which has since been fixed.
  Other failures on a saturated machine deserve the same suspicion.
- By default a member is presumed failed after 300 ms of silence, so CPU starvation alone causes elections.
- `SipHash` has its round twice, so that the loop over a value keeps its state in registers.
- The simulator runs neither Raft's forwarding between followers nor shared memory. Only tests on real
  processes cover them.

## Design

- No Java file had more than 400 lines. Of the 40 largest repeated passages, 36 share only their shape
  (option and field declarations). The other four are option declarations, a record's copy methods, the
  accessors of the two runtimes and a test fixture. None repeats logic.
- The search of `PATH` was written three times. The copy in the tests is gone; `Programs` and `PeerProgram`
  keep one each.
- One unused method was removed. No system property or environment variable selects an experiment.

## Duration of `.ci/run`

The model check takes about 7 minutes of CPU time and ran after the tests. It now runs beside them at the
lowest priority. The command line's integration tests then took 11.5 of 18.7 minutes on 32 cores, so up to three of
their classes run at once. Each needs 8 cores: several require that no request fails, and clusters that compete for
two would break that. The modules stay sequential, because the PostgreSQL tests restart servers on ports that they
do not reserve.

## Two cores

The command line's integration tests were run on two cores each, of a machine that other jobs saturated.
`PostgresCommandsIT` failed in three of three runs, with no violation: no read was on time in its last phase,
which ends 19 s after the restart of the killed origin begins. In two runs of the same workload from the
command line, reads resumed only 12 to 15 s after that. With `-XX:TieredStopAtLevel=1` it passed in two of
two, so `scripts/test` set that option on four cores or fewer, [for a time](bugs/tests-needed-jvm-option-on-two-cores.md). The workload and its limits are unchanged.

| Test | Default | Without the optimizing compiler |
|---|---|---|
| `PostgresCommandsIT` | 164 s, failed | 82 s |
| `RunCommandIT` | 116 s | 79 s |
| `ManyMachinesIT` | 150 s | 121 s |
| `LocalCommandsIT` | 120 s | 95 s |
| `BenchCommandsIT` | 171 s | 116 s |

These are single runs under a background load that varied.

The whole of `scripts/test` passed in a fresh clone of `8b54d74` on two cores in 26 min 44 s, with no test skipped. The longest
classes were `BenchCommandsIT` (221 s), `OperationsIT` (213 s), `StoreFaultIT` (176 s) and `StoreScenarioIT` (147 s).

At `db97ac2` it took 27 min 21 s, and two tests failed. Each class passed after its fix; the whole suite was not run on two cores again.

| Test | Cause | Fix |
|---|---|---|
| `PostgresCommandsIT` | [The workload checker](#violations-reported-after-a-promotion) | An exact bound |
| `LocalCommandsIT.rendersKeysAsTextOnTheStatusPage` | It expected `put` and `get` to leave a 50 kB value cached. Such a fill waits for a second connection, and a command can exit first: on one core, 2 of 8 values stayed uncached. | The test waits for a cache hit. Its assertions are unchanged. |

## Library assumptions at f262949

A model that had not written the code read these assumptions against the libraries:

| Assumption | Source | Result |
|---|---|---|
| Sparse open segments, reading closed ones, the commit index in a rejection | Ratis 3.3.1 | Hold |
| Running loop code on a caller's thread, watermark arithmetic, an empty write as a drain signal | Netty 4.2.21 for the transport and HTTP; other versions for epoll, TLS and the executor | Hold |
| The last replayed commit time stays constant after a promotion | PostgreSQL's manual | Holds. That a commit is timed before its WAL record was not checked in the source |
| `DEL` counts and `MULTI` | Redis's documentation | A block that writes a key twice is refused, which is now documented |
