/* One slot of a cache node: its stream, and the fence and entry of one key. */
#include "database.pml"

#define NO_STREAM (LAST_POSITION + 1)

byte stream_start = NO_STREAM;
byte applied_position, fence_floor;
byte recorded_fence; /* 0 if there is none. */
bool has_entry;
byte entry_version, entry_through;
byte record_version; /* Loop index of apply_records. */

#define FENCE MAX(recorded_fence, fence_floor)

#ifdef MUTANT_NO_STREAM_START_TEST
#define HIT_THROUGH MAX(entry_through, applied_position)
#else
#define HIT_THROUGH \
  (entry_through >= stream_start -> MAX(entry_through, applied_position) : entry_through)
#endif

/* A model defines BEFORE_DELETE to observe an entry that an invalidation is about to delete. */
#ifndef BEFORE_DELETE
#define BEFORE_DELETE(invalidation_position) skip
#endif

inline drop_entry() {
  has_entry = false; entry_version = 0; entry_through = 0
}

inline apply_invalidation(invalidation_position) {
#ifndef MUTANT_NO_FENCE
  recorded_fence = MAX(recorded_fence, invalidation_position);
#endif
  if
  :: has_entry && entry_through < invalidation_position ->
     BEFORE_DELETE(invalidation_position);
     drop_entry()
  :: else
  fi
}

/* Applies the key's outbox records in (after, complete_through]. */
inline apply_records(after, complete_through) {
  for (record_version : 1 .. WRITE_COUNT) {
    if
    :: after < write_position[record_version] &&
       write_position[record_version] <= complete_through ->
       apply_invalidation(write_position[record_version])
    :: else
    fi
  }
  record_version = 0
}

/* Starts a stream at first_position, unless the current one has reached it. Entries stay. */
inline start_stream_if_behind(first_position) {
  if
  :: stream_start == NO_STREAM || first_position > applied_position ->
     stream_start = first_position;
#ifndef MUTANT_NEW_STREAM_WITHOUT_FLOOR
     fence_floor = MAX(fence_floor, first_position);
#endif
     applied_position = first_position
  :: else
  fi
}

/* Receives any batch (position, valid_through], a duplicate or one after a gap included. */
inline receive_batch() {
  choose_value(position, 0, LAST_POSITION);
  choose_value(valid_through, position, LAST_POSITION);
#ifdef MUTANT_BATCH_AFTER_GAP
  applied_position = MAX(applied_position, position);
#endif
  start_stream_if_behind(position);
  position = applied_position;
#if defined(MUTANT_PARTIAL_POSITION)
  /* The connection fails after another key's record of the last position. */
  apply_records(position, valid_through - 1);
#elif defined(MUTANT_ADVANCE_BEFORE_RECORDS)
  applied_position = MAX(applied_position, valid_through);
  apply_records(position, valid_through);
#else
  apply_records(position, valid_through);
#endif
  applied_position = MAX(applied_position, valid_through)
}

/* The record of any write, as a prefix that covers the key: it raises fenceFloor instead. */
inline receive_prefix_record() {
  choose_value(position, 0, LAST_POSITION);
  fence_floor = MAX(fence_floor, position);
  if
  :: has_entry && entry_through < position -> drop_entry()
  :: else
  fi
}

/* Offers the answer (version, valid_through). Of two entries, the one proven further stays. */
inline store_fill() {
  if
  :: valid_through >= FENCE &&
     (!has_entry || MAX(valid_through, applied_position) >= HIT_THROUGH) ->
     has_entry = true;
     entry_version = version;
     entry_through = MAX(valid_through, applied_position)
  :: else
  fi
}

inline forget_fence() {
#ifndef MUTANT_FORGET_WITHOUT_FLOOR
  fence_floor = MAX(fence_floor, recorded_fence);
#endif
  recorded_fence = 0
}

/* The slot is reassigned, which keeps its fences, or the node restarts. */
inline drop_slot() {
  drop_entry();
  stream_start = NO_STREAM; applied_position = 0;
  if
  :: fence_floor = 0; recorded_fence = 0
  :: true
  fi
}

inline check_hit() {
  assert(!has_entry || REFLECTS_WRITES_THROUGH(entry_version, HIT_THROUGH))
}
