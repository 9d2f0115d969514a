/*
 * The database contract for one key. Version v is the key's v-th write; version 0 is its initial
 * state. The whole history is chosen first, and any answer, receipt or record of it can then
 * arrive at any step. That includes every loss, delay, duplication, reordering and replica lag.
 *
 * With INEXACT, receipts are upper bounds and an answer can hold a write beyond its validThrough.
 */
#include "choice.pml"

byte write_position[WRITE_COUNT + 2]; /* The last element is a sentinel beyond LAST_POSITION. */

/* The arguments of the current step. Zero between steps, so that they add no states. */
byte version, valid_through, position;

/* The contract of an answer: version v reflects every write at or before position p. */
#define REFLECTS_WRITES_THROUGH(v, p) (write_position[(v) + 1] > (p))

inline clear_arguments() {
  version = 0; valid_through = 0; position = 0
}

/* Writes can share a position. Other keys are written at the remaining positions. */
inline choose_history() {
  position = 1;
  for (version : 1 .. WRITE_COUNT) {
    choose_value(position, position, LAST_POSITION + 1);
    write_position[version] = position
  }
  write_position[WRITE_COUNT + 1] = LAST_POSITION + 1;
  clear_arguments()
}

/* Sets version and valid_through to any answer that an origin can sign. */
inline choose_answer() {
  choose_value(valid_through, 0, LAST_POSITION);
  version = 0;
  do
  :: !REFLECTS_WRITES_THROUGH(version, valid_through) -> version++
#ifdef INEXACT
  :: version < WRITE_COUNT -> version++
#endif
  :: REFLECTS_WRITES_THROUGH(version, valid_through) -> break
  od
}

/* Sets version and position to the receipt of any write. */
inline choose_receipt() {
  choose_value(version, 1, WRITE_COUNT);
#ifdef INEXACT
  choose_value(position, write_position[version], LAST_POSITION + 1)
#else
  position = write_position[version]
#endif
}
