/*
 * The second hop: one node forwards the reads of two clients, for two keys, to one target.
 *
 * Property: the hit that ends a client's call is for that call's key, and reflects every write at
 * or before its validThrough. The client's own rule then compares its floor and history.
 *
 * A hit does not name its key. Once a request is sent, a reply to it can arrive at any step and any
 * number of times, but only on its own connection. A restart closes the process's connections and
 * starts its call ids again.
 */
#include "include/database.pml"

#define NO_READ 0

typedef Read {
  bit client, key;
  byte call_id;
  byte forwarded_id; /* 0 unless the forwarder's current process has sent it. */
  bool is_orphaned   /* Its client has restarted. */
}

Read reads[READ_COUNT + 1];
byte read_count;
byte last_call_ids[2];

byte last_forwarded_id;
byte pending_reads[READ_COUNT + 1]; /* By forwarded id. */

byte sent, pending, i; /* The arguments of the current step. */

inline start_read() {
  read_count++;
  choose_value(i, 0, 1);
  reads[read_count].key = i;
  choose_value(i, 0, 1);
  reads[read_count].client = i;
  last_call_ids[i]++;
  reads[read_count].call_id = last_call_ids[i]
}

inline forward_read() {
#if defined(MUTANT_CLIENT_CALL_ID_FORWARDED)
  i = reads[sent].call_id;
#elif defined(MUTANT_FORWARDED_ID_REUSED)
  i = 1;
  do
  :: pending_reads[i] != NO_READ -> i++
  :: else -> break
  od;
#else
  last_forwarded_id++;
  i = last_forwarded_id;
#endif
  reads[sent].forwarded_id = i;
  pending_reads[i] = sent
}

#ifdef MUTANT_REPLY_ROUTED_BY_CLIENT_ID
#define REACHES_CLIENT (pending != NO_READ)
#else
#define REACHES_CLIENT (pending != NO_READ && !reads[pending].is_orphaned)
#endif

inline return_hit() {
  choose_answer();
#ifdef MUTANT_FORWARDER_EXTENDS_HIT
  choose_value(valid_through, valid_through, LAST_POSITION); /* Its own appliedPosition. */
#endif
  pending = pending_reads[reads[sent].forwarded_id];
  pending_reads[reads[sent].forwarded_id] = NO_READ;
  for (i : 1 .. read_count) {
    if
    :: REACHES_CLIENT && !reads[i].is_orphaned &&
       reads[i].client == reads[pending].client && reads[i].call_id == reads[pending].call_id ->
       assert(reads[i].key == reads[sent].key);
       assert(REFLECTS_WRITES_THROUGH(version, valid_through))
    :: else
    fi
  }
}

inline restart_client() {
  last_call_ids[reads[sent].client] = 0;
  for (i : 1 .. read_count) {
    reads[i].is_orphaned = reads[i].is_orphaned || reads[i].client == reads[sent].client
  }
}

inline restart_forwarder() {
  last_forwarded_id = 0;
  for (i : 1 .. READ_COUNT) {
    reads[i].forwarded_id = 0;
    pending_reads[i] = NO_READ
  }
}

active proctype cluster() {
  atomic { choose_history(); start_read(); i = 0 }
  do
  :: atomic {
       choose_value(sent, 1, read_count);
       if
       :: read_count < READ_COUNT -> start_read()
       :: reads[sent].forwarded_id == 0 -> forward_read()
       :: reads[sent].forwarded_id != 0 -> return_hit()
       :: pending_reads[reads[sent].forwarded_id] = NO_READ /* A miss or a timeout. */
       :: restart_client()
       :: restart_forwarder()
       fi;
       sent = 0; pending = 0; i = 0;
       clear_arguments()
     }
  od
}
