/*
 * A cache node holds a read whose floor is beyond its stream, and sends its relay a BatchRequest.
 * The relay has the records of (log_start, log_head]. It sends a batch at its interval, or as soon
 * as it has the requested position. A relay asks its origin in the same way.
 *
 * Property: each hit, and each answer to a held read, reflects every write at or before its
 * validThrough. A request can name any position at any step, so it can be lost, late or repeated.
 */
#include "include/slot.pml"

byte log_start, log_head;
byte requested_position; /* 0 without a request. */

bool has_waiter;
byte waiter_floor;
#ifdef MUTANT_WAITER_KEEPS_ENTRY
byte waiter_version;
#endif

/* Delivers a batch from any cursor through valid_through. Lost batches have moved the cursor. */
inline deliver_batch() {
#ifdef MUTANT_BATCH_BEFORE_LOG_START
  choose_value(position, 0, log_head);
#else
  choose_value(position, log_start, log_head);
#endif
  start_stream_if_behind(position);
  position = MAX(applied_position, log_start);
  apply_records(position, log_head);
  applied_position = MAX(applied_position, valid_through)
}

inline hold_read() {
  has_waiter = true;
#ifdef MUTANT_WAITER_KEEPS_ENTRY
  waiter_version = entry_version;
#endif
  waiter_floor = HIT_THROUGH + 1;
  choose_value(waiter_floor, waiter_floor, LAST_POSITION)
}

/* The stream has reached the floor, or the wait has timed out. A miss continues in leases.pml. */
inline release_waiter() {
  if
#if defined(MUTANT_WAITER_KEEPS_ENTRY)
  :: applied_position >= waiter_floor ->
     assert(REFLECTS_WRITES_THROUGH(waiter_version, waiter_floor))
#elif defined(MUTANT_TIMEOUT_PROVES_FLOOR)
  :: has_entry -> assert(REFLECTS_WRITES_THROUGH(entry_version, waiter_floor))
#else
  :: has_entry && HIT_THROUGH >= waiter_floor ->
     assert(REFLECTS_WRITES_THROUGH(entry_version, waiter_floor))
#endif
  :: else
  fi;
  has_waiter = false; waiter_floor = 0
}

#ifdef MUTANT_REQUEST_SERVED_EARLY
#define IS_REQUEST_DUE (requested_position != 0)
#else
#define IS_REQUEST_DUE (requested_position != 0 && requested_position <= log_head)
#endif

active proctype node_and_relay() {
  atomic { choose_history() }
  do
  :: atomic {
       if
       :: log_head < LAST_POSITION -> log_head++
       :: log_start < log_head -> log_start++
       :: choose_value(requested_position, 1, LAST_POSITION)
       :: IS_REQUEST_DUE ->
          valid_through = MAX(log_head, requested_position);
          requested_position = 0;
          deliver_batch()
       :: valid_through = log_head; deliver_batch()
       :: choose_answer(); store_fill()
       :: !has_waiter && has_entry && HIT_THROUGH < LAST_POSITION -> hold_read()
       :: has_waiter -> release_waiter()
       :: drop_slot()
       fi;
       check_hit();
       clear_arguments()
     }
  od
}
