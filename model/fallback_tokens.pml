/*
 * A session that reads from the cache and from the database fallback, whose token can stand for
 * commits without a position (export_token and require_token_position in fallback.sql).
 *
 * Properties:
 *  - A session that has read a commit gets no later answer without it, except after an error.
 *  - A session gets an error only if a promotion has followed its last answer.
 *
 * Commits are numbered in the order of the WAL. A restart keeps all of them, and a promotion keeps
 * any prefix of the WAL. The first property excludes commits without a position that the fallback
 * reads before a promoted server's first round.
 *
 * forks.pml and histories.pml cover answers of a history that has ended.
 */
#include "include/choice.pml"

typedef Batch {
  byte position;
  byte history_id;
  byte snapshot;       /* The number of commits that it includes. */
  byte wal_offset;     /* The number of commits that precede its own in the WAL. */
  byte start_timeline; /* These two are the row of fencecache.history as of this batch. */
  byte restart_count
}

Batch batches[BATCH_COUNT];
byte head, commit_count, timeline, last_history_id;
byte total_commit_count, fault_count;
bool needs_history;

bool is_round_running, is_probe_round;
byte round_snapshot;

byte token_history_id, token_floor, covering_position; /* 0: the token has no covering position. */

mtype = { IDLE, PROBING, PROBED, VALUES_READ, TOKEN_CHECKED, LOCK_SAMPLED };
mtype call_state = IDLE;
byte read_snapshot;
bool has_seen_round;

/* Only the assertions read these. */
byte seen_count;
bool is_seen_commit_lost, is_promoted_since_answer;

/* Temporary values, which are 0 between steps. */
byte batch_index, choice, later_history_count, exported_count;
bool is_token_valid;

#define HEAD batches[head]
#define IS_START_TIMELINE (HEAD.start_timeline == timeline)

inline end_call() {
  call_state = IDLE;
  is_probe_round = false;
  read_snapshot = 0;
  has_seen_round = false
}

inline end_round() {
  is_round_running = false;
  is_probe_round = false;
  round_snapshot = 0
}

inline append_batch() {
  choose_value(choice, 1, MAX_BATCH_LENGTH);
  batches[head + 1].position = HEAD.position + choice;
  batches[head + 1].history_id = HEAD.history_id;
  batches[head + 1].snapshot = round_snapshot;
  /* Commits that follow its record in the WAL can become visible before it. */
  choose_value(choice, round_snapshot, commit_count);
  batches[head + 1].wal_offset = choice;
  batches[head + 1].start_timeline = HEAD.start_timeline;
  batches[head + 1].restart_count = HEAD.restart_count;
  head++;
  if
  :: needs_history ->
     needs_history = false;
     last_history_id++;
     HEAD.history_id = last_history_id;
#ifdef MUTANT_EVERY_FORK_IS_RESTART
     HEAD.restart_count++;
#elif defined(MUTANT_PROMOTION_KEEPS_RESTARTS)
     HEAD.restart_count = HEAD.restart_count + IS_START_TIMELINE;
#elif defined(MUTANT_NO_FORK_IS_RESTART)
     HEAD.restart_count = 0;
#else
     HEAD.restart_count = (IS_START_TIMELINE -> HEAD.restart_count + 1 : 0);
#endif
     HEAD.start_timeline = timeline
  :: else
  fi
}

inline commit_round() {
  if
  :: !needs_history && round_snapshot == HEAD.snapshot /* An idle database gets no batch. */
  :: head + 1 < BATCH_COUNT -> append_batch()
  fi;
  call_state = (is_probe_round -> PROBED : call_state);
  end_round()
}

/* A call that this interrupts returns no answer, and keeps its token. */
inline restart_server() {
  fault_count++;
  needs_history = true;
  end_round();
  end_call()
}

inline promote_standby() {
  choose_value(batch_index, 0, head);
  do
  :: head > batch_index ->
     commit_count = HEAD.wal_offset;
     HEAD.position = 0; HEAD.history_id = 0; HEAD.snapshot = 0;
     HEAD.wal_offset = 0; HEAD.start_timeline = 0; HEAD.restart_count = 0;
     head--
  :: else -> break
  od;
  choose_value(choice, HEAD.wal_offset, commit_count);
  commit_count = choice;
  timeline++;
  is_seen_commit_lost = is_seen_commit_lost || commit_count < seen_count;
  is_promoted_since_answer = true;
  restart_server()
}

#ifdef MUTANT_CHECK_IGNORES_TIMELINE
#define IS_SAME_SERVER (later_history_count <= HEAD.restart_count)
#else
#define IS_SAME_SERVER (IS_START_TIMELINE && later_history_count <= HEAD.restart_count)
#endif

