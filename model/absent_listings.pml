/*
 * A reference to an absent key of a listing. See ViewExpansion.java and listing-template.sql.
 *
 * At each position the tables have the row or not, and the reference or not. The target shows the
 * tables of an earlier position and can skip some, and so does the referrer if it is a listing. A
 * probe proves any position that both show. The answers are any sound ones.
 *
 * Property: the reference becomes null only if the tables once had it without its row.
 */
#include "include/choice.pml"

bool has_row[LAST_POSITION + 1], has_reference[LAST_POSITION + 1], is_key_written[LAST_POSITION + 1];
byte target_shown[LAST_POSITION + 1], referrer_shown[LAST_POSITION + 1];
bool is_listing, records_absence, has_dangled;
byte head, referrer_from, referrer_through, target_from, target_through, absence_end, overlap_end, reflected;

#define LISTED(position) MIN(target_shown[position], referrer_shown[position])
#define HAS_REFERENCE(position) has_reference[referrer_shown[position]]

#ifdef MUTANT_REFERRER_NEWER_THAN_PROBE
#define PRECEDES_PROBE true
#else
#define PRECEDES_PROBE (MIN(LISTED(referrer_through), absence_end) >= referrer_from)
#endif

inline append_batch() {
  head++;
  choose_value(has_row[head], false, true);
  choose_value(has_reference[head], false, true);
  has_dangled = has_dangled || (has_reference[head] && !has_row[head]);
  referrer_shown[head] = head;
  if
  :: is_listing -> choose_value(referrer_shown[head], referrer_shown[head - 1], head)
  :: else
  fi;
  target_shown[head] = target_shown[head - 1];
  do
  :: target_shown[head] < head ->
     target_shown[head]++;
#ifndef MUTANT_SKIPPED_ROW_NOT_RECORDED
     is_key_written[head] = is_key_written[head] || (records_absence && has_row[target_shown[head]])
#endif
  :: break
  od;
  is_key_written[head] = is_key_written[head] || has_row[target_shown[head]] != has_row[target_shown[head - 1]]
}

inline read_answers() {
  choose_value(referrer_through, 0, head);
  choose_value(target_through, 0, head);
  referrer_from = referrer_through;
  do
  :: referrer_from > 0 && HAS_REFERENCE(referrer_from - 1) -> referrer_from--
  :: break
  od;
  target_from = target_through;
  do
  :: target_from > 0 && !is_key_written[target_from] -> target_from--
  :: break
  od
}

active proctype expand_reference() {
  if
  :: records_absence = true; is_listing = true
  :: records_absence = true
  :: skip
  fi;
  do
  :: atomic { head < LAST_POSITION -> append_batch() }
  :: else -> break
  od;
  atomic {
    read_answers();
    reflected = LISTED(target_through);
    choose_value(absence_end, 0, reflected);
    overlap_end = MIN(referrer_through, absence_end);
#ifdef MUTANT_REFERRER_AFTER_ABSENCE
    overlap_end = referrer_through;
#endif
    reflected = (is_listing -> LISTED(overlap_end) : overlap_end);
    if
    :: !HAS_REFERENCE(referrer_through) || has_row[target_shown[target_through]] -> skip
    :: else ->
       if
       :: records_absence && absence_end >= referrer_from && reflected >= target_from -> assert(has_dangled)
       :: !is_listing && referrer_through >= target_from && target_through >= referrer_from && PRECEDES_PROBE ->
          assert(has_dangled)
       :: else
       fi
    fi;
    referrer_from = 0; referrer_through = 0; target_from = 0; target_through = 0;
    absence_end = 0; overlap_end = 0; reflected = 0
  }
}
