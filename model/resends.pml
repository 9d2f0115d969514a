/*
 * A library resends a write without a request id to a second gateway, which has received the first
 * gateway's LostReplyReport (ResendDetector, ResendIndex and ResentCommit). The report lacks the
 * row's version if the original had no outcome yet. The reply to each resend can be lost too.
 *
 * Property: no copy of the write reverts an edit that followed another copy.
 *
 * A resend that arrives before the report, or after the report has expired, is not covered.
 */
byte row_version, edit_count;
bool row_has_value;    /* Whether the row has the value of the resent write. */
byte original_version; /* The outcome of the original's generated request id, or 0. */
bool has_report;
byte expected_version; /* Of the report, or 0 if unknown. */

bool has_committed; /* The checker's record. */

inline commit_write() {
  assert(row_has_value || !has_committed);
  row_version++;
  row_has_value = true;
  has_committed = true
}

inline commit_original() {
  if
  :: original_version == 0 -> commit_write(); original_version = row_version
  :: else
  fi
}

active proctype apply_original() {
  atomic { commit_original() }
}

active proctype edit_row() {
end:
  do
  :: atomic { edit_count < EDIT_COUNT -> edit_count++; row_version++; row_has_value = false }
  od
}

active proctype resend_write() {
  byte resend_count, condition;
  atomic { has_report = true; expected_version = original_version }
end:
  do
  :: resend_count < RESEND_COUNT ->
     resend_count++;
     condition = expected_version;
     if
     :: has_report && condition == 0 ->
#ifdef MUTANT_ORIGINAL_ID_NOT_REPEATED
        condition = row_version
#else
        atomic { commit_original(); condition = original_version }
#endif
     :: else
     fi;
     do
     :: atomic {
          !has_report || condition == row_version ->
          commit_write();
          expected_version = row_version
        }
        break
#ifdef MUTANT_RESEND_RETRIED_ON_OTHER_VALUE
     :: condition = row_version
#else
     :: atomic { condition != row_version && row_has_value -> condition = row_version }
#endif
     :: has_report && condition != row_version -> break
     od;
     if
     :: has_report = false; break /* The reply is confirmed, which withdraws the report. */
#ifdef MUTANT_REPORT_WITHDRAWN_AT_REPLY
     :: has_report = false
#else
     :: skip
#endif
     fi
  od
}
