/*
 * A commit with a permit on PostgreSQL that runs a statement planned earlier, beside migrations and SQL writers.
 * Its trigger can truncate a second cached table.
 *
 * Properties: it commits only with a plan of the current columns, only if its condition holds, and never
 * after a later edit of its row or a later rewrite of the second table.
 */

byte column_version, write_count;
bool is_table_locked, is_row_locked;

/* Each of these follows the permit's draw. A round records a rewrite by raising the permit floor. */
bool has_later_edit, is_second_table_locked, is_rewritten, is_rewrite_recorded;

active proctype change_columns() {
end:
  atomic { !is_table_locked -> column_version++ }
}

active proctype edit_row() {
end:
  atomic { !is_row_locked -> write_count++; has_later_edit = true }
}

active proctype rewrite_second_table() {
end:
  atomic { !is_second_table_locked -> is_rewritten = true }
  is_rewrite_recorded = true
}

active proctype apply_plan() {
  byte planned_version, expected_count;
  bool has_permit, truncates, is_refused;

  planned_version = column_version;
  atomic {
    if
    :: has_permit = true
    :: expected_count = write_count
    fi
  }
  /* begin_planned_write */
  atomic {
    is_refused = !has_permit && expected_count != write_count;
#ifdef MUTANT_PLAN_VERIFIED_BEFORE_LOCK
    is_refused = is_refused || planned_version != column_version;
#endif
#ifdef MUTANT_TRUNCATION_CHECKED_AT_START
    is_refused = is_refused || is_rewritten != is_rewrite_recorded;
#endif
#ifdef MUTANT_PLANNED_PERMIT_BEFORE_LOCK
    is_refused = is_refused || (has_permit && has_later_edit);
#endif
  }
  is_table_locked = true;
  is_row_locked = true;
  if
  :: is_second_table_locked = true;
     /* check_truncate. Afterwards the fingerprint differs in any case. */
#ifndef MUTANT_TRUNCATION_CHECKED_AT_START
     is_refused = is_refused || (has_permit && is_rewritten != is_rewrite_recorded);
#endif
     truncates = true
  :: skip
  fi;
  /* finish_planned_write */
  atomic {
#ifndef MUTANT_PLAN_VERIFIED_BEFORE_LOCK
    is_refused = is_refused || planned_version != column_version;
#endif
#ifndef MUTANT_CONDITION_ONLY_BEFORE_LOCK
    is_refused = is_refused || (!has_permit && expected_count != write_count);
#endif
#ifndef MUTANT_PLANNED_PERMIT_BEFORE_LOCK
    is_refused = is_refused || (has_permit && has_later_edit);
#endif
    is_refused = is_refused || (has_permit && truncates && is_rewrite_recorded)
  }
  atomic {
    if
    :: !is_refused ->
       assert(planned_version == column_version);
       assert((has_permit -> !has_later_edit && !(truncates && is_rewritten) : expected_count == write_count))
    :: else
    fi;
    is_table_locked = false;
    is_row_locked = false;
    is_second_table_locked = false
  }
}
