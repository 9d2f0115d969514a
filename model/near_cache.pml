/*
 * The client's near cache. An entry that has reached its slot's stream is attached to it and proven
 * through its position. A write detaches it, frozen at the position proven so far. Application
 * threads read without a lock, so each load and each store of a shared field is a step of its own.
 *
 * Property: a local answer reflects every write at or before its validThrough.
 *
 * Entries do not affect each other, so the model follows any one of them. A reader can still hold
 * it after it has left the table.
 */
#include "include/database.pml"

byte applied_position;
byte range_after, node_fence_floor; /* Arguments of a segment. Zero between steps. */

mtype = { UNUSED, IN_TABLE, REMOVED, DETACHED, CURRENT_STREAM, ENDED_STREAM };

mtype entry_state = UNUSED;
byte entry_version, entry_through;
bool is_attached;
mtype entry_stream = DETACHED; /* The stream to which the entry was attached when it was stored. */
byte ended_position;           /* The last appliedPosition of that stream, once it has ended. */

#ifdef MUTANT_ENTRY_OF_OTHER_STREAM
#define STREAM_POSITION applied_position
#else
#define STREAM_POSITION (entry_stream == CURRENT_STREAM -> applied_position : ended_position)
#endif

/* A fetched answer, a pushed value or an entry of a snapshot: any sound answer, at any time. */
inline store_answer() {
  choose_answer();
  entry_state = IN_TABLE; entry_version = version; entry_through = valid_through;
#ifdef MUTANT_ATTACH_BEHIND_STREAM
  is_attached = true;
#else
  is_attached = valid_through >= applied_position;
#endif
  entry_stream = (is_attached -> CURRENT_STREAM : DETACHED);
  clear_arguments()
}

inline detach_entry() {
  entry_through = (is_attached -> MAX(entry_through, STREAM_POSITION) : entry_through);
  is_attached = false
}

inline replace_stream() {
  if
  :: entry_stream == CURRENT_STREAM -> entry_stream = ENDED_STREAM; ended_position = applied_position
  :: else
  fi;
  applied_position = valid_through
}

/*
 * Chooses any segment of any cache node, at any time: that includes loss, replay, reordering and
 * two reporters. The node is in any state that has its invariant: no write is in
 * (MAX(its recorded fence, its fenceFloor), its appliedPosition]. The range is
 * (range_after, valid_through], and the fence is in position, or 0 if the segment has none.
 */
inline choose_segment() {
  choose_value(node_fence_floor, 0, LAST_POSITION);
  choose_value(position, 0, LAST_POSITION + 1);
  choose_value(valid_through, 0, LAST_POSITION);
  for (version : 1 .. WRITE_COUNT) {
    if
    :: MAX(position, node_fence_floor) < write_position[version] &&
       write_position[version] <= valid_through -> valid_through = write_position[version] - 1
    :: else
    fi
  }
#ifdef MUTANT_RANGE_IGNORES_FENCE_FLOOR
  node_fence_floor = 0;
#endif
  node_fence_floor = MIN(node_fence_floor, valid_through);
  choose_value(range_after, node_fence_floor, valid_through);
  if
  :: position > range_after
  :: position <= range_after || range_after == valid_through -> position = 0
#ifdef MUTANT_FENCE_BEYOND_RANGE_OMITTED
  :: position > valid_through -> position = 0
#endif
  /* A report with too many fences has none. A replay keeps them, and drops only the values. */
#ifdef MUTANT_RANGE_WITHOUT_FENCES
  :: position = 0
#else
  :: position = 0; range_after = valid_through
#endif
  fi;
  node_fence_floor = 0; version = 0
}

inline apply_fence() {
  if
  :: entry_state == IN_TABLE && is_attached && MAX(entry_through, STREAM_POSITION) < position ->
     detach_entry()
  :: else
  fi
}

inline apply_range() {
  if
#ifndef MUTANT_GAP_IGNORED
  :: range_after > applied_position -> replace_stream()
#endif
  :: else -> applied_position = MAX(applied_position, valid_through)
  fi
}

inline apply_segment() {
  atomic { choose_segment() }
#ifdef MUTANT_POSITION_PUBLISHED_FIRST
  atomic { apply_range() }
#endif
  atomic { apply_fence() }
  atomic { apply_range(); range_after = 0; clear_arguments() }
}

active proctype event_loop() {
  atomic { choose_history() }
  do
  :: apply_segment()
  :: atomic { entry_state == UNUSED -> store_answer() }
  :: entry_state == IN_TABLE -> /* Eviction or replacement. */
#ifndef MUTANT_REMOVE_WITHOUT_DETACH
     detach_entry();
#endif
     entry_state = REMOVED
  od
}

active proctype application_thread() {
  byte loaded_position;
  entry_state == IN_TABLE;
  if
  :: is_attached -> loaded_position = STREAM_POSITION
  :: else
  fi;
#ifndef MUTANT_ATTACHMENT_NOT_RECHECKED
  /* The position is a proof only if the entry is still attached after it was loaded. */
  loaded_position = (is_attached -> loaded_position : 0);
#endif
  assert(REFLECTS_WRITES_THROUGH(entry_version, MAX(entry_through, loaded_position)))
}
