/*
 * The fork of a restored store. Leaders with arbitrary clocks extend one history, and each may
 * overwrite the uncommitted entries of its predecessor. One log is copied at any moment, with its
 * uncommitted entries; the position at its end is the fork of a later restore.
 *
 * Property: through each committed position at or before the fork, the copy has the same writes.
 *
 * An election follows Raft's specification: the winner's log has every committed entry. It may
 * also be the log of a member that missed the last term.
 */
#include "include/choice.pml"

#define MAX_UNCOMMITTED_COUNT 2
#define MIN_JUMP MAX_UNCOMMITTED_COUNT

/* Element i is the state after i entries. entry_set has a bit for each of these entries. */
typedef Log {
  byte last_index;
  byte position[ENTRY_COUNT + 1];
  byte reserved[ENTRY_COUNT + 1];
  byte entry_set[ENTRY_COUNT + 1]
}

Log logs[3];
#define LEADER logs[leader]
#define OTHER logs[1 - leader]
#define COPY logs[2]

bit leader;
bool has_copy;
byte commit_index, entry_count, write_set;
byte start_index; /* The index of the current leader's start entry, or 0. */
byte index, choice;

#define END_POSITION MAX(LEADER.position[LEADER.last_index], LEADER.reserved[LEADER.last_index])
#ifdef MUTANT_WRITE_PRECEDES_START_ENTRY
#define HAS_STARTED true
#else
#define HAS_STARTED (start_index != 0 && start_index <= commit_index)
#endif

#define COPY_PREFIX(target_log, count) \
  d_step { \
    target_log.last_index = count; \
    for (index : 1 .. ENTRY_COUNT) { \
      target_log.position[index] = (index <= count -> LEADER.position[index] : 0); \
      target_log.reserved[index] = (index <= count -> LEADER.reserved[index] : 0); \
      target_log.entry_set[index] = (index <= count -> LEADER.entry_set[index] : 0) \
    } \
    index = 0 \
  }

#define APPEND_ENTRY(new_position, new_reserved) \
  LEADER.position[LEADER.last_index + 1] = new_position; \
  LEADER.reserved[LEADER.last_index + 1] = new_reserved; \
  LEADER.entry_set[LEADER.last_index + 1] = LEADER.entry_set[LEADER.last_index] | (1 << entry_count); \
  LEADER.last_index++; \
  entry_count++

inline elect_leader() {
  if
  :: OTHER.entry_set[commit_index] == LEADER.entry_set[commit_index] -> leader = 1 - leader
  :: choose_value(choice, commit_index, LEADER.last_index);
     skip; /* A loop cannot end in a d_step. */
     COPY_PREFIX(OTHER, choice);
     leader = 1 - leader
  fi;
  start_index = 0
}

inline append_start_entry() {
  choose_value(choice, 0, MAX_CLOCK);
#ifdef MUTANT_START_IGNORES_RESERVATION
  choice = MAX(choice, LEADER.position[LEADER.last_index] + MIN_JUMP);
#else
  choice = MAX(choice, END_POSITION + MIN_JUMP);
#endif
#ifdef MUTANT_START_ENTRY_MOVES_POSITION
  APPEND_ENTRY(choice, choice);
#else
  APPEND_ENTRY(LEADER.position[LEADER.last_index], choice);
#endif
  start_index = LEADER.last_index
}

inline check_fork() {
  d_step {
    for (index : 1 .. commit_index) {
      if
      :: has_copy && LEADER.position[index] <= COPY.position[COPY.last_index] ->
         choice = COPY.last_index;
         do
         :: COPY.position[choice] > LEADER.position[index] -> choice--
         :: else -> break
         od;
         assert((COPY.entry_set[choice] & write_set) == (LEADER.entry_set[index] & write_set))
      :: else
      fi
    }
    index = 0;
    choice = 0
  }
}

active proctype group() {
  do
  :: atomic {
       if
       :: elect_leader()
       :: entry_count < ENTRY_COUNT && start_index == 0 -> append_start_entry()
       :: entry_count < ENTRY_COUNT && HAS_STARTED &&
          LEADER.last_index - commit_index < MAX_UNCOMMITTED_COUNT ->
          write_set = write_set | (1 << entry_count);
          APPEND_ENTRY(END_POSITION + 1, 0)
       :: commit_index < LEADER.last_index -> commit_index++
       :: !has_copy -> has_copy = true; COPY_PREFIX(COPY, LEADER.last_index)
       fi;
       skip;
       check_fork()
     }
  od
}
