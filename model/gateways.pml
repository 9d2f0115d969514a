/*
 * The session that all gateways share (P3 and P4).
 *
 * Property: a gateway that reads without a probe has a floor at or after every state that another
 * gateway has replied with. One gateway, PUBLISHER, replies, and one, HOLDER, reads. Settling a
 * state for a gateway that is no member counts as a reply.
 *
 * With FAILOVER, both gateways are listed at first, and the database starts one new history. That
 * can lose the write and the roster's commits. Each gateway stays in the first history until it
 * adopts an answer of the second. Only this search has replies with states over 5 s old. To keep
 * it small, an answer for the roster arrives at once.
 *
 * Lemma: a gateway that has been evicted is no member. It is checked for HOLDER's eviction by
 * PUBLISHER, and assumed for the evictions that other gateways commit.
 *
 * A position is the number of writes to the key. Each timer counts down to 0 in ticks. A tick can
 * occur between any two steps, which covers pauses and delays.
 */
#include "include/choice.pml"

#define PUBLISHER 0
#define HOLDER 1
#define ABSENT 0
#define LISTED 1
#define SUSPECTED 2
#define LEASE_TICKS 1

byte committed_position, replied_position;

/* The roster row. */
#ifdef FAILOVER
byte entry[2] = LISTED, roster_version = 1;
#else
byte entry[2], roster_version;
#endif
byte eviction_ticks, roster_position;

/* The database's history and each gateway's are 0 or 1. They share the log through fork. */
bit history, known_history[2];
byte fork;

/* By P2, every read reflects aged_position, which the write reaches after write_ticks. */
byte aged_position, write_ticks;

/* An answer for the roster row on its way to a gateway, and the ticks until it is too old. */
typedef RosterAnswer { byte entry[2], version, position, ticks; bit history };
RosterAnswer answer[2];

/* Each gateway's state. */
bool in_term[2], knows_peer[2];
byte known_version[2], membership_ticks[2];

/* The publisher's state. An implicit lease has grant_ticks > 0 and is not accepted. */
byte min_version, highest_position, published_position, acknowledged_position, grant_ticks;
bool accepted;
byte expired_position;
byte eviction_version; /* The condition of the publisher's latest commit that evicts the holder. */
byte lease_version; /* The roster version in the lease's latest request. */

/* The holder's state. */
byte floor, lease_ticks, request_ticks;

/* The messages of the holder's current connection. A grant follows the updates sent before it. */
bool connected, request_pending, grant_pending;
byte request_version, update_position, position_before_grant;

inline commit_roster(gateway, new_entry) {
  entry[gateway] = new_entry;
  eviction_ticks = (gateway == HOLDER -> new_entry == SUSPECTED : eviction_ticks);
  roster_version++;
  eviction_version = 0;
  roster_position = committed_position
}

inline set_answer(publisher_entry, holder_entry, new_version, new_position, new_ticks) {
  answer[_pid].entry[PUBLISHER] = publisher_entry; answer[_pid].entry[HOLDER] = holder_entry;
  answer[_pid].version = new_version; answer[_pid].position = new_position;
  answer[_pid].ticks = new_ticks; answer[_pid].history = (new_version > 0 -> history : 0)
}

inline close_connection() {
  connected = false; request_pending = false; grant_pending = false;
  request_version = 0; request_ticks = 0; update_position = 0; position_before_grant = 0
}

inline drop_lease() {
  grant_ticks = 0; accepted = false; published_position = 0; acknowledged_position = 0;
  connected = false; lease_version = 0
}

inline end_term(gateway) {
  in_term[gateway] = false; knows_peer[gateway] = false; membership_ticks[gateway] = 0;
  known_version[gateway] = 0;
  if
  :: gateway == PUBLISHER -> drop_lease(); min_version = 0; highest_position = 0
  :: else -> close_connection(); lease_ticks = 0; floor = 0
  fi
}

inline adopt_as_publisher() {
  if
  :: !in_term[PUBLISHER] ->
     min_version = answer[_pid].version;
#ifndef MUTANT_NO_IMPLICIT_LEASE
     grant_ticks = (answer[_pid].entry[HOLDER] != ABSENT -> MEMBERSHIP_TICKS : 0)
#endif
  :: in_term[PUBLISHER] && answer[_pid].entry[HOLDER] == ABSENT && answer[_pid].version > lease_version ->
     drop_lease()
  :: else
  fi
}

inline adopt_as_holder() {
#ifndef MUTANT_ROSTER_KEEPS_BASE_FLOOR
  floor = MAX(floor, answer[_pid].position);
#endif
  if
  :: answer[_pid].entry[PUBLISHER] == ABSENT -> close_connection(); lease_ticks = 0
  :: answer[_pid].entry[PUBLISHER] != ABSENT && !knows_peer[HOLDER] ->
     lease_ticks = membership_ticks[HOLDER]
  :: else
  fi
}

