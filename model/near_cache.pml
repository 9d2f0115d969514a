/*
 * The client's near cache. An entry that passed the fence is attached to a stream and proven through
 * that stream's position. A write detaches it, frozen at the position proven so far. Application
 * threads read without a lock, so each load and each store of a shared field is a step of its own.
 *
 * Property: a local answer reflects every write at or before its validThrough.
 *
 * Entries do not affect each other, so the model follows any one of them. A reader can still hold
 * it after it has left the table.
 */
#include "include/database.pml"

byte applied_position, fence_floor, recorded_fence;
byte requested_after, node_fence_floor; /* Arguments of a poll. Zero between steps. */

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

inline store_answer() {
  choose_answer();
  entry_state = IN_TABLE; entry_version = version; entry_through = valid_through;
#ifdef MUTANT_ATTACH_WITHOUT_FENCE
  is_attached = true;
#else
  is_attached = valid_through >= MAX(recorded_fence, fence_floor);
#endif
  entry_stream = (is_attached -> CURRENT_STREAM : DETACHED);
  clear_arguments()
}

inline detach_entry() {
  entry_through = (is_attached -> MAX(entry_through, STREAM_POSITION) : entry_through);
  is_attached = false
}

/* Starts a stream at any position, before or after the old appliedPosition. */
inline replace_stream() {
  if
  :: entry_stream == CURRENT_STREAM -> entry_stream = ENDED_STREAM; ended_position = applied_position
  :: else
  fi;
  choose_value(applied_position, 0, LAST_POSITION);
  fence_floor = applied_position
}

inline invalidate_key(fence) {
  recorded_fence = MAX(recorded_fence, fence);
  if
  :: entry_state == IN_TABLE && entry_stream == CURRENT_STREAM &&
     MAX(entry_through, applied_position) < fence -> detach_entry()
  :: else
  fi
}

/*
 * Applies the batch (position, valid_through]. Records that polls have overtaken are each like a
 * poll that does not advance the position.
 */
inline apply_batch() {
  atomic { position = applied_position; choose_value(valid_through, position, LAST_POSITION) }
#ifdef MUTANT_POSITION_PUBLISHED_FIRST
  applied_position = valid_through;
#endif
  for (version : 1 .. WRITE_COUNT) {
    if
    :: position < write_position[version] && write_position[version] <= valid_through ->
       invalidate_key(write_position[version])
    :: else
    fi
  }
  atomic { applied_position = MAX(applied_position, valid_through); clear_arguments() }
}

/*
 * Applies a cache node's reply to a poll. The node is in any state that has its invariant: no write
 * is in (MAX(its recorded fence, its fenceFloor), its appliedPosition]. Its recorded fence is in
 * position, and can exceed its appliedPosition, which is in valid_through.
 */
inline apply_polled_fence() {
  atomic {
    choose_value(requested_after, 0, applied_position);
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
    position = (position > requested_after -> position : 0);
#ifndef MUTANT_POLL_IGNORES_FENCE_FLOOR
    if
    :: node_fence_floor > requested_after -> clear_arguments() /* The node declines the slot. */
    :: else
    fi;
#endif
    requested_after = 0; node_fence_floor = 0; version = 0
  }
  atomic { invalidate_key(position); position = 0 }
  atomic { applied_position = MAX(applied_position, valid_through); clear_arguments() }
}

active proctype event_loop() {
  atomic { choose_history() }
  do
  :: apply_batch()
  :: apply_polled_fence()
  :: atomic { replace_stream() }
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
