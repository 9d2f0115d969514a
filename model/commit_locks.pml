/*
 * A commit without a permit on PostgreSQL (CommitStatement), and a write of the same row that its caller
 * makes in any way after the timeout. Each message between the origin and the server has any delay, and
 * the server's clock can step back at any moment. commits.pml shows that the origin's clock reaches the
 * deadline before the call times out.
 *
 * Property: the commit does not overwrite the later write.
 */
bool is_late_at_origin, is_late_at_server;
bool is_row_locked, has_later_write;

active proctype run_caller() {
  atomic { is_late_at_origin = true; is_late_at_server = true }
end:
  atomic { !is_row_locked -> has_later_write = true }
}

active proctype step_server_clock() {
  is_late_at_server = false
}

active proctype apply_attempt() {
  bool is_late = is_late_at_origin; /* When the origin sends the writes. */
  is_row_locked = true;
#if defined(MUTANT_DEADLINE_IN_SERVER_CLOCK)
  is_late = is_late || is_late_at_server;
#elif !defined(MUTANT_DEADLINE_BEFORE_LOCKS)
  is_late = is_late_at_origin; /* When it has their results. */
#endif
  atomic {
    assert(is_late || !has_later_write); /* ROLLBACK or COMMIT arrives. */
    is_row_locked = false
  }
}
