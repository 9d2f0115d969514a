/*
 * The rule for two restarted members. One member, the survivor, keeps running. The other two
 * restart at any moment, each time with any prefix of its log.
 *
 * Property: the survivor continues the history only if its log has every committed entry.
 *
 * A log is its length: an election truncates the other logs to the winner's. The search ends where
 * a new history starts. Another member that continues the history is the survivor of a symmetric run.
 */
#include "include/choice.pml"

#define SURVIVOR 2
#define NO_LEADER 3
#define UNKNOWN_BOUND 255
#define THIRD (1 - id)

mtype = { STARTING, EXCHANGED, OPEN };

mtype phase[3] = OPEN;
byte length[3], gate_floor[3];
byte leader, commit_index, applied_index, restart_count;

/* The survivor's PeerRestartTracker. */
bool has_restarted[2];
byte bound[2];

#ifdef MUTANT_OLD_ENTRY_CLEARS_RESTART
#define RESTART_BOUND applied_index
#else
#define RESTART_BOUND MAX(length[SURVIVOR], length[THIRD])
#endif

#define RESTART_COUNTS(peer) (has_restarted[peer] && applied_index <= bound[peer])
#ifdef MUTANT_RESTARTS_KEEP_HISTORY
#define MAY_HAVE_LOST_WRITES false
#else
#define MAY_HAVE_LOST_WRITES (RESTART_COUNTS(0) && RESTART_COUNTS(1))
#endif

#ifdef MUTANT_GATE_PRECEDES_PEER_EXCHANGE
#define HAS_THIRD_EXCHANGED true
#else
#define HAS_THIRD_EXCHANGED (phase[THIRD] != STARTING)
#endif

#define GRANTS_VOTE(voter) \
  (phase[voter] == OPEN && length[id] >= MAX(length[voter], gate_floor[voter]))
#define FOLLOWS (leader != NO_LEADER && leader != id && phase[id] == OPEN)

inline become_leader() {
  leader = id;
  length[(id + 1) % 3] = MIN(length[(id + 1) % 3], length[id]);
  length[(id + 2) % 3] = MIN(length[(id + 2) % 3], length[id])
}

active [3] proctype member() {
  byte id = _pid;
  bool has_status;
end:
  do
  :: atomic { leader == id && length[id] < MAX_LOG_LENGTH -> length[id]++ }
  :: atomic { FOLLOWS && length[id] < length[leader] -> length[id]++ }
  :: atomic { FOLLOWS && commit_index < length[id] -> commit_index++ }
  :: atomic { id == SURVIVOR && applied_index < MIN(length[id], commit_index) -> applied_index++ }
  :: atomic {
       leader != id && GRANTS_VOTE(id) && (GRANTS_VOTE((id + 1) % 3) || GRANTS_VOTE((id + 2) % 3)) ->
       if
       :: id == SURVIVOR && !MAY_HAVE_LOST_WRITES ->
          assert(length[id] >= commit_index);
          become_leader()
       :: id != SURVIVOR && length[id] >= commit_index -> become_leader()
       :: else
       fi
     }
  :: atomic {
       id != SURVIVOR && restart_count < RESTART_COUNT ->
       restart_count++;
       phase[id] = STARTING;
       has_status = false;
       leader = (leader == id -> NO_LEADER : leader);
       do
       :: length[id] > 0 -> length[id]--
       :: break
       od
     }
  :: atomic {
       phase[id] == STARTING ->
       phase[id] = EXCHANGED;
       has_restarted[id] = true;
       bound[id] = UNKNOWN_BOUND
     }
  :: atomic { id != SURVIVOR && bound[id] == UNKNOWN_BOUND -> bound[id] = RESTART_BOUND }
  :: atomic {
       phase[id] == EXCHANGED && !has_status && HAS_THIRD_EXCHANGED ->
       has_status = true;
       gate_floor[id] = MAX(length[SURVIVOR], length[THIRD])
     }
  :: atomic { phase[id] == EXCHANGED && has_status -> phase[id] = OPEN }
  od
}
