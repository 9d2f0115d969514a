-- The objects of format 5 that listings share. See listing.sql.

-- Rounds write the rows that are 'ready' or 'current', and advance_listing the others.
CREATE TABLE fencecache.listing (
  key_prefix text COLLATE "C" PRIMARY KEY,
  refresh_function name NOT NULL,
  state text NOT NULL DEFAULT 'clearing'
    CHECK (state IN ('clearing', 'pruning', 'scanning', 'catching_up', 'ready', 'current')),
  root_cursor text COLLATE "C",  -- The last root that was cleared, pruned or scanned.
  problem text,                  -- Why the last step failed.
  -- No comparison with "now" changes its result from stable_from until just before stable_until.
  stable_from timestamptz,
  stable_until timestamptz
);

-- The writes that a listing's entries do not reflect yet. key holds the columns by which the written
-- row of a source table is joined. A row with transaction_id 0 requests a rebuild, and its key is the
-- first state of that.
CREATE TABLE fencecache.listing_change (
  transaction_id xid8 NOT NULL,
  source_index integer NOT NULL,
  key_prefix text COLLATE "C" NOT NULL,
  key text COLLATE "C" NOT NULL
) WITH (vacuum_truncate = off, autovacuum_vacuum_cost_delay = 0);
CREATE INDEX listing_change_order ON fencecache.listing_change (key_prefix, transaction_id);
ALTER TABLE fencecache.listing_change REPLICA IDENTITY FULL;

-- A row for each paged list that has items. key is that of its pages, without the number. The other
-- columns save a round the scans of the list, and are NULL unless a round has written them.
CREATE TABLE fencecache.listing_summary (
  item_count bigint NOT NULL,
  key text COLLATE "C" PRIMARY KEY,
  page_digests bytea[],
  last_root text COLLATE "C"  -- That of the last page's last item, if the list has so many.
) WITH (fillfactor = 50);
