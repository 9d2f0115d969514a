/*
 * Refills that spare the primary: fills from the writer, frozen values and fills from a peer.
 *
 * Property: each hit and each frozen value reflects every write at or before its validThrough.
 *
 * A peer exports what a hit would report. That is an answer with the same property, so the
 * receiver is checked against every such answer and one node stands for any number of them.
 */
bool has_frozen;
byte frozen_version, frozen_through;

#ifdef MUTANT_FROZEN_UNTIL_DELETE
#define FROZEN_THROUGH(invalidation_position) (invalidation_position - 1)
#else
#define FROZEN_THROUGH(invalidation_position) HIT_THROUGH
#endif

#define BEFORE_DELETE(invalidation_position) \
  has_frozen = true; \
  frozen_version = entry_version; \
  frozen_through = FROZEN_THROUGH(invalidation_position)

#include "include/slot.pml"

#define IS_OWN_POSITION (position == write_position[version])
#define IS_LAST_WRITE_AT_POSITION (write_position[version + 1] > write_position[version])

#if defined(MUTANT_FILL_FROM_INEXACT_RECEIPT)
#define IS_EXACT_RECEIPT IS_LAST_WRITE_AT_POSITION
#elif defined(MUTANT_FILL_FROM_OVERWRITTEN_VALUE)
#define IS_EXACT_RECEIPT IS_OWN_POSITION
#else
#define IS_EXACT_RECEIPT (IS_OWN_POSITION && IS_LAST_WRITE_AT_POSITION)
#endif

/* The writer's delete is a separate step, since it can be lost. */
inline receive_writer_fill() {
  choose_receipt();
  if
  :: position <= LAST_POSITION && IS_EXACT_RECEIPT -> valid_through = position; store_fill()
  :: else
  fi
}

inline receive_peer_fill() {
  choose_answer();
#ifdef MUTANT_PEER_FILL_SKIPS_FENCE
  has_entry = true; entry_version = version; entry_through = valid_through
#else
  store_fill()
#endif
}

inline check_frozen_value() {
#ifdef MUTANT_FROZEN_VALUE_EXTENDED
  frozen_through = (frozen_through >= stream_start -> MAX(frozen_through, applied_position) : 0);
#endif
  assert(!has_frozen || REFLECTS_WRITES_THROUGH(frozen_version, frozen_through))
}

active proctype cache_node() {
  atomic { choose_history() }
  do
  :: atomic {
       if
       :: receive_batch()
       :: choose_receipt(); apply_invalidation(position)
       :: receive_writer_fill()
       :: receive_peer_fill()
       :: forget_fence()
       :: drop_entry()
       :: has_frozen = false; frozen_version = 0; frozen_through = 0
       :: drop_slot()
       fi;
       check_hit();
       check_frozen_value();
       clear_arguments()
     }
  od
}
