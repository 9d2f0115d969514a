/*
 * The versions of one key of a PostgreSQL view across a failover that loses a suffix of the WAL.
 *
 * Properties: no version denotes two values, and the value at the fork keeps its version unless
 * the view is invalidated.
 *
 * A value is the set of visible writers. They share no lock, so two can have one number, and they
 * can become visible in another order than that of their commit records. A prepared writer can
 * commit on the promoted server. An earlier fork has raised every write, and the list of forks can be full.
 */
#include "include/choice.pml"

/* Exceeds every number plus count. */
#define RAISE (2 * ROUND_COUNT + WRITER_COUNT + 6)
#define WRITER_BIT (1 << i)

typedef Database {
  byte sequence = 2;
  byte prepared, logged, batch; /* Sets of writers. */
  byte batch_number = 2
}

Database primary, standby;
byte numbers[WRITER_COUNT]; /* 0 until the writer starts. */
byte open, visible;         /* Sets of writers. */
byte round_count;
bool is_promoted;
byte fork_number;  /* 0 until the new history has begun. */
byte added_number; /* That of the outbox row that the fork adds, or 0. */
byte version_offset;
byte earlier_fork_offset = RAISE;
bool is_invalidated;

/* The checker's record. */
byte values_by_version[4 * RAISE];
byte fork_value, fork_version;

byte i, version, write_count;

inline copy_database(source, target) {
  target.sequence = source.sequence;
  target.prepared = source.prepared;
  target.logged = source.logged;
  target.batch = source.batch;
  target.batch_number = source.batch_number
}

inline compute_version(writers) {
  version = added_number;
  write_count = added_number != 0;
  for (i : 0 .. WRITER_COUNT - 1) {
    if
    :: writers & WRITER_BIT -> version = MAX(version, numbers[i]); write_count++
    :: else
    fi
  }
  version = version_offset + version + (version != 0 -> earlier_fork_offset : 0) +
            (fork_number != 0 && version >= fork_number -> RAISE : 0) + write_count
}

inline fork_history() {
  fork_number = primary.batch_number;
#ifndef MUTANT_SURVIVOR_KEEPS_LOW_VERSION
  for (i : 0 .. WRITER_COUNT - 1) {
    if
    :: (visible & ~primary.batch & WRITER_BIT) && numbers[i] < fork_number ->
       added_number = fork_number + 1
    :: else
    fi
  }
#endif
}

inline invalidate_view() {
#ifndef MUTANT_RAISED_VIEW_STAYS_CACHED
  is_invalidated = true;
#endif
#ifdef MUTANT_EARLIER_FORKS_DROPPED
  version_offset = RAISE;
#else
  version_offset = earlier_fork_offset + RAISE;
#endif
  earlier_fork_offset = 0
}

#define NEEDS_HISTORY (is_promoted && fork_number == 0 && version_offset == 0)

#ifdef MUTANT_PREPARED_WRITER_IGNORED
#define HAS_PREPARED_WRITER false
#else
#define HAS_PREPARED_WRITER ((primary.prepared & ~visible) != 0)
#endif

inline run_round() {
  round_count++;
  if
  :: NEEDS_HISTORY && !HAS_PREPARED_WRITER -> fork_history()
  :: NEEDS_HISTORY -> invalidate_view() /* A writer is prepared, or the list of forks is full. */
  :: else
  fi;
  primary.sequence = primary.sequence + 2;
  primary.batch = visible;
  primary.batch_number = primary.sequence
}

inline read_key() {
  compute_version(visible);
  assert(values_by_version[version] == 0 || values_by_version[version] == visible + 1);
  assert(!is_promoted || is_invalidated || visible != fork_value || version == fork_version);
  values_by_version[version] = visible + 1
}

inline promote_standby() {
  is_promoted = true;
  copy_database(standby, primary);
  visible = primary.logged;
  open = primary.prepared & ~primary.logged;
  fork_value = primary.batch;
  compute_version(fork_value);
  fork_version = version
}

inline continue_writer() {
  choose_value(i, 0, WRITER_COUNT - 1);
  if
  :: numbers[i] == 0 -> numbers[i] = primary.sequence + 1; open = open | WRITER_BIT
  :: open & WRITER_BIT -> primary.prepared = primary.prepared | WRITER_BIT
  :: open & WRITER_BIT -> open = open & ~WRITER_BIT; primary.logged = primary.logged | WRITER_BIT
  :: else -> visible = visible | (primary.logged & WRITER_BIT)
  fi
}

active proctype deployment() {
  do
  :: atomic {
       if
       :: continue_writer()
       :: round_count < ROUND_COUNT -> run_round()
       :: !NEEDS_HISTORY -> read_key()
       :: !is_promoted -> copy_database(primary, standby)
       :: !is_promoted -> promote_standby()
       fi;
       i = 0; version = 0; write_count = 0
     }
  od
}
