# Running Ratis over the cluster transport

## Problem

Apache Ratis 3.3.1 as shipped can lose an acknowledged write (a follower votes between its term check
and its append), lets a member with an old disk vote, answers ReadIndex on a deposed leader, and does
not refill a follower whose log has shrunk. A prototype over gRPC showed each of these. It failed over
in 0.4 to 1.6 s, and gRPC would have needed its own port, TLS, authentication and fault injection.

## Options

| Option | Result |
|---|---|
| gRPC with interceptors (the prototype) | 133 to 175 µs of CPU per write for the three members, with no rows and no client. Vote and append run on different threads. |
| Our transport behind the public RPC interface of Ratis (chosen) | 101 to 124 µs for the members, with rows, signing and a real client. The conditions differ, so this only shows that it is no worse. One port. Raft knows ids only, so a member can move. |

With the calls in our hands, two of the planned additions became simpler:

- **Lost write.** A member serves one call at a time, so no vote can overtake an append. The term
  recheck on the reply stays as a second defense. The model showed that the recheck alone is not enough.
- **Shorter log.** The plan was to transfer leadership. Our appender just resumes where the follower
  says its log ends, with no election.

Failure detection is ours too: heartbeats between event loops, and an immediate election by the follower
with the longer log once both have lost the leader. The election timeouts of Ratis could then be long
(0.9 to 1.5 s), so that a slow sync does not depose a leader.

**Wrong guess:** that a killed leader would be replaced in 20 ms. The slowest commit took 418 to 615 ms
in four kills. In the two that were traced, the election began about 150 ms after the signal and took 15
to 60 ms, and the first pass through the leader's code took 30 to 90 ms. The rest, 200 ms or more,
was not traced. On a saturated machine the 300 ms timeout causes an occasional needless election.

## Found by reading the source of Ratis

| Behavior | Response |
|---|---|
| An append of entries that the follower already has is acknowledged before their sync. | Wait for the flush index. |
| Entries found at start count as synced, although a killed process may not have synced them. | Sync the open segment first. |
| Neither a received snapshot nor the directory of the vote file is synced. | Sync them before replying. |
| After a snapshot install the log is empty, and until the reload a vote sees the old snapshot as the last entry. | Publish the new snapshot before the next call. |
| A half-written entry in preallocated space fails the start, possibly on all members at once. | Verify the log first and truncate the torn entry. |
| A snapshot chunk carries the server's current term, even after it has been deposed. | Check leadership after building each request. |
| A failure to save the term or vote is only returned to the caller. | The process exits. |
| Nothing commits without the leader's own sync, while its heartbeats continue. | The leader resigns. With its syncs delayed by `strace`, it began to after about 1 s in six of six trials. In five a commit succeeded during the stall. In the first it returned only as the stall ended, for a reason that was not found. |
| A signal that precedes the wait is lost. | Our appender uses a semaphore. The thread that applies entries can still lose one, which costs up to 100 ms. |

Comparing the code with `model/primary_group.pml` found one gap: the immediate election could start
while the member's own append was in progress. It now takes the same lock as the calls.

Ratis also does not sync the directory of a new segment. The state machine's flush callback now does.
A review held that a segment written whole between two flushes escapes it. That was wrong: Ratis 3.3.1 flushes before any task
that is not a write, so also before it closes a segment. `SegmentSyncIT` records every sync of such a burst, and fails without the
callback. The search found two real gaps:

- A process killed between creating a segment and syncing the directory left the name unsynced for its successor.
- Ratis does not sync a truncation. After a power loss, a closed segment could hold more entries than its name states, and counted
  as corrupt. Start-up now repeats the truncation.

## Reproducing the lost write

The first test stalled a follower inside an append and checked that a vote request waited. Ratis has no
injection point between the term check and the append, so it could not show the loss. `LostWriteRaceIT`
sets a debugger's breakpoint there, in a real process, and cuts the leader off in one direction. With the
mutant `vote_overtakes_append`, which removes both defenses, the leader acknowledges a write that its
successor lacks.

The test first raced the leader's step-down, and skipped itself on two cores. Its members now have a failure timeout of 30 s, and it
starts both elections itself.

## A resumed leader that could not vote

The independent check killed a leader 0.3 s after its predecessor resumed, and nothing committed for 6.35 s.
Both of the old leader's appenders get a rejection. The first queues a step-down, which holds the server's
lock while it waits up to 5 s for the appenders. The second needs that lock in `LogAppender.onFollowerTerm`.
Votes need it too. Our appender now queues the step-down without the lock.

In 11 successive freezes of the leader, each 2 s after the previous one resumed, the slowest commit then
took 0.61 to 0.74 s. Before, four freezes had cost 0.75, 0.91, 1.1 and 4.0 s; that last one was not traced.

## A replay that keeps the whole log in the heap

Found by reading: Ratis evicts no segment after the snapshot from its cache until it has closed a segment
itself. A follower that restarts in the same term, with few writes, therefore holds all that it replays.
The member now replays the committed part of the log itself. A file with the commit index was considered,
but none is needed: a leader has at most 64 MiB of uncommitted data, so whatever more data follows is committed.

## Found on separate machines

- All three members filled 8 GiB disks with a snapshot of a 3.3 GiB table, and exited together. A
  snapshot that does not fit is now abandoned and retried. The log alone can still fill the disk.
- During a bulk load over 120 MB/s links, followers twice took the leader for failed, because its
  heartbeats queued behind entries. Members now echo heartbeats on the other, idle connection.
- At 25,000 writes/s offered, the group committed about 22,000. The 64 MiB queue then held over 2 s, so
  every write timed out although 88% committed. The queue is now also bounded by its waiting time.
- Each follower sent 90 MB/s to three replicas, on a machine that moves 120 to 150 MB/s. Replicas on
  separate hosts now feed each other, which leaves a follower one replica.

## A stop that never ended

A recovery test hung once on a saturated machine. Ratis swallows an interrupt that arrives while it
updates the commit index, so the thread that serves calls kept running and `close` waited for it. A
repeated run showed the same stack next to the warning that Ratis logs. `close` now interrupts until
every thread has ended.
