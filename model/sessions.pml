/*
 * Session floors, tokens, opening probes and tombstones (P3 and P4).
 *
 * Property: a read returns no version older than one that the session wrote or read before the
 * call, also after the session moves to another process with a token or by reconnecting. No token
 * raises a floor above every position that the primary handed out.
 *
 * Loads and stores of the session's state are separate steps. The staleness floor is left out,
 * and an entry can be dropped at any time: P3 and P4 depend on no clock.
 */
#include "include/database.pml"

#define NO_VERSION 0

byte absent_versions;   /* Bit v is set if version v is a delete. */
byte committed_version; /* Later writes have not happened yet. */

byte key_floor; /* The session's entry for the key; 0 if there is none. */
byte base_floor;
byte dropped_floor; /* The value of the entry that is being dropped. */

/* The checker's record of completed calls: the latest write, and the highest visible version. */
byte observed_version, observed_label;

#define IS_ABSENT(v) ((absent_versions >> (v)) & 1)

/* Sets position to the validFrom or the receipt position of `version`. */
inline choose_valid_from() {
#ifdef INEXACT
  choose_value(position, write_position[version], LAST_POSITION)
#else
  position = write_position[version]
#endif
}

inline raise_key_floor(new_floor) {
#ifdef MUTANT_NO_SESSION_FLOOR
  skip
#else
  key_floor = MAX(key_floor, new_floor)
#endif
}

inline load_session_floor(result) {
#ifdef MUTANT_BASE_FLOOR_LOADED_FIRST
  result = base_floor;
  result = MAX(result, key_floor)
#else
  result = key_floor;
  result = MAX(result, base_floor)
#endif
}

/* Sets version, valid_through, position (validFrom) and label (the visible version) to any answer. */
inline choose_committed_answer(label) {
  choose_answer();
  choose_valid_from();
  label = (IS_ABSENT(version) -> NO_VERSION : write_position[version]);
  if
  :: IS_ABSENT(version) && position <= valid_through -> /* The source collected the tombstone. */
#ifdef MUTANT_COLLECTED_VALID_FROM_ZERO
     position = 0;
#else
     choose_value(position, position, valid_through);
#endif
#ifdef MUTANT_ABSENT_VERSION_RISES
     label = position
#endif
  :: true
  fi
}

inline read_key() {
  atomic { expected_version = observed_version; expected_label = observed_label }
  load_session_floor(floor);
  atomic {
    choose_committed_answer(answer_label);
    if
    :: version <= committed_version && valid_through >= floor ->
       assert(version >= expected_version);
       assert(answer_label == NO_VERSION || answer_label >= expected_label);
#ifdef MUTANT_FLOOR_CAPPED_AT_VALID_THROUGH
       position = MIN(position, valid_through);
#endif
       raise_key_floor(position);
       observed_version = MAX(observed_version, version);
       observed_label = MAX(observed_label, answer_label)
    :: else
    fi;
    expected_version = 0; expected_label = 0; floor = 0; answer_label = 0;
    clear_arguments()
  }
}

/* The session continues in a process that has seen nothing but `floor`. */
inline resume_session() {
  key_floor = 0; dropped_floor = 0; base_floor = floor;
  observed_version = expected_version;
  floor = 0; expected_version = 0
}

inline move_with_token() {
  expected_version = observed_version;
#ifdef MUTANT_TOKEN_WITHOUT_BASE_FLOOR
  floor = key_floor;
#else
  load_session_floor(floor);
#endif
  atomic { resume_session() }
}

inline move_with_opening_probe() {
  atomic {
    expected_version = observed_version;
#ifdef MUTANT_OPENING_PROBE_REUSED
    choose_value(floor, 0, LAST_POSITION);
#else
    choose_value(floor, write_position[committed_version], LAST_POSITION);
#endif
    resume_session()
  }
}

/* A token is accepted once the primary reaches its position. LAST_POSITION + 1 is never reached. */
inline receive_untrusted_token() {
  atomic {
    choose_value(position, 0, LAST_POSITION + 1);
#ifndef MUTANT_TOKEN_NOT_VALIDATED
    position = (position <= LAST_POSITION -> position : 0);
#endif
    base_floor = MAX(base_floor, position);
    assert(base_floor <= LAST_POSITION);
    clear_arguments()
  }
}

proctype writer() {
  do
  :: atomic {
       write_position[committed_version + 1] <= LAST_POSITION;
       committed_version++
     }
  :: atomic { /* The session's own commit is acknowledged, possibly after later writes. */
       choose_value(version, 0, committed_version);
       choose_valid_from();
       raise_key_floor(position);
       observed_version = MAX(observed_version, version);
       clear_arguments()
     }
  od
}

proctype entry_collector() {
  do
  :: dropped_floor = key_floor;
#if defined(MUTANT_DROP_WITHOUT_BASE_FLOOR)
     key_floor = (key_floor == dropped_floor -> 0 : key_floor)
#elif defined(MUTANT_DROP_BEFORE_BASE_FLOOR)
     key_floor = (key_floor == dropped_floor -> 0 : key_floor);
     base_floor = MAX(base_floor, dropped_floor)
#elif defined(MUTANT_UNCONDITIONAL_DROP)
     base_floor = MAX(base_floor, dropped_floor);
     key_floor = 0
#else
     base_floor = MAX(base_floor, dropped_floor);
     atomic { key_floor = (key_floor == dropped_floor -> 0 : key_floor); dropped_floor = 0 }
#endif
  od
}

active proctype caller() {
  byte floor, expected_version, expected_label, answer_label;
  atomic {
    choose_history();
    choose_value(absent_versions, 0, (1 << (WRITE_COUNT + 1)) - 1);
    run writer();
    run entry_collector()
  }
  do
  :: read_key()
  :: move_with_token()
  :: move_with_opening_probe()
  :: receive_untrusted_token()
  od
}
