/*
 * The write numbers of one key of a PostgreSQL table (record.sql, log.sql and cleanup.sql).
 * Rounds draw even numbers. A write takes the odd number after the last draw, or
 * counts on from the key's own number, and so can get ahead of the sequence.
 *
 * Properties: the key's number rises with each commit, even after its tombstone was collected. A
 * batch's number exceeds those of its writes, and is below that of each write that starts after it.
 *
 * The sequence is not transactional, so each of its uses is a step. Only the lock of the key's
 * key_version row orders the writers, because an absent row of the user's table has none.
 */
#include "include/choice.pml"

#define NO_ROW 0
#define NEXT_ODD(number) (((number) + 1) | 1)

byte sequence = 2;
byte row_number = NO_ROW; /* The committed key_version row. Any write can be a delete. */
bool is_row_locked;
byte highest_flagged;     /* The highest number of a visible outbox row with exceeds_sequence. */
byte batch_number = 2;
byte started_count, commit_count, sequenced_count, draw_count;

byte last_committed_number; /* The checker's record. */

inline draw_number(previous_number) {
  sequence = MAX(sequence + 2, (previous_number | 1) + 1)
}

inline choose_number(previous_number, is_own_write) {
  if
  :: is_api_commit ->
#ifdef MUTANT_DRAW_IGNORES_ROW_NUMBER
     number = sequence + 1
#else
     number = MAX(sequence + 1, NEXT_ODD(previous_number))
#endif
  :: else ->
#ifdef MUTANT_ODD_NUMBER_REPEATED
     number = MAX(sequence + 1, previous_number)
#else
     number = MAX(sequence + 1, (is_own_write -> previous_number : NEXT_ODD(previous_number)))
#endif
  fi
}

#ifdef MUTANT_INSERT_NOT_RECHECKED
#define IS_OVERTAKEN false
#else
#define IS_OVERTAKEN (number < sequence)
#endif

active [2] proctype write_key() {
  byte number, flagged_number, earlier_batch_number;
  bool is_api_commit;
end:
  do
  :: atomic {
       started_count < WRITE_COUNT ->
       started_count++;
       earlier_batch_number = batch_number;
       if
       :: is_api_commit = true
       :: skip
       fi;
       choose_number(0, false)
     }
     atomic {
       !is_row_locked ->
       is_row_locked = true;
       if
       :: row_number != NO_ROW -> choose_number(row_number, false)
       :: else
       fi
     }
     if
     :: IS_OVERTAKEN -> atomic { choose_number(number, true) }
     :: else
     fi;
     flagged_number = (number > sequence + 1 -> number : 0);
     if
     :: atomic { choose_number(number, true) } /* The transaction writes the key again. */
        flagged_number = (number > sequence + 1 -> number : flagged_number)
     :: skip
     fi;
     atomic {
       if
       :: assert(number > last_committed_number && number > earlier_batch_number);
          row_number = number;
          last_committed_number = number;
          highest_flagged = MAX(highest_flagged, flagged_number);
          commit_count++
       :: skip /* Rollback. */
       fi;
       is_row_locked = false;
       number = 0; flagged_number = 0; earlier_batch_number = 0; is_api_commit = false
     }
  od
}

inline pass_flagged_numbers() {
  seen_number = (highest_flagged > sequence + 1 -> highest_flagged : 0);
  atomic {
    if
    :: seen_number != 0 -> draw_number(seen_number); seen_number = 0
    :: else
    fi
  }
}

active proctype run_rounds() {
  byte snapshot_count, snapshot_number, seen_number;
end:
  do
  :: atomic { draw_count < DRAW_COUNT -> draw_count++ }
#ifdef MUTANT_DRAW_PRECEDES_SNAPSHOT
     pass_flagged_numbers();
#endif
     atomic { snapshot_count = commit_count; snapshot_number = last_committed_number }
#ifndef MUTANT_DRAW_PRECEDES_SNAPSHOT
     pass_flagged_numbers();
#endif
     atomic {
       draw_number(0);
       batch_number = sequence;
       assert(batch_number > snapshot_number);
       sequenced_count = snapshot_count;
       snapshot_count = 0; snapshot_number = 0
     }
  od
}

#ifdef MUTANT_UNSEQUENCED_ROW_COLLECTED
#define IS_SEQUENCED true
#else
#define IS_SEQUENCED (sequenced_count == commit_count)
#endif

active proctype clean_and_draw() {
end:
  do
  :: atomic { row_number != NO_ROW && IS_SEQUENCED && !is_row_locked -> row_number = NO_ROW }
  :: atomic { draw_count < DRAW_COUNT -> draw_count++; draw_number(0) } /* For another key. */
  od
}
