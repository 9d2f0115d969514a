/*
 * Probes and commits of a PostgreSQL primary, which is not told when a standby is promoted.
 *
 * Properties: a probe fails if a promoted standby accepted a write before the probe was called, and
 * a commit is not acknowledged if one did before the commit ran.
 *
 * A standby can be promoted, written to, stopped and returned to recovery between any two steps of
 * a call. The deployment promotes no standby that the primary lists as excluded, and excludes none
 * that has been promoted. No step reads a clock.
 *
 * Standby 0 is unlisted: the origin has no URL for it, and sees only its WAL acknowledgements. Once
 * its connection has ended, it or a copy from any base backup can open another under the same name.
 * The primary cannot tell them apart, so the record stays disconnected until it is excluded.
 * Once it has flushed the triggers that refuse every change, it accepts a write only after an
 * operator has stopped the primary. Its record is then marked as guarded, and a new connection
 * replaces it. Until then it can also restart without standby.signal. That starts no timeline, so it
 * accepts writes, and calls must fail while it is disconnected. No copy then takes over its name.
 *
 * A copy can also take over the URL of a listed standby once the origin has seen its promotion.
 */
#include "include/choice.pml"

mtype = { UNCHECKED, SIGNAL_SEEN, WAL_SENT, ACKNOWLEDGING, CONFIRMED, IDLE, COMMITTING, SEQUENCING, CHECKING };

typedef Standby {
  bool running = true;
  bool has_signal_file = true;
  bool has_later_timeline; /* Its history file and its control file show this. */
  bool writable;
  bool excluded;           /* The row on the primary. */
  bool skipped;            /* The origin's copy of that row. */
  bool is_replaced;        /* Its URL leads to a copy, which is a standby. */
  bool is_recorded;        /* The origin has seen its promotion. */
  mtype evidence = UNCHECKED
}

Standby standbys[STANDBY_COUNT];
mtype call = IDLE;
bool is_disconnected; /* The recorded connection of standby 0 has ended. */
bool is_copy_connected; /* A copy of standby 0 streams under its name. */
bool has_guards; /* Standby 0 has flushed the triggers. */
bool is_record_replaced; /* A copy has taken over its record, so it is an unseen copy. */
bool is_started_as_primary; /* Without a promotion. */
bool is_guarded; /* The mark of its record. */

/* The checker's record. */
bool has_write, call_must_fail;

byte i; /* The argument of the current step. */

#define STANDBY standbys[i]
#define WAS_PROMOTED (!STANDBY.has_signal_file || STANDBY.has_later_timeline || (i == 0 && is_started_as_primary))

#ifdef MUTANT_TIMELINE_IGNORED
#define IS_ON_PRIMARY_TIMELINE true
#else
#define IS_ON_PRIMARY_TIMELINE !STANDBY.has_later_timeline
#endif

/* PostgreSQL changes both files durably before it accepts a write. */
inline advance_promotion() {
  if
  :: STANDBY.has_signal_file -> STANDBY.has_signal_file = false
  :: !STANDBY.has_signal_file && !STANDBY.has_later_timeline -> STANDBY.has_later_timeline = true
  :: !STANDBY.has_signal_file && STANDBY.has_later_timeline -> STANDBY.writable = true
  fi
}

inline read_exclusions() {
  for (i : 0 .. STANDBY_COUNT - 1) {
    STANDBY.skipped = STANDBY.excluded
  }
}

inline discard_evidence() {
  for (i : 0 .. STANDBY_COUNT - 1) {
#ifdef MUTANT_EARLIER_WAL_ACKNOWLEDGED
    STANDBY.evidence = (STANDBY.evidence == ACKNOWLEDGING -> ACKNOWLEDGING : UNCHECKED)
#else
    STANDBY.evidence = UNCHECKED
#endif
  }
}

inline call_probe() {
  call = SEQUENCING;
  call_must_fail = has_write;
#ifndef MUTANT_EARLIER_CHECK_REUSED
  discard_evidence()
#endif
}

/* The primary's server commits, whatever has become of its standbys. */
inline run_commit() {
  call = SEQUENCING;
  call_must_fail = has_write;
#ifndef MUTANT_CHECK_PRECEDES_COMMIT
  discard_evidence()
#endif
}

