/*
 * The edits and versions of one key of a PostgreSQL table (versions.sql, permit.sql, cleanup.sql).
 *
 * Properties: a permit commits at most once, and never after a later edit. It is superseded only by a
 * later edit. The served version rises with each commit and only then, also across a delete and the
 * collection of its summary. A receipt has the version that reads return.
 *
 * SQL writers and commits, with or without a permit, at READ COMMITTED or with one snapshot, run
 * between any two steps of each other and of the cleanup. A commit names the key, or writes it through
 * a trigger or cascade. A crash sets the sequence back.
 */
#include "include/choice.pml"

#define NO_PERMIT PERMIT_COUNT

typedef Write {
  byte number; /* 0 if this outbox row does not exist. */
  byte edit_number
}

byte sequence = 2, draw_count, started_count;
byte logged_sequence = 2; /* The last draw that a committed transaction has seen. */
bool is_present = true;
bool is_row_locked; /* Also by an uncommitted insert, through the unique index. */
bool is_key_locked;

Write outbox[WRITE_COUNT];
byte summary_number = 1, summary_count = 6, summary_edit_number = 1, folded_number;
byte version_offset, permit_floor, prefix_floor;
bool has_bulk_write, had_bulk_write, had_crash;

byte permits[PERMIT_COUNT];
byte drawn, recorded, old_history; /* Sets of permits. */

/* Sets of writers for which something has changed since their start. */
byte missed_row, missed_key_lock, missed_offset;
byte open_commits, open_snapshots; /* Sets of writers. */

/* The checker's record. */
byte applied, overtaken; /* Sets of permits. */
byte served_version;
bool has_unserved_write = true;

byte i, key_number, key_count, key_edit_number; /* The results of summarize_writes. */

#define SELF (1 << _pid)
#define PERMIT_BIT (1 << permit)

inline summarize_writes() {
  key_number = summary_number;
  key_count = summary_count;
  key_edit_number = summary_edit_number;
  for (i : 0 .. WRITE_COUNT - 1) {
    if
    :: outbox[i].number != 0 && outbox[i].number >= folded_number ->
       key_number = MAX(key_number, outbox[i].number);
       key_edit_number = MAX(key_edit_number, outbox[i].edit_number);
       key_count++
    :: else
    fi
  }
}

inline add_to_summary(index) {
  summary_number = MAX(summary_number, outbox[index].number);
  summary_edit_number = MAX(summary_edit_number, outbox[index].edit_number);
  summary_count++
}

inline log_sequence(number) {
  logged_sequence = (CRASH -> MAX(logged_sequence, (number) & ~1) : logged_sequence)
}

inline clear_results() {
  i = 0; key_number = 0; key_count = 0; key_edit_number = 0
}

#ifdef MUTANT_PERMIT_OF_OTHER_HISTORY
#define IS_EXPIRED (permits[permit] <= MAX(permit_floor, prefix_floor) || permits[permit] > sequence)
#else
#define IS_EXPIRED (permits[permit] <= MAX(permit_floor, prefix_floor) || (old_history & PERMIT_BIT))
#endif
#define IS_REFUSED (permit != NO_PERMIT && (IS_EXPIRED || permits[permit] < key_edit_number))

#ifdef MUTANT_CASCADE_NOT_COMPARED
#define IS_COMPARED !is_indirect
#else
#define IS_COMPARED true
#endif

#ifdef MUTANT_CASCADE_KEY_NOT_LOCKED
#define LOCKS_KEY (!is_indirect || holds_key)
#else
#define LOCKS_KEY true
#endif

