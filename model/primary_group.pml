/*
 * The primary group (P1): Raft on three members, with the start-up gate and the term recheck.
 *
 * Properties: a term has at most one leader, and every leader of a later term holds every
 * acknowledged entry. A barrier probe is an entry, so a deposed leader answers none.
 *
 * Member 0 restarts up to RESTART_COUNT times with its current disk, an earlier copy or an empty
 * one. The ordinary restart of another member is a step-down: its gate only removes behaviors.
 * With STOP_RECORD, it can leave a digest of its disk with another member when it stops. A start on
 * an equal disk can claim that record once, and then needs no status.
 * With STALLED_APPEND, a follower's term check and its append are separate steps, as in Ratis.
 *
 * A log is a decimal number whose digits are the terms of its entries: 113 is [1, 1, 3].
 */
#include "include/choice.pml"

#define MEMBER_COUNT 3
#define RESTARTED 0
#define NOBODY MEMBER_COUNT

#define LENGTH(log) ((log > 0) + (log > 9) + (log > 99))
#define LAST_TERM(log) (log % 10)
#define LAST_ENTRY(log) (LAST_TERM(log) * 10 + LENGTH(log)) /* Ordered by term, then by index. */
#define IS_PREFIX(prefix, log) \
  (prefix == 0 || prefix == log || prefix == log / 10 || prefix == log / 100)

/* An ELECTED member's deciding vote is in flight. */
mtype = { FOLLOWER, CANDIDATE, ELECTED, LEADER };

typedef Disk {
  byte term;
  byte voted_for = NOBODY;
  short entries
}

Disk disks[MEMBER_COUNT];
Disk old_disk; /* Empty until a copy is taken. */
mtype roles[MEMBER_COUNT] = FOLLOWER;
short matched_entries[MEMBER_COUNT]; /* A follower's success reply, in flight to this leader. */

/* The gate of the restarted member. */
byte restart_count;
byte awaited_members; /* Bit m is set until member m has reported its status. */
byte floor_term, floor_entry;

/* The stop record that another member holds. */
bool has_stop_record;
Disk stopped_disk;

/* An append that has passed the follower's term check. */
byte stalled_follower = NOBODY, stalled_leader, stalled_term;
short stalled_entries;

/* The checker's record. */
byte terms_with_leader;
short acknowledged_entries[TERM_COUNT + 1]; /* By the term of the acknowledging leader. */

byte member, peer, t; /* Arguments of the current step. */
short sent_entries;

#define IS_GATED(m) (m == RESTARTED && awaited_members != 0)
#define FLOOR_TERM(m) (m == RESTARTED -> floor_term : 0)
#define FLOOR_ENTRY(m) (m == RESTARTED -> floor_entry : 0)

/* The gate's tests of a vote request from `member` to `peer`, and of an append. */
#ifdef MUTANT_NO_VOTER_FLOOR_TERM
#define EXCEEDS_VOTER_TERM true
#else
#define EXCEEDS_VOTER_TERM (disks[member].term > FLOOR_TERM(peer))
#endif
#ifdef MUTANT_NO_CANDIDATE_FLOOR_TERM
#define EXCEEDS_OWN_TERM true
#else
#define EXCEEDS_OWN_TERM (disks[member].term > FLOOR_TERM(member))
#endif
#ifdef MUTANT_NO_VOTER_FLOOR_ENTRY
#define REACHES_VOTER_ENTRY true
#else
#define REACHES_VOTER_ENTRY (LAST_ENTRY(disks[member].entries) >= FLOOR_ENTRY(peer))
#endif
#ifdef MUTANT_NO_CANDIDATE_FLOOR_ENTRY
#define REACHES_OWN_ENTRY true
#else
#define REACHES_OWN_ENTRY (LAST_ENTRY(disks[member].entries) >= FLOOR_ENTRY(member))
#endif
#ifdef MUTANT_APPEND_BELOW_FLOOR_TERM
#define REACHES_FOLLOWER_TERM true
#else
#define REACHES_FOLLOWER_TERM (disks[member].term >= FLOOR_TERM(peer))
#endif

