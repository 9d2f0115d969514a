/*
 * Which promoted PostgreSQL servers accept writes, through a series of failovers and failbacks.
 *
 * Properties: only the server that was confirmed last answers a probe, and a server that its origin
 * confirms has every acknowledged commit.
 *
 * Any standby can be promoted at any time, also an excluded one and a copy that no origin
 * knows. Each server decides from its own copy of the data. A check of the candidates is one step
 * here; promotion.pml searches its interleavings. The deployment rewinds a server only from the
 * newest primary. Before an excluded standby is promoted, the exclusion reaches it, or else another
 * server or an origin that its own origin can query. That origin can restart.
 *
 * An operator who confirms a server first stops the old primary. That leads to the initial state.
 */
#include "include/choice.pml"

#define UNLISTED LISTED_COUNT

mtype = { STANDBY, PRIMARY, CANDIDATE, ENDING, EXCLUDED };

typedef Server {
  mtype role = STANDBY;
  bool lacks_mark; /* Its primary has marked an exclusion as ending since it last received WAL. */
  /* The other fields are replicated. */
  byte timeline, primary_id;
  bool has_commit, has_declaration;
  mtype states[LISTED_COUNT] = CANDIDATE
}

Server servers[LISTED_COUNT];

/* The copy of the operator's exclusion that the confirming origin can obtain. */
byte snapshot_id = UNLISTED, snapshot_timeline;

/* The checker's record. */
byte newest_id, newest_timeline;
bool is_acknowledged, has_declared_exclusion;

/* The arguments and results of the current step. */
byte i, j, k;
bool is_verified;

#define SERVER servers[i]
#define IS_STANDBY (servers[k].role == STANDBY && servers[k].timeline <= SERVER.timeline && servers[k].primary_id != k)
#define IS_FOLLOWING (IS_STANDBY && servers[k].timeline == SERVER.timeline)
#define HAS_UNREPLICATED_EXCLUSION (snapshot_id == i && \
  (snapshot_timeline > SERVER.timeline || (snapshot_timeline == SERVER.timeline && !SERVER.has_declaration)))

inline verify_candidates(condition) {
  is_verified = true;
  for (k : 0 .. LISTED_COUNT - 1) {
    is_verified = is_verified && (k == i || SERVER.states[k] == EXCLUDED || condition)
  }
}

/* Server j receives the WAL of server i. */
inline replicate_data() {
  servers[j].role = STANDBY;
  servers[j].lacks_mark = false;
  servers[j].timeline = SERVER.timeline;
  servers[j].primary_id = i;
  servers[j].has_commit = SERVER.has_commit;
  servers[j].has_declaration = SERVER.has_declaration;
  for (k : 0 .. LISTED_COUNT - 1) {
    servers[j].states[k] = SERVER.states[k]
  }
}

inline start_history() {
  for (k : 0 .. LISTED_COUNT - 1) {
    SERVER.states[k] = (k == i -> CANDIDATE : (k == SERVER.primary_id -> EXCLUDED : SERVER.states[k]))
  }
  SERVER.role = PRIMARY;
  newest_timeline++;
  SERVER.timeline = newest_timeline;
  SERVER.primary_id = i;
  newest_id = i
}

inline confirm_by_origin() {
  if
#ifdef MUTANT_FORMER_PRIMARY_UNCHECKED
  :: SERVER.primary_id == i -> is_verified = true
#else
  :: SERVER.primary_id == i -> verify_candidates(IS_STANDBY)
#endif
#ifdef MUTANT_EXCLUDED_SERVER_CONFIRMED
  :: else -> is_verified = true
#else
  :: else -> is_verified = SERVER.states[i] == CANDIDATE
#endif
  fi;
  is_verified = is_verified && !HAS_UNREPLICATED_EXCLUSION;
  if
  :: is_verified -> assert(SERVER.has_commit || !is_acknowledged); start_history()
  :: else
  fi
}

inline answer_probe() {
  verify_candidates(IS_STANDBY);
  assert(!is_verified || i == newest_id)
}

inline run_commit() {
  SERVER.has_commit = true;
#ifdef MUTANT_FLUSH_NOT_AWAITED
  verify_candidates(IS_STANDBY);
#else
  verify_candidates((IS_FOLLOWING && servers[k].has_commit));
#endif
  is_acknowledged = is_acknowledged || is_verified
}

inline declare_exclusion() {
  SERVER.has_declaration = true;
  SERVER.states[j] = EXCLUDED;
  snapshot_id = j;
  snapshot_timeline = SERVER.timeline
}

inline mark_exclusion() {
  SERVER.states[j] = ENDING;
  for (k : 0 .. LISTED_COUNT - 1) {
    servers[k].lacks_mark = servers[k].lacks_mark || IS_FOLLOWING
  }
}

inline delete_exclusion() {
#ifdef MUTANT_EXCLUSION_ENDS_IN_ONE_STEP
  is_verified = true;
#else
  verify_candidates((IS_FOLLOWING && !servers[k].lacks_mark));
#endif
  SERVER.states[j] = (is_verified -> CANDIDATE : ENDING)
}

active proctype deployment() {
  servers[0].role = PRIMARY;
  do
  :: atomic {
       choose_value(i, 0, LISTED_COUNT - 1);
       choose_value(j, 0, LISTED_COUNT - 1);
       if
#ifdef MUTANT_RESTART_FORGETS_EXCLUSION
       :: snapshot_id = UNLISTED
#endif
#ifdef MUTANT_UNSEEN_COPY_ACCEPTS_WRITES
       :: newest_id = UNLISTED
#endif
       :: SERVER.role == PRIMARY -> SERVER.role = STANDBY /* It restarts in recovery. */
       :: SERVER.role == STANDBY && newest_timeline < PROMOTION_COUNT -> confirm_by_origin()
       :: SERVER.role == PRIMARY && j != i &&
          (i == newest_id || (servers[j].role == STANDBY && servers[j].timeline == SERVER.timeline)) ->
          replicate_data()
       :: SERVER.role == PRIMARY && j != i ->
          if
          :: answer_probe()
          :: run_commit()
          :: SERVER.states[j] == CANDIDATE && i == newest_id && !has_declared_exclusion ->
             has_declared_exclusion = true; declare_exclusion()
          :: SERVER.states[j] == EXCLUDED -> mark_exclusion()
          :: SERVER.states[j] == ENDING -> delete_exclusion()
          fi
       :: else
       fi;
       i = 0; j = 0; k = 0; is_verified = false
     }
  od
}