/* The rule of require_token_position and of SessionState.markVerified. */
inline check_token() {
  /* The fork is the last batch of the token's history. */
  batch_index = head;
  do
  :: batch_index > 0 && batches[batch_index].history_id != token_history_id ->
     later_history_count = later_history_count +
       (batches[batch_index].history_id != batches[batch_index - 1].history_id);
     batch_index--
  :: else -> break
  od;
  is_token_valid = batches[batch_index].history_id == token_history_id &&
    batches[batch_index].position >=
      (IS_SAME_SERVER -> token_floor : MAX(token_floor, covering_position))
}

inline report_loss() {
  assert(is_promoted_since_answer);
  token_history_id = HEAD.history_id;
  token_floor = 0;
  covering_position = 0;
  seen_count = 0;
  is_seen_commit_lost = false;
  is_promoted_since_answer = false;
  end_call()
}

inline return_answer(included_count, covered_count) {
  assert(!is_seen_commit_lost && included_count >= seen_count);
  seen_count = MAX(seen_count, covered_count);
  is_promoted_since_answer = false;
  end_call()
}

/* Returns the state at any batch that meets the floor. */
inline read_cache() {
  check_token();
  if
  :: is_token_valid ->
     token_floor = (call_state == PROBED -> HEAD.position : token_floor);
     choose_value(batch_index, 0, head);
     do
     :: batches[batch_index].position < token_floor -> batch_index++
     :: else -> break
     od;
     token_history_id = HEAD.history_id;
     token_floor = batches[batch_index].position;
     covering_position = 0;
     return_answer(batches[batch_index].snapshot, batches[batch_index].snapshot)
  :: else -> report_loss()
  fi
}

#ifdef MUTANT_RUNNING_ROUND_IS_IGNORED
#define COVERING_DISTANCE 1
#elif defined(MUTANT_RUNNING_ROUND_REACHES_COVER)
#define COVERING_DISTANCE (has_seen_round -> MAX_BATCH_LENGTH : 1)
#else
#define COVERING_DISTANCE (has_seen_round -> MAX_BATCH_LENGTH + 1 : 1)
#endif

#ifdef MUTANT_NO_COVERING_POSITION
#define NEEDS_COVERING_POSITION false
#elif defined(MUTANT_COVER_BEFORE_FIRST_ROUND)
#define NEEDS_COVERING_POSITION (commit_count > HEAD.snapshot)
#else
#define NEEDS_COVERING_POSITION (IS_START_TIMELINE && commit_count > HEAD.snapshot)
#endif

inline export_token() {
  token_history_id = HEAD.history_id;
  token_floor = HEAD.position;
  covering_position = (NEEDS_COVERING_POSITION -> HEAD.position + COVERING_DISTANCE : 0);
  exported_count = (IS_START_TIMELINE -> read_snapshot : MIN(read_snapshot, HEAD.snapshot));
  return_answer(read_snapshot, exported_count)
}

active proctype system() {
  HEAD.position = 1;
end: /* A probe blocks once the bounds allow no further batch. */
  do
  :: atomic {
       if
       :: total_commit_count < COMMIT_COUNT -> total_commit_count++; commit_count++
       :: !is_round_running ->
          is_round_running = true;
          is_probe_round = call_state == PROBING;
          round_snapshot = commit_count
       :: is_round_running &&
          (head + 1 < BATCH_COUNT || !needs_history && round_snapshot == HEAD.snapshot) ->
          commit_round()
       :: fault_count < FAULT_COUNT -> restart_server()
       :: fault_count < FAULT_COUNT -> promote_standby()

#ifdef MUTANT_COVERING_TOKEN_WITHOUT_PROBE
       :: call_state == IDLE && !needs_history -> read_cache()
#else
       :: call_state == IDLE && !needs_history && covering_position == 0 -> read_cache()
#endif
       :: call_state == IDLE ->
          call_state = PROBING;
#ifdef MUTANT_TOKEN_JOINS_RUNNING_ROUND
          is_probe_round = is_round_running
#endif
       :: call_state == PROBED -> read_cache()

       /* Each step of the fallback has its own snapshot. */
       :: call_state == IDLE -> read_snapshot = commit_count; call_state = VALUES_READ
       :: call_state == VALUES_READ ->
          check_token();
#ifdef MUTANT_FALLBACK_SKIPS_CHECK
          is_token_valid = true;
#endif
          if
          :: is_token_valid -> call_state = TOKEN_CHECKED
          :: else -> report_loss()
          fi
       :: call_state == TOKEN_CHECKED -> has_seen_round = is_round_running; call_state = LOCK_SAMPLED
       :: call_state == LOCK_SAMPLED -> export_token()
       fi;
       batch_index = 0; choice = 0; later_history_count = 0; exported_count = 0;
       is_token_valid = false
     }
  od
}