/* The conditions for leaving a stop record, and for claiming it. */
#ifdef MUTANT_STOP_BELOW_FLOOR
#define HAS_REACHED_FLOOR true
#else
#define HAS_REACHED_FLOOR \
  (disks[RESTARTED].term >= floor_term && LAST_ENTRY(disks[RESTARTED].entries) >= floor_entry)
#endif
#ifdef MUTANT_RESUME_ON_ANY_DISK
#define HAS_STOPPED_DISK true
#else
#define HAS_STOPPED_DISK \
  (disks[RESTARTED].term == stopped_disk.term && disks[RESTARTED].entries == stopped_disk.entries && \
   disks[RESTARTED].voted_for == stopped_disk.voted_for)
#endif

/* A log takes no entry of a later term while an append of an earlier one can still truncate it. */
#ifdef MUTANT_APPEND_OVERTAKES_STALLED
#define HAS_STALLED_APPEND(m) false
#else
#define HAS_STALLED_APPEND(m) (stalled_follower == m)
#endif

inline copy_disk(source, target) {
  target.term = source.term; target.voted_for = source.voted_for; target.entries = source.entries
}

inline step_down(m) {
  roles[m] = FOLLOWER; matched_entries[m] = 0
}

/* Makes `peer` see the term of `member`. */
inline observe_term() {
  if
  :: disks[member].term > disks[peer].term ->
     disks[peer].term = disks[member].term; disks[peer].voted_for = NOBODY; step_down(peer)
  :: else
  fi
}

inline request_vote() {
  observe_term();
  if
  :: disks[peer].term == disks[member].term &&
     (disks[peer].voted_for == NOBODY || disks[peer].voted_for == member) &&
     LAST_ENTRY(disks[member].entries) >= LAST_ENTRY(disks[peer].entries) ->
     disks[peer].voted_for = member; roles[member] = ELECTED
  :: else
  fi
}

inline become_leader() {
  assert(((terms_with_leader >> disks[member].term) & 1) == 0);
  terms_with_leader = terms_with_leader | (1 << disks[member].term);
  roles[member] = LEADER
}

/* Writes new_entries, truncating a conflicting suffix, and replies if the term has not moved. */
inline finish_append(follower, leader, leader_term, new_entries) {
  disks[follower].entries =
    (IS_PREFIX(new_entries, disks[follower].entries) -> disks[follower].entries : new_entries);
  if
  :: roles[leader] == LEADER && disks[leader].term == leader_term &&
#ifndef MUTANT_NO_TERM_RECHECK
     disks[follower].term == leader_term &&
#endif
     LAST_TERM(new_entries) == leader_term ->
     matched_entries[leader] = MAX(matched_entries[leader], new_entries)
  :: else
  fi
}

inline clear_stalled_append() {
  stalled_follower = NOBODY; stalled_leader = 0; stalled_term = 0; stalled_entries = 0
}

/* Sends any prefix of the log of `member` to `peer`, so a refill can stop halfway. */
inline send_append() {
  observe_term();
  step_down(peer);
  sent_entries = disks[member].entries;
  do
  :: sent_entries > 9 -> sent_entries = sent_entries / 10
  :: break
  od;
  if
  :: finish_append(peer, member, disks[member].term, sent_entries)
#ifdef STALLED_APPEND
  :: stalled_follower == NOBODY && sent_entries != 0 ->
     stalled_follower = peer; stalled_leader = member;
     stalled_term = disks[member].term; stalled_entries = sent_entries
#endif
  fi
}

inline drop_stop_record() {
  has_stop_record = false;
  stopped_disk.term = 0; stopped_disk.voted_for = NOBODY; stopped_disk.entries = 0
}

inline claim_stop_record() {
  awaited_members = 0;
  floor_term = disks[RESTARTED].term; floor_entry = LAST_ENTRY(disks[RESTARTED].entries);
#ifndef MUTANT_STOP_RECORD_IS_REUSED
  drop_stop_record()
#endif
}

