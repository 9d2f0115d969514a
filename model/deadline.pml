/*
 * Probes, the staleness floor and the hard deadline (P2 and P5).
 *
 * Property: a returned answer misses no write that was committed more than STALENESS_BOUND ticks
 * ago. With maxStaleness = 0, it misses no write that was committed before the call.
 *
 * Every position writes the key, and sources offer the oldest answer that passes the check. The
 * state holds saturating ages instead of times, so runs of any duration are covered.
 */
#include "include/choice.pml"

#define MAX_RETURN_STALL 1 /* The margin for a stall after the last check and for clock drift. */
#define MAX_SAMPLE_AGE (STALENESS_BOUND - MAX_RETURN_STALL)

mtype = { UNUSED, SENT, QUEUED, BATCHED, ANSWERED, SAMPLE, SUSPENDS, STEPS };

typedef Probe {
  mtype state = UNUSED;
  byte position;
  byte monotonic_age, wall_age; /* Elapsed since sentAt on each of the client's clocks. */
  bool follows_call             /* Whether it was sent after the strict read began. */
}

Probe probes[PROBE_COUNT];
mtype clock_fault; /* The assumption: at least one of the two clocks keeps running. */

byte head_position;
byte write_age[LAST_POSITION + 2]; /* Real ticks since each position was committed. */

mtype upstream_state = UNUSED; /* The relay's own probe, which a batch of requests shares. */
byte upstream_position;

bool is_returning; /* A read has passed its last check. */
byte returned_through, stall_ticks;

bool has_strict_read; /* A read with maxStaleness = 0 is in progress. */
byte head_at_call;

byte i; /* Index of a probe or position within one step. */

#if defined(MUTANT_NO_DEADLINE)
#define SAMPLE_AGE(index) 0
#elif defined(MUTANT_MONOTONIC_CLOCK_ONLY)
#define SAMPLE_AGE(index) probes[index].monotonic_age
#elif defined(MUTANT_WALL_CLOCK_ONLY)
#define SAMPLE_AGE(index) probes[index].wall_age
#else
#define SAMPLE_AGE(index) MAX(probes[index].monotonic_age, probes[index].wall_age)
#endif

inline advance_time(monotonic_ticks, wall_ticks) {
  for (i : 1 .. head_position) {
    write_age[i] = MIN(write_age[i] + 1, STALENESS_BOUND + 1)
  }
  for (i : 0 .. PROBE_COUNT - 1) {
    if
    :: probes[i].state != UNUSED ->
       probes[i].monotonic_age = MIN(probes[i].monotonic_age + monotonic_ticks, MAX_SAMPLE_AGE + 1);
       probes[i].wall_age = MAX(0, MIN(probes[i].wall_age + wall_ticks, MAX_SAMPLE_AGE + 1))
    :: else
    fi
  }
  stall_ticks = stall_ticks + is_returning
}

inline advance_probe() {
  choose_value(i, 0, PROBE_COUNT - 1);
  if
  :: probes[i].state == UNUSED -> probes[i].state = SENT; probes[i].follows_call = has_strict_read
#ifdef MUTANT_JOIN_PROBE_IN_FLIGHT
  :: probes[i].state == SENT -> probes[i].state = (upstream_state == UNUSED -> QUEUED : BATCHED)
#else
  :: probes[i].state == SENT -> probes[i].state = QUEUED
#endif
  :: probes[i].state == ANSWERED ->
#ifdef MUTANT_PROBE_TIMED_FROM_REPLY
     probes[i].monotonic_age = 0; probes[i].wall_age = 0;
#endif
     probes[i].state = SAMPLE
  :: true -> /* The probe is lost, or its sample is discarded. */
     probes[i].state = UNUSED; probes[i].position = 0; probes[i].follows_call = false;
     probes[i].monotonic_age = 0; probes[i].wall_age = 0
  fi
}

inline move_probes(old_state, new_state) {
  for (i : 0 .. PROBE_COUNT - 1) {
    if
    :: probes[i].state == old_state ->
       probes[i].state = new_state; probes[i].position = upstream_position
    :: else
    fi
  }
}

inline advance_relay() {
  if
  :: upstream_state == UNUSED -> move_probes(QUEUED, BATCHED); upstream_state = SENT
  :: upstream_state == SENT ->
#ifdef MUTANT_DEPOSED_PRIMARY_ANSWERS
     choose_value(upstream_position, 0, head_position);
#else
     upstream_position = head_position;
#endif
     upstream_state = ANSWERED
  :: upstream_state == ANSWERED ->
     move_probes(BATCHED, ANSWERED); upstream_state = UNUSED; upstream_position = 0
  fi
}

/* The floor is the smallest usable position, so an answer passes if it meets any usable sample. */
inline check_answer() {
  choose_value(i, 0, PROBE_COUNT - 1);
  if
  :: probes[i].state == SAMPLE && SAMPLE_AGE(i) <= MAX_SAMPLE_AGE ->
     is_returning = true; returned_through = probes[i].position
  :: else
  fi
}

inline return_answer() {
  assert(write_age[returned_through + 1] <= STALENESS_BOUND);
  is_returning = false; returned_through = 0; stall_ticks = 0
}

inline finish_strict_read() {
  for (i : 0 .. PROBE_COUNT - 1) {
#ifdef MUTANT_STRICT_READ_SHARES_PROBE
    probes[i].follows_call = SAMPLE_AGE(i) == 0;
#endif
    assert(!(probes[i].state == SAMPLE && probes[i].follows_call) ||
           probes[i].position >= head_at_call);
    probes[i].follows_call = false
  }
  has_strict_read = false; head_at_call = 0
}

active proctype cluster() {
  if
  :: clock_fault = SUSPENDS
  :: clock_fault = STEPS
  fi;
  do
  :: atomic {
       if
       :: stall_ticks < MAX_RETURN_STALL ->
          if
          :: advance_time(1, 1)
          :: clock_fault == SUSPENDS -> advance_time(0, 1)
          :: clock_fault == STEPS -> advance_time(1, (-1))
          :: clock_fault == STEPS -> advance_time(1, 2)
          fi
       :: head_position < LAST_POSITION -> head_position++
       :: advance_probe()
       :: advance_relay()
       :: !is_returning && !has_strict_read -> check_answer()
       :: is_returning -> return_answer()
       :: !is_returning && !has_strict_read -> has_strict_read = true; head_at_call = head_position
       :: has_strict_read -> finish_strict_read()
       fi;
       i = 0
     }
  od
}
