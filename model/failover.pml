/*
 * One failover of PostgreSQL, from a primary to its synchronous standby.
 *
 * Properties:
 *   - The old primary answers no probe after the successor has accepted a write.
 *   - The successor has every acknowledged commit, and the position of its receipt.
 *   - No wait for replication holds the lock that probes and the reserved rows need.
 *   - A session that has seen a lost write fails.
 *   - No other session fails, unless replication stalled and the session then read a key that was
 *     written in a round which the successor lacks.
 *
 * The assumption is that at most one server accepts changes. With FENCED the tool stops the old
 * primary before the promotion. Otherwise the standby is promoted at any moment, and the operator
 * stops the old primary before confirm_primary().
 *
 * The WAL is a sequence of records, and the standby has a prefix of it. Key 0 is written through
 * fencecache. Key 1 is written by SQL, with or without a wait for the standby. A wait can be
 * canceled. It ends without a warning if synchronous_standby_names is emptied, or if a logical
 * subscriber that "*" matches confirms it. The write then becomes visible although the standby
 * lacks it.
 */
#include "include/choice.pml"

#define KEY_COUNT 2
#define API_KEY 0

mtype = { IDLE, WAITING, VISIBLE, SEQUENCED, ACKNOWLEDGED, RETURNED };

typedef Write {
  mtype state = IDLE;
  byte lsn;      /* Of its commit record. */
  byte position; /* Of its batch, or 0. */
  bool is_seen   /* By the session. */
}

/* The old primary. */
Write writes[KEY_COUNT];
byte wal_end;
byte head;
byte batch_lsns[KEY_COUNT + 1];
bool has_standby_names = true;
bool is_stopped;
bool is_round_waiting; /* For the standby, with the log's lock. */

/* The standby. */
byte flushed_lsn;
bool is_promoted, is_confirmed, has_successor_write;

/* The origin. A barrier is a transaction that only writes WAL and waits for the standby. */
mtype barrier = IDLE;
byte barrier_lsn, barrier_position, barrier_count;
bool is_barrier_canceled, has_subscriber_flushed;
byte replicated_position;
bool is_stalled; /* The barrier has outlasted the time for which reads wait. */

/* One session. */
byte floor;
bool has_read_stalled_round;

byte key; /* The argument of the current step. */

#define WRITE writes[key]
#define IS_REPLICATED(lsn) ((lsn) <= flushed_lsn)
#define HAS_POSITION_SURVIVED(position) IS_REPLICATED(batch_lsns[position])

inline start_write() {
  wal_end++;
  WRITE.lsn = wal_end;
  if
  :: WRITE.state = WAITING
  :: key != API_KEY -> WRITE.state = VISIBLE /* synchronous_commit = local */
  fi
}

/* The round commits locally, and its position is handed out at once. */
inline run_round() {
  head++;
  wal_end++;
  batch_lsns[head] = wal_end;
  for (key : 0 .. KEY_COUNT - 1) {
    if
    :: WRITE.state == VISIBLE -> WRITE.state = SEQUENCED; WRITE.position = head
    :: else
    fi
  }
#ifdef MUTANT_ROUND_WAITS_FOR_STANDBY
  is_round_waiting = true
#endif
}

inline start_barrier() {
  barrier = WAITING;
  barrier_count++;
  barrier_position = head;
  is_barrier_canceled = false;
#ifdef MUTANT_BARRIER_WITHOUT_WAL
  barrier_lsn = 0 /* PostgreSQL does not wait for a transaction that wrote no WAL. */
#else
  wal_end++;
  barrier_lsn = wal_end
#endif
}

/* The origin reads the warning, and then the setting and pg_stat_replication. */
inline finish_barrier() {
  barrier = IDLE;
  if
#if defined(MUTANT_CANCELED_WAIT_ACCEPTED)
  :: is_barrier_canceled || (has_standby_names && IS_REPLICATED(barrier_lsn)) ->
#elif defined(MUTANT_EMPTIED_NAMES_ACCEPTED)
  :: !is_barrier_canceled ->
#elif defined(MUTANT_FLUSH_NOT_CHECKED)
  :: !is_barrier_canceled && has_standby_names ->
#elif defined(MUTANT_SUBSCRIBER_CONFIRMS)
  :: !is_barrier_canceled && has_standby_names && (IS_REPLICATED(barrier_lsn) || has_subscriber_flushed) ->
#else
  :: !is_barrier_canceled && has_standby_names && IS_REPLICATED(barrier_lsn) ->
#endif
#ifdef MUTANT_BARRIER_COVERS_LATER_ROUND
     replicated_position = head;
#else
     replicated_position = barrier_position;
#endif
     is_stalled = false
  :: else -> is_stalled = true
  fi;
  has_subscriber_flushed = false
}

