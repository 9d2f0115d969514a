/*
 * The comparison of data directories before a member of the primary group starts (P1).
 *
 * primary_group.pml assumes that the three logs belong to one run of Raft. This model checks that
 * assumption. The current life of the cluster begins with three empty directories, or three copies
 * of a backup. Member 0 can later start on its directory from the earlier life, in which any member
 * may have restarted after the backup, or on a copy from the current life.
 *
 * Properties, once the current life has committed an entry: a directory with an abandoned entry
 * is never admitted, and neither intact member discards its data.
 *
 * Each start of a member has an id of its own, which is one bit. START_COUNT bounds the starts of
 * member 0, and PEER_START_COUNT those of each other member.
 */
#include "include/choice.pml"

#define MEMBER_COUNT 3
#define REPLACED 0
#define BACKUP_ID 1
#define ABANDONED_ID 2
#define FIRST_CURRENT_ID 4

mtype = { COMPARING, ADMITTED, OPEN };

typedef Disk {
  byte own_ids;
  byte latest_ids[MEMBER_COUNT];
  bool is_abandoned /* It has an entry that the restore dropped. */
}

Disk disks[MEMBER_COUNT], old_disk;
mtype phases[MEMBER_COUNT] = COMPARING;
byte start_counts[MEMBER_COUNT];
byte exchanged_peers[MEMBER_COUNT]; /* Bit p: member p and this one have recorded each other. */
bool has_committed;

byte member, peer, third; /* Arguments of the current step. */

#define IS_OUTDATED(m, witness) ((disks[witness].latest_ids[m] & ~disks[m].own_ids) != 0)
#define IS_OLDER(m, p) (IS_OUTDATED(m, p) && !IS_OUTDATED(p, m))
#define DIVERGE(m, p) (IS_OUTDATED(m, p) && IS_OUTDATED(p, m))
#define CAN_START(m) (start_counts[m] < (m == REPLACED -> START_COUNT : PEER_START_COUNT))
#define IS_CURRENT (!IS_OUTDATED(member, peer) && !IS_OUTDATED(member, third))

#ifdef MUTANT_NO_START_COMPARISON
#undef IS_OUTDATED
#define IS_OUTDATED(m, witness) false
#endif

#ifdef MUTANT_ONE_WITNESS_REPLACES
#define MUST_REPLACE (!IS_CURRENT)
#else
#define MUST_REPLACE \
  (!DIVERGE(peer, third) && (IS_OLDER(member, peer) || IS_OLDER(member, third) || \
                             (IS_OUTDATED(member, peer) && IS_OUTDATED(member, third))))
#endif

inline copy_disk(source, target) {
  target.own_ids = source.own_ids; target.is_abandoned = source.is_abandoned;
  target.latest_ids[0] = source.latest_ids[0];
  target.latest_ids[1] = source.latest_ids[1];
  target.latest_ids[2] = source.latest_ids[2]
}

inline clear_disk(disk) {
  disk.own_ids = 0; disk.is_abandoned = false;
  disk.latest_ids[0] = 0; disk.latest_ids[1] = 0; disk.latest_ids[2] = 0
}

inline restart_member(m) {
  phases[m] = COMPARING; exchanged_peers[m] = 0
}

inline admit_directory() {
  disks[member].latest_ids[member] = FIRST_CURRENT_ID << start_counts[member];
#ifdef MUTANT_START_ID_IS_COUNTER
  disks[member].latest_ids[member] = disks[member].own_ids + 1;
#endif
  disks[member].own_ids = disks[member].own_ids | disks[member].latest_ids[member] |
    disks[peer].latest_ids[member] | disks[third].latest_ids[member];
  start_counts[member]++;
  phases[member] = ADMITTED
}

/* The reply can be lost. */
inline exchange_starts() {
#ifndef MUTANT_CALLEE_RECORDS_NO_START
  disks[peer].latest_ids[member] = disks[member].latest_ids[member];
#endif
  if
  :: exchanged_peers[member] = exchanged_peers[member] | (1 << peer);
#ifndef MUTANT_CALLER_RECORDS_NO_START
     disks[member].latest_ids[peer] = disks[peer].latest_ids[peer];
#endif
#ifdef MUTANT_EXCHANGE_WITH_ONE_MEMBER
     phases[member] = OPEN
#else
     phases[member] = ((exchanged_peers[member] >> third) & 1 -> OPEN : ADMITTED)
#endif
  :: true
  fi
}

inline advance_member() {
  choose_value(member, 0, MEMBER_COUNT - 1);
  if
  :: peer = (member + 1) % MEMBER_COUNT
  :: peer = (member + 2) % MEMBER_COUNT
  fi;
  third = MEMBER_COUNT - member - peer;
  if
  :: phases[member] == COMPARING && (IS_CURRENT || (MUST_REPLACE && disks[member].own_ids == 0)) &&
     CAN_START(member) ->
     admit_directory()
  :: phases[member] == COMPARING && MUST_REPLACE ->
     assert(member == REPLACED || !has_committed);
     clear_disk(disks[member])
  :: phases[member] == ADMITTED && phases[peer] != COMPARING &&
     !IS_OUTDATED(member, peer) && !IS_OUTDATED(peer, member) ->
     exchange_starts()
  :: phases[member] == OPEN && phases[peer] == OPEN -> has_committed = true
  :: CAN_START(member) -> restart_member(member)
  :: true
  fi
}

inline begin_current_life() {
  if
  :: for (member : 0 .. MEMBER_COUNT - 1) {
       disks[member].own_ids = BACKUP_ID;
       for (peer : 0 .. MEMBER_COUNT - 1) { disks[member].latest_ids[peer] = BACKUP_ID }
     }
  :: true
  fi;
  copy_disk(disks[REPLACED], old_disk);
  for (member : 0 .. MEMBER_COUNT - 1) {
    if
    :: old_disk.latest_ids[member] = ABANDONED_ID
    :: old_disk.latest_ids[member] != 0
    fi
  }
  old_disk.own_ids = old_disk.own_ids | old_disk.latest_ids[REPLACED];
  old_disk.is_abandoned = true
}

active proctype primary_group() {
  atomic { begin_current_life() }
  do
  :: atomic {
       if
       :: has_committed && CAN_START(REPLACED) ->
          copy_disk(old_disk, disks[REPLACED]); restart_member(REPLACED)
       :: advance_member()
       :: old_disk.is_abandoned -> copy_disk(disks[REPLACED], old_disk)
       fi;
       assert(phases[REPLACED] == COMPARING || !disks[REPLACED].is_abandoned);
       member = 0; peer = 0; third = 0
     }
  od
}
