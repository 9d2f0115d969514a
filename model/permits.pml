/*
 * Ordered permits (P1).
 *
 * Properties: a committed edit reverts no later one on any of its keys, and commits once. A
 * cancelled or superseded edit never commits. A permit that was drawn after the last collection
 * does not expire.
 *
 * Edits are numbered in the order in which they begin. The network holds every request for ever,
 * so each can arrive at any time, any number of times, or never. An edit is later than a permit if
 * its own permit was drawn afterwards or, if it has none, if it was applied after the draw. For a
 * conditional edit, every write after its read is later.
 */
#include "include/choice.pml"

#define KEY_COUNT 2
#define NAMES(edit, key) ((edits[edit].key_mask >> (key)) & 1)

mtype = { PERMIT, CONDITIONAL, GENERATED, NONE, COMMITTED, SUPERSEDED, CANCELLED };

typedef Edit {
  mtype kind;
  byte key_mask;
  bool is_delete;
  byte number;          /* The permit, or the expected version. */
  bool is_current;      /* Whether the permit is of the current history. */
  mtype outcome = NONE; /* The database's record. */

  /* Only the properties read these. */
  bool is_closed;      /* The edit has committed, or was refused for good. */
  bool has_later_edit; /* A later edit of one of its keys has committed. */
  bool is_fresh        /* Nothing was collected since the draw. */
}

typedef Row {
  bool is_stored, is_tombstone;
  byte edit_number; /* The highest permit that may no longer write the row. */
  byte version
}

Edit edits[EDIT_COUNT];
byte edit_count;

Row rows[KEY_COUNT];
byte last_drawn, retention_floor, last_version;
byte tombstone_floor; /* Both keys share a slot. */
bool has_forgotten_id, has_restored;

byte e, i, k;  /* Indexes of edits and keys within one step. */
mtype refusal; /* The decision within one step. */

inline begin_edit() {
  e = edit_count;
  choose_value(edits[e].key_mask, 1, 3);
  if
  :: edits[e].is_delete = true
  :: skip
  fi;
  if
  :: edits[e].kind = PERMIT;
#ifdef MUTANT_POSITION_AS_PERMIT
     edits[e].number = last_version + 1; last_drawn = edits[e].number;
#else
     last_drawn++; edits[e].number = last_drawn;
#endif
     edits[e].is_current = true; edits[e].is_fresh = true
  :: edits[e].key_mask == 1 && rows[0].is_stored && !rows[0].is_tombstone ->
     edits[e].kind = CONDITIONAL; edits[e].number = rows[0].version
  :: edits[e].kind = GENERATED
  fi;
  edit_count++
}

inline check_permit() {
  for (k : 0 .. KEY_COUNT - 1) {
    if
#ifdef MUTANT_ONLY_FIRST_KEY_CHECKED
    :: k > 0 && NAMES(e, 0)
#endif
#ifdef MUTANT_POSITION_AS_PERMIT /* Equal numbers must pass, or concurrent edits would all fail. */
    :: NAMES(e, k) && rows[k].is_stored && edits[e].number < rows[k].edit_number ->
#else
    :: NAMES(e, k) && rows[k].is_stored && edits[e].number <= rows[k].edit_number ->
#endif
       assert(edits[e].has_later_edit);
       refusal = SUPERSEDED
    :: NAMES(e, k) && !rows[k].is_stored && edits[e].number <= tombstone_floor ->
       assert(!edits[e].is_fresh);
       refusal = SUPERSEDED /* The reply is EXPIRED, and is recorded like this one. */
    :: else
    fi
  }
}

inline write_row() {
#ifdef MUTANT_VERSION_REPEATS /* A row counts its own versions, from 1 again after its collection. */
  rows[k].version++;
#else
  rows[k].version = last_version;
#endif
#ifdef MUTANT_PLAIN_WRITE_KEEPS_NUMBER
  rows[k].edit_number = (edits[e].kind == PERMIT -> edits[e].number : rows[k].edit_number);
#else
  rows[k].edit_number = (edits[e].kind == PERMIT -> edits[e].number : last_drawn);
#endif
  rows[k].is_stored = true; rows[k].is_tombstone = edits[e].is_delete
}

