/*
 * A paged listing over a join, whose items are in an index table. A round here is a step together
 * with the batch that a probe gets after it; listing_probes.pml separates them. See listing.sql, and
 * journal/listing-maintenance.md.
 *
 * Properties: a page that is served with validThrough equals the join's result in that batch. A
 * probe's batch has every earlier commit and publication time. A page's version denotes one value,
 * and the cache and the database give it the same one. A page that is read has had its value since
 * its last invalidation, so a cache may keep it after a failover that loses the later batches.
 *
 * Two products make two pages of one item. A product is listed if it has a row in the join table,
 * is live, and is due. The first two facts are in different tables, whose writers do not see each
 * other's uncommitted rows. The third changes with the clock alone.
 */

#define PRODUCT_COUNT 2
#define NO_ITEM 0

/* Each is a set of products, with one bit for each. */
byte linked = 2, live = 2, due = 3;
byte outbox, backlog, indexed = 2;

typedef Writer {
  byte product_bit;  /* 0 without an open transaction. */
  bool is_recorded
}

Writer writers[2];
byte event_count, position;

/* The state of the index, which commits together with each batch. */
byte indexed_due = 3;
byte page_versions[PRODUCT_COUNT];
bool is_behind;

/* The stream has the pages that each batch invalidates, and the cache follows it for one page. */
byte invalidated_pages[LAST_POSITION + 1];
byte cached_page, cached_item, cached_version, cached_through;
bool is_cached;

/* The checker's record. */
byte listed_in_batch[LAST_POSITION + 1] = 2;
byte served_versions[PRODUCT_COUNT], served_items[PRODUCT_COUNT];
bool was_served[PRODUCT_COUNT];

byte page, old_indexed, changed, earlier;

#define LISTED (linked & live & due)
#define ITEM(set, number) (number == 0 -> (set & 1 -> 1 : set) : (set == 3 -> 2 : NO_ITEM))
#define PAGE_BIT(number) (1 << number)
#define FALLEN_DUE (due ^ indexed_due)

#ifdef MUTANT_SKIPPED_ROUND_MISSES_DUE_ROW
#define IS_ROUND_NEEDED (outbox != 0 || is_behind)
#else
#define IS_ROUND_NEEDED (outbox != 0 || is_behind || FALLEN_DUE != 0)
#endif

#ifdef MUTANT_LAGGING_INDEX_SERVED
#define MAY_SERVE true
#else
#define MAY_SERVE !is_behind
#endif

/* Runs the join for the products in the set, in the round's snapshot. */
inline update_index(set) {
  indexed = (indexed & ~set) | (LISTED & set)
}

inline invalidate_page() {
  page_versions[page]++;
  invalidated_pages[position] = invalidated_pages[position] | PAGE_BIT(page)
}

inline invalidate_changed_pages() {
  for (page : 0 .. PRODUCT_COUNT - 1) {
    if
#ifdef MUTANT_SHIFTED_PAGE_KEPT
    :: (indexed ^ old_indexed) & (ITEM(indexed, page) | ITEM(old_indexed, page)) -> invalidate_page()
#else
    :: ITEM(indexed, page) != ITEM(old_indexed, page) -> invalidate_page()
#endif
    :: else ->
#ifdef MUTANT_PAGES_SHARE_VERSION
       page_versions[page] = page_versions[page] + (indexed != old_indexed)
#else
       skip
#endif
    fi
  }
}

/* The edit is too large for a round, or maintenance has reached its lock timeout. */
inline defer_maintenance() {
  backlog = backlog | changed;
  is_behind = true;
#ifndef MUTANT_INVALIDATION_FOLLOWS_INDEX
  for (page : 0 .. PRODUCT_COUNT - 1) {
    invalidate_page()
  }
#endif
}

