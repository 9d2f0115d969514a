/*
 * The attempts of one caller's commits through two clients (CommitOperation, CommitOrder,
 * CommitService, and RequestDeduplicator or commit.sql). Each call is a new write of
 * one of two keys, or repeats an earlier request id. The network can lose, delay and duplicate an
 * attempt, and the database can apply it at any time after the origin has accepted it.
 *
 * Properties: the origin accepts no attempt of a call that has timed out. No attempt commits after
 * a later call of its client, whatever their keys. A repeat is a new call.
 *
 * Request ids do not expire, clients do not restart, and the clocks have equal rates.
 */
#include "include/choice.pml"

#define TIMEOUT_TICKS 2
#define NO_OUTCOME 0
#define COMMITTED 1

typedef Call {
  byte write_id, client_id, epoch;
  byte remaining_ticks; /* Until the deadline, in the origin's clock. 0 if no attempt was sent. */
  bool is_accepted, has_timed_out
}

typedef Write {
  byte key, first_client_id, outcome;
  bool is_overwritten /* For MUTANT_EPOCH_ONLY_FOR_SAME_KEY. */
}

typedef Client {
  byte epoch, recorded_epoch;
  byte last_committed_call /* The checker's record. */
}

Call calls[CALL_COUNT];
Write writes[CALL_COUNT];
Client clients[2];
byte call_id, write_count;
byte loop_index; /* 0 between steps. */

#define CALL calls[call_id]
#define CLIENT clients[CALL.client_id]

inline advance_clocks() {
  d_step {
    for (loop_index : 0 .. CALL_COUNT - 1) {
      calls[loop_index].remaining_ticks = MAX(calls[loop_index].remaining_ticks, 1) - 1
    }
    loop_index = 0
  }
}

inline start_call() {
  if
  :: call_id > 0 -> CALL.client_id = 1
  :: skip
  fi;
  choose_value(CALL.write_id, 0, write_count);
  if
  :: CALL.write_id == write_count ->
     if
     :: write_count > 0 -> writes[write_count].key = 1
     :: skip
     fi;
     writes[write_count].first_client_id = CALL.client_id;
     write_count++
  :: else
  fi
}

/* A pong takes delay_ticks to arrive, so the client underestimates the origin's clock. */
#ifdef MUTANT_CLOCK_SAMPLE_TIMED_FROM_PING
#define DEADLINE_TICKS(delay_ticks) (TIMEOUT_TICKS + (delay_ticks))
#else
#define DEADLINE_TICKS(delay_ticks) (TIMEOUT_TICKS - (delay_ticks))
#endif

active proctype run_caller() {
  byte elapsed_ticks;
next_call:
  atomic { start_call() }
  atomic {
    CALL.epoch = CLIENT.epoch;
    if
    :: CALL.remaining_ticks = DEADLINE_TICKS(0)
    :: CALL.remaining_ticks = DEADLINE_TICKS(1)
#ifdef MUTANT_NO_COMMIT_DEADLINE
    :: CALL.remaining_ticks = 255
#endif
    fi
  }
  do
  :: atomic { elapsed_ticks < TIMEOUT_TICKS -> advance_clocks(); elapsed_ticks++ }
  :: atomic {
       CALL.is_accepted && writes[CALL.write_id].outcome != NO_OUTCOME ->
       goto finish_call
     }
  :: atomic { CALL.has_timed_out = (elapsed_ticks == TIMEOUT_TICKS); break }
  od;
#ifndef MUTANT_EPOCH_NOT_RAISED
  CLIENT.epoch++;
#endif
finish_call:
  atomic {
    elapsed_ticks = 0;
    if
    :: call_id < CALL_COUNT - 1 -> call_id++; goto next_call
    :: else
    fi
  }
}

#define ATTEMPT_CALL_ID (_pid - 1)
#define ATTEMPT calls[ATTEMPT_CALL_ID]
#define WRITER clients[ATTEMPT.client_id]
#define REQUEST writes[ATTEMPT.write_id]

#ifdef MUTANT_EPOCH_ONLY_FOR_SAME_KEY
#define IS_SUPERSEDED (ATTEMPT.epoch < WRITER.recorded_epoch && REQUEST.is_overwritten)
#else
#define IS_SUPERSEDED (ATTEMPT.epoch < WRITER.recorded_epoch)
#endif

/* Outcomes and epochs are permanent, so of a call's attempts only the first applied one matters. */
active [CALL_COUNT] proctype apply_attempt() {
end:
  d_step {
    ATTEMPT.remaining_ticks > 0 ->
    assert(!ATTEMPT.has_timed_out);
    ATTEMPT.is_accepted = true;
    ATTEMPT.remaining_ticks = 0
  }
end_accepted:
  d_step {
    REQUEST.outcome == NO_OUTCOME && !IS_SUPERSEDED ->
    assert(ATTEMPT_CALL_ID >= WRITER.last_committed_call);
    REQUEST.outcome = COMMITTED;
    WRITER.recorded_epoch = ATTEMPT.epoch;
    WRITER.last_committed_call = ATTEMPT_CALL_ID;
    for (loop_index : 0 .. ATTEMPT.write_id - 1) {
      writes[loop_index].is_overwritten = (writes[loop_index].is_overwritten ||
        (writes[loop_index].key == REQUEST.key &&
         writes[loop_index].first_client_id == ATTEMPT.client_id))
    }
    loop_index = 0
  }
}