/* A read of a key whose write has no position waits for a round, so it is not modelled here. */
inline read_key() {
  if
  :: WRITE.position <= replicated_position ->
#ifdef MUTANT_VALID_FROM_IS_HEAD
     floor = MAX(floor, head)
#else
     floor = MAX(floor, replicated_position)
#endif
#if defined(MUTANT_READ_SKIPS_BARRIER)
  :: else -> floor = MAX(floor, head); has_read_stalled_round = has_read_stalled_round || is_stalled
#elif defined(MUTANT_STALLED_READ_LOWERED)
  :: else -> floor = MAX(floor, replicated_position)
#else
  :: else -> floor = MAX(floor, head); has_read_stalled_round = true
#endif
  fi;
  WRITE.is_seen = (WRITE.state != IDLE && WRITE.state != WAITING)
}

#ifdef MUTANT_READ_SKIPS_BARRIER
#define MAY_READ true
#else
#define MAY_READ (WRITE.position <= replicated_position || is_stalled)
#endif

#ifdef MUTANT_RECEIPT_PRECEDES_BARRIER
#define MAY_ACKNOWLEDGE IS_REPLICATED(writes[API_KEY].lsn)
#else
#define MAY_ACKNOWLEDGE (writes[API_KEY].position <= replicated_position)
#endif

#if defined(MUTANT_PROMOTED_BEFORE_FENCING)
#define MAY_PROMOTE true
#define ACCEPTS_WRITES is_promoted
#elif defined(FENCED)
#define MAY_PROMOTE is_stopped
#define ACCEPTS_WRITES is_promoted
#elif defined(MUTANT_UNCONFIRMED_SERVER_WRITES)
#define MAY_PROMOTE true
#define ACCEPTS_WRITES is_promoted
#else
#define MAY_PROMOTE true
#define ACCEPTS_WRITES is_confirmed
#endif

/* The successor forks at its last batch, and a session with a floor beyond that fails. */
inline check_successor() {
  assert(writes[API_KEY].state != ACKNOWLEDGED
         || (IS_REPLICATED(writes[API_KEY].lsn) && HAS_POSITION_SURVIVED(writes[API_KEY].position)));
  for (key : 0 .. KEY_COUNT - 1) {
    assert(!WRITE.is_seen || IS_REPLICATED(WRITE.lsn) || !HAS_POSITION_SURVIVED(floor))
  }
  assert(HAS_POSITION_SURVIVED(floor) || has_read_stalled_round)
}

inline step_primary() {
  if
  :: WRITE.state == IDLE -> start_write()
  :: WRITE.state == WAITING -> WRITE.state = VISIBLE /* Confirmed, canceled or released. */
  :: WRITE.state == VISIBLE && !is_round_waiting -> run_round()
  :: is_round_waiting && IS_REPLICATED(batch_lsns[head]) -> is_round_waiting = false
  :: has_standby_names = !has_standby_names
  :: barrier == IDLE && barrier_count < BARRIER_COUNT -> start_barrier()
  :: barrier == WAITING && (IS_REPLICATED(barrier_lsn) || !has_standby_names) -> barrier = RETURNED
  :: barrier == WAITING -> barrier = RETURNED; is_barrier_canceled = true
  :: barrier == WAITING -> barrier = RETURNED; has_subscriber_flushed = true
  :: barrier == WAITING -> is_stalled = true
  :: barrier == RETURNED -> finish_barrier()
  :: writes[API_KEY].state == SEQUENCED && MAY_ACKNOWLEDGE ->
     writes[API_KEY].state = ACKNOWLEDGED;
     writes[API_KEY].is_seen = true;
     floor = MAX(floor, writes[API_KEY].position)
  :: WRITE.state != VISIBLE && MAY_READ -> read_key()
  :: assert(!is_round_waiting); assert(!has_successor_write) /* A probe, or a reserved row's round. */
  fi
}

active proctype deployment() {
  do
  :: atomic {
       choose_value(key, 0, KEY_COUNT - 1);
       if
       :: !is_stopped -> step_primary()
       :: !is_promoted && flushed_lsn < wal_end -> flushed_lsn++
       :: is_stopped = true
       :: MAY_PROMOTE -> is_promoted = true
       :: is_promoted && is_stopped -> is_confirmed = true
       :: ACCEPTS_WRITES -> has_successor_write = true; check_successor()
       fi;
       key = 0
     }
  od
}
