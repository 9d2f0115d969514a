-- The objects of format 5 that listings share. See listing.sql.

-- See listing.sql for the states.
CREATE TABLE fencecache.listing (
  key_prefix text COLLATE "C" PRIMARY KEY,
  refresh_function name NOT NULL,
  state text NOT NULL DEFAULT 'clearing'
    CHECK (state IN ('clearing', 'pruning', 'scanning', 'catching_up', 'awaited', 'ready', 'current')),
  root_cursor text COLLATE "C",  -- The last root that was cleared, pruned or scanned.
  problem text                   -- Why the last step failed.
);

-- What the entries of an awaited listing reflect. Each step replaces the row by one with a higher
-- number, so a reader visits no dead row, however old a snapshot keeps those from being vacuumed.
CREATE TABLE fencecache.listing_progress (
  step_number bigint NOT NULL,
  -- No comparison with "now" changes its result from stable_from until just before stable_until.
  stable_from timestamptz,
  stable_until timestamptz,
  key_prefix text COLLATE "C" NOT NULL,
  snapshot pg_snapshot NOT NULL,
  PRIMARY KEY (key_prefix, step_number)
) WITH (vacuum_truncate = off, autovacuum_vacuum_cost_delay = 0);

-- The writes that a listing's entries do not reflect yet. key holds the columns by which the written
-- row of a source table is joined. A row with transaction_id 0 is a request: with source_index 0 for
-- a rebuild from the state in key, and with source_index 1 for a suspension whose cause is in key.
CREATE TABLE fencecache.listing_change (
  transaction_id xid8 NOT NULL,
  source_index integer NOT NULL,
  key_prefix text COLLATE "C" NOT NULL,
  key text COLLATE "C" NOT NULL
) WITH (vacuum_truncate = off, autovacuum_vacuum_cost_delay = 0);
CREATE INDEX listing_change_order ON fencecache.listing_change (key_prefix, transaction_id);
ALTER TABLE fencecache.listing_change REPLICA IDENTITY FULL;

-- A row for each paged list that has items. key is that of its pages, without the number. The other
-- columns save a step the scans of the list, and are NULL after a change while the listing was behind.
-- They describe its window: the items of its pages, and a few further ones.
CREATE TABLE fencecache.listing_summary (
  item_count bigint NOT NULL,
  key text COLLATE "C" PRIMARY KEY,
  page_digests bytea[],        -- Also NULL after shift_window.
  last_root text COLLATE "C",  -- That of the window's last item, if the list has more.
  item_hashes integer[]        -- In order, of every item that does not follow that one.
) WITH (fillfactor = 50, toast_tuple_target = 8160);

-- A list whose window or count a step changes, with the columns of its summary before any scan.
CREATE TYPE fencecache.listing_update AS (
  key text COLLATE "C",
  item_count bigint,
  count_change bigint,
  needs_scan boolean,
  changed_pages integer[],
  page_digests bytea[],
  last_root text COLLATE "C",
  item_hashes integer[]
);

-- What one transaction does for a listing, together with its helpers.
CREATE TYPE fencecache.listing_step AS (
  key_prefix text,
  refresh_function name,
  history_id bigint,
  transaction_id xid8,
  state text,            -- That of listing, and once the step has begun, the next one.
  root_cursor text,      -- Likewise.
  snapshot pg_snapshot,  -- Has the changes that are taken. NULL if the listing is behind.
  chunk_size integer,
  roots text[],
  share_count integer,   -- The lists are divided by the hash of their keys.
  share_index integer
);
