/*
 * The versions of one PostgreSQL row across failovers that lose a suffix of the log.
 *
 * Properties: no version denotes two values, a new value's version exceeds every earlier one, and a
 * value that caches may keep across a fork keeps its version.
 *
 * A promoted server accepts plain SQL before its origin has started the new history. With
 * TABLE_CHANGE, one write fires no trigger, and the next round raises the table's offset.
 */
#include "include/choice.pml"

/* Exceeds every write number of the model, as 2^32 exceeds the numbers that a failover loses. */
#ifdef TABLE_CHANGE
#define RAISE (4 * (WRITE_COUNT + ROUND_COUNT + FAILOVER_COUNT) + 4)
#else
#define RAISE (2 * (WRITE_COUNT + ROUND_COUNT + FAILOVER_COUNT) + 2)
#endif

typedef Database {
  byte sequence = 2;
  byte value;               /* The row. Values count the writes of all servers. */
  byte write_number, key_count;
  byte batch_value;         /* The row in the last batch. */
  byte batch_number = 2;    /* The number that the last batch drew. */
  byte fork_count;
  byte fork_numbers[FAILOVER_COUNT];
  byte fork_raises[FAILOVER_COUNT];
  byte version_offset;
  bool has_table_change;
  bool needs_history
}

Database primary, standby;
byte write_count, round_count, failover_count;
bool was_table_changed;

/* The checker's record. */
byte max_value, max_version, cached_value, cached_version;
byte values_by_version[RAISE * (1 + FAILOVER_COUNT * (FAILOVER_COUNT + 1) / 2)];
bool is_cached;

byte i, version;

inline copy_database(source, target) {
  target.sequence = source.sequence;
  target.value = source.value;
  target.write_number = source.write_number;
  target.key_count = source.key_count;
  target.batch_value = source.batch_value;
  target.batch_number = source.batch_number;
  target.version_offset = source.version_offset;
  target.has_table_change = source.has_table_change;
  target.fork_count = source.fork_count;
  for (i : 0 .. FAILOVER_COUNT - 1) {
    target.fork_numbers[i] = source.fork_numbers[i];
    target.fork_raises[i] = source.fork_raises[i]
  }
}

inline write_row() {
  write_count++;
  primary.value = write_count;
  if
  :: primary.write_number = primary.sequence + 1; primary.key_count++
#ifdef TABLE_CHANGE
  :: !was_table_changed -> was_table_changed = true; primary.has_table_change = true
#endif
  fi
}

inline compute_version(number) {
  version = primary.version_offset + number;
  for (i : 0 .. FAILOVER_COUNT - 1) {
    if
    :: i < primary.fork_count && number >= primary.fork_numbers[i] ->
       version = primary.version_offset + number + primary.fork_raises[i]
    :: else
    fi
  }
}

inline record_table_change() {
  primary.has_table_change = false;
  primary.sequence = primary.sequence + 2;
  compute_version(primary.sequence);
  primary.version_offset = version;
  primary.fork_count = 0;
  is_cached = false;
#ifndef MUTANT_CHANGED_TABLE_NOT_RAISED
  primary.version_offset = version + (primary.needs_history -> RAISE * failover_count : 0);
  primary.needs_history = false
#endif
}

inline run_round() {
  round_count++;
#ifdef TABLE_CHANGE
  if
  :: primary.has_table_change -> record_table_change()
  :: else
  fi;
#endif
  primary.sequence = primary.sequence + 2;
  if
  :: primary.needs_history ->
#if defined(MUTANT_FORK_RAISES_ALL_VERSIONS)
     primary.fork_numbers[primary.fork_count] = 0;
#elif defined(MUTANT_RAISE_STARTS_AT_FIRST_ROUND)
     primary.fork_numbers[primary.fork_count] = primary.sequence;
#else
     primary.fork_numbers[primary.fork_count] = primary.batch_number;
#endif
     /* The clock separates two histories that start from the same copy. */
     primary.fork_raises[primary.fork_count] = RAISE * failover_count;
     primary.fork_count++;
     primary.needs_history = false
  :: else
  fi;
  primary.batch_value = primary.value;
  primary.batch_number = primary.sequence
}

inline read_row() {
  compute_version(primary.write_number);
  version = version + primary.key_count;
  assert(values_by_version[version] == 0 || values_by_version[version] == primary.value + 1);
  assert(primary.value <= max_value || version > max_version);
  assert(!is_cached || primary.value != cached_value || version == cached_version);
  values_by_version[version] = primary.value + 1;
  max_value = (primary.value > max_value -> primary.value : max_value);
  max_version = (version > max_version -> version : max_version);
  is_cached = true;
  cached_value = primary.value;
  cached_version = version
}

/* PostgreSQL logs a sequence ahead of its draws, but not always. */
inline promote_standby() {
  failover_count++;
  copy_database(standby, primary);
  primary.needs_history = true;
  is_cached = is_cached && cached_value == primary.batch_value;
  if
  :: primary.sequence = primary.sequence + 2
  :: skip
  fi
}

active proctype deployment() {
end:
  do
  :: atomic {
       if
       :: write_count < WRITE_COUNT -> write_row()
       :: round_count < ROUND_COUNT -> run_round()
       :: !primary.needs_history && primary.value == primary.batch_value -> read_row()
       :: copy_database(primary, standby)
       :: failover_count < FAILOVER_COUNT -> promote_standby()
       fi;
       i = 0;
       version = 0
     }
  od
}
