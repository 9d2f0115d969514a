/*
 * Attributes the WAL senders of one PostgreSQL server to the listed standbys.
 *
 * Property: no sender of an unlisted standby is attributed. While synchronous_standby_names is
 * empty, commits are acknowledged only if every sender of the last scan is attributed.
 *
 * Either end of a connection can end first. A listed standby can stream from an unlisted one, whose
 * send times are arbitrary. It can be silent, and each poll can be delayed. The server's clock is
 * the number of scans so far.
 */
#include "include/choice.pml"

#define BIT(index) (1 << (index))
#define NO_MESSAGE 255

typedef Connection {
  bool is_opened, is_listed, is_direct, has_receiver;
  byte send_time = NO_MESSAGE;  /* Of the last message that the receiver has. */
  byte first_seen = NO_MESSAGE; /* The send times that the origin's polls have shown. */
  byte last_seen
}

Connection connections[CONNECTION_COUNT];
byte senders; /* One bit for each connection, as in the sets below. */

/* The origin. */
byte scans[SCAN_COUNT];
byte scan_count;
byte attributed_senders, attributed_receivers;

byte index, scan, receivers, sender_count, receiver_count; /* Zero between steps. */

#define LINK connections[index]

#if defined(MUTANT_SILENT_STANDBY_COUNTED)
#define SPANS_SCAN (LINK.first_seen <= scan)
#elif defined(MUTANT_LATER_RECEIVER_COUNTED)
#define SPANS_SCAN (LINK.first_seen != NO_MESSAGE && LINK.last_seen > scan)
#else
#define SPANS_SCAN (LINK.first_seen <= scan && LINK.last_seen > scan)
#endif

#ifdef MUTANT_CASCADED_STANDBY_COUNTED
#define NAMES_SERVER true
#else
#define NAMES_SERVER LINK.is_direct
#endif

inline open_connection() {
  LINK.is_opened = true;
  LINK.has_receiver = true;
  if
  :: LINK.is_direct = true; senders = senders | BIT(index)
  :: LINK.is_direct = true; senders = senders | BIT(index); LINK.is_listed = true
  :: LINK.is_listed = true
  fi
}

inline attribute_senders() {
  choose_value(scan, 0, scan_count - 1);
  for (index : 0 .. CONNECTION_COUNT - 1) {
    sender_count = sender_count + ((scans[scan] & ~attributed_senders & BIT(index)) != 0);
    if
    :: SPANS_SCAN && !(attributed_receivers & BIT(index)) ->
       receivers = receivers | BIT(index);
       receiver_count++
    :: else
    fi
  }
  if
  :: sender_count == receiver_count ->
     attributed_senders = attributed_senders | scans[scan];
#ifndef MUTANT_RECEIVER_COUNTED_TWICE
     attributed_receivers = attributed_receivers | receivers
#endif
  :: else
  fi;
  for (index : 0 .. CONNECTION_COUNT - 1) {
    assert(LINK.is_listed || !(attributed_senders & BIT(index)))
  }
  scan = 0; receivers = 0; sender_count = 0; receiver_count = 0
}

active proctype deployment() {
  do
  :: atomic {
       choose_value(index, 0, CONNECTION_COUNT - 1);
       if
       :: !LINK.is_opened -> open_connection()
       :: senders = senders & ~BIT(index)
       :: LINK.has_receiver = false; LINK.send_time = NO_MESSAGE
       :: LINK.is_listed && LINK.has_receiver && (senders & BIT(index)) -> LINK.send_time = scan_count
       :: LINK.has_receiver && !LINK.is_direct -> choose_value(LINK.send_time, 0, SCAN_COUNT)
       :: LINK.send_time != NO_MESSAGE && NAMES_SERVER ->
          LINK.first_seen = MIN(LINK.first_seen, LINK.send_time);
          LINK.last_seen = LINK.send_time
       :: scan_count < SCAN_COUNT -> scans[scan_count] = senders; scan_count++
       :: scan_count > 0 -> attribute_senders()
       fi;
       index = 0
     }
  od
}