/* A round takes any part of the backlog. The last part must have the round's own writes too. */
inline reduce_backlog() {
#ifndef MUTANT_CATCH_UP_OMITS_LATER_WRITES
  backlog = backlog | changed;
#endif
  if
  :: update_index(backlog); backlog = 0
  :: update_index(1); backlog = backlog & 2
  :: skip
  fi;
  is_behind = backlog != 0;
#ifdef MUTANT_INVALIDATION_FOLLOWS_INDEX
  invalidate_changed_pages()
#elif !defined(MUTANT_CATCH_UP_ENDS_SILENTLY)
  if
  :: !is_behind ->
     for (page : 0 .. PRODUCT_COUNT - 1) {
       invalidate_page()
     }
  :: else
  fi
#endif
}

inline run_round() {
  position++;
  listed_in_batch[position] = LISTED;
  changed = outbox | FALLEN_DUE;
  old_indexed = indexed;
  outbox = 0;
  indexed_due = due;
  if
  :: !is_behind -> update_index(changed); invalidate_changed_pages()
  :: !is_behind && changed != 0 -> defer_maintenance()
  :: is_behind -> reduce_backlog()
  fi;
  page = 0;
  changed = 0;
  old_indexed = 0
}

inline check_answer(number, item, version, through) {
  assert(item == ITEM(listed_in_batch[through], number));
  assert(!was_served[number] || version != served_versions[number] || item == served_items[number]);
  was_served[number] = true;
  served_versions[number] = version;
  served_items[number] = item
}

inline check_earlier_batches() {
  earlier = position;
  do
  :: earlier > 0 && !(invalidated_pages[earlier] & PAGE_BIT(cached_page)) ->
     earlier--;
     assert(cached_item == ITEM(listed_in_batch[earlier], cached_page))
  :: else -> break
  od;
  earlier = 0
}

/* Writer 0 changes the join table, and writer 1 the products. */
active [2] proctype write_rows() {
end:
  do
  :: atomic {
       writers[_pid].product_bit == 0 && event_count < EVENT_COUNT ->
       event_count++;
       if
       :: writers[_pid].product_bit = 1
       :: writers[_pid].product_bit = 2
       fi;
#ifdef MUTANT_JOIN_IN_TRIGGER
       writers[_pid].is_recorded = ((_pid == 0 -> live : linked) & writers[_pid].product_bit) != 0
#else
       writers[_pid].is_recorded = true
#endif
     }
  :: atomic {
       writers[_pid].product_bit != 0 ->
       if
       :: _pid == 0 -> linked = linked ^ writers[_pid].product_bit
       :: else -> live = live ^ writers[_pid].product_bit
       fi;
       outbox = outbox | (writers[_pid].is_recorded -> writers[_pid].product_bit : 0);
       writers[_pid].product_bit = 0;
       writers[_pid].is_recorded = false
     }
  od
}

active proctype serve_pages() {
end:
  do
  /* A publication or an expiry falls due. */
  :: atomic { event_count < EVENT_COUNT -> event_count++; due = due ^ 1 }
  :: atomic { event_count < EVENT_COUNT -> event_count++; due = due ^ 2 }
  :: atomic { IS_ROUND_NEEDED && position < LAST_POSITION -> run_round() }
  /* A probe that skips its round returns the last batch. */
  :: atomic { !IS_ROUND_NEEDED -> assert(listed_in_batch[position] == LISTED) }
  /* A miss reads the index and the last batch in one statement. */
  :: atomic {
       MAY_SERVE ->
       if
       :: cached_page = 0
       :: cached_page = 1
       fi;
       is_cached = true;
       cached_item = ITEM(indexed, cached_page);
       cached_version = page_versions[cached_page];
       cached_through = position;
       check_answer(cached_page, cached_item, cached_version, cached_through);
       check_earlier_batches()
     }
  /* The cache node applies the next batch, and serves a hit. */
  :: atomic {
       is_cached && cached_through < position ->
       cached_through++;
       is_cached = !(invalidated_pages[cached_through] & PAGE_BIT(cached_page));
       if
       :: is_cached ->
          check_answer(cached_page, cached_item, cached_version, cached_through);
          assert(cached_through < position || cached_version == page_versions[cached_page])
       :: else -> cached_page = 0; cached_item = 0; cached_version = 0; cached_through = 0
       fi
     }
  od
}