inline restart_member() {
  restart_count++;
  step_down(RESTARTED);
#ifdef STOP_RECORD
  if
  :: !IS_GATED(RESTARTED) && HAS_REACHED_FLOOR ->
     has_stop_record = true; copy_disk(disks[RESTARTED], stopped_disk)
  :: true
  fi;
#endif
  if
  :: copy_disk(old_disk, disks[RESTARTED])
  :: true
  fi;
  if
  :: restart_count == RESTART_COUNT -> /* The copy has no further use. */
     old_disk.term = 0; old_disk.voted_for = NOBODY; old_disk.entries = 0
  :: else
  fi;
#ifdef STALLED_APPEND
  if
  :: stalled_follower == RESTARTED -> clear_stalled_append()
  :: else
  fi;
#endif
#ifndef MUTANT_NO_GATE
  awaited_members = (1 << 1) | (1 << 2);
#endif
  floor_term = 0; floor_entry = 0
}

inline receive_status() {
#ifndef MUTANT_START_KEEPS_STOP_RECORD
  drop_stop_record(); /* Both members have recorded this start before either reports its status. */
#endif
  floor_term = MAX(floor_term, disks[peer].term);
  sent_entries = disks[peer].entries;
#ifdef MUTANT_STATUS_OMITS_UNFLUSHED
  /* A leader replicates an entry before its own flush, and acknowledges it only after. */
  if
  :: roles[peer] == LEADER && LAST_TERM(sent_entries) == disks[peer].term &&
     sent_entries != acknowledged_entries[disks[peer].term] -> sent_entries = sent_entries / 10
  :: else
  fi;
#endif
  floor_entry = MAX(floor_entry, LAST_ENTRY(sent_entries));
#ifdef MUTANT_GATE_ASKS_ONE_MEMBER
  awaited_members = 0
#else
  awaited_members = awaited_members & ~(1 << peer)
#endif
}

/* One step of `member`, which can involve `peer`. */
inline advance_member() {
  choose_value(member, 0, MEMBER_COUNT - 1);
  if
  :: peer = (member + 1) % MEMBER_COUNT
  :: peer = (member + 2) % MEMBER_COUNT
  fi;
  if
  :: disks[member].term < TERM_COUNT ->
     step_down(member);
     disks[member].term++; disks[member].voted_for = member; roles[member] = CANDIDATE
  :: roles[member] == CANDIDATE && !IS_GATED(member) && !IS_GATED(peer) &&
     EXCEEDS_VOTER_TERM && EXCEEDS_OWN_TERM && REACHES_VOTER_ENTRY && REACHES_OWN_ENTRY &&
     !HAS_STALLED_APPEND(member) ->
     request_vote()
  :: roles[member] == ELECTED -> become_leader()
  :: roles[member] == LEADER && LENGTH(disks[member].entries) < MAX_LOG_LENGTH ->
     disks[member].entries = disks[member].entries * 10 + disks[member].term
  :: roles[member] == LEADER && disks[member].term >= disks[peer].term &&
     !IS_GATED(peer) && REACHES_FOLLOWER_TERM && !HAS_STALLED_APPEND(peer) ->
     send_append()
  :: matched_entries[member] != 0 ->
     t = disks[member].term;
     acknowledged_entries[t] = MAX(acknowledged_entries[t], matched_entries[member]);
     matched_entries[member] = 0
  :: observe_term()
  :: step_down(member)
#if RESTART_COUNT > 0
  :: member == RESTARTED && (awaited_members >> peer) & 1 -> receive_status()
#endif
#ifdef STOP_RECORD
  :: IS_GATED(member) && has_stop_record && HAS_STOPPED_DISK -> claim_stop_record()
#endif
  fi
}

inline check_leaders() {
  for (member : 0 .. MEMBER_COUNT - 1) {
    for (t : 1 .. disks[member].term) {
      assert(roles[member] != LEADER || IS_PREFIX(acknowledged_entries[t], disks[member].entries))
    }
  }
}

active proctype primary_group() {
  do
  :: atomic {
       if
       :: advance_member()
#ifdef STALLED_APPEND
       :: stalled_follower != NOBODY ->
          finish_append(stalled_follower, stalled_leader, stalled_term, stalled_entries);
          clear_stalled_append()
#endif
#if RESTART_COUNT > 0
       :: restart_count < RESTART_COUNT -> copy_disk(disks[RESTARTED], old_disk)
       :: restart_count < RESTART_COUNT -> restart_member()
#endif
       fi;
       d_step { check_leaders(); member = 0; peer = 0; t = 0; sent_entries = 0 }
     }
  od
}
