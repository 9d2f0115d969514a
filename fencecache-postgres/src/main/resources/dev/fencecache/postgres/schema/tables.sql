CREATE SCHEMA fencecache;

-- One row. definition_id changes whenever the set of cached tables or their columns does.
CREATE TABLE fencecache.installation (
  format_version integer PRIMARY KEY,
  definition_id uuid NOT NULL,
  installed_at timestamptz NOT NULL DEFAULT now()
);
INSERT INTO fencecache.installation VALUES (1, gen_random_uuid());

CREATE TABLE fencecache.cached_table (
  key_prefix text COLLATE "C" PRIMARY KEY,
  schema_name name NOT NULL,
  table_name name NOT NULL,
  key_column name NOT NULL,
  key_type text NOT NULL CHECK (key_type IN ('bigint', 'text', 'uuid')),
  column_names name[],       -- NULL: every column, including those added later.
  value_column name,         -- NULL: the value is the row as JSON.
  trigger_function name NOT NULL,
  fingerprint text,          -- The catalog's state as of the last batch.
  version_offset bigint NOT NULL DEFAULT 0,
  sweep_after_key text COLLATE "C"  -- Cursor of the search for orphaned key_version rows.
);

CREATE SEQUENCE fencecache.write_number;

-- The last write of each key. A row's version is write_number + version_offset.
CREATE TABLE fencecache.key_version (
  write_number bigint NOT NULL,
  transaction_id xid8 NOT NULL,
  is_deleted boolean NOT NULL,
  key text COLLATE "C" PRIMARY KEY
) WITH (fillfactor = 80);
CREATE INDEX key_version_tombstones ON fencecache.key_version (key) WHERE is_deleted;

CREATE TABLE fencecache.outbox (
  transaction_id xid8,
  write_number bigint,
  key text NOT NULL,
  PRIMARY KEY (transaction_id, write_number)
) WITH (vacuum_truncate = off, autovacuum_vacuum_cost_delay = 0);

-- A write's position is that of the first batch in whose snapshot its transaction is visible.
CREATE TABLE fencecache.batch (
  position bigint PRIMARY KEY,
  history_id bigint NOT NULL,
  is_every_key boolean NOT NULL,
  snapshot pg_snapshot NOT NULL
) WITH (vacuum_truncate = off, autovacuum_vacuum_cost_delay = 0);

-- One row. slot_counts holds each slot's write count at checkpoint_position, where the log starts.
CREATE TABLE fencecache.history (
  id bigint PRIMARY KEY,
  database_identity text,
  server_started_at timestamptz,
  primary_id text,
  former_primary_ids text[] NOT NULL DEFAULT '{}',
  version_base bigint NOT NULL DEFAULT 0,  -- Included in every version_offset.
  checkpoint_position bigint NOT NULL DEFAULT 0,
  checkpoint_at timestamptz NOT NULL DEFAULT now(),
  slot_counts bigint[] NOT NULL DEFAULT '{}'
);
INSERT INTO fencecache.history (id) VALUES (0);

-- PostgreSQL empties unlogged tables in crash recovery and at promotion.
CREATE UNLOGGED TABLE fencecache.crash_marker (history_id bigint PRIMARY KEY);

-- Recent commits through the API, for retries.
CREATE TABLE fencecache.request (
  id uuid PRIMARY KEY,
  committed_at timestamptz NOT NULL,
  digest bytea NOT NULL,
  write_numbers bigint[] NOT NULL,
  versions bigint[] NOT NULL  -- Relative to version_base.
) WITH (vacuum_truncate = off, autovacuum_vacuum_cost_delay = 0);
CREATE INDEX request_expiry ON fencecache.request (committed_at);

-- The cluster's own rows, such as its member list.
CREATE TABLE fencecache.reserved_row (name text COLLATE "C" PRIMARY KEY, value bytea NOT NULL);

-- One write of an API transaction. Writes are applied in the order of step, and the writes of one
-- step have distinct keys.
CREATE TYPE fencecache.api_write AS (
  transaction_index integer,
  request_id uuid,
  request_digest bytea,
  step integer,
  key_prefix text,
  primary_key text,
  value bytea,              -- NULL deletes the row.
  expected_version bigint   -- -1 for any version, 0 for an absent row.
);
