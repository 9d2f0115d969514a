/*
 * The version of one key of a PostgreSQL view: its highest write number plus its number of writes.
 *
 * Property: of two served values, the later one has the same version if no write committed between
 * them, and a higher one otherwise.
 *
 * Writers take no lock on the key and commit in any order; only the root row is locked. The cleanup
 * moves writes from the outbox to the version row, and collects that row while the key is absent.
 * Each of its statements has its own snapshot, and its commit is a later step.
 */

mtype = { IDLE, STARTED, SAW_ABSENT, MARKING, DELETING };

typedef Writes {
  byte highest_number;
  byte count
}

typedef Writer {
  byte number;        /* 0 without an open transaction. */
  bool changes_root;  /* It inserts or deletes the root row. */
  bool precedes_mark  /* Its transaction id is below absent_since. */
}

Writer writers[WRITER_COUNT];
Writes outbox, stored;
byte last_number, started_count;
bool is_present = true, is_root_locked, is_marked;

mtype collector = IDLE;
byte seen_number;
bool saw_earlier_writers_ended;

/* The checker's record. */
byte served_version;
bool has_unserved_write;

byte i; /* The argument of the current step. */

#define WRITER writers[i]
#define GREATEST(a, b) (a > b -> a : b)
#define VERSION (GREATEST(outbox.highest_number, stored.highest_number) + outbox.count + stored.count)
#define IS_ROW_LOCKED (collector == MARKING || collector == DELETING)

#ifdef MUTANT_COLLECTED_ABOVE_SEQUENCE
#define IS_BELOW_SEQUENCE true
#else
#define IS_BELOW_SEQUENCE (stored.highest_number + stored.count <= seen_number)
#endif

#ifdef MUTANT_MARKED_KEY_SERVED
#define MAY_SERVE true
#else
#define MAY_SERVE !is_marked
#endif

inline commit_write() {
  outbox.highest_number = GREATEST(outbox.highest_number, WRITER.number);
#ifndef MUTANT_VERSION_WITHOUT_COUNT
  outbox.count++;
#endif
  is_present = is_present != WRITER.changes_root;
  is_root_locked = is_root_locked && !WRITER.changes_root;
  has_unserved_write = true;
  WRITER.number = 0;
  WRITER.changes_root = false;
  WRITER.precedes_mark = false
}

inline start_collection() {
  collector = STARTED;
  seen_number = last_number;
  saw_earlier_writers_ended = true;
#ifndef MUTANT_COLLECTED_UNDER_OPEN_WRITER
  for (i : 0 .. WRITER_COUNT - 1) {
    saw_earlier_writers_ended = saw_earlier_writers_ended && !WRITER.precedes_mark
  }
#endif
  i = 0
}

inline end_collection() {
  collector = IDLE;
  seen_number = 0;
  saw_earlier_writers_ended = false
}

active [WRITER_COUNT] proctype write_rows() {
  do
  :: atomic {
       writers[_pid].number == 0 && started_count < WRITE_COUNT ->
       started_count++;
       writers[_pid].number = last_number + 1;
       if
       :: !is_root_locked -> is_root_locked = true; writers[_pid].changes_root = true
       :: skip
       fi
     }
  :: atomic { writers[_pid].number != 0 -> i = _pid; commit_write(); i = 0 }
  od
}

active proctype serve_and_clean() {
  do
  :: atomic { last_number < 2 * WRITE_COUNT -> last_number = last_number + 2 }
  :: atomic {
       is_present && MAY_SERVE ->
       assert((has_unserved_write -> VERSION > served_version : VERSION == served_version));
       served_version = VERSION;
       has_unserved_write = false
     }
  :: atomic { is_present && is_marked && !IS_ROW_LOCKED -> is_marked = false }
  :: atomic {
       outbox.count > 0 && !IS_ROW_LOCKED ->
       stored.highest_number = GREATEST(stored.highest_number, outbox.highest_number);
       stored.count = stored.count + outbox.count;
       outbox.highest_number = 0;
       outbox.count = 0;
       is_marked = false
     }
  :: atomic { collector == IDLE -> start_collection() }
  :: atomic { collector == STARTED && !is_present -> collector = SAW_ABSENT }
  :: atomic {
       collector == SAW_ABSENT && stored.count > 0 && !is_marked && IS_BELOW_SEQUENCE ->
       collector = MARKING;
       for (i : 0 .. WRITER_COUNT - 1) {
         WRITER.precedes_mark = WRITER.number != 0
       }
       i = 0
     }
  :: atomic {
       collector == SAW_ABSENT && is_marked && saw_earlier_writers_ended && outbox.count == 0 ->
       collector = DELETING
     }
  :: atomic { collector == MARKING -> is_marked = true; end_collection() }
  :: atomic {
       collector == DELETING ->
       stored.highest_number = 0;
       stored.count = 0;
       is_marked = false;
       end_collection()
     }
  :: atomic { collector != IDLE -> end_collection() }
  od
}