inline adopt_history(gateway) {
  known_history[gateway] = answer[_pid].history;
#ifndef MUTANT_EXPIRED_POSITION_PASSES_FORK
  expired_position = (gateway == PUBLISHER -> MIN(expired_position, fork) : expired_position);
#endif
  if
  :: gateway == HOLDER ->
     end_term(HOLDER);
     floor = fork /* A session enters a history at the position of a probe in it. */
#ifdef MUTANT_LEASE_EXPIRY_SURVIVES_FORK
  :: gateway == PUBLISHER && in_term[PUBLISHER] && grant_ticks == 0 ->
     highest_position = 0; min_version = answer[_pid].version
#endif
  :: else -> end_term(PUBLISHER)
  fi
}

inline adopt_answer(gateway) {
  if
  :: answer[_pid].history != known_history[gateway] -> adopt_history(gateway)
  :: else
  fi;
  known_version[gateway] = answer[_pid].version;
  if
  :: answer[_pid].entry[gateway] == ABSENT -> end_term(gateway)
  :: else ->
     if
     :: gateway == PUBLISHER -> adopt_as_publisher()
     :: else -> adopt_as_holder(); knows_peer[HOLDER] = answer[_pid].entry[PUBLISHER] != ABSENT
     fi;
     in_term[gateway] = true;
#ifdef MUTANT_SUSPECT_EXTENDS_MEMBERSHIP
     membership_ticks[gateway] = answer[_pid].ticks
#else
     membership_ticks[gateway] =
         (answer[_pid].entry[gateway] == LISTED -> answer[_pid].ticks : membership_ticks[gateway])
#endif
  fi
}

inline receive_answer() {
  adopt_answer(_pid);
  set_answer(0, 0, 0, 0, 0)
}

inline read_roster() {
  set_answer(entry[0], entry[1], roster_version, roster_position, MEMBERSHIP_TICKS);
#ifdef FAILOVER
  receive_answer()
#endif
}

#define COUNT_DOWN(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)
#define MAY_COMMIT (roster_version < ROSTER_COMMIT_COUNT)
#define IS_CURRENT(gateway) (known_history[gateway] == history)

/* The part of a gateway's position that the database's history has. */
#define RETAINED(gateway, position) (IS_CURRENT(gateway) -> position : MIN(position, fork))
#define RECORD_REPLY(position) replied_position = MAX(replied_position, RETAINED(PUBLISHER, position))

active [2] proctype membership() {
  do
  :: atomic { /* Joins, or clears a suspicion. The session then reads its own write. */
       MAY_COMMIT && entry[_pid] != LISTED;
       if
       :: entry[_pid] == ABSENT -> end_term(_pid)
       :: else
       fi;
       commit_roster(_pid, LISTED);
       set_answer(0, 0, 0, 0, 0)
     }
  :: atomic { /* Is killed, restarts and joins. */
       MAY_COMMIT && in_term[_pid];
       end_term(_pid);
       commit_roster(_pid, LISTED);
       set_answer(0, 0, 0, 0, 0)
     }
  :: atomic { /* The only listed gateway restarts without a commit, after a new read of the row. */
       entry[_pid] == LISTED && entry[1 - _pid] == ABSENT;
       end_term(_pid);
       read_roster()
     }
  :: atomic { /* Stops replying, and leaves. */
       MAY_COMMIT && in_term[_pid];
       end_term(_pid);
       commit_roster(_pid, ABSENT);
       set_answer(0, 0, 0, 0, 0)
     }
  :: atomic { MAY_COMMIT && entry[_pid] == LISTED; commit_roster(_pid, SUSPECTED) }
  :: atomic { /* Is evicted by another gateway. */
       MAY_COMMIT && entry[_pid] == SUSPECTED;
       membership_ticks[_pid] = 0; answer[_pid].ticks = 0;
       commit_roster(_pid, ABSENT)
     }
  :: atomic { read_roster() }
#ifndef FAILOVER
  :: atomic { answer[_pid].version > 0; receive_answer() }
#endif
  od
}

active proctype environment() {
  do
  :: atomic {
       MAY_COMMIT && eviction_version > 0 && eviction_version == roster_version;
       commit_roster(HOLDER, ABSENT)
     }
#ifdef FAILOVER
  :: atomic { committed_position < WRITE_COUNT; committed_position++; write_ticks = MEMBERSHIP_TICKS }
  :: atomic { /* Starts the second history. */
       history == 0;
       history = 1; eviction_version = 0;
       if
       :: fork = committed_position
       :: /* Loses the roster's commits, and possibly the write. */
          entry[PUBLISHER] = LISTED; entry[HOLDER] = LISTED;
          roster_version = 1; roster_position = 0; eviction_ticks = 0;
          choose_value(fork, 0, committed_position)
       fi;
       committed_position = fork;
       aged_position = MIN(aged_position, fork); replied_position = MIN(replied_position, fork);
       write_ticks = (aged_position < fork -> write_ticks : 0)
     }
#else
  :: atomic { committed_position < WRITE_COUNT; committed_position++ }
#endif
  :: atomic {
#ifdef FAILOVER
       COUNT_DOWN(write_ticks);
       aged_position = (write_ticks == 0 -> committed_position : aged_position);
       expired_position = (IS_CURRENT(PUBLISHER) -> aged_position : expired_position);
#endif
       COUNT_DOWN(eviction_ticks);
       COUNT_DOWN(answer[0].ticks); COUNT_DOWN(answer[1].ticks);
       COUNT_DOWN(membership_ticks[0]); COUNT_DOWN(membership_ticks[1]);
       COUNT_DOWN(lease_ticks); COUNT_DOWN(request_ticks); COUNT_DOWN(grant_ticks);
       if
       :: grant_ticks == 0 -> drop_lease()
       :: else
       fi
     }
  od
}

