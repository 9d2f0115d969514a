/*
 * What a cache node and a session keep when a history forks from its parent. Both histories have
 * the same log through the fork, and arbitrary writes after it, at reused positions.
 *
 * Properties:
 *  - Every hit is sound in the node's current history, and holds no lost write.
 *  - A session that continues with no error has seen no lost write, and does not go backward.
 *
 * histories.pml covers the adoption itself, and messages from the other history.
 */
#include "include/slot.pml"

bool has_forked;
byte fork;
byte session_floor, session_version;

#define IS_LOST(v) (write_position[v] > fork)

inline rewind_node() {
#ifndef MUTANT_LOST_ENTRY_SURVIVES_FORK
  if
  :: has_entry && IS_LOST(entry_version) -> drop_entry() /* validFrom is after the fork. */
  :: else
  fi;
#endif
  assert(!has_entry || !IS_LOST(entry_version));
#ifndef MUTANT_ENTRY_PROOF_PASSES_FORK
  entry_through = MIN(entry_through, fork);
#endif
#ifndef MUTANT_STREAM_PASSES_FORK
  applied_position = MIN(applied_position, fork);
#endif
  stream_start = (stream_start == NO_STREAM -> NO_STREAM : MIN(stream_start, fork));
  fence_floor = MIN(fence_floor, fork);
#ifdef MUTANT_LOST_FENCE_IS_DROPPED
  recorded_fence = (recorded_fence > fork -> 0 : recorded_fence)
#else
  recorded_fence = MIN(recorded_fence, fork)
#endif
}

inline move_session() {
#ifndef MUTANT_LOST_FLOOR_SURVIVES_FORK
  if
  :: session_floor > fork -> session_floor = 0; session_version = 0 /* The session fails once. */
  :: else
  fi;
#endif
  assert(!IS_LOST(session_version));
#ifdef MUTANT_FORK_RESETS_FLOOR
  session_floor = 0
#endif
}

/* Replaces the writes after the fork. */
inline choose_child_history() {
  position = fork + 1;
  for (version : 1 .. WRITE_COUNT) {
    if
    :: IS_LOST(version) ->
       choose_value(position, position, LAST_POSITION + 1);
       write_position[version] = position
    :: else
    fi
  }
}

inline read_entry() {
  assert(entry_version >= session_version);
  session_version = entry_version;
  session_floor = MAX(session_floor, write_position[entry_version])
}

active proctype cluster() {
  atomic { choose_history() }
  do
  :: atomic {
       if
       :: receive_batch()
       :: choose_answer(); store_fill()
       :: choose_receipt(); apply_invalidation(position)
       :: forget_fence()
       :: has_entry && HIT_THROUGH >= session_floor -> read_entry()
       :: !has_forked ->
          has_forked = true;
          choose_value(fork, 0, LAST_POSITION);
          rewind_node();
          move_session();
          choose_child_history();
          fork = 0
       fi;
       check_hit();
       clear_arguments()
     }
  od
}