active [2] proctype write_key() {
  byte permit, number, count, earlier_permits;
  bool is_commit, is_indirect, has_one_snapshot, saw_row, is_delete, holds_row, holds_key;
end:
  do
  :: atomic {
       started_count < WRITE_COUNT ->
       started_count++;
       permit = NO_PERMIT;
       if
       :: skip
       :: is_commit = true
       :: is_commit = true; choose_value(permit, 0, PERMIT_COUNT - 1)
       :: INDIRECT_WRITES -> is_commit = true; is_indirect = true; choose_value(permit, 0, PERMIT_COUNT - 1)
       fi;
       if
       :: is_commit && ONE_SNAPSHOT -> has_one_snapshot = true; saw_row = is_present
       :: skip
       fi;
       if
       :: is_delete = true
       :: skip
       fi;
       open_commits = open_commits | (is_commit -> SELF : 0);
       open_snapshots = open_snapshots | (has_one_snapshot -> SELF : 0);
       summarize_writes();
       count = (has_one_snapshot -> key_count : 0);
       if
       :: permit != NO_PERMIT && (!(drawn & PERMIT_BIT) || (recorded & PERMIT_BIT)) -> goto finish
       :: else
       fi;
       if
       /* With one snapshot, the comparison after an indirect write sees this state. */
       :: IS_REFUSED && (!is_indirect || (has_one_snapshot && IS_COMPARED)) ->
          assert(IS_EXPIRED || (overtaken & PERMIT_BIT)); goto finish
       :: else
       fi;
       clear_results()
     }
     atomic {
       if
       :: is_delete && !is_present ->
#ifdef MUTANT_UNCHANGED_ROW_NOT_RECORDED
          if
          :: permit != NO_PERMIT -> overtaken = overtaken | (PERMIT_BIT - 1)
          :: else
          fi;
          goto finish
#else
          if
          :: !is_commit || is_indirect -> goto finish
          :: else
          fi
#endif
       :: !(is_delete && !is_present) && !is_row_locked -> is_row_locked = true; holds_row = true
       fi
     }
     atomic {
       if
#ifdef MUTANT_ABSENT_ROW_NOT_LOCKED
       :: !holds_row -> skip
       :: holds_row && !is_present && !is_key_locked -> is_key_locked = true; holds_key = true
#else
       :: (!holds_row || !is_present) && !is_key_locked -> is_key_locked = true; holds_key = true
#endif
       :: holds_row && is_present -> skip
       fi;
       if
       :: !holds_row && is_present -> goto finish /* It was inserted concurrently. */
       :: else
       fi;
       number = sequence + 1;
       earlier_permits = (permit == NO_PERMIT -> drawn : PERMIT_BIT - 1);
#ifdef MUTANT_PERMIT_IS_WRITE_NUMBER
       number = (permit == NO_PERMIT -> number : permits[permit])
#endif
     }
     atomic {
       summarize_writes();
       if
#ifdef MUTANT_SNAPSHOT_IGNORES_KEY_LOCK
       :: saw_row && (missed_row & SELF) -> goto finish
#else
       :: (saw_row && (missed_row & SELF)) || (has_one_snapshot && LOCKS_KEY && (missed_key_lock & SELF)) -> goto finish
#endif
#ifndef MUTANT_PERMIT_NOT_RECHECKED
       :: !has_one_snapshot && IS_COMPARED && IS_REFUSED -> goto finish
#endif
       :: else -> count = (has_one_snapshot -> count : key_count)
       fi;
       clear_results()
     }
     atomic {
       if
       :: is_commit && (has_bulk_write || (missed_offset & SELF)) -> goto finish
       :: permit != NO_PERMIT && (recorded & PERMIT_BIT) -> goto finish /* The unique index of request. */
       :: else
       fi;
       if
       :: permit != NO_PERMIT ->
          assert(!((applied | overtaken) & PERMIT_BIT));
          applied = applied | PERMIT_BIT;
          recorded = recorded | PERMIT_BIT
       :: else
       fi;
       overtaken = overtaken | earlier_permits;
       do
       :: outbox[i].number != 0 -> i++
       :: else -> break
       od;
       outbox[i].number = number;
       log_sequence(number);
#ifdef MUTANT_WRITE_NUMBER_IS_EDIT_NUMBER
       outbox[i].edit_number = number;
#else
       outbox[i].edit_number = (permit == NO_PERMIT -> number : permits[permit]);
#endif
       is_present = (holds_row -> !is_delete : is_present);
       missed_row = (holds_row -> open_snapshots : missed_row);
       missed_key_lock = (holds_key || has_one_snapshot -> open_snapshots : missed_key_lock);
       has_unserved_write = true;
       summarize_writes();
       assert(!is_commit || is_delete || key_count == count + 1);
finish:
       missed_row = missed_row & ~SELF;
       missed_key_lock = missed_key_lock & ~SELF;
       missed_offset = missed_offset & ~SELF;
       open_commits = open_commits & ~SELF;
       open_snapshots = open_snapshots & ~SELF;
       is_row_locked = is_row_locked && !holds_row;
       is_key_locked = is_key_locked && !holds_key;
       permit = 0; number = 0; count = 0; earlier_permits = 0;
       is_commit = false; is_indirect = false; has_one_snapshot = false; saw_row = false;
       is_delete = false; holds_row = false; holds_key = false;
       clear_results()
     }
  od
}

