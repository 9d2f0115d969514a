/*
 * No write under a permit reverts a later edit of a row that only views cache on PostgreSQL.
 *
 * Two rows share one edit key, whose writers lock only their rows and so commit in any order. A
 * transaction of plain SQL writes one row or both, and permits are drawn in between. A commit writes
 * one row through a trigger or cascade. With one snapshot it inserts the row, and so has no conflict with
 * a later delete. The cleanup summarizes the outbox rows, and deletes the summary below the permit floor.
 */
#include "include/choice.pml"

#define NO_PERMIT PERMIT_COUNT

typedef Write {
  byte number; /* 0 if this outbox row does not exist. */
  byte edit_number;
  byte owner /* The set of its writer while that is open. */
}

byte sequence = 2, write_count, drawn_count;
byte permits[PERMIT_COUNT];
byte row_owners[2];
Write outbox[WRITE_COUNT];
byte summary_edit_number, folded_number, permit_floor;

/* The checker's record: for each row, the set of the permits that precede a committed edit. */
byte overtaken[2];

byte i, key_edit_number;

#define SELF (1 << _pid)
#define IS_REFUSED (permits[permit] <= permit_floor || permits[permit] < key_edit_number)

inline summarize_writes() {
  key_edit_number = summary_edit_number;
  for (i : 0 .. WRITE_COUNT - 1) {
    if
    :: outbox[i].number != 0 && outbox[i].owner == 0 && outbox[i].number >= folded_number ->
       key_edit_number = MAX(key_edit_number, outbox[i].edit_number)
    :: else
    fi
  }
}

inline write_row(index) {
  row_owners[index] = SELF;
  earlier_permits[index] = (1 << (permit == NO_PERMIT -> drawn_count : permit)) - 1;
  if
#ifdef MUTANT_EDIT_KEY_ONCE_PER_TRANSACTION
  :: row_owners[1 - (index)] == SELF
#else
  :: false
#endif
  :: else ->
     outbox[write_count].number = sequence + 1;
     outbox[write_count].edit_number = (permit == NO_PERMIT -> sequence + 1 : permits[permit]);
     outbox[write_count].owner = SELF
  fi;
  write_count++
}

#define CAN_WRITE(index) (row_owners[index] == 0 && write_count < WRITE_COUNT)

active [2] proctype write_rows() {
  byte permit, row, earlier_permits[2];
  bool has_one_snapshot, is_refused;
end:
  do
  :: atomic {
       write_count < WRITE_COUNT ->
       choose_value(row, 0, 1);
       if
       :: permit = NO_PERMIT
       :: drawn_count > 0 ->
          choose_value(permit, 0, drawn_count - 1);
          if
          :: has_one_snapshot = true; summarize_writes(); is_refused = IS_REFUSED
          :: skip
          fi
       fi;
       i = 0; key_edit_number = 0
     }
     if
     :: atomic { CAN_WRITE(row) -> write_row(row) }
     :: atomic { write_count == WRITE_COUNT -> is_refused = true }
     fi;
     if
     :: atomic { permit == NO_PERMIT && !is_refused && CAN_WRITE(1 - row) -> write_row(1 - row) }
     :: atomic {
          summarize_writes();
          if
#ifdef MUTANT_EDIT_KEY_NOT_COMPARED
          :: false
#elif defined(MUTANT_EDIT_KEY_IN_OLD_SNAPSHOT)
          :: permit != NO_PERMIT && !has_one_snapshot -> is_refused = is_refused || IS_REFUSED
#else
          :: permit != NO_PERMIT -> is_refused = is_refused || IS_REFUSED
#endif
          :: else
          fi;
          i = 0; key_edit_number = 0
        }
     fi;
     atomic {
       assert(is_refused || permit == NO_PERMIT || !(overtaken[row] & (1 << permit)));
       for (i : 0 .. WRITE_COUNT - 1) {
         if
         :: outbox[i].owner == SELF ->
            outbox[i].owner = 0;
            outbox[i].number = (is_refused -> 0 : outbox[i].number);
            outbox[i].edit_number = (is_refused -> 0 : outbox[i].edit_number)
         :: else
         fi
       }
       for (i : 0 .. 1) {
         overtaken[i] = overtaken[i] | (is_refused -> 0 : earlier_permits[i]);
         earlier_permits[i] = 0;
         row_owners[i] = row_owners[i] & ~SELF
       }
       i = 0; permit = 0; row = 0; has_one_snapshot = false; is_refused = false
     }
  od
}

active proctype draw_and_clean() {
end:
  do
  :: atomic {
       if
       :: drawn_count < PERMIT_COUNT -> sequence = sequence + 2; permits[drawn_count] = sequence; drawn_count++
       :: choose_value(i, 0, WRITE_COUNT - 1);
          if
          :: outbox[i].number != 0 && outbox[i].owner == 0 ->
#ifdef MUTANT_EDIT_KEY_FOLDED
             summary_edit_number = MAX(summary_edit_number, (outbox[i].number >= folded_number -> outbox[i].edit_number : 0));
             folded_number = MAX(folded_number, outbox[i].number);
#else
             summary_edit_number = MAX(summary_edit_number, outbox[i].edit_number);
#endif
             outbox[i].number = 0;
             outbox[i].edit_number = 0
          :: else
          fi
       :: permit_floor = sequence
       :: summary_edit_number <= permit_floor -> summary_edit_number = 0
       fi;
       i = 0
     }
  od
}
