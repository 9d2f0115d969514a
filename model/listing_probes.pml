/*
 * A listing whose steps run beside the rounds, the probes that await them, and the bypass while it is
 * behind. See listing.sql, ListingMaintainer.java and ListingBypass.java. listings.pml has the pages.
 *
 * Every commit changes the one page, so a value is the number of commits that it reflects. A cache
 * extends an answer until a batch invalidates it, so positions are not needed, and rounds are unbounded.
 *
 * Properties: an answer whose validThrough reaches a probe's position reflects every commit from
 * before that probe (P2, P3). One that reaches another answer's validFrom is not older than that (P4),
 * and that batch has all that the answer reflects (P1). A version denotes one value.
 */

#define PROBE 0
#define BYPASS 1

mtype = { BEHIND, AWAITED, READY, CURRENT, IDLE, JOINING, JOINED, WAITING, IN_ROUND };

/* The database. taken is the last commit whose change has left the queue. */
byte commit_count, taken, entries, batched_commit_count;
mtype state = CURRENT;
bool has_request, has_unbatched_write;

/* The running step, and its helper, which can outlive it. */
bool is_step_running, is_step_awaited, is_share_applied;
byte step_taken, helper_value;
mtype step_state;
bool is_helper_running, is_helper_recording, is_helper_orphaned;

typedef Caller {
  mtype phase = IDLE;
  byte value;
  bool precedes_step, is_covered, is_pending
}

Caller callers[2];
bool is_round_running, has_snapshot;

/* An answer is extended if no batch after its validThrough has invalidated it. */
typedef Answer {
  byte value;
  bool is_extended, has_last_version
}

Answer missed, joined;
byte required_value, index;

#define IS_AWAITED (state != BEHIND)
#define IS_PENDING (IS_AWAITED && !has_request && (state == AWAITED || taken < commit_count))
#define IS_CALLING(caller) (caller.phase == WAITING || caller.phase == IN_ROUND)

inline check_answers() {
  assert(!missed.is_extended || missed.value >= required_value);
  assert(!joined.is_extended || callers[BYPASS].phase == JOINING || joined.value >= required_value)
}

inline require_value(count) {
  required_value = (count > required_value -> count : required_value);
  check_answers()
}

inline record_write() {
  has_unbatched_write = true;
  missed.has_last_version = false;
  joined.has_last_version = false
}

inline begin_call(caller) {
  caller.phase = WAITING;
#ifdef MUTANT_PROBE_JOINS_RUNNING_STEP
  caller.precedes_step = is_step_running
#endif
}

inline apply_share(count, is_recording) {
  if
  :: is_recording && entries != count -> record_write()
  :: else
  fi;
  entries = count
}

inline end_step(has_succeeded) {
  for (index : PROBE .. BYPASS) {
    callers[index].is_covered =
      callers[index].is_covered || (has_succeeded && is_step_awaited && callers[index].precedes_step);
    callers[index].precedes_step = false
  }
  index = 0;
  is_step_running = false;
  is_step_awaited = false;
  is_share_applied = false;
  step_taken = 0;
  step_state = 0
}

active proctype run_steps() {
end:
  do
  :: d_step {
#ifdef MUTANT_STEP_IGNORES_OLD_HELPER
       !is_step_running ->
#else
       !is_step_running && !is_helper_running ->
#endif
       is_step_running = true;
       callers[PROBE].precedes_step = IS_CALLING(callers[PROBE]);
       callers[BYPASS].precedes_step = IS_CALLING(callers[BYPASS]);
       is_step_awaited = IS_AWAITED;
       step_state = state;
       step_taken = commit_count;
       has_request = has_request && IS_AWAITED
     }
  /* The share is applied by the step's own transaction, or by a helper. */
  :: d_step {
       is_step_running && !is_share_applied && (!is_helper_running || is_helper_orphaned) ->
       apply_share(commit_count, is_step_awaited);
       is_share_applied = true
     }
  :: d_step {
       is_step_running && !is_share_applied && !is_helper_running ->
       is_helper_running = true;
       is_helper_recording = is_step_awaited;
       helper_value = commit_count
     }
  :: d_step {
       is_helper_running ->
       apply_share(helper_value, is_helper_recording);
       is_share_applied = is_share_applied || !is_helper_orphaned;
       is_helper_running = false;
       is_helper_recording = false;
       is_helper_orphaned = false;
       helper_value = 0
     }
  :: d_step {
       is_share_applied ->
       taken = step_taken;
       if
#ifdef MUTANT_READY_WITHOUT_AWAITED_STEP
       :: !is_step_awaited -> state = READY
#else
       :: !is_step_awaited -> state = AWAITED
#endif
       :: step_state == AWAITED && state == AWAITED -> state = READY
       :: else
       fi;
       end_step(true)
     }
  :: d_step { is_step_running -> is_helper_orphaned = is_helper_running; end_step(false) }
  /* A step is late or has failed. */
  :: d_step { IS_AWAITED && !has_request -> has_request = true }
  od
}

