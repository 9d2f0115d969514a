/*
 * A key's fence from the primary, with or without a probe, so that a cached entry stays a hit after
 * a commit in SQL. The fence and the entry are obtained in any order, and combined at any later time.
 *
 * Properties: an entry whose validThrough the reply extends reflects every write through the new
 * position. The session's later reads reflect the commit, whichever keys the probe named.
 *
 * The origin's memory has the records of (truncated_through, loaded_through]. A large batch is
 * loaded page by page, so a probe's position can exceed that range. A promotion can replace the
 * positions after any fork.
 */

mtype = { OTHER_KEY, THIS_KEY, WHOLE_PREFIX };

mtype records[LAST_POSITION + 1] = OTHER_KEY;
byte position, truncated_through, loaded_through, history;

byte entry_through, entry_history, session_floor;
bool has_entry;

/* The checker's record: the first position whose write the entry lacks, and the last probe. */
#define NO_POSITION 255
byte outdated_at = NO_POSITION, probed_position;

byte fence, fence_through, fence_history;

inline append_record(record) {
  position++;
  records[position] = record;
  if
  :: record != OTHER_KEY && has_entry && outdated_at == NO_POSITION -> outdated_at = position
  :: else
  fi
}

inline promote_standby() {
  history++;
  do
  :: position > truncated_through -> records[position] = OTHER_KEY; position--
  :: break
  od;
  loaded_through = (loaded_through < position -> loaded_through : position);
  outdated_at = (outdated_at > position -> NO_POSITION : outdated_at);
  session_floor = 0;
  probed_position = 0
}

/* Searches backward, and can stop at any record. */
inline find_fence() {
  fence = loaded_through;
  do
#ifdef MUTANT_UNWRITTEN_DESPITE_PREFIX
  :: fence > truncated_through && records[fence] != THIS_KEY -> fence--
#else
  :: fence > truncated_through && records[fence] == OTHER_KEY -> fence--
#endif
#ifdef MUTANT_UNWRITTEN_BEFORE_RANGE
  :: fence == truncated_through -> fence = 0; break
#endif
  :: break
  od;
#ifdef MUTANT_UNWRITTEN_AFTER_RANGE
  fence_through = position;
#else
  fence_through = loaded_through;
#endif
  fence_history = history
}

active proctype probe_keys() {
end:
  do
  :: atomic { position < LAST_POSITION -> append_record(OTHER_KEY) }
  :: atomic { position < LAST_POSITION -> append_record(THIS_KEY) }
  :: atomic { position < LAST_POSITION -> append_record(WHOLE_PREFIX) }
  :: atomic { loaded_through < position -> loaded_through++ }
  :: atomic { truncated_through < loaded_through -> truncated_through++; records[truncated_through] = OTHER_KEY }
  :: atomic { history == 0 -> promote_standby() }
  :: atomic {
       has_entry = true;
       entry_through = position;
       entry_history = history;
       outdated_at = NO_POSITION
     }
  :: atomic { find_fence() }
  /* A probe that names the key. */
  :: atomic {
       find_fence();
       session_floor = position;
       probed_position = position
     }
  :: atomic {
#ifndef MUTANT_UNWRITTEN_ACROSS_HISTORIES
       entry_history == fence_history &&
#endif
       has_entry && entry_through >= fence && entry_through < fence_through ->
       entry_through = fence_through; entry_history = fence_history
     }
  /* A probe that names only other keys. */
  :: atomic {
       probed_position = position;
#ifndef MUTANT_FLOOR_OF_NAMED_KEYS_ONLY
       session_floor = position
#endif
     }
  :: atomic {
       has_entry && entry_history == history && entry_through >= session_floor ->
       assert(outdated_at > entry_through && outdated_at > probed_position)
     }
  od
}
