/*
 * History changes: a restore or a lossy promotion starts a history whose positions are reused.
 *
 * Properties:
 *  - A client never returns to an earlier history, nor reads from one earlier than that of its own
 *    acknowledged write.
 *  - A returned answer meets a floor of its own history.
 *  - A session fails once, explicitly, before it is used in another history.
 *  - A cache node extends an answer only with a stream of the answer's history.
 *
 * The checker numbers histories in order; the protocol compares them only for equality. Any
 * message of any history so far can arrive at any step. Only probes are linearizable.
 */
#include "include/choice.pml"

mtype = { UNUSED, SENT, ANSWERED };

typedef Probe {
  mtype state = UNUSED;
  bool follows_mismatch; /* Whether it was sent after the unresolved mismatch was seen. */
  byte history
}

Probe probes[PROBE_COUNT];
byte database_history = 1;

byte client_history = 1;
bool has_mismatch;
byte session_history = 1;
byte receipt_history; /* Of a commit that is not acknowledged yet; 0 if there is none. */

byte node_history = 1;

/* The checker's record of where each piece of state came from; 0 if there is no such state. */
byte sample_source, entry_source, session_source;
byte observed_history = 1;

byte i, message_history; /* Arguments of the current step. */

inline adopt_history(new_history) {
  assert(new_history > client_history);
  client_history = new_history;
#ifndef MUTANT_SAMPLES_SURVIVE_HISTORY
  sample_source = 0;
#endif
#ifndef MUTANT_MISMATCH_SURVIVES_ADOPTION
  has_mismatch = false;
  for (i : 0 .. PROBE_COUNT - 1) {
    probes[i].follows_mismatch = false
  }
#endif
}

inline receive_probe_reply() {
  message_history = probes[i].history;
  probes[i].state = UNUSED;
  probes[i].history = 0;
  if
  :: message_history == client_history ->
     sample_source = (sample_source == 0 -> message_history : sample_source)
#ifdef MUTANT_ADOPT_FROM_ANY_PROBE
  :: message_history != client_history -> adopt_history(message_history)
#else
  :: message_history != client_history && probes[i].follows_mismatch ->
     adopt_history(message_history)
#endif
  :: else -> has_mismatch = true
  fi
}

inline advance_probe() {
  choose_value(i, 0, PROBE_COUNT - 1);
  if
  :: probes[i].state == UNUSED -> probes[i].state = SENT; probes[i].follows_mismatch = has_mismatch
  :: probes[i].state == SENT -> probes[i].state = ANSWERED; probes[i].history = database_history
  :: probes[i].state == ANSWERED -> receive_probe_reply()
  :: probes[i].state = UNUSED; probes[i].history = 0 /* The probe is lost. */
  fi
}

/* Completes a call of the session with a result of result_history, or fails it explicitly. */
inline complete_call(result_history) {
  if
#ifndef MUTANT_SESSION_CONTINUES_SILENTLY
  :: session_history != client_history -> session_history = client_history; session_source = 0
#endif
  :: else ->
     assert(session_source == 0 || session_source == result_history);
     session_source = result_history;
     observed_history = MAX(observed_history, result_history)
  fi
}

inline check_answer() {
  choose_value(message_history, 1, database_history);
  if
#ifdef MUTANT_ANSWER_OF_OTHER_HISTORY
  :: sample_source != 0 ->
#else
  :: sample_source != 0 && message_history == client_history ->
#endif
     assert(message_history == sample_source);
     assert(message_history >= observed_history);
     complete_call(message_history)
  :: else -> has_mismatch = has_mismatch || message_history != client_history
  fi
}

inline receive_receipt() {
  if
  :: receipt_history == client_history -> complete_call(receipt_history); receipt_history = 0
  :: else ->
     has_mismatch = true; /* The acknowledgement waits for the adoption. */
#ifdef MUTANT_ACKNOWLEDGE_BEFORE_ADOPTION
     observed_history = MAX(observed_history, receipt_history);
#endif
  fi
}

/* A node that adopts an outdated history is useless but safe, so it can adopt any. */
inline change_node_history() {
  choose_value(node_history, 1, database_history);
#ifndef MUTANT_ENTRIES_SURVIVE_HISTORY
  entry_source = 0
#endif
}

inline store_fill() {
  choose_value(message_history, 1, database_history);
#ifdef MUTANT_FILL_OF_OTHER_HISTORY
  entry_source = message_history
#else
  entry_source = (message_history == node_history -> message_history : entry_source)
#endif
}

active proctype cluster() {
  do
  :: atomic {
       if
       :: database_history < HISTORY_COUNT -> database_history++
       :: advance_probe()
       :: sample_source = 0 /* The samples expire. */
       :: check_answer()
       :: receipt_history = database_history /* A commit; an earlier one has timed out. */
       :: receipt_history != 0 -> receive_receipt()
       :: change_node_history()
       :: store_fill()
       fi;
       assert(entry_source == 0 || entry_source == node_history);
       i = 0;
       message_history = 0
     }
  od
}
