/*
 * Numbered deletes: the writers' own deletes as a second stream, closed by heartbeats and gap
 * reads; and the copy of a slot's fences and positions from a peer.
 *
 * The slot has SLOT_WRITE_COUNT writes, numbered from 1 in position order. Any of them, up to
 * WRITE_COUNT, are writes to the modelled key.
 *
 * Property: each hit reflects every write at or before its validThrough, and no write to the key
 * has a position in (fence, appliedPosition]. The promise of a lease rests on the latter alone.
 */
#include "include/slot.pml"

byte sequence_position[SLOT_WRITE_COUNT + 2]; /* The last element is a sentinel. */
byte key_sequences;                           /* Bit s is set if write s is to the modelled key. */

/* Each write up to this sequence was applied, or is at or before appliedPosition. */
byte contiguous_sequence;
byte early_sequences; /* Bit s is set if write s > contiguous_sequence was applied. */

byte sequence, last_sequence, omitted_sequences, peer_fence; /* Arguments of the current step. */

#define HAS_BIT(bits, index) (((bits) >> (index)) & 1)

inline choose_slot_history() {
  position = 1;
  for (sequence : 1 .. SLOT_WRITE_COUNT) {
    choose_value(position, position, LAST_POSITION);
    sequence_position[sequence] = position;
    if
    :: version < WRITE_COUNT ->
       version++;
       write_position[version] = position;
       key_sequences = key_sequences | (1 << sequence)
    :: true
    fi
  }
  sequence_position[SLOT_WRITE_COUNT + 1] = LAST_POSITION + 1;
  for (version : version + 1 .. WRITE_COUNT + 1) {
    write_position[version] = LAST_POSITION + 1
  }
  sequence = 0;
  clear_arguments()
}

/* Raises contiguous_sequence to proven_sequence, and then over the early sequences that follow. */
inline advance_sequence(proven_sequence) {
  do
  :: contiguous_sequence < proven_sequence || HAS_BIT(early_sequences, contiguous_sequence + 1) ->
     contiguous_sequence++
  :: else -> break
  od;
  early_sequences = (early_sequences >> (contiguous_sequence + 1)) << (contiguous_sequence + 1)
}

/* Applies the record `sequence`, from its writer, a gap read or a batch. */
inline apply_numbered_record() {
  if
  :: HAS_BIT(key_sequences, sequence) -> apply_invalidation(sequence_position[sequence])
  :: else
  fi;
  early_sequences = early_sequences | (1 << sequence);
#ifdef MUTANT_HIGHEST_SEQUENCE
  advance_sequence(sequence);
#else
  advance_sequence(0);
#endif
#ifdef MUTANT_DELETE_COMPLETES_POSITION
  /* The next write can share this record's position. */
  applied_position = MAX(applied_position, sequence_position[contiguous_sequence]);
#endif
  if
  :: sequence_position[sequence] <= applied_position -> advance_sequence(sequence)
  :: else
  fi
}

/* Sets sequence to the number of the slot's writes at or before counted_position. */
inline count_writes(counted_position) {
  sequence = 0;
  do
  :: sequence_position[sequence + 1] <= counted_position -> sequence++
  :: else -> break
  od
}

inline receive_heartbeat() {
  choose_value(position, 0, LAST_POSITION);
  count_writes(position);
#ifdef MUTANT_HEARTBEAT_FROM_TWO_SNAPSHOTS
  choose_value(position, position, LAST_POSITION);
#endif
  if
  :: start_stream_if_behind(position) /* The node can abandon a gap at any time. */
  :: true
  fi;
  if
  :: position <= applied_position -> advance_sequence(sequence)
  :: position > applied_position && contiguous_sequence >= sequence && stream_start != NO_STREAM ->
     applied_position = position
#ifdef MUTANT_FIRST_HEARTBEAT_AS_BASE
  :: contiguous_sequence == 0 -> advance_sequence(sequence)
#endif
  :: else
  fi
}

/* A gap read omits write s if it returns a later write to the same key. */
#ifdef MUTANT_GAP_READ_OMITS_LAST_WRITE
#define IS_SUPERSEDED(s) true
#else
#define IS_SUPERSEDED(s) \
  (!HAS_BIT(key_sequences, s) || (key_sequences & ((2 << last_sequence) - 1)) >> (s + 1) != 0)
#endif

inline receive_gap_records() {
  choose_value(sequence, 1, SLOT_WRITE_COUNT);
  choose_value(last_sequence, sequence, SLOT_WRITE_COUNT);
#ifdef MUTANT_TRUNCATED_GAP_SKIPPED
  advance_sequence(sequence - 1);
#endif
  do
  :: sequence <= last_sequence -> apply_numbered_record(); sequence++
  :: sequence < last_sequence && IS_SUPERSEDED(sequence) ->
     omitted_sequences = omitted_sequences | (1 << sequence);
     sequence++
  :: else -> break
  od;
  early_sequences = early_sequences | omitted_sequences;
  omitted_sequences = 0;
  advance_sequence(0)
}

/* The two invariants of a slot, for write s. A fence that covers a write implies its invalidation. */
#define IS_FENCED(s, fence) (!HAS_BIT(key_sequences, s) || sequence_position[s] <= fence)
#define HOLDS_INVARIANTS(s, fence, applied, contiguous) \
  (IS_FENCED(s, fence) || (sequence_position[s] > applied && s > contiguous))

/*
 * Copies a peer's slot, which is in any state that holds the invariants: fenceFloor = position,
 * recorded fence = peer_fence, appliedPosition = valid_through and sequence = last_sequence.
 */
inline receive_peer_slot() {
  choose_value(position, 0, LAST_POSITION);
  choose_value(peer_fence, 0, LAST_POSITION);
  sequence = 1;
  do
  :: sequence <= SLOT_WRITE_COUNT && IS_FENCED(sequence, MAX(position, peer_fence)) -> sequence++
  :: else -> break
  od;
  choose_value(valid_through, 0, sequence_position[sequence] - 1);
  choose_value(last_sequence, 0, sequence - 1);
#ifdef MUTANT_PEER_FENCE_FLOOR_IGNORED
  position = 0;
#endif
#ifdef MUTANT_PEER_OMITS_EARLY_FENCES
  peer_fence = MIN(peer_fence, valid_through);
#endif
  start_stream_if_behind(position);
  apply_invalidation(peer_fence);
  applied_position = MAX(applied_position, valid_through);
  advance_sequence(last_sequence)
}

active proctype cache_node() {
  atomic { choose_slot_history() }
  do
  :: atomic {
       if
       :: receive_batch()
       :: choose_value(sequence, 1, SLOT_WRITE_COUNT); apply_numbered_record()
       :: receive_heartbeat()
       :: receive_gap_records()
       :: receive_peer_slot()
       :: choose_answer(); store_fill()
       :: forget_fence()
       :: drop_entry()
       :: early_sequences = 0 /* The set is bounded. */
       :: drop_slot();
#ifndef MUTANT_SEQUENCES_OUTLIVE_FENCES
          contiguous_sequence = 0;
          early_sequences = 0
#endif
       fi;
       d_step {
         check_hit();
         for (sequence : 1 .. SLOT_WRITE_COUNT) {
           assert(HOLDS_INVARIANTS(sequence, FENCE, applied_position, contiguous_sequence))
         }
         sequence = 0; last_sequence = 0; peer_fence = 0;
         clear_arguments()
       }
     }
  od
}