active proctype publisher() {
  do
  :: atomic { /* Receives a state from the database, and publishes it. */
       in_term[PUBLISHER] && IS_CURRENT(PUBLISHER);
       highest_position = committed_position;
       published_position = (accepted -> highest_position : 0);
       update_position = (connected -> highest_position : update_position)
     }
  :: atomic { /* Replies. */
#ifdef MUTANT_REPLY_WITHOUT_MEMBERSHIP
       in_term[PUBLISHER];
#else
       membership_ticks[PUBLISHER] > 0;
#endif
#if defined(MUTANT_REPLY_BEFORE_ACKNOWLEDGEMENT)
       RECORD_REPLY(published_position)
#elif defined(MUTANT_CLOSE_ENDS_LEASE)
       RECORD_REPLY((accepted && !connected -> highest_position : 0))
#else
       RECORD_REPLY((grant_ticks == 0 -> highest_position : acknowledged_position))
#endif
     }
#ifdef FAILOVER
  :: atomic { RECORD_REPLY(expired_position) } /* Replies, as a member or not. */
#endif
  :: atomic { /* Sends the commit that evicts the holder. */
       (in_term[PUBLISHER] && IS_CURRENT(PUBLISHER) && known_version[PUBLISHER] == roster_version
#ifndef MUTANT_EVICTION_WITHOUT_WAIT
           && eviction_ticks == 0
#endif
#ifndef MUTANT_EVICTION_DURING_LEASE
           && grant_ticks == 0
#endif
           && entry[HOLDER] == SUSPECTED && MAY_COMMIT);
#ifndef MUTANT_LEASE_DURING_EVICTION
       min_version = roster_version + 1;
#endif
       eviction_version = roster_version
     }
  :: atomic { /* Grants a lease. */
       (request_pending && in_term[PUBLISHER] && known_history[HOLDER] == known_history[PUBLISHER]
#ifndef MUTANT_REQUEST_OF_EARLIER_ROSTER
           && request_version >= min_version
#endif
       );
       if
       :: !connected ->
          connected = true; accepted = true; acknowledged_position = 0;
          published_position = highest_position;
#ifndef MUTANT_LEASE_WITHOUT_FIRST_UPDATE
          update_position = highest_position
#endif
       :: else
       fi;
       grant_ticks = LEASE_TICKS;
#ifndef MUTANT_OLD_ROSTER_ENDS_LEASE
       lease_version = request_version;
#endif
       request_pending = false; request_version = 0;
       grant_pending = true; position_before_grant = update_position
     }
  od
}

active proctype holder() {
  do
  :: atomic {
       knows_peer[HOLDER] && !request_pending && !grant_pending;
       request_pending = true; request_version = known_version[HOLDER];
       request_ticks = LEASE_TICKS;
#ifndef MUTANT_REQUEST_KEEPS_IMPLICIT_LEASE
       lease_ticks = MIN(lease_ticks, LEASE_TICKS)
#endif
     }
  :: atomic { /* Applies an update and acknowledges it. */
       floor = MAX(floor, update_position);
       acknowledged_position = (connected -> update_position : acknowledged_position)
     }
  :: atomic {
       grant_pending;
       floor = MAX(floor, position_before_grant);
#ifdef MUTANT_LEASE_TIMED_FROM_GRANT
       lease_ticks = LEASE_TICKS;
#else
       lease_ticks = request_ticks;
#endif
       grant_pending = false; position_before_grant = 0; request_ticks = 0
     }
  :: atomic { close_connection() }
  :: atomic { /* Is a member, by a recent answer or by its leases. */
       (membership_ticks[HOLDER] == MEMBERSHIP_TICKS
           || (membership_ticks[HOLDER] > 0 && (!knows_peer[HOLDER] || lease_ticks > 0)));
       assert(entry[HOLDER] != ABSENT || !IS_CURRENT(HOLDER))
     }
  :: atomic { /* Begins a read without a probe. */
       membership_ticks[HOLDER] > 0 && (!knows_peer[HOLDER] || lease_ticks > 0);
       assert(MAX(RETAINED(HOLDER, floor), aged_position) >= replied_position)
     }
  od
}