active proctype run_rounds() {
end:
  do
  :: d_step {
       !is_round_running ->
       is_round_running = true;
       for (index : PROBE .. BYPASS) {
         if
         :: callers[index].phase == WAITING ->
            callers[index].phase = IN_ROUND;
#ifndef MUTANT_PROBE_IGNORES_LISTING
            callers[index].is_pending = IS_PENDING && !callers[index].is_covered
#endif
         :: else
         fi
       }
       index = 0
     }
  :: atomic {
       is_round_running && !has_snapshot ->
       has_snapshot = true;
       if
       :: IS_AWAITED && has_request ->
#ifndef MUTANT_SUSPENSION_INVALIDATES_NOTHING
          if
          :: state == CURRENT -> record_write()
          :: else
          fi;
#endif
          state = BEHIND
       :: state == READY && !has_request -> state = CURRENT; record_write()
       :: !(IS_AWAITED && has_request) -> skip
       fi;
       /* A commit to the listing's tables alone appends no batch. One to another table does. */
       if
       :: missed.is_extended = missed.is_extended && !has_unbatched_write;
          joined.is_extended = joined.is_extended && !has_unbatched_write;
          has_unbatched_write = false;
          batched_commit_count = commit_count
       :: !has_unbatched_write
       fi
     }
  :: d_step {
       has_snapshot ->
       for (index : PROBE .. BYPASS) {
#ifdef MUTANT_LISTING_CHECKED_AFTER_SNAPSHOT
         callers[index].is_pending = callers[index].is_pending && IS_PENDING;
#endif
         if
         :: callers[index].phase == IN_ROUND && callers[index].is_pending -> callers[index].phase = WAITING
         :: callers[index].phase == IN_ROUND && !callers[index].is_pending ->
            assert(index == PROBE || callers[index].value <= batched_commit_count);
            require_value(callers[index].value);
            callers[index].phase = IDLE;
            callers[index].value = 0;
            callers[index].precedes_step = false;
            callers[index].is_covered = false
         :: else
         fi;
         callers[index].is_pending = false
       }
       index = 0;
       has_snapshot = false;
       is_round_running = false
     }
  od
}

active proctype serve_calls() {
end:
  do
  :: d_step { commit_count < COMMIT_COUNT -> commit_count++ }
  :: d_step { callers[PROBE].phase == IDLE -> callers[PROBE].value = commit_count; begin_call(callers[PROBE]) }
  :: d_step {
       callers[BYPASS].phase == IDLE && state != CURRENT ->
#ifndef MUTANT_BYPASS_WITHOUT_FIRST_WRITE
       record_write();
#endif
       callers[BYPASS].phase = JOINING;
       joined.value = 0;
       joined.is_extended = true;
       joined.has_last_version = true
     }
  :: d_step {
       callers[BYPASS].phase == JOINING ->
       callers[BYPASS].phase = JOINED;
       callers[BYPASS].value = commit_count;
       joined.value = commit_count;
       check_answers()
     }
  :: d_step {
       callers[BYPASS].phase == JOINED ->
#ifndef MUTANT_BYPASS_WITHOUT_SECOND_WRITE
       record_write();
#endif
#ifdef MUTANT_BYPASS_IGNORES_ENTRIES
       callers[BYPASS].is_covered = true;
#endif
       begin_call(callers[BYPASS])
     }
  /* A miss reads the entries, their version and the last batch in one statement. */
  :: d_step {
       state == CURRENT ->
       assert(!joined.has_last_version && (!missed.has_last_version || missed.value == entries));
       missed.value = entries;
       missed.is_extended = true;
       missed.has_last_version = true;
       if
       :: !has_unbatched_write -> assert(entries <= batched_commit_count); require_value(entries)
       :: else -> check_answers()
       fi
     }
  od
}
