/*
 * The shortcuts by which a PostgreSQL origin avoids comparing a table's fingerprint: digests, skipped rounds,
 * and rounds that follow only harmless commits. A snapshot is the set of transactions that have ended.
 *
 * Properties: a read is served only if a batch has each visible migration. A batch has each migration of its
 * snapshot. A probe's batch has each write and migration that preceded the probe.
 *
 * Transactions end in any order, between any two statements of a round. A migration changes values without an
 * outbox row, and a grant rewrites the same catalog row and changes none. A commit can run a trigger that
 * migrates. After VACUUM FULL, the digest's ctid denotes another row, which keeps the xmin that it had.
 */

mtype = { SQL_WRITE, PLANNED_COMMIT, TRIGGER_COMMIT, MIGRATION, GRANT, VACUUM_FULL };

#define BIT(id) (1 << (id))
#define CONTAINS(set, subset) (((set) & (subset)) == (subset))

/* Sets of transaction ids. The facts are the migrations, since none can be undone. */
byte ended, writes, facts, harmless_ids;
byte row_xmin, catalog_file;
bool is_digest_row_moved;

/* What rounds store. The checker's logged_writes have a position. */
byte fingerprint, digest_xmin, digest_file, head_snapshot, logged_writes;
bool has_digest;

#define NO_STATE 255
byte idle_state = NO_STATE;

#ifdef MUTANT_DIGEST_WITHOUT_FILE
#define HAS_SAME_FILE true
#else
#define HAS_SAME_FILE (digest_file == catalog_file)
#endif
#define HAS_CURRENT_DIGEST (has_digest && HAS_SAME_FILE && (is_digest_row_moved || digest_xmin == row_xmin))
#define IS_TRACKED (HAS_CURRENT_DIGEST || fingerprint == facts)

#ifdef MUTANT_OPEN_TRANSACTION_IGNORED
/* Only the ids above those that had ended are compared. */
#define IS_NEW(id) (BIT(id) > head_snapshot)
#define LATER_IDS (ended & ((IS_NEW(0) -> 1 : 0) | (IS_NEW(1) -> 2 : 0) | (IS_NEW(2) -> 4 : 0) | (IS_NEW(3) -> 8 : 0)))
#else
#define LATER_IDS (ended & ~head_snapshot)
#endif

inline end_transaction(id, kind) {
  ended = ended | BIT(id);
  writes = writes | (kind == SQL_WRITE || kind == PLANNED_COMMIT || kind == TRIGGER_COMMIT -> BIT(id) : 0);
  facts = facts | (kind == MIGRATION || kind == TRIGGER_COMMIT -> BIT(id) : 0);
  row_xmin = (kind == MIGRATION || kind == TRIGGER_COMMIT || kind == GRANT -> id + 1 : row_xmin);
  catalog_file = catalog_file + (kind == VACUUM_FULL);
  is_digest_row_moved = is_digest_row_moved || (kind == VACUUM_FULL && has_digest && digest_xmin == row_xmin);
#ifdef MUTANT_TRIGGER_COMMIT_IS_HARMLESS
  harmless_ids = harmless_ids | (kind == PLANNED_COMMIT || kind == TRIGGER_COMMIT -> BIT(id) : 0)
#else
  harmless_ids = harmless_ids | (kind == PLANNED_COMMIT -> BIT(id) : 0)
#endif
}

active [TRANSACTION_COUNT] proctype run_transaction() {
  if
  :: d_step { end_transaction(_pid, SQL_WRITE) }
  :: d_step { end_transaction(_pid, PLANNED_COMMIT) }
  :: d_step { end_transaction(_pid, TRIGGER_COMMIT) }
  :: d_step { end_transaction(_pid, MIGRATION) }
  :: d_step { end_transaction(_pid, GRANT) }
  :: d_step { end_transaction(_pid, VACUUM_FULL) }
  fi
}

inline store_digest() {
#ifdef MUTANT_DIGEST_AFTER_COMPARISON
  has_digest = true;
#else
  has_digest = fingerprint == facts;
#endif
  digest_xmin = (has_digest -> row_xmin : 0);
  digest_file = (has_digest -> catalog_file : 0);
  is_digest_row_moved = false
}

/* Other sessions see what a round stores only after its commit, so reads are checked between rounds. */
active proctype run_rounds() {
  byte probed_ids, earlier_state, snapshot;
  bool is_probe, has_prefix;
end:
  do
  :: atomic { IS_TRACKED -> assert(fingerprint == facts) }
  :: atomic { idle_state == ended -> assert(logged_writes == writes && fingerprint == facts) }
  :: atomic {
       if
       :: is_probe = true; probed_ids = ended
       :: skip
       fi;
       earlier_state = ended
     }
     if
     :: atomic { !is_probe && CONTAINS(harmless_ids, LATER_IDS) -> snapshot = ended }
     :: do
#ifndef MUTANT_SNAPSHOT_AFTER_CHECK
        :: snapshot = ended;
#else
        ::
#endif
           if
           :: atomic { !IS_TRACKED -> fingerprint = facts; has_digest = false; has_prefix = true }
           :: IS_TRACKED -> break
           fi
        od;
#ifdef MUTANT_SNAPSHOT_AFTER_CHECK
        snapshot = ended;
#endif
        atomic { if :: !HAS_CURRENT_DIGEST -> store_digest() :: else fi }
     fi;
     atomic {
#ifdef MUTANT_IDLE_STATE_AFTER_ROUND
       earlier_state = ended;
#endif
       if
       :: has_prefix || !CONTAINS(logged_writes, writes & snapshot) ->
          logged_writes = writes & snapshot;
          head_snapshot = snapshot;
          idle_state = NO_STATE
       :: else -> idle_state = (is_probe -> earlier_state : NO_STATE)
       fi;
       assert(CONTAINS(logged_writes, writes & probed_ids) && CONTAINS(fingerprint, facts & (head_snapshot | probed_ids)));
       probed_ids = 0;
       earlier_state = 0;
       snapshot = 0;
       is_probe = false;
       has_prefix = false
     }
  od
}