#ifdef MUTANT_EDIT_COLLECTED_ABOVE_FLOOR
#define IS_BELOW_FLOOR true
#else
#define IS_BELOW_FLOOR (summary_edit_number <= permit_floor)
#endif

#ifdef MUTANT_ROW_COLLECTED_ABOVE_SEQUENCE
#define IS_BELOW_SEQUENCE true
#else
#define IS_BELOW_SEQUENCE (summary_number + summary_count <= sequence)
#endif

#ifdef MUTANT_ROW_COLLECTED_WITHOUT_LOCK
#define CAN_LOCK_KEY true
#else
#define CAN_LOCK_KEY !is_key_locked
#endif

/* The cleanup's transactions exclude each other. */
inline fold_or_truncate() {
  if
  :: choose_value(i, 0, WRITE_COUNT - 1);
     if
#ifdef MUTANT_FOLDED_WRITE_COUNTED_TWICE
     :: outbox[i].number != 0 -> add_to_summary(i)
#else
     :: outbox[i].number != 0 && outbox[i].number >= folded_number -> add_to_summary(i)
#endif
     :: else
     fi;
     outbox[i].number = 0;
     outbox[i].edit_number = 0
  :: FOLDING ->
     summarize_writes();
#ifdef MUTANT_FOLD_INCLUDES_LAST_NUMBER
     key_number++;
#endif
     for (i : 0 .. WRITE_COUNT - 1) {
       if
       :: outbox[i].number != 0 && outbox[i].number >= folded_number && outbox[i].number < key_number ->
          add_to_summary(i); key_count = 0
       :: else
       fi
     }
     folded_number = (key_count == 0 -> MAX(folded_number, key_number) : folded_number)
  fi
}

active proctype serve_and_clean() {
end:
  do
  :: atomic {
       if
       :: draw_count < DRAW_COUNT -> draw_count++; sequence = sequence + 8 /* Several rounds. */
       :: drawn != (1 << PERMIT_COUNT) - 1 ->
          do
          :: drawn & (1 << i) -> i++
          :: else -> break
          od;
          sequence = sequence + 2;
          permits[i] = sequence;
          drawn = drawn | (1 << i)
       :: is_present && !has_bulk_write ->
          summarize_writes();
          key_number = version_offset + key_number + key_count + 1;
          assert((has_unserved_write -> key_number > served_version : key_number == served_version));
          served_version = key_number;
          has_unserved_write = false
       :: fold_or_truncate()
       :: COLLECTION -> /* Outcomes are deleted, and the floor rises. */
          permit_floor = sequence + 1;
          log_sequence(permit_floor);
          for (i : 0 .. PERMIT_COUNT - 1) {
#ifdef MUTANT_OUTCOME_DELETED_ABOVE_FLOOR
            recorded = 0
#else
            recorded = (permits[i] <= permit_floor && !is_row_locked && !is_key_locked ->
                        recorded & ~(1 << i) : recorded)
#endif
          }
       :: COLLECTION && !is_present && summary_count > 0 && IS_BELOW_FLOOR && IS_BELOW_SEQUENCE && CAN_LOCK_KEY ->
          for (i : 0 .. WRITE_COUNT - 1) {
            key_count = key_count + (outbox[i].number != 0)
          }
          if
          :: key_count == 0 ->
             summary_number = 0; summary_count = 0; summary_edit_number = 0; folded_number = 0;
             log_sequence(sequence);
             missed_key_lock = open_snapshots /* Through the update of cached_table. */
          :: else
          fi
       :: BULK_WRITE && !had_bulk_write && !is_row_locked && !is_key_locked -> /* Also TRUNCATE or DDL. */
          has_bulk_write = true;
          had_bulk_write = true;
          has_unserved_write = true;
          overtaken = overtaken | drawn;
          if
          :: is_present = !is_present
          :: skip
          fi
       :: has_bulk_write -> /* The next round. */
          has_bulk_write = false;
          sequence = sequence + 2;
          version_offset = version_offset + sequence;
          log_sequence(sequence);
#ifndef MUTANT_BULK_WRITE_KEEPS_PERMITS
          prefix_floor = sequence + 1;
#endif
          missed_offset = open_commits
       :: CRASH && !had_crash && !is_row_locked && !is_key_locked ->
          /* The draws that no write has seen can be lost. fork_versions.pml has lost writes. */
          had_crash = true;
          sequence = logged_sequence;
          old_history = drawn;
          missed_offset = open_commits
       fi;
       clear_results()
     }
  od
}
