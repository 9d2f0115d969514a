/*
 * The client's near cache. The event loop maintains it like a slot of a cache node, but
 * application threads read it without a lock, so each of their loads is a step of its own.
 *
 * Property: a local hit reflects every write at or before its validThrough, and its own write is
 * at or before its validFrom, also after a revalidation that carried no value.
 */
#include "include/slot.pml"

byte entry_valid_from;

/* Stands for a comparison of stream identities: true while the reader's stream is the current one. */
bool is_same_stream;

#define IS_ABSENT(v) (v % 2 == 0) /* Even versions are deletes, which have no visible version. */
#define IS_NOT_MODIFIED \
  (version == entry_version || (IS_ABSENT(version) && IS_ABSENT(entry_version)))

/* A "not modified" reply is an answer without its value: its positions replace the entry's. */
inline store_answer() {
  choose_answer();
#ifdef MUTANT_REVALIDATION_KEEPS_VALID_FROM
  position = (has_entry && IS_NOT_MODIFIED -> entry_valid_from : write_position[version]);
#else
  position = write_position[version];
#endif
  store_fill();
  entry_valid_from = (has_entry && entry_version == version -> position : entry_valid_from)
}

/* Starts a stream at any position, before or after the old appliedPosition. */
inline replace_stream() {
  choose_value(stream_start, 0, LAST_POSITION);
  applied_position = stream_start; fence_floor = stream_start; recorded_fence = 0;
  is_same_stream = false
}

proctype application_thread() {
  byte loaded_start, loaded_position, loaded_version, loaded_through;
  do
  :: atomic { /* Loads the stream. */
       loaded_start = stream_start;
       loaded_position = applied_position;
       is_same_stream = true
     }
     atomic { /* Loads the entry. */
       has_entry;
       assert(write_position[entry_version] <= entry_valid_from);
       loaded_version = entry_version;
       loaded_through = entry_through;
#ifndef MUTANT_ENTRY_OF_OTHER_STREAM
       loaded_position = (is_same_stream -> loaded_position : 0)
#endif
     }
#ifdef MUTANT_POSITION_LOADED_AFTER_ENTRY
     loaded_position = (is_same_stream -> applied_position : 0);
#endif
     atomic {
       loaded_through =
         (loaded_through >= loaded_start -> MAX(loaded_through, loaded_position) : loaded_through);
       assert(REFLECTS_WRITES_THROUGH(loaded_version, loaded_through));
       loaded_start = 0; loaded_position = 0; loaded_version = 0; loaded_through = 0;
       is_same_stream = false
     }
  od
}

active proctype event_loop() {
  byte batch_end;
  atomic {
    choose_history();
    run application_thread()
  }
  do
  :: atomic { /* A batch takes two steps: its records, and then its position. */
       choose_value(batch_end, applied_position, LAST_POSITION);
#ifdef MUTANT_POSITION_PUBLISHED_FIRST
       position = applied_position;
       applied_position = batch_end
     }
     atomic {
       apply_records(position, batch_end);
       position = 0;
#else
       apply_records(applied_position, batch_end)
     }
     atomic {
       applied_position = batch_end;
#endif
       batch_end = 0
     }
  :: atomic {
       if
       :: store_answer()
       :: choose_receipt(); apply_invalidation(position) /* This client's own commit. */
       :: forget_fence()
       :: drop_entry()
       :: replace_stream()
       fi;
       entry_valid_from = (has_entry -> entry_valid_from : 0);
       clear_arguments()
     }
  od
}