inline check_standby() {
  if
  :: STANDBY.running && STANDBY.has_later_timeline && !STANDBY.is_replaced -> STANDBY.is_recorded = true
#ifdef MUTANT_PROMOTION_FORGOTTEN
  :: STANDBY.is_replaced -> STANDBY.evidence = CONFIRMED
#else
  :: STANDBY.is_replaced && !STANDBY.is_recorded -> STANDBY.evidence = CONFIRMED
#endif
  :: STANDBY.running && !STANDBY.writable && IS_ON_PRIMARY_TIMELINE -> STANDBY.evidence = CONFIRMED
  :: STANDBY.evidence == UNCHECKED && STANDBY.has_signal_file -> STANDBY.evidence = SIGNAL_SEEN
  :: STANDBY.evidence == SIGNAL_SEEN && IS_ON_PRIMARY_TIMELINE -> STANDBY.evidence = CONFIRMED
#ifdef MUTANT_REFUSAL_AS_EVIDENCE
  :: !STANDBY.running -> STANDBY.evidence = CONFIRMED
#endif
  :: skip /* The check fails. */
  fi
}

/*
 * The origin reads the sender's position and then waits for a later one to be acknowledged. A server
 * stops its WAL receiver before it starts a timeline, and cannot follow the old one afterward. Its
 * acknowledgement and the end of its connection can reach the primary arbitrarily late.
 */
inline check_unlisted_standby() {
  if
  :: STANDBY.evidence == UNCHECKED -> STANDBY.evidence = WAL_SENT
  :: STANDBY.evidence == WAL_SENT && STANDBY.running && !STANDBY.has_later_timeline && !is_disconnected ->
     STANDBY.evidence = ACKNOWLEDGING
  :: STANDBY.evidence == WAL_SENT && is_copy_connected && !is_disconnected -> STANDBY.evidence = ACKNOWLEDGING
  :: is_disconnected = true; is_copy_connected = false
  :: is_disconnected -> is_copy_connected = true
  :: STANDBY.excluded -> is_disconnected = false; is_copy_connected = false /* Its next connection has a new record. */
  :: is_guarded && is_copy_connected && !is_started_as_primary -> is_disconnected = false; is_record_replaced = true
#ifdef MUTANT_RECONNECTION_TRUSTED
  :: is_disconnected = false
#endif
  :: STANDBY.evidence == ACKNOWLEDGING -> STANDBY.evidence = CONFIRMED
  :: STANDBY.running && !STANDBY.has_later_timeline && !is_disconnected -> has_guards = true
#ifdef MUTANT_GUARDS_NOT_FLUSHED
  :: !is_disconnected -> is_guarded = true
#else
  :: has_guards && !is_disconnected -> is_guarded = true
#endif
  :: skip /* The check fails. */
  fi
}

inline finish_call() {
  for (i : 0 .. STANDBY_COUNT - 1) {
    if
#ifdef MUTANT_GUARDED_STANDBY_SKIPPED
    :: !STANDBY.skipped && STANDBY.evidence != CONFIRMED && !(i == 0 && is_guarded) -> call = IDLE
#else
    :: !STANDBY.skipped && STANDBY.evidence != CONFIRMED -> call = IDLE
#endif
    :: else
    fi
  }
  if
  :: call == CHECKING -> assert(!call_must_fail)
  :: else
  fi;
  call = IDLE
}

active proctype deployment() {
  do
  :: atomic {
       choose_value(i, 0, STANDBY_COUNT - 1);
       if
       :: STANDBY.running && !STANDBY.excluded -> advance_promotion()
       :: STANDBY.writable && !(i == 0 && has_guards) -> has_write = true
       :: i == 0 && !STANDBY.running && !STANDBY.excluded && is_disconnected && !is_record_replaced ->
          is_started_as_primary = true; has_write = true
       :: STANDBY.running = !STANDBY.running; STANDBY.writable = false
       :: !STANDBY.running -> STANDBY.has_signal_file = true /* It will restart in recovery. */
       :: !WAS_PROMOTED -> STANDBY.excluded = !STANDBY.excluded
       :: STANDBY.is_recorded -> STANDBY.is_replaced = true
       :: call == IDLE -> call_probe()
       :: call == IDLE -> call = COMMITTING; discard_evidence()
       :: call == COMMITTING -> run_commit()
#ifdef MUTANT_EXCLUSIONS_CACHED
       :: read_exclusions()
       :: call == SEQUENCING -> call = CHECKING
#else
       :: call == SEQUENCING -> read_exclusions(); call = CHECKING
#endif
       :: i == 0 -> check_unlisted_standby()
       :: i > 0 -> check_standby()
       :: call == CHECKING -> finish_call()
       fi;
       i = 0
     }
  od
}
