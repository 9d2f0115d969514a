/*
 * Leases, fences, stream gaps and restarts on one cache node.
 *
 * Property: each hit, and each answer to a lease's holder or waiters, reflects every write at or
 * before its validThrough. A fill that meets the lease's floor also meets the reader's floor, even
 * if the lease was voided, so a key that is edited continuously cannot starve its readers.
 *
 * Leases do not affect each other's promises, so the model follows any one of them. To that lease,
 * the fills of the others are fills without a lease. It outlives restarts, as its holder does.
 */
#include "include/slot.pml"

bool has_lease;
byte reader_floor, lease_floor, promised_through;

inline grant_lease() {
  has_lease = true;
  choose_value(reader_floor, 0, LAST_POSITION);
#ifdef MUTANT_LEASE_IGNORES_READER_FLOOR
  lease_floor = FENCE;
#else
  lease_floor = (applied_position >= reader_floor -> FENCE : MAX(reader_floor, FENCE));
#endif
  promised_through = MAX(lease_floor, applied_position)
}

inline answer_waiters() {
#ifdef MUTANT_EXTEND_TO_CURRENT_POSITION
  valid_through = MAX(valid_through, applied_position);
#endif
  valid_through = MAX(valid_through, promised_through);
  assert(REFLECTS_WRITES_THROUGH(version, valid_through));
  assert(valid_through >= reader_floor)
}

inline end_lease() {
  has_lease = false; reader_floor = 0; lease_floor = 0; promised_through = 0
}

active proctype cache_node() {
  atomic { choose_history() }
  do
  :: atomic {
       if
       :: receive_batch()
       :: receive_prefix_record()
       :: choose_receipt(); apply_invalidation(position) /* A writer's delete. */
       :: choose_value(position, 1, LAST_POSITION);      /* A delete of a key with equal hash. */
          apply_invalidation(position)
       :: choose_answer(); store_fill()                  /* A fill without a lease. */
       :: !has_lease -> grant_lease()
       :: has_lease ->                                   /* The holder's fill. */
          choose_answer();
          store_fill();
          if
#ifdef MUTANT_FILL_BELOW_LEASE_FLOOR
          :: true -> answer_waiters()
#else
          :: valid_through >= lease_floor -> answer_waiters()
#endif
          :: else
          fi;
          end_lease()
       :: forget_fence()
       :: fence_floor < LAST_POSITION -> fence_floor++   /* Another key's fence is forgotten. */
       :: drop_entry()                                   /* Eviction. */
       :: drop_slot()
       fi;
       check_hit();
       clear_arguments()
     }
  od
}
