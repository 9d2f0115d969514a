/*
 * A listing's reference to a row that is absent. See ViewExpansion.java.
 *
 * At each position the tables have the row or not, and the reference or not. The listing shows the
 * tables of an earlier position, and can skip some. A probe returns a position at which it shows those
 * of the probe's start. Each answer is any sound one that meets the last probe.
 *
 * Property: the reference becomes null only if the tables once had it without its row.
 */

bool has_row[LAST_POSITION + 1], has_reference[LAST_POSITION + 1];
byte shown[LAST_POSITION + 1];
byte head;
bool has_dangled;

typedef Answer {
  byte valid_from, valid_through
}

Answer listing, row;
byte floor, probed_position;

#define IS_LISTED(position) has_reference[shown[position]]
#define IS_ABSENT(position) (!has_row[position])

/* Sets is_read if the answer has the reference, or lacks the row. */
#define READ_ANSWER(answer, HOLDS) \
  atomic { \
    answer.valid_through = head; \
    do \
    :: answer.valid_through > floor -> answer.valid_through-- \
    :: break \
    od; \
    answer.valid_from = answer.valid_through; \
    is_read = HOLDS(answer.valid_through); \
    do \
    :: is_read && answer.valid_from > 0 && HOLDS(answer.valid_from - 1) -> answer.valid_from-- \
    :: break \
    od \
  }

active proctype append_batches() {
end:
  do
  :: atomic {
       head < LAST_POSITION ->
       head++;
       if
       :: has_row[head] = true
       :: skip
       fi;
       if
       :: has_reference[head] = true
       :: skip
       fi;
       has_dangled = has_dangled || (has_reference[head] && !has_row[head]);
       shown[head] = shown[head - 1];
       do
       :: shown[head] < head -> shown[head]++
       :: break
       od
     }
  od
}

active proctype expand_reference() {
  bool is_read, has_probed;
  do
  :: READ_ANSWER(listing, IS_LISTED);
end_unlisted:
     is_read;
     READ_ANSWER(row, IS_ABSENT);
end_present:
     is_read;
     if
#if defined(MUTANT_NULL_WITHOUT_PROBE)
     :: false ->
#elif defined(MUTANT_NULL_AFTER_ONE_PROBE)
     :: !has_probed ->
#else
     :: probed_position < row.valid_from ->
#endif
        probed_position = row.valid_from;
        has_probed = true;
end_probing:
        atomic { shown[head] >= probed_position -> floor = head }
     :: else ->
        if
#ifdef MUTANT_NULL_FROM_OLDER_ABSENCE
        :: listing.valid_through >= row.valid_from ->
#else
        :: listing.valid_through >= row.valid_from && row.valid_through >= listing.valid_from ->
#endif
           assert(has_dangled);
           break
        :: else
        fi
     fi
  od
}
