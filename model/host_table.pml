/*
 * A gateway's near cache in a file that the other processes of its host map read-only. This is a
 * design that the product does not have yet; journal/host-table.md explains it.
 *
 * Property: a reader's copy is one version, and reflects every write through the position that the
 * reader loaded.
 *
 * The writer appends records of two words to a ring, and points the key's index cell at the newest.
 * Every load and store is a step of its own. The writer can stop between any two, as in a crash.
 */
#include "include/database.pml"

#define RING_SIZE 2
#define NO_RECORD 0
#define OTHER_KEY 255

/* Shared. Records are numbered from 1, and record n is at n % RING_SIZE. */
byte first_words[RING_SIZE], second_words[RING_SIZE];
byte index_cell, slot_position, reserved_number;

/* The writer's own state. */
byte stored_version;
bool has_history;

#ifdef MUTANT_NO_OVERWRITE_CHECK
#define IS_INTACT(number) true
#else
#define IS_INTACT(number) (reserved_number < number + RING_SIZE)
#endif

inline append_record(word) {
#ifndef MUTANT_RESERVED_AFTER_WRITE
  reserved_number++;
  first_words[reserved_number % RING_SIZE] = word;
  second_words[reserved_number % RING_SIZE] = word
#else
  first_words[(reserved_number + 1) % RING_SIZE] = word;
  second_words[(reserved_number + 1) % RING_SIZE] = word;
  reserved_number++
#endif
}

inline apply_fence() {
  if
  :: !REFLECTS_WRITES_THROUGH(stored_version, next_position) -> index_cell = NO_RECORD
  :: else
  fi
}

active proctype write_table() {
  byte next_position;
  atomic { choose_history(); has_history = true }
end:
  do
  :: slot_position < LAST_POSITION ->
     next_position = slot_position + 1;
#ifdef MUTANT_POSITION_BEFORE_FENCES
     slot_position = next_position;
     apply_fence()
#else
     apply_fence();
     slot_position = next_position
#endif
  :: reserved_number < RECORD_COUNT ->
     do
     :: !REFLECTS_WRITES_THROUGH(stored_version, slot_position) -> stored_version++
     :: else -> break
     od;
     append_record(stored_version);
     index_cell = reserved_number
  :: reserved_number < RECORD_COUNT -> append_record(OTHER_KEY)
  od
}

active proctype read_table() {
  byte seen_position, number, first_word, second_word;
  has_history;
#ifndef MUTANT_POSITION_AFTER_RECORD
  seen_position = slot_position;
#endif
  number = index_cell;
  first_word = first_words[number % RING_SIZE];
  second_word = second_words[number % RING_SIZE];
#ifdef MUTANT_POSITION_AFTER_RECORD
  seen_position = slot_position;
#endif
  if
  :: number != NO_RECORD && first_word != OTHER_KEY && IS_INTACT(number) ->
     assert(first_word == second_word && REFLECTS_WRITES_THROUGH(first_word, seen_position))
  :: else
  fi
}