inline commit_edit() {
  assert(!edits[e].has_later_edit);
  assert(!edits[e].is_closed);
  edits[e].is_closed = true; edits[e].outcome = COMMITTED;
  last_version++;
  for (k : 0 .. KEY_COUNT - 1) {
    if
#ifdef MUTANT_NO_TOMBSTONE_FOR_ABSENT_ROW
    :: NAMES(e, k) && (rows[k].is_stored || !edits[e].is_delete) -> write_row()
#else
    :: NAMES(e, k) -> write_row()
#endif
    :: else
    fi
  }
  for (i : 0 .. edit_count - 1) {
    edits[i].has_later_edit = edits[i].has_later_edit ||
      ((edits[i].key_mask & edits[e].key_mask) != 0 &&
       (edits[i].kind == CONDITIONAL ||
        (edits[i].kind == PERMIT && (edits[e].kind != PERMIT || i < e))))
  }
}

inline deliver_edit() {
  choose_value(e, 0, edit_count - 1);
  refusal = NONE;
  if
  :: edits[e].kind == PERMIT && edits[e].outcome == NONE && edits[e].is_current ->
     if
     :: edits[e].number <= retention_floor -> assert(!edits[e].is_fresh)
     :: else ->
        check_permit();
        if
        :: refusal == NONE -> commit_edit()
        :: else -> edits[e].outcome = refusal; edits[e].is_closed = true
        fi
     fi
     /* Each copy of a conditional edit has a new request id, so no outcome stops it. */
  :: edits[e].kind == CONDITIONAL && rows[0].is_stored && !rows[0].is_tombstone &&
     rows[0].version == edits[e].number ->
     commit_edit(); edits[e].outcome = NONE
     /* commits.pml shows that no attempt outlives the record of its id. */
  :: edits[e].kind == GENERATED && edits[e].outcome == NONE && edits[e].number == 0 ->
     commit_edit()
  :: else
  fi
}

inline query_outcome() {
  choose_value(e, 0, edit_count - 1);
  if
#ifdef MUTANT_QUERY_IGNORES_FORGOTTEN_IDS
  :: edits[e].kind == GENERATED && edits[e].outcome == NONE ->
#else
  :: edits[e].kind == GENERATED && edits[e].outcome == NONE && !has_forgotten_id ->
#endif
     assert(edits[e].number == 0); /* The reply says that the edit has not committed. */
#ifndef MUTANT_CANCELLATION_NOT_RECORDED
     edits[e].outcome = CANCELLED;
#endif
     edits[e].is_closed = true
  :: else
  fi
}

inline end_freshness() {
  for (i : 0 .. EDIT_COUNT - 1) { edits[i].is_fresh = false }
}

inline drop_outcome() {
  choose_value(e, 0, edit_count - 1);
  if
  :: edits[e].outcome != NONE && edits[e].kind == PERMIT ->
#ifndef MUTANT_NO_RETENTION_FLOOR
     retention_floor = MAX(retention_floor, edits[e].number);
#endif
     edits[e].outcome = NONE; end_freshness()
  :: edits[e].outcome != NONE && edits[e].kind == GENERATED ->
     edits[e].outcome = NONE; edits[e].number = 1; has_forgotten_id = true
  :: else
  fi
}

inline collect_tombstone() {
  choose_value(k, 0, KEY_COUNT - 1);
  if
  :: rows[k].is_tombstone ->
#ifndef MUTANT_NO_TOMBSTONE_FLOOR
     tombstone_floor = MAX(tombstone_floor, rows[k].edit_number);
#endif
     rows[k].is_stored = false; rows[k].is_tombstone = false;
     rows[k].edit_number = 0; rows[k].version = 0; end_freshness()
  :: else
  fi
}

/* Restores the empty database. Its versions continue above the lost ones (store_forks.pml). */
inline restore_database() {
  for (k : 0 .. KEY_COUNT - 1) {
    rows[k].is_stored = false; rows[k].is_tombstone = false;
    rows[k].edit_number = 0; rows[k].version = 0
  }
  for (i : 0 .. edit_count - 1) {
    if
    :: edits[i].kind == GENERATED -> edits[i].number = 1; has_forgotten_id = true
    :: else
    fi;
#ifndef MUTANT_PERMIT_WITHOUT_HISTORY
    edits[i].is_current = false;
#endif
    edits[i].outcome = NONE
  }
#ifdef MUTANT_VERSION_REPEATS_AFTER_RESTORE
  last_version = 0;
#endif
  last_drawn = 0; retention_floor = 0; tombstone_floor = 0; has_restored = true
}

active proctype cluster() {
  do
  :: atomic {
       if
       :: edit_count < EDIT_COUNT -> begin_edit()
       :: edit_count > 0 -> deliver_edit()
       :: edit_count > 0 -> query_outcome()
       :: edit_count > 0 -> drop_outcome()
       :: collect_tombstone()
       :: edit_count > 0 && !has_restored -> restore_database()
       fi;
       e = 0; i = 0; k = 0; refusal = NONE
     }
  od
}
