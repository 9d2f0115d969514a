-- What `postgres install --dry-run --table product --views FILE` printed in the release with format_version=5.
BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL lock_timeout = '2s';
-- A commit keeps its locks while it waits for the synchronous standbys, and rounds need them.
SET LOCAL synchronous_commit = local;
SET LOCAL fencecache.is_own_write = 'on';
SET LOCAL quote_all_identifiers = off;
SET LOCAL plpgsql.extra_errors = 'none';
SET LOCAL plpgsql.extra_warnings = 'none';
DO $$
DECLARE
  role_search_path CONSTANT pg_catalog.text := pg_catalog.current_setting('search_path');
BEGIN
  SET LOCAL search_path = pg_catalog, pg_temp;
  -- A user's event trigger without a search_path of its own runs with that of the script's DDL.
  PERFORM set_config('search_path', role_search_path, true)
    WHERE EXISTS (SELECT FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
                   WHERE evtenabled <> 'D' AND evtevent <> 'login'
                     AND NOT EXISTS (SELECT FROM unnest(proconfig) setting WHERE starts_with(setting, 'search_path=')));
END $$;

DO $$
DECLARE
  deadline timestamptz;
  table_name text;
  lock_mode text;
  target text;
BEGIN
  FOR attempt IN 1 .. 10 LOOP
    BEGIN
      PERFORM set_config('lock_timeout', least(60000, setting::bigint + 500)::text, true)
         FROM pg_settings WHERE name = 'deadlock_timeout';
      LOOP
        PERFORM pg_stat_clear_snapshot();
        WITH RECURSIVE member (root_name, oid) AS (
          SELECT name, to_regclass(name)::oid FROM (VALUES ('"public"."product"', 'SHARE ROW EXCLUSIVE')) locks (name, mode)
          UNION ALL SELECT root_name, inhrelid FROM pg_inherits JOIN member ON oid = inhparent)
        SELECT root_name INTO table_name
          FROM member JOIN pg_locks l ON l.relation = oid JOIN pg_stat_activity a USING (pid)
         WHERE l.granted AND l.mode = 'ShareUpdateExclusiveLock'
           AND a.usesysid IS NULL AND a.datname = current_database();
        EXIT WHEN NOT FOUND;
        EXECUTE concat_ws(' ', 'LOCK TABLE', table_name, 'IN SHARE UPDATE EXCLUSIVE MODE');
      END LOOP;
      deadline := clock_timestamp() + interval '700 ms';
      FOR table_name, lock_mode IN VALUES ('"public"."product"', 'SHARE ROW EXCLUSIVE') LOOP
        -- pg_partition_tree would itself wait for locks.
        FOREACH target IN ARRAY ARRAY(
          WITH RECURSIVE member (oid, depth) AS (
            SELECT to_regclass(table_name)::oid, 0
            UNION ALL SELECT inhrelid, depth + 1 FROM pg_inherits JOIN member ON oid = inhparent)
          SELECT 'ONLY ' || oid::regclass::text FROM member JOIN pg_class USING (oid)
           WHERE relkind <> 'f' AND has_table_privilege(oid, 'UPDATE')
             AND has_schema_privilege(relnamespace, 'USAGE')
           ORDER BY depth, oid) || table_name
        LOOP
          PERFORM set_config('lock_timeout',
            greatest(1, 1000 * extract(epoch FROM deadline - clock_timestamp()))::int::text, true);
          BEGIN
            EXECUTE concat_ws(' ', 'LOCK TABLE', target, 'IN', lock_mode, 'MODE');
          EXCEPTION WHEN undefined_table THEN
            -- A partition can have been dropped or renamed during an earlier wait.
            IF target = table_name THEN
              RAISE;
            END IF;
          END;
        END LOOP;
      END LOOP;
      EXIT;
    EXCEPTION WHEN lock_not_available THEN
      IF attempt = 10 THEN
        RAISE;
      END IF;
      PERFORM pg_sleep(0.1);
    END;
  END LOOP;
  SET LOCAL lock_timeout = '2s';
END
$$;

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

UPDATE fencecache.installation SET format_version = 2 WHERE true;

-- The transactions that wrote so many rows that their triggers stopped recording. A visible row
-- changes its table's fingerprint, until an "every key" batch deletes it.
CREATE TABLE fencecache.bulk_write (
  transaction_id xid8,
  key_prefix text COLLATE "C",
  PRIMARY KEY (key_prefix, transaction_id)
);

UPDATE fencecache.installation SET format_version = 3 WHERE true;

-- Exceeds every version of the tables and views that were uninstalled.
ALTER TABLE fencecache.installation ADD version_floor bigint NOT NULL DEFAULT 0;

-- Even numbers are drawn and unique. Odd ones are not drawn; see choose_write_number.
ALTER SEQUENCE fencecache.write_number INCREMENT BY 2;
SELECT setval('fencecache.write_number', (nextval('fencecache.write_number') | 1) + 1);

-- cached_table has a row for each key prefix, so also for each view, with the view's root table.
-- Its SQL fragments relate a table row t to w.primary_key, the text that follows the prefix.
ALTER TABLE fencecache.cached_table
  ADD key_columns name[],
  ADD key_types text[],
  ADD key_values text,      -- The values of key_columns that w.primary_key denotes.
  ADD key_expression text,  -- The primary_key of t.
  ADD definition text,      -- JSON, from which origins generate their reads.
  ALTER fingerprint TYPE text[] USING ARRAY['the schema format#'],
  DROP key_column, DROP key_type, DROP trigger_function;

-- The tables that the values of a key prefix are read from.
CREATE TABLE fencecache.source_table (
  key_prefix text COLLATE "C",
  source_index integer,
  schema_name name NOT NULL,
  table_name name NOT NULL,
  trigger_function name NOT NULL,
  key_columns name[] NOT NULL,
  key_types text[] NOT NULL,
  column_names name[] NOT NULL,  -- Every column that the definition names.
  has_all_columns boolean NOT NULL,
  -- 'NUMBER:NAME' of each column that the trigger function names, as of its installation.
  trigger_columns text[] NOT NULL DEFAULT '{}',
  PRIMARY KEY (key_prefix, source_index)
);

-- The transactions whose trigger could not confirm trigger_columns. Each round deletes them.
CREATE TABLE fencecache.renumbered_write (LIKE fencecache.bulk_write INCLUDING ALL);

-- A view's key has one row per transaction, so no writer waits for another's.
ALTER TABLE fencecache.outbox
  DROP CONSTRAINT outbox_pkey, REPLICA IDENTITY FULL,
  ALTER key TYPE text COLLATE "C", ADD is_view boolean NOT NULL DEFAULT false,
  ADD exceeds_sequence boolean NOT NULL DEFAULT false;  -- Whether the next draw was below write_number.
CREATE INDEX outbox_high_numbers ON fencecache.outbox (write_number) WHERE exceeds_sequence;
CREATE INDEX outbox_order ON fencecache.outbox (transaction_id, write_number, key);
-- Lookups by key use this collation. While the outbox is empty, the planner could otherwise choose
-- a scan of all of outbox_order, and keep that plan.
CREATE UNIQUE INDEX outbox_view_keys ON fencecache.outbox (key COLLATE "POSIX", transaction_id) WHERE is_view;

-- Sums up the deleted outbox rows of a view's key. Its version is that of the highest write number
-- plus the number of writes, over this row and the outbox, so it rises in any order of commits.
CREATE TABLE fencecache.view_version (
  write_number bigint NOT NULL,
  write_count bigint NOT NULL,
  absent_since xid8,  -- See collect_view_versions.
  key text COLLATE "C" PRIMARY KEY
) WITH (fillfactor = 80);

-- Every key with one of changed_prefixes counts as written. causes is parallel to it.
ALTER TABLE fencecache.batch
  ADD changed_prefixes text[] NOT NULL DEFAULT '{}', ADD causes text[] NOT NULL DEFAULT '{}';

-- The tables and types of format 3 that commits, histories and failover use.

-- A request id that the caller chose is kept longer than a generated one.
ALTER TABLE fencecache.request RENAME committed_at TO expires_at;
UPDATE fencecache.request
   SET expires_at = expires_at + interval '10 minutes',
       -- The versions are now those of the receipt.
       versions = ARRAY(SELECT unnest(versions) + version_base FROM fencecache.history)
 WHERE true;

-- The conditions of a stage are checked after the writes of all earlier stages.
ALTER TYPE fencecache.api_write ADD ATTRIBUTE stage integer, ADD ATTRIBUTE request_retention interval;

-- The standbys that have streamed from a listed server and are not listed themselves.
CREATE TABLE fencecache.unlisted_standby (
  id text COLLATE "C" PRIMARY KEY,
  name text NOT NULL,
  sender_ids text[] NOT NULL,  -- One of these WAL senders serves it. Empty once it is disconnected.
  is_excluded boolean NOT NULL DEFAULT false
);

-- The identity now includes the database's OID.
UPDATE fencecache.history
   SET database_identity = database_identity || ':'
                           || (SELECT oid::text FROM pg_database WHERE datname = current_database())
 WHERE true;

-- The ancestors of the history, newest first, each with the last position that it shares.
ALTER TABLE fencecache.history
  ADD ancestor_ids bigint[] NOT NULL DEFAULT '{}', ADD fork_positions bigint[] NOT NULL DEFAULT '{}';

-- Exceeds the number of every write in this batch or an earlier one.
ALTER TABLE fencecache.batch ADD next_write_number bigint;

-- From each of the ascending fork_numbers on, a write's version includes the parallel fork_offset.
ALTER TABLE fencecache.cached_table
  ADD fork_numbers bigint[] NOT NULL DEFAULT '{}', ADD fork_offsets bigint[] NOT NULL DEFAULT '{}';

UPDATE fencecache.installation SET format_version = 4 WHERE true;

-- A copy of the schema without its data must draw even numbers too.
ALTER SEQUENCE fencecache.write_number START WITH 2;

-- Changes whenever a round stores a fingerprint. Origins prepare new statements for each.
ALTER TABLE fencecache.cached_table ADD fingerprint_id uuid NOT NULL DEFAULT gen_random_uuid();

-- key_columns and key_types now end with the columns that hold the keys of references.
ALTER TABLE fencecache.source_table
  ADD field_names text[] NOT NULL DEFAULT '{}',  -- The references and embeds beside the columns.
  ADD allowed_types jsonb NOT NULL DEFAULT '{}',  -- Maps a column to the types that it may have.
  ADD fixed_columns name[] NOT NULL DEFAULT '{}',  -- Equal and not NULL in all rows of one key.
  ADD sort_columns name[] NOT NULL DEFAULT '{}',
  ADD is_writable boolean NOT NULL DEFAULT false,
  ADD had_primary_key boolean NOT NULL DEFAULT false,  -- As of the installation.
  ADD is_schema_altered boolean NOT NULL DEFAULT false;

-- One row. The hashes of our own functions, triggers and sequence; see guard.sql.
CREATE TABLE fencecache.schema_state (
  id boolean PRIMARY KEY DEFAULT true,
  function_names name[],
  definition_hash bytea,    -- As of the installation.
  row_version_hash numeric  -- As of the last round or installation.
);
INSERT INTO fencecache.schema_state DEFAULT VALUES;

-- The tables and types of format 4 that commits use.

-- The SQL fragments that write w.value to the row t. All are NULL if the value sets no column.
CREATE TYPE fencecache.field_mapping AS (
  column_list text,
  from_item text,    -- Follows w in the FROM clause, if the lists below need it.
  insert_list text,  -- The columns' values in a new row.
  update_list text   -- The columns' values in an existing row.
);

ALTER TYPE fencecache.api_write
  ADD ATTRIBUTE generated_second bigint,  -- That of a generated request id that a caller repeats, or -1.
  ADD ATTRIBUTE start_position bigint,    -- Precedes every attempt of the call that may have an outcome.
  ADD ATTRIBUTE writer_id bigint,
  ADD ATTRIBUTE writer_epoch bigint,
  ADD ATTRIBUTE rejection text,           -- If not NULL, it is recorded and nothing is written.
  ADD ATTRIBUTE writer_max_epoch bigint,  -- A higher epoch of the writer supersedes the attempt.
  ADD ATTRIBUTE deadline_micros bigint;   -- get_clock_version() reaches it before the call times out.

-- A refusal is an outcome too. It has no write numbers, and is a conflict if rejection is NULL.
ALTER TABLE fencecache.request
  ADD rejection text,
  ADD position bigint,  -- Follows the head of the log as of the outcome. NULL in rows of older formats.
  ADD writer_id bigint, ADD writer_epoch bigint;
CREATE INDEX request_writer ON fencecache.request (writer_id, writer_epoch) WHERE writer_epoch > 0;

-- One row, which summarizes the deleted rows of request.
CREATE TABLE fencecache.forgotten_request (
  max_position bigint PRIMARY KEY,
  generated_seconds int8multirange NOT NULL  -- Includes the epoch second of each generated id.
);
-- A data-only restore must not add a second row.
CREATE UNIQUE INDEX forgotten_request_single_row ON fencecache.forgotten_request ((true));
INSERT INTO fencecache.forgotten_request
SELECT coalesce(max(position), 0),
       int8multirange(int8range(extract(epoch FROM now() - interval '7 days')::bigint,
                                extract(epoch FROM now() - interval '9 minutes')::bigint))
  FROM fencecache.batch;

-- Always empty. An insert queues a deferred trigger; see commit.sql.
CREATE UNLOGGED TABLE fencecache.deferral_marker (has_event boolean NOT NULL);
ALTER TABLE fencecache.deferral_marker REPLICA IDENTITY FULL;

-- The objects of format 4 that decide whether a promoted server is the primary.

-- Holds the get_timeline_stamp() of the last confirmed primary. A sequence is read without a
-- snapshot, so a waiting writer sees the confirmation at any isolation level.
CREATE SEQUENCE fencecache.confirmed_timeline;

ALTER TABLE fencecache.history
  ADD promotable_ids text[] NOT NULL DEFAULT '{}',     -- As configured in the origin of primary_id.
  ADD ending_exclusions text[] NOT NULL DEFAULT '{}',  -- Each is 'NODE_ID/DECLARATION_ID'.
  ADD timeline_stamp bigint,                           -- As of the history's start.
  ADD replaced_server_started_at timestamptz,          -- A writer endpoint has left this server.
  ADD confirmed_stamp bigint,                          -- As of the last confirm_primary().
  ADD confirmation_micros bigint NOT NULL DEFAULT 0,   -- Its get_clock_version().
  ADD is_detached boolean NOT NULL DEFAULT false,      -- Confirmed as a copy for other use.
  -- The last exclusion of this server that an origin saw on another. Confirmations and exclusions follow it.
  ADD observed_declaration_micros bigint NOT NULL DEFAULT 0,
  -- Maps a node id to the get_clock_version() of an operator's last exclusion. Each value only rises.
  ADD declaration_micros jsonb NOT NULL DEFAULT '{}';

-- A data-only restore must not add a second row.
CREATE UNIQUE INDEX history_single_row ON fencecache.history ((true));

-- A guarded standby has flushed WAL after which it changes no cached value without a confirmation.
ALTER TABLE fencecache.unlisted_standby
  ADD is_guarded boolean NOT NULL DEFAULT false,
  ADD guarded_definition_id text NOT NULL DEFAULT '',  -- The installation's, as of that WAL.
  ADD has_slot boolean NOT NULL DEFAULT false,
  ADD timeline text;  -- Of the primary that recorded it; NULL in a record of an older format.
ALTER TABLE fencecache.unlisted_standby ALTER timeline SET DEFAULT left(pg_walfile_name(pg_current_wal_lsn()), 8);

UPDATE fencecache.installation SET format_version = 5 WHERE true;

-- The upgrade replaces our functions, which must not end the history. It also changes every
-- fingerprint, so the next round raises each prefix's offset by the sequence's value. That exceeds
-- every version from key_version once the sequence has passed the numbers in the outbox.
UPDATE fencecache.schema_state SET row_version_hash = NULL WHERE true;
SELECT setval('fencecache.write_number', (highest + 1) & ~1)
  FROM (SELECT max(write_number) FROM fencecache.outbox) numbers (highest)
 WHERE highest > pg_sequence_last_value('fencecache.write_number');
DROP TABLE fencecache.key_version;

-- A table's key has a row per write, and a view's key a row per transaction. See versions.sql.
DROP INDEX fencecache.outbox_order;
ALTER TABLE fencecache.outbox
  DROP exceeds_sequence,
  ADD write_id bigint,
  ADD permit_number bigint;  -- That of the commit that wrote this table key.
-- The existing rows keep their order, from which origins number the writes.
UPDATE fencecache.outbox o SET write_id = ordered.write_id
  FROM (SELECT ctid, row_number() OVER (ORDER BY transaction_id, write_number, key) FROM fencecache.outbox)
       ordered (row_id, write_id)
 WHERE o.ctid = row_id;
CREATE INDEX outbox_order ON fencecache.outbox (transaction_id, write_id);
CREATE INDEX outbox_keys ON fencecache.outbox (key, write_number, write_id);

-- Summarizes a key's deleted outbox rows, and those with a write_number below folded_number.
CREATE TABLE fencecache.write_summary (
  write_number bigint NOT NULL,
  write_count bigint NOT NULL,
  edit_number bigint NOT NULL DEFAULT 0,  -- 0 for a view.
  folded_number bigint NOT NULL DEFAULT 0,
  absent_since xid8,  -- See collect_view_summaries.
  key text COLLATE "C" PRIMARY KEY
) WITH (fillfactor = 80);
INSERT INTO fencecache.write_summary (write_number, write_count, absent_since, key)
TABLE fencecache.view_version;
DROP TABLE fencecache.view_version;

-- The table keys that were recently written without the lock of an existing row. See lock_key.
CREATE TABLE fencecache.key_lock (transaction_id xid8 NOT NULL, key text COLLATE "C" PRIMARY KEY)
  WITH (vacuum_truncate = off, autovacuum_vacuum_cost_delay = 0);

-- Permits at or below a floor have expired. This one follows the prefix's unrecorded writes.
ALTER TABLE fencecache.cached_table ADD permit_floor bigint NOT NULL DEFAULT 0;
ALTER TABLE fencecache.forgotten_request
  ADD permit_floor bigint NOT NULL DEFAULT 0,
  ADD next_permit_floor bigint NOT NULL DEFAULT 0,  -- The last draw as of floor_raised_at.
  ADD floor_raised_at timestamptz NOT NULL DEFAULT now();

-- An earlier installation can have committed any id that was generated before this one.
UPDATE fencecache.forgotten_request
   SET generated_seconds = int8multirange(int8range(0, floor(extract(epoch FROM now()))::bigint))
 WHERE (SELECT id = 0 FROM fencecache.history);

-- The arrays are parallel to write_numbers, and NULL in rows of older formats.
ALTER TABLE fencecache.request
  ADD write_ids bigint[], ADD write_counts bigint[],
  ADD permit_number bigint,
  ADD refusal text;  -- The outcome of a refusal other than a conflict or a rejection.

-- The tables and types of format 5 that commits use.

ALTER TYPE fencecache.api_write
  DROP ATTRIBUTE deadline_micros,
  ADD ATTRIBUTE permit_history_id bigint, ADD ATTRIBUTE permit_number bigint,  -- -1 without a permit.
  ADD ATTRIBUTE refusal text,  -- If not NULL, this outcome is recorded and nothing is written.
  ADD ATTRIBUTE predecessor_id uuid;  -- A request that must have an outcome first, or all zeros.

-- What a statement of plan_write depends on.
CREATE TYPE fencecache.write_plan AS (
  table_id oid, fingerprint_id uuid, input_hash numeric, runs_user_code boolean);

-- Format 5 stores the operator's choice of failover, and nothing about other servers.
DROP TABLE fencecache.unlisted_standby;

ALTER TABLE fencecache.history
  DROP primary_id, DROP former_primary_ids, DROP promotable_ids, DROP ending_exclusions,
  DROP timeline_stamp, DROP replaced_server_started_at, DROP confirmation_micros, DROP is_detached,
  DROP observed_declaration_micros, DROP declaration_micros,
  ADD failover_mode text CHECK (failover_mode IN ('manual', 'fenced')),  -- NULL acts as 'manual'.
  ADD confirmed_at timestamptz,                 -- The last confirm_primary(), and
  ADD confirmed_server_started_at timestamptz;  -- the run of the server on which it was called.

-- A transaction that sets it writes WAL and locks no row, and so can wait for the standbys.
CREATE SEQUENCE fencecache.replication_barrier;

-- The table's trigger calls functions that the upgrade has dropped, and no cache holds these rows.
DO $$
BEGIN
  IF EXISTS (SELECT FROM fencecache.reserved_row WHERE name ~ '^(excluded|unpromotable)/') THEN
    ALTER TABLE fencecache.reserved_row DISABLE TRIGGER fencecache_record_write;
    DELETE FROM fencecache.reserved_row WHERE name ~ '^(excluded|unpromotable)/';
    ALTER TABLE fencecache.reserved_row ENABLE ALWAYS TRIGGER fencecache_record_write;
  END IF;
END $$;

-- The objects of format 5 that fingerprints use.

-- The virtual ids of open transactions that can have written without the trigger. See track_open_writers.
ALTER TABLE fencecache.cached_table ADD unrecorded_writers text[] NOT NULL DEFAULT '{}';

-- See trust_catalog.
ALTER TABLE fencecache.installation ADD is_catalog_trusted boolean NOT NULL DEFAULT false;

-- Both stay empty. See describe_latest_foreign_objects.
CREATE TABLE fencecache.snapshot_parent (id bigint PRIMARY KEY);
CREATE TABLE fencecache.snapshot_child (id bigint PRIMARY KEY REFERENCES fencecache.snapshot_parent ON UPDATE CASCADE);

-- See digest.sql.
CREATE TABLE fencecache.catalog_digest (
  -- 'prefix=KEY_PREFIX'; 'tables' for all prefixes but omitted_prefixes; or 'schema' for our own objects.
  scope text COLLATE "C" PRIMARY KEY,
  digest text NOT NULL,
  omitted_prefixes text[],
  member_ids oid[] NOT NULL,  -- The tables and their partitions.
  parent_ids oid[] NOT NULL,
  collation_ids oid[] NOT NULL,
  sort_collation_ids oid[] NOT NULL,
  type_ids oid[] NOT NULL,
  composite_ids oid[] NOT NULL,
  namespace_row_ids tid[] NOT NULL,
  class_row_ids tid[] NOT NULL,
  trigger_row_ids tid[] NOT NULL,
  attribute_row_ids tid[] NOT NULL,
  index_row_ids tid[] NOT NULL,
  function_row_ids tid[] NOT NULL
) WITH (toast_tuple_target = 8160);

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

-- The SQL that fallback.sql runs. Its parameter is the text that follows the prefix in a key.
CREATE TABLE fencecache.value_query (
  key_prefix text COLLATE "C" PRIMARY KEY,
  key_test text NOT NULL,  -- Returns whether the key has its one spelling, or raises a data exception.
  query text NOT NULL,
  has_references boolean NOT NULL,
  referenced_prefixes text[] COLLATE "C" NOT NULL
);

-- Our transactions run with the search_path pg_catalog, so that no user's function or operator is a
-- candidate in our SQL. Users' triggers, defaults and constraints need the role's settings instead. SQL that
-- runs between use_role_settings and use_own_settings must qualify its names. See also Sql.java.

CREATE OR REPLACE FUNCTION fencecache.use_own_settings() RETURNS text LANGUAGE sql AS $$
  SELECT pg_catalog.concat(
    pg_catalog.set_config('fencecache.role_search_path', pg_catalog.current_setting('search_path'), true),
    pg_catalog.set_config('fencecache.role_quoting', pg_catalog.current_setting('quote_all_identifiers'), true),
    pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true),
    pg_catalog.set_config('quote_all_identifiers', 'off', true))
$$;

CREATE OR REPLACE FUNCTION fencecache.use_role_settings() RETURNS text LANGUAGE sql AS $$
  SELECT pg_catalog.concat(
    pg_catalog.set_config('search_path', pg_catalog.current_setting('fencecache.role_search_path'), true),
    pg_catalog.set_config('quote_all_identifiers', pg_catalog.current_setting('fencecache.role_quoting'), true))
$$;

-- Runs a SET CONSTRAINTS statement, which can fire users' triggers.
CREATE OR REPLACE FUNCTION fencecache.check_constraints(constraint_names text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement CONSTANT text := format('SET CONSTRAINTS %s IMMEDIATE', constraint_names);
BEGIN
  PERFORM fencecache.use_role_settings();
  EXECUTE statement;
  PERFORM fencecache.use_own_settings();
END $$;

-- A session parses the body of a SQL function in an index expression or predicate when it first plans a
-- query of the table, and keeps the result. This makes it do so with the role's search_path.
CREATE OR REPLACE FUNCTION fencecache.load_indexes(prefix text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statements CONSTANT text := (
    SELECT string_agg(DISTINCT format('SELECT FROM %I.%I LIMIT 0', schema_name, table_name), '; ')
      FROM fencecache.source_table WHERE key_prefix = prefix);
BEGIN
  -- Without use_own_settings, the session has the role's settings already.
  IF statements IS NOT NULL AND current_setting('fencecache.role_quoting', true) <> '' THEN
    PERFORM fencecache.use_role_settings();
    EXECUTE statements;
    PERFORM fencecache.use_own_settings();
  END IF;
END $$;

-- Like load_indexes, which locks every partition, but only for tables whose own index calls a user's function.
CREATE OR REPLACE FUNCTION fencecache.load_function_indexes(prefixes text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fencecache.load_indexes(key_prefix) FROM fencecache.cached_table
    WHERE key_prefix = ANY (prefixes) AND EXISTS (
      SELECT FROM pg_index
       WHERE indrelid = to_regclass(format('%I.%I', schema_name, table_name))
         AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
         AND EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid
                        AND refclassid = 'pg_proc'::regclass OFFSET 0) OFFSET 0);
END $$;

-- A key's version is its highest write number plus its number of writes, over its summary and its
-- outbox rows. It depends only on the set of visible writes, and rises whenever that set grows.

-- Returns the odd number between the last draw and the next. It draws none, because nextval would
-- replace the lastval() from which an application or its trigger takes the id of the row that it
-- inserted. A schema-only copy has had no draw.
CREATE OR REPLACE FUNCTION fencecache.get_next_write_number() RETURNS bigint LANGUAGE sql AS $$
  SELECT pg_catalog.int8inc(coalesce(pg_catalog.pg_sequence_last_value('fencecache.write_number'), 0))
$$;

-- Returns the WAL position, which every insert into the outbox advances. So write ids rise within a
-- transaction, and among the writes of a table's key, which hold a lock.
CREATE OR REPLACE FUNCTION fencecache.get_next_write_id() RETURNS bigint LANGUAGE sql AS $$
  SELECT pg_catalog.int8(pg_catalog.pg_lsn_mi(pg_catalog.pg_current_wal_insert_lsn(), '0/0'))
$$;

-- Whether a visible row that transaction_id wrote belongs to the batch of batch_snapshot or an
-- earlier one. An id from the future was restored from another server's dump.
CREATE OR REPLACE FUNCTION fencecache.is_sequenced(transaction_id xid8, batch_snapshot pg_snapshot)
RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT pg_visible_in_snapshot(transaction_id, batch_snapshot)
      OR transaction_id >= pg_snapshot_xmax(pg_current_snapshot())
$$;

-- Returns one row. foreign_edit_number leaves out this transaction's writes. unsequenced_id is that
-- of the last write after batch_snapshot, or NULL.
CREATE OR REPLACE FUNCTION fencecache.summarize_writes(written_key text, batch_snapshot pg_snapshot = NULL)
RETURNS TABLE (write_number bigint, write_count bigint, edit_number bigint, foreign_edit_number bigint,
               is_collectable boolean, unsequenced_id bigint) LANGUAGE sql STABLE AS $$
  SELECT greatest(s.write_number, o.write_number, 0), coalesce(s.write_count, 0) + o.write_count,
         greatest(s.edit_number, o.edit_number, 0), greatest(s.edit_number, o.foreign_edit_number, 0),
         s.absent_since IS NOT NULL, o.unsequenced_id
    FROM (SELECT) one_row
    LEFT JOIN (SELECT * FROM fencecache.write_summary WHERE key = written_key LIMIT 1) s ON true, LATERAL (
      SELECT max(write_number) AS write_number, count(*) AS write_count,
             max(coalesce(permit_number, write_number)) AS edit_number,
             max(coalesce(permit_number, write_number))
               FILTER (WHERE transaction_id IS DISTINCT FROM pg_current_xact_id_if_assigned()) AS foreign_edit_number,
             max(write_id) FILTER (WHERE NOT fencecache.is_sequenced(transaction_id, batch_snapshot))
               AS unsequenced_id
        FROM fencecache.outbox WHERE key = written_key AND write_number >= coalesce(s.folded_number, 0)) o
$$;

-- Returns the version of a key with one write of this number, less 1. With 0, the key has no write.
CREATE OR REPLACE FUNCTION fencecache.compute_version(
  version_offset bigint, fork_numbers bigint[], fork_offsets bigint[], write_number bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT version_offset + write_number + coalesce(fork_offsets[width_bucket(write_number, fork_numbers)], 0)
$$;

CREATE OR REPLACE FUNCTION fencecache.compute_version(cached fencecache.cached_table, write_number bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT fencecache.compute_version(cached.version_offset, cached.fork_numbers, cached.fork_offsets, write_number)
$$;

CREATE OR REPLACE FUNCTION fencecache.get_version(cached fencecache.cached_table, written_key text)
RETURNS bigint LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT fencecache.compute_version(cached, write_number) + write_count
            FROM fencecache.summarize_writes(written_key));
END $$;

-- Returns, in order, the version that each key of one table will have once the calling transaction,
-- which has written it at READ COMMITTED, commits. There is no row between a crash or promotion and
-- the new history's start. It is inlined, so a caller that prepares it should turn enable_seqscan off.
CREATE OR REPLACE FUNCTION fencecache.find_write_version(VARIADIC written_keys text[])
RETURNS TABLE (history_id bigint, version bigint) LANGUAGE sql STABLE AS $$
  SELECT history_id, fencecache.compute_version(version_offset, fork_numbers, fork_offsets, write_number) + write_count
    FROM (SELECT history_id, version_offset, fork_numbers, fork_offsets, unnest(written_keys) AS written_key
            FROM fencecache.crash_marker, fencecache.cached_table WHERE starts_with(written_keys[1], key_prefix)) t,
         fencecache.summarize_writes(written_key)
$$;

CREATE OR REPLACE FUNCTION fencecache.get_clock_version() RETURNS bigint LANGUAGE sql AS $$
  SELECT (extract(epoch FROM clock_timestamp() - '2025-01-01Z') * 1e6)::bigint
$$;

-- A fingerprint lists the catalog's facts through which values can change without firing a trigger.
-- A fact is 'SUBJECT#STATE', or '!PROBLEM' if it means that changes can go unnoticed.
-- digest.sql must cover every catalog row that a fact reads.

-- Whether the text of the type's values depends on nothing in the catalog.
CREATE OR REPLACE FUNCTION fencecache.is_basic_type(type_id oid) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT type_id = ANY ('{bool,int2,int4,int8,float4,float8,numeric,text,varchar,bpchar,bytea,
                          uuid,date,timestamp,timestamptz,json,jsonb}'::regtype[])
$$;

-- Returns the type, and those of which its values consist.
CREATE OR REPLACE FUNCTION fencecache.list_used_types(type_id oid) RETURNS SETOF oid
LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
  RETURN QUERY
    WITH RECURSIVE used (id) AS (
      SELECT type_id
      UNION
      SELECT part.id FROM used JOIN pg_type t ON t.oid = used.id, LATERAL (
          VALUES (t.typelem), (t.typbasetype)
          UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
          UNION ALL SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid
          UNION ALL SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid) part (id)
       WHERE part.id <> 0)
    TABLE used;
END $$;

-- Returns the facts on which the text of a type's values depends. A change to a type locks no
-- table, so it can be made and undone during one read; xmin shows that.
CREATE OR REPLACE FUNCTION fencecache.describe_type(type_id oid, subject text) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
  first_user_oid CONSTANT oid := 16384;
BEGIN
  RETURN ARRAY(
    SELECT fact FROM fencecache.list_used_types(type_id) used (id) JOIN pg_type t ON t.oid = used.id, LATERAL (
      SELECT format('the type of %s#%s', subject, t.oid) WHERE t.oid >= first_user_oid
      UNION ALL
      SELECT format('the output function of %s#%s:%s', subject, oid, xmin)
        FROM pg_proc WHERE oid = t.typoutput::oid AND oid >= first_user_oid
      UNION ALL
      SELECT format('enum label %L of %s#%s:%s', enumlabel, subject, oid, xmin)
        FROM pg_enum WHERE enumtypid = t.oid
      UNION ALL
      SELECT format('field %I of %s#%s:%s:%s', attname, subject, t.oid, attnum, xmin)
        FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
      UNION ALL
      SELECT 'lc_monetary#' || current_setting('lc_monetary') WHERE t.oid = 'money'::regtype
      UNION ALL
      SELECT CASE WHEN l.lanname IN ('c', 'internal')
                  THEN format('the cast of %s to json#%s:%s', subject, p.oid, p.xmin)
                  ELSE format('!%s uses type=%I, whose cast to json can change without a write',
                              subject, t.typname) END
        FROM pg_cast c JOIN pg_proc p ON p.oid = c.castfunc JOIN pg_language l ON l.oid = p.prolang
       WHERE c.castsource = t.oid AND c.casttarget = 'json'::regtype
      UNION ALL
      SELECT format('!%s uses type=%I, whose text can change without a write', subject, t.typname)
       WHERE CASE WHEN t.oid < first_user_oid THEN t.typname LIKE 'reg%' OR t.typname = 'aclitem'
                  ELSE t.typoutput::oid >= first_user_oid
                   AND (SELECT provolatile <> 'i' FROM pg_proc WHERE oid = t.typoutput) END
    ) facts (fact));
END $$;

-- Returns a collation's provider, locale, rules and recorded version, whose columns differ between
-- PostgreSQL versions. includes_library adds the version of the library that this server has loaded.
CREATE OR REPLACE FUNCTION fencecache.describe_collation(collation_id oid, includes_library boolean)
RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  default_collation_id CONSTANT oid := 100;
  properties jsonb;
  library_version text;
BEGIN
  IF collation_id <> default_collation_id THEN
    SELECT to_jsonb(c) - '{collname,collnamespace,collowner}'::text[],
           CASE WHEN includes_library THEN pg_collation_actual_version(oid) END
      INTO properties, library_version FROM pg_collation c WHERE oid = collation_id;
  ELSE
    SELECT jsonb_object_agg(key, value) INTO properties FROM pg_database d, jsonb_each(to_jsonb(d))
     WHERE datname = current_database() AND key ~ '^dat(coll|ctype|loc|icu)';
    SELECT pg_database_collation_actual_version(oid) INTO library_version
      FROM pg_database WHERE datname = current_database() AND includes_library;
  END IF;
  RETURN concat(jsonb_hash_extended(properties, 0), ':', library_version);
END $$;

-- Unlike to_regclass, this uses the statement's snapshot.
CREATE OR REPLACE FUNCTION fencecache.find_source_id(source fencecache.source_table) RETURNS oid
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT oid FROM pg_class WHERE relname = source.table_name
             AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = source.schema_name));
END $$;

-- Returns the facts of one table: its columns, and the storage and trigger of each partition. A
-- trigger's xmin shows that it was disabled for a while. So can the xmin of a pg_class row, since
-- nothing else remains of an update that turned relhastriggers off and on again.
CREATE OR REPLACE FUNCTION fencecache.describe_source(source fencecache.source_table) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
  subject CONSTANT text := format('table=%I.%I', source.schema_name, source.table_name);
  table_ids oid[];
  facts text[] := '{}';
  missing_columns name[] := source.column_names;
  key_numbers int2[] := '{}';
  item record;
BEGIN
  IF source.is_schema_altered THEN
    RETURN ARRAY['!an object of schema fencecache was altered'];
  END IF;
  FOR item IN
    SELECT attrelid, attname, attnum, atttypid, attcollation, attgenerated, attnotnull, xmin AS row_version,
           source.key_types[array_position(source.key_columns, attname)] AS key_type
      FROM pg_attribute
     WHERE attrelid = fencecache.find_source_id(source)
       AND attnum > 0 AND NOT attisdropped
       AND (source.has_all_columns OR attname = ANY (source.column_names))
  LOOP
    table_ids := ARRAY[item.attrelid];
    missing_columns := array_remove(missing_columns, item.attname);
    facts := facts || format('column=%I of %s#%s:%s:%s',
                             item.attname, subject, item.attnum, item.atttypid, item.attcollation);
    -- The trigger reads these columns by name. See describe_change.
    IF item.attname = ANY (source.column_names) THEN
      facts := facts || format(
        CASE WHEN concat(item.attnum, ':', item.attname) = ANY (source.trigger_columns)
             THEN 'the catalog row of column=%I of %s#%s' ELSE 'the renumbered column=%I of %s#%s' END,
        item.attname, subject, item.row_version);
    END IF;
    -- A collation decides the order of a list, and which rows an index on a key finds.
    IF item.attcollation <> 0 AND item.attname = ANY (source.fixed_columns || source.sort_columns) THEN
      facts := facts || format('the collation of column=%I of %s#%s', item.attname, subject,
        fencecache.describe_collation(item.attcollation, item.attname = ANY (source.sort_columns)));
    END IF;
    IF NOT fencecache.is_basic_type(item.atttypid) THEN
      facts := facts || fencecache.describe_type(
        item.atttypid, format('column=%I of %s', item.attname, subject));
    END IF;
    IF source.has_all_columns AND item.attname = ANY (source.field_names) THEN
      facts := facts || format('!column=%I of %s has the name of a reference or embed', item.attname, subject);
    END IF;
    IF item.attgenerated = 'v' THEN
      facts := facts || (
        SELECT CASE WHEN item.attname = ANY (source.column_names)
                    THEN format('!column=%I of %s is virtual', item.attname, subject)
                    ELSE format('column=%I of %s#%s', item.attname, subject, oid) END
          FROM pg_attrdef WHERE adrelid = item.attrelid AND adnum = item.attnum);
    END IF;
    IF source.allowed_types ? item.attname THEN
      facts := facts || ARRAY(
        SELECT format('!column=%I of %s must have one of types=%s',
                      item.attname, subject, source.allowed_types -> item.attname)
          FROM pg_type t JOIN pg_type base ON base.oid = coalesce(nullif(t.typbasetype, 0), t.oid),
               concat(CASE base.typtype WHEN 'e' THEN 'anyenum' ELSE format_type(base.oid, -1) END) type_name
         WHERE t.oid = item.atttypid AND NOT source.allowed_types -> item.attname
                 ?| ARRAY[type_name, CASE WHEN item.attnotnull THEN type_name || ' NOT NULL' END]);
    END IF;
    IF item.attname = ANY (source.fixed_columns)
       OR (item.attnotnull AND item.attname = ANY (source.sort_columns)) THEN
      key_numbers := key_numbers || item.attnum;
    END IF;
    IF item.key_type <> (CASE WHEN item.atttypid = ANY ('{int2,int4,int8}'::regtype[]) THEN 'bigint'
                              WHEN item.atttypid = 'varchar'::regtype THEN 'text'
                              WHEN item.atttypid = 'timestamptz'::regtype THEN 'timestamptz'
                              WHEN item.atttypid = 'bool'::regtype THEN 'bool'
                              WHEN item.atttypid = 'bpchar'::regtype THEN 'bpchar'
                              WHEN item.key_type IN ('enum', 'citext') THEN (
                                SELECT CASE typtype WHEN 'e' THEN 'enum' ELSE typname END FROM pg_type
                                 WHERE oid = item.atttypid)
                              ELSE item.atttypid::regtype::text END) THEN
      facts := facts || format('!the key column=%I of %s has another type', item.attname, subject);
    ELSIF item.key_type IN ('text', 'bpchar') THEN
      facts := facts || ARRAY(
        SELECT format('!the key column=%I of %s has a nondeterministic collation', item.attname, subject)
          FROM pg_collation WHERE oid = item.attcollation AND NOT collisdeterministic);
    END IF;
  END LOOP;
  IF missing_columns <> '{}' THEN
    RETURN ARRAY[format('!%s or its column=%I does not exist', subject, missing_columns[1])];
  END IF;
  -- A key must have one row, or else rows in a total order. A listing orders its entries itself.
  IF source.fixed_columns <> '{}' AND NOT EXISTS (
    SELECT FROM pg_index WHERE indrelid = table_ids[1] AND indisunique AND indisvalid
       AND (indimmediate OR NOT source.is_writable) AND (indpred IS NULL OR NOT source.had_primary_key)
       AND (indkey::int2[])[:indnkeyatts - 1] OPERATOR(pg_catalog.<@) key_numbers) THEN
    facts := facts || format('!%s has no unique index on columns=%s', subject,
                             source.fixed_columns || source.sort_columns);
  END IF;

  -- One iteration per level of partitioning.
  WHILE table_ids <> '{}' LOOP
    SELECT facts || array_agg(
             CASE WHEN c.relrowsecurity THEN format('!%s has row-level security', subject)
                  WHEN c.relkind NOT IN ('r', 'p') OR c.relpersistence <> 'p'
                    THEN format('!%s or a partition is not a logged table', subject)
                  ELSE format('the storage of %s (TRUNCATE, a rewrite or a partition)#%s:%s:%s',
                              subject, c.oid, c.relfilenode, CASE WHEN c.relispartition THEN
                                (SELECT i.xmin FROM pg_inherits i WHERE i.inhrelid = c.oid) END) END)
                 || array_agg(format('the pg_class row of %s (see fencecache.trust_catalog)#%s:%s',
                                     subject, c.oid, c.xmin))
                      FILTER (WHERE c.relkind = 'r')
                 || array_agg(coalesce(
             (SELECT format('the trigger of %s#%s:%s', subject, c.oid, t.xmin) FROM pg_trigger t
               WHERE t.tgrelid = c.oid AND t.tgname = 'fencecache_record_write' AND t.tgenabled = 'A'
                 AND c.relhastriggers
                 -- AFTER INSERT OR UPDATE OR DELETE FOR EACH ROW, with no column list or condition.
                 AND t.tgtype = 29 AND t.tgattr[0] IS NULL AND t.tgqual IS NULL
                 AND (SELECT proname FROM pg_proc WHERE oid = t.tgfoid
                         AND pronamespace = 'fencecache'::regnamespace::oid) = source.trigger_function),
             format('!%s or a partition lacks the trigger fencecache_record_write in state ENABLE ALWAYS',
                    subject))),
           ARRAY(SELECT i.inhrelid FROM pg_inherits i WHERE i.inhparent = ANY (table_ids))
      INTO facts, table_ids FROM pg_class c WHERE c.oid = ANY (table_ids);
  END LOOP;
  RETURN facts;
END $$;

-- Returns the facts of all source tables, sorted. It takes no lock on them.
CREATE OR REPLACE FUNCTION fencecache.list_facts(prefix text) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT fact FROM fencecache.source_table s, unnest(fencecache.describe_source(s)) fact
                WHERE s.key_prefix = prefix ORDER BY fact COLLATE "C");
END $$;

-- Returns why changes can go unnoticed, or NULL. Problems sort first.
CREATE OR REPLACE FUNCTION fencecache.find_problem(facts text[]) RETURNS text
LANGUAGE sql IMMUTABLE AS $$ SELECT CASE WHEN starts_with(facts[1], '!') THEN substr(facts[1], 2) END $$;

-- Returns those of the virtual transaction ids that are open. An id survives PREPARE TRANSACTION, but
-- not a restart or promotion.
CREATE OR REPLACE FUNCTION fencecache.list_open_writers(writer_ids text[]) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
  IF pg_is_in_recovery() THEN
    RETURN '{}';
  END IF;
  RETURN ARRAY(SELECT id FROM unnest(writer_ids) id
                WHERE id IN (SELECT virtualtransaction FROM pg_locks) AND (SELECT fencecache.has_current_history()));
END $$;

-- Whether the stored fingerprint describes the catalog, and no tracked writer has ended.
CREATE OR REPLACE FUNCTION fencecache.has_current_fingerprint(prefix text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM fencecache.cached_table
     WHERE key_prefix = prefix AND fencecache.find_problem(fingerprint) IS NULL
       AND fingerprint = fencecache.list_facts(prefix)
       AND (unrecorded_writers = '{}' OR unrecorded_writers = fencecache.list_open_writers(unrecorded_writers)));
END $$;

-- Whether each visible change to the values of the prefix's keys is in the outbox or in a batch.
CREATE OR REPLACE FUNCTION fencecache.is_prefix_tracked(prefix text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN NOT EXISTS (SELECT FROM fencecache.bulk_write WHERE key_prefix IN (prefix, '')
                        AND transaction_id IS DISTINCT FROM pg_current_xact_id_if_assigned())
     AND coalesce((SELECT true FROM fencecache.catalog_digest d
                    WHERE scope = 'prefix=' || prefix AND digest = fencecache.compute_digest(d)),
                  fencecache.has_current_fingerprint(prefix));
END $$;

CREATE OR REPLACE FUNCTION fencecache.is_tracked(cached fencecache.cached_table) RETURNS boolean
LANGUAGE sql STABLE AS 'SELECT fencecache.is_prefix_tracked(cached.key_prefix)';

CREATE OR REPLACE FUNCTION fencecache.is_empty_partition(table_id oid) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '5ms' AS $$
BEGIN
  RETURN pg_relation_size(table_id) IS NOT DISTINCT FROM 0;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

-- Records the operator's statement that no program updates pg_class directly. A new version of a table's row
-- there then invalidates nothing by itself.
CREATE OR REPLACE FUNCTION fencecache.trust_catalog(is_trusted boolean = true) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  UPDATE fencecache.installation SET is_catalog_trusted = is_trusted WHERE true
$$;

-- Returns the table or partition that a fact about its storage, trigger or pg_class row concerns.
CREATE OR REPLACE FUNCTION fencecache.parse_table_id(fact text) RETURNS oid LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN fact ~ '^the (storage|trigger|pg_class row) ' THEN split_part(split_part(fact, '#', -1), ':', 1)::oid END
$$;

-- Returns the new facts of the triggers and pg_class rows that were rewritten. Writes can have gone
-- unrecorded in between.
CREATE OR REPLACE FUNCTION fencecache.list_rewritten_facts(old_facts text[], new_facts text[])
RETURNS SETOF text LANGUAGE sql STABLE AS $$
  SELECT fact FROM (SELECT unnest(new_facts) EXCEPT SELECT unnest(old_facts)) added (fact)
   WHERE fact ~ '^the (trigger|pg_class row) '
     AND fencecache.parse_table_id(fact) IN (SELECT fencecache.parse_table_id(unnest(old_facts)))
     AND NOT (starts_with(fact, 'the pg_class row ') AND (SELECT is_catalog_trusted FROM fencecache.installation))
$$;

-- Returns the differences that can have changed a value, or NULL. A new enum label is in no cached
-- value. A new partition that is empty now adds no row, whatever it held when it was attached.
-- A column whose catalog row changed can have been renamed and renamed back. A trigger that read
-- another column under its name meanwhile has made a renumbered write, unless that other column is
-- the one in trigger_columns. A change to a renumbered column's row therefore always counts.
CREATE OR REPLACE FUNCTION fencecache.describe_change(
  old_facts text[], new_facts text[], has_renumbered_write boolean) RETURNS text
LANGUAGE sql AS $$
  SELECT coalesce(
    fencecache.find_problem(new_facts),
    CASE WHEN fencecache.find_problem(old_facts) IS NOT NULL THEN 'its writes are recorded again'
         WHEN cardinality(old_facts) = 1 THEN 'a change to ' || rtrim(old_facts[1], '#') END,
    (SELECT left('a change to ' || string_agg(DISTINCT substring(fact FROM '^(.*)#'), ', '), 500)
       FROM (SELECT fact FROM (SELECT unnest(old_facts) EXCEPT SELECT unnest(new_facts)) removed (fact)
              WHERE NOT starts_with(fact, 'the pg_class row ')
                AND (has_renumbered_write OR NOT starts_with(fact, 'the catalog row '))
             UNION ALL
             SELECT fencecache.list_rewritten_facts(old_facts, new_facts)
             UNION ALL
             SELECT fact FROM (SELECT unnest(new_facts) EXCEPT SELECT unnest(old_facts)) added (fact)
              WHERE CASE WHEN fact ~ '^the (storage|trigger) '
                         THEN NOT fencecache.is_empty_partition(fencecache.parse_table_id(fact))
                         ELSE fact !~ '^(enum label|the catalog row|the pg_class row) ' END) changed (fact)))
$$;

-- A commit becomes visible before it invalidates the plans and catalog caches of other sessions, and
-- releases its locks afterwards. In between, those locks belong to the local transaction number 0, or
-- to a prepared transaction that is no longer listed.
CREATE OR REPLACE FUNCTION fencecache.await_catalog_invalidations() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  FOR attempt IN 1 .. 1000 LOOP
    IF NOT EXISTS (WITH held AS MATERIALIZED (TABLE pg_locks)
                   SELECT FROM held
                    WHERE locktype IN ('relation', 'object')
                      AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
                      AND CASE WHEN pid IS NOT NULL THEN virtualtransaction LIKE '%/0'
                               ELSE virtualtransaction NOT IN (
                                 SELECT virtualtransaction FROM held JOIN pg_prepared_xacts ON transaction = transactionid
                                  WHERE pid IS NULL) END) THEN
      RETURN;
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RAISE lock_not_available USING MESSAGE = 'a migration has not finished its commit within timeout=1s';
END $$;

-- A direct update of a catalog, or a replaced function, does not wait for the writers that have skipped
-- the trigger. This notes the open writers of the tables that facts concern, so that the end of each
-- counts as a further change.
CREATE OR REPLACE FUNCTION fencecache.track_open_writers(prefix text, facts text[], is_prepared_only boolean = false)
RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.cached_table SET unrecorded_writers = unrecorded_writers || writer_ids
    FROM (SELECT array_agg(DISTINCT virtualtransaction) FROM pg_locks
           WHERE relation IN (SELECT fencecache.parse_table_id(unnest(facts))) AND mode = 'RowExclusiveLock' AND granted
             AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
             AND (pid IS NULL OR (pid <> pg_backend_pid() AND NOT is_prepared_only))) writers (writer_ids)
   WHERE key_prefix = prefix AND writer_ids IS NOT NULL
$$;

-- Keeps the prefixes' version offsets from rising until this transaction ends. The lock with the key 0
-- covers every prefix.
CREATE OR REPLACE FUNCTION fencecache.pin_version_offsets(key_prefixes text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock_shared('fencecache.cached_table'::regclass::integer, lock_key)
     FROM (SELECT 0 UNION ALL SELECT hashtext(unnest(key_prefixes))) keys (lock_key);
END $$;

-- Returns false if a transaction still pins the offset, as a commit does while it waits for a standby.
CREATE OR REPLACE FUNCTION fencecache.try_lock_version_offset(prefix text, may_wait boolean) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('fencecache.cached_table'::regclass::integer, hashtext(prefix)) WHERE may_wait;
  RETURN pg_try_advisory_xact_lock('fencecache.cached_table'::regclass::integer, hashtext(prefix));
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  RETURN false;
END $$;

-- Stores the new fingerprints, and raises the versions of the key prefixes whose values may have
-- changed without outbox rows. The caller holds the log's lock, and takes its snapshot afterwards.
-- A prefix with a pinned offset is returned at once, and again when its versions have risen. In between,
-- its row of bulk_write with deferral_id keeps it from being served.
CREATE OR REPLACE FUNCTION fencecache.record_changes() RETURNS TABLE (prefix text, cause text)
LANGUAGE plpgsql AS $$
DECLARE
  deferral_id CONSTANT xid8 := '0';
  is_deferred boolean;
  old_facts text[];
  new_facts text[];
  has_renumbered_write boolean;
  writer_ids text[];
  open_ids text[];
  unverified CONSTANT record := fencecache.list_unverified_prefixes();
BEGIN
  FOR prefix IN SELECT key_prefix FROM fencecache.cached_table
                 WHERE key_prefix = ANY (unverified.prefixes) AND CASE WHEN key_prefix = ANY (unverified.prefixes)
                   THEN fingerprint <> fencecache.list_facts(key_prefix) OR unrecorded_writers <> '{}' END
                UNION SELECT key_prefix FROM fencecache.bulk_write WHERE key_prefix <> ''
                UNION SELECT key_prefix FROM fencecache.renumbered_write
  LOOP
    -- One snapshot shows both the facts and the writes that preceded them.
    WITH deleted AS (DELETE FROM fencecache.renumbered_write WHERE key_prefix = prefix RETURNING true)
    SELECT fingerprint, fencecache.list_facts(prefix), EXISTS (TABLE deleted), unrecorded_writers
      INTO old_facts, new_facts, has_renumbered_write, writer_ids
      FROM fencecache.cached_table WHERE key_prefix = prefix;
    cause := CASE WHEN NOT FOUND THEN 'uninstall' END;
    IF writer_ids <> '{}' THEN
      open_ids := fencecache.list_open_writers(writer_ids);
      IF open_ids <> writer_ids THEN
        cause := 'the end of a transaction that can have skipped the trigger';
        UPDATE fencecache.cached_table SET unrecorded_writers = open_ids WHERE key_prefix = prefix;
        -- Those that were prepared have other ids now.
        PERFORM fencecache.track_open_writers(prefix, new_facts, true) WHERE NOT fencecache.has_current_history();
      END IF;
    END IF;
    IF old_facts <> new_facts THEN
      DELETE FROM fencecache.catalog_digest WHERE scope IN ('tables', 'prefix=' || prefix);
      cause := coalesce(fencecache.describe_change(old_facts, new_facts, has_renumbered_write), cause);
      -- A statement that is planned for the new fingerprint_id must not see an older catalog.
      PERFORM fencecache.await_catalog_invalidations();
      PERFORM fencecache.track_open_writers(prefix,
        CASE WHEN fencecache.find_problem(old_facts) IS NOT NULL THEN new_facts
             ELSE ARRAY(SELECT fencecache.list_rewritten_facts(old_facts, new_facts)) END);
    END IF;
    DELETE FROM fencecache.bulk_write WHERE key_prefix = prefix AND transaction_id <> deferral_id;
    cause := coalesce(cause, CASE WHEN FOUND THEN 'a transaction whose rows were not all recorded' END);
    is_deferred := EXISTS (SELECT FROM fencecache.bulk_write WHERE key_prefix = prefix AND transaction_id = deferral_id);
    UPDATE fencecache.cached_table SET fingerprint = new_facts, fingerprint_id = DEFAULT
     WHERE key_prefix = prefix AND fingerprint <> new_facts;
    -- Nothing has been served since an earlier problem was recorded.
    CONTINUE WHEN (cause IS NULL AND NOT is_deferred)
               OR fencecache.find_problem(old_facts) || fencecache.find_problem(new_facts) <> '';
    -- Each API commit that used the old offset is in the caller's snapshot, or will abort.
    IF NOT fencecache.try_lock_version_offset(prefix, may_wait => NOT is_deferred) THEN
      INSERT INTO fencecache.bulk_write VALUES (deferral_id, prefix) ON CONFLICT DO NOTHING;
      IF cause IS NOT NULL THEN
        RETURN NEXT;
      END IF;
      CONTINUE;
    END IF;
    DELETE FROM fencecache.bulk_write WHERE key_prefix = prefix AND transaction_id = deferral_id;
    cause := coalesce(cause, 'the end of a commit that was running during the previous change');
    -- The new offset puts every version of the prefix above every earlier one.
    UPDATE fencecache.cached_table t
       SET fingerprint_id = DEFAULT, sweep_after_key = '', fork_numbers = '{}', fork_offsets = '{}',
           version_offset = fencecache.compute_version(t, nextval('fencecache.write_number'))
     WHERE key_prefix = prefix;
    RETURN NEXT;
  END LOOP;
  IF unverified.prefixes <> '{}' OR NOT unverified.has_table_digest THEN
    PERFORM fencecache.store_digests(unverified.prefixes, unverified.has_table_digest);
  END IF;
END $$;

-- The functions that triggers call. They run with the installer's rights.

-- The writes to a table's key take turns. Those to an existing row hold its lock, and the others hold
-- this one. The lock's row remains until the next checkpoint, so that a commit with one snapshot
-- conflicts with a write that it cannot see.
CREATE OR REPLACE FUNCTION fencecache.lock_key(written_key text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO fencecache.key_lock AS l VALUES (pg_current_xact_id(), written_key)
  ON CONFLICT (key) DO UPDATE SET transaction_id = excluded.transaction_id
   WHERE l.transaction_id <> excluded.transaction_id;
END $$;

-- Returns table_id if each of its column_numbers has the parallel one of column_names, or else NULL.
-- It is declared IMMUTABLE so that it runs when a trigger is planned. The regclass constant makes
-- every ALTER TABLE invalidate that plan. The lookup does not depend on the writer's snapshot.
CREATE OR REPLACE FUNCTION fencecache.match_columns(
  table_id regclass, column_numbers integer[], column_names text[]) RETURNS oid
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN column_names = ARRAY(
    SELECT (pg_identify_object_as_address('pg_class'::regclass, table_id, column_number)).object_names[3]
      FROM unnest(column_numbers) column_number) THEN table_id END;
END $$;

CREATE OR REPLACE FUNCTION fencecache.record_renumbered_write(prefixes text[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO fencecache.renumbered_write SELECT pg_current_xact_id(), unnest(prefixes)
  ON CONFLICT DO NOTHING;
END $$;

-- Makes this transaction's commit invalidate every key with one of the prefixes.
CREATE OR REPLACE FUNCTION fencecache.record_bulk_write(prefixes text[]) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO fencecache.bulk_write SELECT pg_current_xact_id(), unnest(prefixes) ON CONFLICT DO NOTHING
$$;

-- Ends the recording of this transaction's writes to the prefixes, if it has made too many.
CREATE OR REPLACE FUNCTION fencecache.detect_bulk_write(prefixes text[], max_write_count integer)
RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF EXISTS (SELECT FROM fencecache.outbox WHERE transaction_id = pg_current_xact_id()
             OFFSET max_write_count) THEN
    PERFORM fencecache.record_bulk_write(prefixes), set_config('fencecache.has_bulk_write', 'on', true);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.get_max_outbox_bytes() RETURNS bigint
LANGUAGE sql IMMUTABLE AS 'SELECT 1073741824';

-- Bounds outbox or listing_change while no cluster cleans it, at the price of a new history.
-- A random range of blocks costs the same however many rows are dead.
CREATE OR REPLACE FUNCTION fencecache.trim_table(table_id regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  block_count CONSTANT integer := 64;
  table_bytes CONSTANT bigint := pg_relation_size(table_id);
  first_block bigint;
  start_id tid;
  end_id tid;
BEGIN
  IF table_bytes <= fencecache.get_max_outbox_bytes() THEN
    RETURN;
  ELSIF (SELECT checkpoint_at < now() - interval '10 minutes' FROM fencecache.history) THEN
    first_block := abs(uuid_hash_extended(gen_random_uuid(), 0)
                       % (table_bytes / current_setting('block_size')::integer)) / block_count * block_count;
    start_id := format('(%s,0)', first_block);
    end_id := format('(%s,0)', first_block + block_count);
    EXECUTE format('DELETE FROM %1$s WHERE ctid = ANY (ARRAY(
                      SELECT ctid FROM %1$s WHERE ctid >= $1 AND ctid < $2 AND transaction_id <> pg_current_xact_id()
                         FOR UPDATE SKIP LOCKED))', table_id) USING start_id, end_id;
    PERFORM fencecache.record_bulk_write('{""}');
  END IF;
EXCEPTION WHEN serialization_failure THEN
  NULL;  -- Another writer has deleted these rows since this transaction's snapshot.
END $$;

CREATE OR REPLACE FUNCTION fencecache.trim_outbox() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fencecache.trim_table('fencecache.outbox'), fencecache.trim_table('fencecache.listing_change');
END $$;

-- One write in about 1,000 calls this. One call in count_interval counts the transaction's writes.
CREATE OR REPLACE FUNCTION fencecache.enforce_size_limits(
  prefixes text[], max_write_count integer, count_interval integer)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF uuid_hash(gen_random_uuid()) % count_interval = 0 THEN
    PERFORM fencecache.detect_bulk_write(prefixes, max_write_count);
  ELSE
    PERFORM fencecache.trim_outbox();
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.has_bulk_write(prefixes text[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN prefixes <@ ARRAY(SELECT key_prefix FROM fencecache.bulk_write
                            WHERE transaction_id = pg_current_xact_id());
END $$;

-- Computes a trigger's keys after a migration, which must not make the user's writes fail. Each
-- query yields two keys of its prefix. If it no longer fits the table, every key counts as written.
CREATE OR REPLACE FUNCTION fencecache.evaluate_keys(
  old_row anyelement, new_row anyelement, prefixes text[], queries text[]) RETURNS text[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  keys text[];
  pair text[];
BEGIN
  FOR index IN 1 .. cardinality(queries) LOOP
    BEGIN
      EXECUTE queries[index] INTO pair USING old_row, new_row;
    EXCEPTION WHEN undefined_column OR undefined_function THEN
      pair := ARRAY[NULL, NULL];
      PERFORM fencecache.record_bulk_write(prefixes[index:index]);
    END;
    keys := keys || pair;
  END LOOP;
  RETURN keys;
END $$;

-- The most writes at one position.
CREATE OR REPLACE FUNCTION fencecache.get_page_size() RETURNS integer
LANGUAGE sql IMMUTABLE AS 'SELECT 12000';

-- Returns a page of the outbox rows that are visible in to_snapshot and not in from_snapshot: those
-- that follow the given one in the order of the index outbox_order.
CREATE OR REPLACE FUNCTION fencecache.list_writes(
  from_snapshot pg_snapshot, to_snapshot pg_snapshot,
  after_id xid8 = '0', after_write_id bigint = 0, page_size integer = fencecache.get_page_size())
RETURNS TABLE (row_id tid, transaction_id xid8, write_id bigint, key text) LANGUAGE sql STABLE AS $$
  (SELECT ctid, transaction_id, write_id, key FROM fencecache.outbox
    WHERE transaction_id = after_id AND write_id > after_write_id
    ORDER BY transaction_id, write_id)
  UNION ALL
  (SELECT ctid, transaction_id, write_id, key FROM fencecache.outbox
    WHERE transaction_id = ANY (ARRAY(
            SELECT id FROM pg_snapshot_xip(from_snapshot) id
             WHERE id > after_id AND pg_visible_in_snapshot(id, to_snapshot)))
    ORDER BY transaction_id, write_id)
  UNION ALL
  (SELECT ctid, transaction_id, write_id, key FROM fencecache.outbox
    WHERE transaction_id >= pg_snapshot_xmax(from_snapshot) AND transaction_id > after_id
      AND transaction_id < pg_snapshot_xmax(to_snapshot)
      AND pg_visible_in_snapshot(transaction_id, to_snapshot)
    ORDER BY transaction_id, write_id)
  LIMIT page_size
$$;

CREATE OR REPLACE FUNCTION fencecache.lock_log() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('fencecache.batch'::regclass::integer, 0);
END $$;

-- Returns a text that changes when a transaction ends, or NULL if a round can have work without that.
-- After a round that found nothing, none is needed while the text from before that round is returned.
-- That round has verified the history and the timeline, which change only with these values.
CREATE OR REPLACE FUNCTION fencecache.get_idle_state() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT concat_ws(' ', pg_current_snapshot(), history_id, extract(epoch FROM pg_postmaster_start_time()),
                     left(pg_walfile_name(pg_current_wal_lsn()), 8), current_database(), current_setting('lc_monetary'))
      FROM fencecache.crash_marker
     WHERE NOT EXISTS (TABLE fencecache.bulk_write) AND NOT fencecache.has_due_listing()
       -- A tracked writer can end without a transaction id.
       AND EXISTS (SELECT FROM fencecache.catalog_digest WHERE scope = 'tables' AND NOT EXISTS (
                     SELECT FROM fencecache.cached_table
                      WHERE key_prefix = ANY (omitted_prefixes) AND unrecorded_writers <> '{}')));
END $$;

-- Whether a round would find no migration or bulk write, because the last batch had none and every
-- transaction that has ended between its snapshot and this one is its round or in harmless_ids.
CREATE OR REPLACE FUNCTION fencecache.has_only_harmless_commits(later_snapshot pg_snapshot, harmless_ids xid8[])
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM (SELECT xmin AS round_id, snapshot, changed_prefixes, is_every_key,
                        pg_snapshot_xmax(snapshot)::text::bigint AS first_id,
                        pg_snapshot_xmax(later_snapshot)::text::bigint AS end_id
                   FROM fencecache.batch ORDER BY position DESC LIMIT 1) head
     WHERE changed_prefixes = '{}' AND NOT is_every_key AND NOT EXISTS (TABLE fencecache.bulk_write)
       AND CASE WHEN end_id - first_id BETWEEN 0 AND cardinality(harmless_ids) + 1 THEN
             NOT EXISTS (
               SELECT FROM (SELECT pg_snapshot_xip(snapshot)
                            UNION ALL SELECT generate_series(first_id, end_id - 1)::text::xid8) candidates (id)
                WHERE pg_visible_in_snapshot(id, later_snapshot) AND id <> ALL (harmless_ids) AND id::xid <> round_id)
             AND fencecache.has_current_history() END);
END $$;

-- Whether record_schema_changes, record_changes and assign_history would have nothing to do in the
-- caller's snapshot. Starting their queries costs more than running them, so this has only one.
CREATE OR REPLACE FUNCTION fencecache.has_only_recorded_changes(head fencecache.batch)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN fencecache.has_valid_sequence(head) AND fencecache.has_accepted_timeline()
     AND head.history_id = (SELECT id FROM fencecache.history) AND fencecache.has_current_history()
     AND NOT EXISTS (TABLE fencecache.bulk_write) AND NOT EXISTS (TABLE fencecache.renumbered_write)
     AND 2 = (SELECT count(*) FROM fencecache.catalog_digest d
               WHERE scope IN ('schema', 'tables') AND coalesce(omitted_prefixes, '{}') = '{}'
                 AND digest = fencecache.compute_digest(d));
END $$;

-- Gives a position to every visible write and returns the last batch. The commit flushes the WAL,
-- so those writes are durable even if their own commits were asynchronous. The parameters are those
-- of assign_history and has_only_harmless_commits. Needs READ COMMITTED.
CREATE OR REPLACE FUNCTION fencecache.append_batch(
  known_history_id bigint, known_position bigint, known_version_base bigint = 0, harmless_ids xid8[] = '{}')
RETURNS fencecache.batch LANGUAGE plpgsql SET enable_sort = off SET jit = off AS $$
DECLARE
  max_page_count CONSTANT integer := 400;
  -- A larger batch takes a position for every page that it could have, so that its rows are read only once.
  max_counted_write_count CONSTANT integer := 32;
  max_check_count CONSTANT integer := 5;  -- Continuous migrations must not starve the log.
  changes record;
  head fencecache.batch;
  appended fencecache.batch;
  write_count integer;
  needs_check boolean := true;
BEGIN
  PERFORM fencecache.lock_log(), set_config('synchronous_commit', 'local', true),
          set_config('fencecache.is_own_write', 'on', true);
  -- REINDEX would deadlock with a later upgrade of the read lock.
  LOCK fencecache.batch IN ROW EXCLUSIVE MODE;
  SELECT * INTO head FROM fencecache.batch ORDER BY position DESC LIMIT 1;
  IF (known_history_id, known_position) = (head.history_id, head.position) THEN
    SELECT pg_current_snapshot(),
           ((harmless_ids <> '{}' AND fencecache.has_only_harmless_commits(pg_current_snapshot(), harmless_ids))
            OR fencecache.has_only_recorded_changes(head)) IS NOT TRUE
      INTO appended.snapshot, needs_check;
  END IF;
  IF needs_check THEN
    PERFORM fencecache.record_schema_changes(head);
    appended.snapshot := (SELECT pg_current_snapshot());
  END IF;
  appended.position := coalesce(head.position, 0) + 1;
  appended.history_id := head.history_id;
  appended.is_every_key := false;
  appended.changed_prefixes := '{}';
  appended.causes := '{}';
  -- The snapshot must follow each rise of versions. It also precedes a check that finds no change,
  -- so that no write gets an earlier position than a migration before it.
  FOR check_count IN 1 .. max_check_count LOOP
    EXIT WHEN NOT needs_check;
    SELECT array_agg(prefix) AS prefixes, array_agg(cause) AS causes INTO changes
      FROM fencecache.record_changes();
    EXIT WHEN changes.prefixes IS NULL;
    appended.changed_prefixes := appended.changed_prefixes || changes.prefixes;
    appended.causes := appended.causes || changes.causes;
    appended.snapshot := (SELECT pg_current_snapshot());
  END LOOP;
  IF appended.changed_prefixes <> '{}' THEN
    -- Their unrecorded writes have no edit numbers.
    UPDATE fencecache.cached_table SET permit_floor = fencecache.get_next_write_number()
     WHERE key_prefix = ANY (appended.changed_prefixes);
  END IF;
  IF needs_check THEN
    appended := fencecache.assign_history(appended, head, known_history_id, known_position, known_version_base);
  END IF;
  appended := fencecache.maintain_listings(appended);
  -- A foreign object that has met this round's writes can be dropped before the next round.
  IF needs_check OR appended.changed_prefixes <> '{}' THEN
    PERFORM fencecache.detect_schema_change() WHERE NOT fencecache.has_current_digest('schema');
  END IF;

  IF NOT appended.is_every_key THEN
    write_count := (SELECT count(*) FROM fencecache.list_writes(
                      head.snapshot, appended.snapshot, page_size => max_counted_write_count));
    IF write_count = max_counted_write_count THEN
      appended.position := head.position + max_page_count;
    -- An idle database gets no batch. A newly seen open transaction gets one, so that later calls
    -- do not scan its outbox rows again.
    ELSIF write_count = 0 AND appended.changed_prefixes = '{}' AND appended.history_id = head.history_id
          AND NOT EXISTS (SELECT FROM pg_snapshot_xip(appended.snapshot) open_id
                           WHERE open_id >= pg_snapshot_xmax(head.snapshot)) THEN
      RETURN head;
    END IF;
    -- A prefix is a record in every slot, and a position's records must fit into one message.
    appended.position := appended.position + cardinality(appended.changed_prefixes[2:]);
  END IF;
  appended.next_write_number := nextval('fencecache.write_number');
  -- If another program's rule or trigger discards the batch, no probe may succeed.
  INSERT INTO fencecache.batch VALUES (appended.*) RETURNING * INTO STRICT appended;
  RETURN appended;
END $$;

-- Returns the pages that follow after_position, up to about two pages' worth of writes, or no row
-- if the log was truncated there or may have lost rows (see guard.sql).
-- A batch's last page has the batch's position, and its other pages
-- have the positions after the previous batch, which leaves a position for each changed prefix.
-- next_cursor is NULL on a last page, and otherwise is the after_cursor of the next call.
CREATE OR REPLACE FUNCTION fencecache.read_pages(after_position bigint, after_cursor text)
RETURNS TABLE (page_position bigint, keys text[], write_ids bigint[], prefixes text[],
               causes text[], next_cursor text)
LANGUAGE plpgsql STABLE SET enable_sort = off SET jit = off AS $$
DECLARE
  last_write text[] := coalesce(nullif(after_cursor, ''), '{0,0}');
  previous fencecache.batch;
  batch fencecache.batch;
  write_count integer := 0;
BEGIN
  SELECT * INTO previous FROM fencecache.batch WHERE position <= after_position
     AND NOT EXISTS (SELECT FROM fencecache.bulk_write WHERE key_prefix = '')
   ORDER BY position DESC LIMIT 1;
  page_position := after_position;
  WHILE previous.position IS NOT NULL AND write_count < 2 * fencecache.get_page_size() LOOP
    SELECT * INTO batch FROM fencecache.batch WHERE position > page_position ORDER BY position LIMIT 1;
    EXIT WHEN NOT FOUND;
    page_position := page_position + 1;
    SELECT coalesce(array_agg(key), '{}'),
           coalesce(array_agg(write_id), '{}'),
           ARRAY[max(transaction_id)::text, (array_agg(write_id))[count(*)]::text]
      INTO keys, write_ids, last_write
      FROM fencecache.list_writes(previous.snapshot, batch.snapshot, last_write[1]::xid8, last_write[2]::bigint)
     WHERE NOT batch.is_every_key;
    write_count := write_count + cardinality(keys);
    prefixes := '{}';
    causes := '{}';
    next_cursor := last_write;
    IF cardinality(keys) < fencecache.get_page_size()
       OR page_position >= batch.position - cardinality(batch.changed_prefixes[2:]) THEN
      prefixes := batch.changed_prefixes;
      causes := batch.causes;
      IF batch.is_every_key OR cardinality(keys) = fencecache.get_page_size() THEN
        prefixes := prefixes || ''::text;
        causes := causes || 'more writes than one batch can list'::text;
      END IF;
      page_position := batch.position;
      next_cursor := NULL;
      last_write := '{0,0}';
      previous := batch;
    END IF;
    RETURN NEXT;
  END LOOP;
END $$;

-- A digest is a hash of the xmin of the catalog rows on which a fingerprint depends. No xmin returns
-- after a change, so while the digest matches, the fingerprint need not be computed. A digest that is
-- missing or differs costs only time. Digests are stored and deleted under the log's lock.

-- After VACUUM FULL of a catalog, a ctid can denote another row with the same xmin.
CREATE OR REPLACE FUNCTION fencecache.hash_catalog_files() RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT hash_array_extended(ARRAY[
    pg_relation_filenode('pg_namespace'), pg_relation_filenode('pg_class'), pg_relation_filenode('pg_trigger'),
    pg_relation_filenode('pg_attribute'), pg_relation_filenode('pg_index')], 0)
$$;

-- A new column rewrites the pg_class row, and a new trigger or index is no fact, so this needs only the
-- rows that existed. It finds them by ctid, which is cheaper than an index.
CREATE OR REPLACE FUNCTION fencecache.hash_relations(d fencecache.catalog_digest) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN hash_array_extended(ARRAY(
    SELECT xmin FROM pg_namespace WHERE ctid = ANY (d.namespace_row_ids)
    UNION ALL SELECT xmin FROM pg_class WHERE ctid = ANY (d.class_row_ids)
    UNION ALL SELECT xmin FROM pg_trigger WHERE ctid = ANY (d.trigger_row_ids)
    UNION ALL SELECT xmin FROM pg_attribute WHERE ctid = ANY (d.attribute_row_ids)
    UNION ALL SELECT xmin FROM pg_index WHERE ctid = ANY (d.index_row_ids)), fencecache.hash_catalog_files());
END $$;

-- A table's first child rewrites its pg_class row, so only parent_ids can get one unnoticed.
CREATE OR REPLACE FUNCTION fencecache.hash_children(d fencecache.catalog_digest) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN hash_array_extended(ARRAY(SELECT xmin FROM pg_inherits WHERE inhparent = ANY (d.parent_ids)), 0);
END $$;

-- Covers describe_collation.
CREATE OR REPLACE FUNCTION fencecache.hash_collations(d fencecache.catalog_digest) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  default_collation_id CONSTANT oid := 100;
BEGIN
  RETURN ARRAY(
    SELECT concat(xmin, CASE WHEN oid = ANY (d.sort_collation_ids) THEN pg_collation_actual_version(oid) END)
      FROM pg_collation WHERE oid = ANY (d.collation_ids) AND oid <> default_collation_id
    UNION ALL
    SELECT concat(xmin, CASE WHEN default_collation_id = ANY (d.sort_collation_ids)
                             THEN pg_database_collation_actual_version(oid) END)
      FROM pg_database WHERE datname = current_database())::text;
END $$;

-- Covers describe_type.
CREATE OR REPLACE FUNCTION fencecache.hash_types(d fencecache.catalog_digest) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN concat(current_setting('lc_monetary'), ':', hash_array_extended(ARRAY(
    SELECT xmin FROM pg_type WHERE oid = ANY (d.type_ids)
    UNION ALL (SELECT xmin FROM pg_enum WHERE enumtypid = ANY (d.type_ids) ORDER BY enumtypid, enumsortorder)
    UNION ALL SELECT xmin FROM pg_cast WHERE castsource = ANY (d.type_ids) AND casttarget = 'json'::regtype
    UNION ALL (SELECT xmin FROM pg_attribute WHERE attrelid = ANY (d.composite_ids) AND attnum > 0
                ORDER BY attrelid, attnum)
    UNION ALL SELECT xmin FROM pg_proc WHERE ctid = ANY (d.function_row_ids)), pg_relation_filenode('pg_proc')::bigint));
END $$;

-- Covers what list_schema_objects reads beyond hash_relations, other than a new overload.
CREATE OR REPLACE FUNCTION fencecache.hash_own_objects(d fencecache.catalog_digest) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN hash_array_extended(ARRAY(
    SELECT xmin FROM pg_proc WHERE ctid = ANY (d.function_row_ids)
    UNION ALL SELECT xmin FROM pg_trigger WHERE tgrelid = ANY (d.member_ids)
    UNION ALL SELECT xmin FROM pg_rewrite WHERE ev_class = ANY (d.member_ids)
    UNION ALL SELECT xmin FROM pg_index WHERE indrelid = ANY (d.member_ids)
    UNION ALL SELECT xmin FROM pg_inherits WHERE inhrelid = ANY (d.member_ids)
    UNION ALL SELECT xmin FROM pg_sequence WHERE seqrelid = 'fencecache.write_number'::regclass),
    pg_relation_filenode('pg_proc')::bigint);
END $$;

CREATE OR REPLACE FUNCTION fencecache.compute_digest(d fencecache.catalog_digest) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT concat_ws('/', fencecache.hash_relations(d),
                   CASE WHEN d.parent_ids <> '{}' THEN fencecache.hash_children(d) END,
                   CASE WHEN d.collation_ids <> '{}' THEN fencecache.hash_collations(d) END,
                   CASE WHEN d.type_ids <> '{}' THEN fencecache.hash_types(d) END,
                   CASE WHEN d.scope = 'schema' THEN fencecache.hash_own_objects(d) END)
$$;

CREATE OR REPLACE FUNCTION fencecache.has_current_digest(digest_scope text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fencecache.catalog_digest d
                  WHERE scope = digest_scope AND digest = fencecache.compute_digest(d));
END $$;

-- Returns the digest of tables and their partitions. It includes the types and collations that the
-- sources use.
CREATE OR REPLACE FUNCTION fencecache.create_digest(
  scope text, table_ids oid[], sources fencecache.source_table[], OUT d fencecache.catalog_digest)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  d.scope := scope;
  d.member_ids := ARRAY(
    WITH RECURSIVE member (id) AS (
      SELECT unnest(table_ids)
      UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id)) FROM member)
    SELECT id FROM member ORDER BY id);
  d.namespace_row_ids := ARRAY(
    SELECT ctid FROM pg_namespace WHERE oid = ANY (ARRAY(SELECT relnamespace FROM pg_class WHERE oid = ANY (table_ids))));
  d.class_row_ids := ARRAY(SELECT ctid FROM pg_class WHERE oid = ANY (d.member_ids) ORDER BY 1);
  d.trigger_row_ids := ARRAY(
    SELECT ctid FROM pg_trigger WHERE tgrelid = ANY (d.member_ids) AND tgname = 'fencecache_record_write' ORDER BY 1);
  d.attribute_row_ids := ARRAY(SELECT ctid FROM pg_attribute WHERE attrelid = ANY (table_ids) AND attnum > 0 ORDER BY 1);
  d.index_row_ids := ARRAY(
    SELECT ctid FROM pg_index WHERE indrelid = ANY (table_ids) AND indisunique AND scope <> 'schema' ORDER BY 1);
  d.parent_ids := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (d.member_ids) AND relhassubclass);
  WITH used AS MATERIALIZED (
    SELECT atttypid, nullif(attcollation, 0) AS collation_id, attname = ANY (s.fixed_columns) AS is_fixed,
           attname = ANY (s.sort_columns) AS is_sorted
      FROM unnest(sources) s, LATERAL (
             SELECT * FROM pg_attribute WHERE attrelid = fencecache.find_source_id(s) AND attnum > 0 OFFSET 0) a
     WHERE NOT attisdropped AND (s.has_all_columns OR attname = ANY (s.column_names)))
  SELECT ARRAY(SELECT DISTINCT collation_id FROM used WHERE collation_id IS NOT NULL AND (is_fixed OR is_sorted)),
         ARRAY(SELECT DISTINCT collation_id FROM used WHERE collation_id IS NOT NULL AND is_sorted),
         ARRAY(SELECT DISTINCT fencecache.list_used_types(atttypid)
                 FROM (SELECT DISTINCT atttypid FROM used WHERE NOT fencecache.is_basic_type(atttypid)) types)
    INTO d.collation_ids, d.sort_collation_ids, d.type_ids;
  d.composite_ids := ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (d.type_ids) AND typrelid <> 0);
  d.function_row_ids := ARRAY(
    SELECT ctid FROM pg_proc WHERE oid = ANY (ARRAY(
      SELECT typoutput::oid FROM pg_type WHERE oid = ANY (d.type_ids)
      UNION SELECT castfunc FROM pg_cast WHERE castsource = ANY (d.type_ids) AND casttarget = 'json'::regtype))
    UNION ALL
    SELECT ctid FROM pg_proc WHERE scope = 'schema' AND pronamespace = 'fencecache'::regnamespace
       AND proname = ANY ((SELECT function_names FROM fencecache.schema_state)::name[])
     ORDER BY 1);
  d.digest := fencecache.compute_digest(d);
END $$;

CREATE OR REPLACE FUNCTION fencecache.create_source_digest(
  scope text, prefixes text[], omitted_prefixes text[], OUT d fencecache.catalog_digest)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  d := (SELECT fencecache.create_digest(
                 scope, coalesce(array_agg(DISTINCT fencecache.find_source_id(s)), '{}'), array_agg(s))
          FROM fencecache.source_table s WHERE key_prefix = ANY (prefixes) AND key_prefix <> ALL (omitted_prefixes));
  d.omitted_prefixes := omitted_prefixes;
END $$;

-- Returns the prefixes whose fingerprints no digest shows to be current.
CREATE OR REPLACE FUNCTION fencecache.list_unverified_prefixes(OUT prefixes text[], OUT has_table_digest boolean)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  SELECT omitted_prefixes INTO prefixes FROM fencecache.catalog_digest d
   WHERE scope = 'tables' AND digest = fencecache.compute_digest(d);
  has_table_digest := FOUND;
  IF NOT has_table_digest THEN
    prefixes := ARRAY(SELECT key_prefix FROM fencecache.cached_table
                       WHERE NOT fencecache.has_current_digest('prefix=' || key_prefix));
  END IF;
END $$;

-- Replaces the digests of the prefixes. One that has a problem or tracked writers gets none. Each
-- INSERT has one snapshot for a digest and for what it stands for.
CREATE OR REPLACE FUNCTION fencecache.store_digests(prefixes text[], has_table_digest boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM fencecache.catalog_digest WHERE scope = ANY (ARRAY(SELECT 'prefix=' || unnest(prefixes)));
  INSERT INTO fencecache.catalog_digest
  SELECT d.* FROM (SELECT key_prefix FROM fencecache.cached_table
                    WHERE CASE WHEN key_prefix = ANY (prefixes) AND unrecorded_writers = '{}'
                                AND fencecache.find_problem(fingerprint) IS NULL
                               THEN fingerprint = fencecache.list_facts(key_prefix) END OFFSET 0) verified,
                  fencecache.create_source_digest('prefix=' || key_prefix, ARRAY[key_prefix], '{}') d;
  IF FOUND OR NOT has_table_digest THEN
    DELETE FROM fencecache.catalog_digest WHERE scope = 'tables';
    INSERT INTO fencecache.catalog_digest
    SELECT * FROM fencecache.create_source_digest('tables', ARRAY(SELECT key_prefix FROM fencecache.cached_table),
                                                  (fencecache.list_unverified_prefixes()).prefixes);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.store_schema_digest() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM fencecache.catalog_digest WHERE scope = 'schema';
  INSERT INTO fencecache.catalog_digest
  SELECT d.* FROM fencecache.schema_state, fencecache.create_digest('schema', fencecache.list_guarded_tables(), '{}') d
   WHERE row_version_hash = fencecache.hash_row_versions(function_names) AND NOT fencecache.is_schema_altered();
END $$;

-- Must follow each change to the definitions, or to the stored state of our own objects.
CREATE OR REPLACE FUNCTION fencecache.delete_digests() RETURNS void LANGUAGE sql AS $$
  SELECT fencecache.lock_log();
  DELETE FROM fencecache.catalog_digest WHERE true;
$$;

-- This reads a file. It is declared IMMUTABLE so that it runs only when its caller is planned.
CREATE OR REPLACE FUNCTION fencecache.get_system_id() RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN (pg_control_system()).system_identifier;
END $$;

-- The directory of a database's files is named after its OID, so this needs no query.
CREATE OR REPLACE FUNCTION fencecache.get_database_id() RETURNS oid LANGUAGE sql STABLE AS $$
  SELECT split_part(pg_relation_filepath('pg_class'), '/', -2)::oid
$$;

-- Only a physical copy of the whole server has the same identity.
CREATE OR REPLACE FUNCTION fencecache.get_database_identity() RETURNS text LANGUAGE sql STABLE AS $$
  SELECT concat_ws(':', fencecache.get_system_id(), 'fencecache.batch'::regclass::oid, fencecache.get_database_id())
$$;

-- Whether the current history began on this run of this server. A restored copy of a cleanly stopped
-- server looks like a restart, so every restart ends a history.
CREATE OR REPLACE FUNCTION fencecache.has_current_history() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fencecache.history JOIN fencecache.crash_marker ON history_id = id
                  WHERE server_started_at = pg_postmaster_start_time()
                    AND database_identity = fencecache.get_database_identity());
END $$;

-- The high half is a hash of the database's identity, and the low half is the timeline. Triggers
-- call this and the next function under require_confirmation's search_path.
CREATE OR REPLACE FUNCTION fencecache.get_timeline_stamp() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN ('x0' || left(encode(sha256(fencecache.get_database_identity()::bytea), 'hex'), 7)
               || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(64)::bigint;
END $$;

CREATE OR REPLACE FUNCTION fencecache.has_accepted_timeline() RETURNS boolean LANGUAGE sql AS $$
  SELECT fencecache.get_timeline_stamp() IS NOT DISTINCT FROM pg_sequence_last_value('fencecache.confirmed_timeline')
$$;

-- Whether this is a promoted physical copy that must wait for an operator. A restart keeps the
-- timeline, and a restored dump or pg_upgrade changes the identity. A data-only restore sets back the
-- sequence, but cannot replace the row of history.
CREATE OR REPLACE FUNCTION fencecache.needs_confirmation() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  stamp CONSTANT bigint := fencecache.get_timeline_stamp();
BEGIN
  IF (pg_sequence_last_value('fencecache.confirmed_timeline') # stamp) BETWEEN 1 AND (1::bigint << 32) - 1 THEN
    RETURN NOT EXISTS (SELECT FROM fencecache.history WHERE confirmed_stamp = stamp OR failover_mode = 'fenced');
  END IF;
  RETURN false;
END $$;

-- Makes this timeline the one from which a later promotion differs.
CREATE OR REPLACE FUNCTION fencecache.accept_timeline() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stamp CONSTANT bigint := fencecache.get_timeline_stamp();
BEGIN
  PERFORM setval('fencecache.confirmed_timeline', stamp);
  UPDATE fencecache.history SET confirmed_stamp = stamp WHERE confirmed_stamp IS DISTINCT FROM stamp;
END $$;

-- An operator's statement that the old primary accepts no more changes, or that this copy does not
-- replace it. It must not wait for standbys, which may not follow this server yet.
CREATE OR REPLACE FUNCTION fencecache.confirm_primary() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config('synchronous_commit', 'local', true), fencecache.accept_timeline();
  UPDATE fencecache.history
     SET confirmed_at = clock_timestamp(), confirmed_server_started_at = pg_postmaster_start_time()
   WHERE id IS NOT NULL;
END $$;

-- A server that accepts writes under the previous mode keeps accepting them.
CREATE OR REPLACE FUNCTION fencecache.set_failover_mode(mode text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fencecache.accept_timeline() WHERE NOT fencecache.needs_confirmation();
  UPDATE fencecache.history SET failover_mode = mode WHERE failover_mode IS DISTINCT FROM mode;
END $$;

-- Returns true once the server needs no confirmation. It is declared IMMUTABLE so that it runs only
-- when a trigger is planned: a session that can write never sees another timeline.
CREATE OR REPLACE FUNCTION fencecache.require_confirmation() RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- A login trigger that writes a cached table would otherwise lock out the session that confirms.
  IF current_setting('fencecache.is_confirming', true) = 'on' AND EXISTS (
    SELECT FROM pg_namespace WHERE nspname = 'fencecache' AND pg_has_role(session_user, nspowner, 'USAGE')) THEN
    RETURN true;
  END IF;
  FOR attempt IN 1 .. 500 LOOP
    IF NOT fencecache.needs_confirmation() THEN
      RETURN true;
    END IF;
    PERFORM pg_sleep(0.02);
  END LOOP;
  RAISE read_only_sql_transaction USING
    MESSAGE = 'this server was promoted, and fencecache may still serve the old primary''s rows; once the old primary is'
              ' stopped, or if this copy does not replace it, run "SELECT fencecache.confirm_primary()"',
    HINT = 'If this error prevents a login, connect as the schema''s owner with PGOPTIONS=''-c fencecache.is_confirming=on''.';
END $$;

-- In an API commit, this also notes that a round has seen all earlier changes; see require_recorded_changes.
CREATE OR REPLACE FUNCTION fencecache.check_truncate() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fencecache.require_confirmation();
  IF current_setting('fencecache.offset_sum', true) <> '' THEN
    PERFORM set_config('fencecache.truncated_prefixes', (fencecache.list_truncated_prefixes() || key_prefix)::text, true)
       FROM fencecache.cached_table t
      WHERE CASE WHEN (schema_name, table_name) = (TG_TABLE_SCHEMA, TG_TABLE_NAME) THEN fencecache.is_tracked(t) END;
  END IF;
  RETURN NULL;
END $$;

-- Gives check_truncate to exactly the user's tables whose writes are recorded. A partition inherits no
-- statement trigger and would keep its own when it is detached, so it gets none.
CREATE OR REPLACE FUNCTION fencecache.update_truncate_triggers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    WITH own_trigger AS MATERIALIZED (
      SELECT t.tgrelid, t.tgname, t.tgparentid, t.tgenabled, p.proname = 'check_truncate' AS is_check
        FROM pg_trigger t JOIN pg_proc p ON p.oid = t.tgfoid
       WHERE p.pronamespace = 'fencecache'::regnamespace::oid)
    SELECT CASE WHEN recorded.tgname IS NOT NULL THEN format(
             'CREATE OR REPLACE TRIGGER %1$I BEFORE TRUNCATE ON %2$s EXECUTE FUNCTION fencecache.check_truncate();
              ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$I',
             coalesce(existing.tgname, 'fencecache_check_truncate'), tgrelid::regclass)
           ELSE format('DROP TRIGGER IF EXISTS %I ON %s', existing.tgname, tgrelid::regclass) END
      FROM (SELECT * FROM own_trigger
             WHERE tgname = 'fencecache_record_write' AND tgparentid = 0::oid
               AND tgrelid <> 'fencecache.reserved_row'::regclass::oid) recorded
      FULL JOIN (SELECT * FROM own_trigger WHERE is_check) existing USING (tgrelid)
     WHERE recorded.tgname IS NULL OR existing.tgenabled IS DISTINCT FROM 'A'
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;

-- Raises the versions of the writes that follow head, and of no other: caches keep the earlier ones.
-- Every key with one of changed_prefixes has such a write, whatever its write number.
CREATE OR REPLACE FUNCTION fencecache.fork_history(
  head fencecache.batch, changed_prefixes text[], version_increase bigint)
RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.cached_table SET version_offset = version_offset + version_increase
   WHERE key_prefix = ANY (changed_prefixes);
  UPDATE fencecache.cached_table
     SET fork_numbers = fork_numbers || head.next_write_number,
         fork_offsets =
           fork_offsets || (coalesce(fork_offsets[cardinality(fork_offsets)], 0) + version_increase)
   WHERE key_prefix <> ALL (changed_prefixes);
  -- Of two transactions that were open at head, the one that survived can give a view's key the
  -- highest number and the count that the lost one gave it.
  INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
  SELECT pg_current_xact_id(), head.next_write_number + 1, row_number() OVER (), key, true
    FROM fencecache.outbox
   WHERE transaction_id >= pg_snapshot_xmin(head.snapshot)
     AND NOT pg_visible_in_snapshot(transaction_id, head.snapshot)
     AND is_view AND write_number < head.next_write_number
   GROUP BY key;
  UPDATE fencecache.history
     SET ancestor_ids = (id || ancestor_ids)[:64], fork_positions = (head.position || fork_positions)[:64]
   WHERE true;
$$;

-- Starts a log that shares nothing with the previous one, and raises every version.
CREATE OR REPLACE FUNCTION fencecache.reset_history(first_position bigint, version_increase bigint)
RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.cached_table t
     SET version_offset =
           greatest(fencecache.compute_version(t, nextval('fencecache.write_number')) + version_increase,
                    fencecache.get_clock_version()),
         fork_numbers = '{}', fork_offsets = '{}'
   WHERE true;
  UPDATE fencecache.history
     SET ancestor_ids = '{}', fork_positions = '{}',
         checkpoint_position = first_position, checkpoint_at = now(), slot_counts = '{}'
   WHERE true;
  DELETE FROM fencecache.outbox WHERE transaction_id >= pg_snapshot_xmax(pg_current_snapshot());
$$;

-- Returns the batch appended with its history: that of head, or a new one if commits may have been
-- lost. known_history_id and known_position are the last batch that the calling origin has seen, and
-- known_version_base is that history's version_base. The caller holds the log's lock.
CREATE OR REPLACE FUNCTION fencecache.assign_history(
  INOUT appended fencecache.batch, head fencecache.batch,
  known_history_id bigint, known_position bigint, known_version_base bigint)
LANGUAGE plpgsql AS $$
DECLARE
  max_fork_count CONSTANT integer := 1000;
  history record;
  version_increase bigint;
BEGIN
  IF NOT fencecache.has_accepted_timeline() THEN
    IF fencecache.needs_confirmation() THEN
      RAISE read_only_sql_transaction USING MESSAGE = 'this server was promoted and is not confirmed as the primary';
    END IF;
    PERFORM fencecache.accept_timeline();
  END IF;
  IF head.history_id = (SELECT id FROM fencecache.history) AND fencecache.has_current_history()
     AND (known_history_id <> head.history_id OR known_position <= head.position) THEN
    RETURN;
  END IF;
  -- Only a physical copy has a prefix of the log, with the same transaction ids.
  SELECT id, server_started_at, version_base,
         database_identity = fencecache.get_database_identity() AS is_same_database
    INTO history FROM fencecache.history;

  appended.history_id := (uuid_hash_extended(gen_random_uuid(), 0) & ~(1::bigint << 63)) | 1;
  -- No version may equal one of a lost commit, or a conditional write could match another value.
  -- The elapsed microseconds separate two histories that start from the same copy. Each lost
  -- history has had such an increase too, which only the origin can know.
  version_increase := CASE WHEN history.id = 0 THEN 0 ELSE
    (1::bigint << 32) + abs(extract(epoch FROM now() - history.server_started_at) * 1e6)
    + greatest(0, known_version_base - history.version_base) END;
  IF history.is_same_database AND history.id = head.history_id AND head.next_write_number IS NOT NULL
     AND (SELECT max(cardinality(fork_numbers)) FROM fencecache.cached_table) < max_fork_count
     -- A fork raises the view keys of the transactions that survived, and cannot see a prepared one's.
     AND NOT EXISTS (SELECT FROM pg_prepared_xacts, fencecache.cached_table
                      WHERE database = current_database() AND definition::json ->> 'kind' = 'view') THEN
    PERFORM fencecache.fork_history(head, appended.changed_prefixes, version_increase);
  ELSE
    PERFORM fencecache.reset_history(appended.position, version_increase);
    appended.is_every_key := true;
  END IF;
  UPDATE fencecache.history
     SET id = appended.history_id, database_identity = fencecache.get_database_identity(),
         server_started_at = pg_postmaster_start_time(), version_base = version_base + version_increase
   WHERE id IS NOT NULL;
  DELETE FROM fencecache.crash_marker WHERE history_id IS NOT NULL;
  INSERT INTO fencecache.crash_marker VALUES (appended.history_id);
END $$;

-- A copy that is taken before the first round needs a confirmation too.
SELECT fencecache.accept_timeline() WHERE NOT fencecache.needs_confirmation();

-- A commit must have the effect of its writes as single statements, in their order, in a transaction
-- of their own. These functions find out from the catalog where a cheaper way has the same effect.

-- Returns the table, its partitions, and the tables that its foreign key actions write.
CREATE OR REPLACE FUNCTION fencecache.list_affected_tables(table_id oid) RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE affected (id) AS (
      SELECT table_id
      UNION
      SELECT dependent.id FROM affected, LATERAL (
        SELECT inhrelid FROM pg_inherits WHERE inhparent = affected.id
        UNION ALL
        SELECT tgconstrrelid FROM pg_trigger
         WHERE tgrelid = affected.id
           AND (SELECT confrelid = tgrelid AND NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}'
                  FROM pg_constraint c WHERE c.oid = tgconstraint)) dependent (id))
    TABLE affected);
END $$;

-- Returns the parse trees of the defaults and check constraints that a write to the table can
-- evaluate, including those of domains. It omits the column defaults of filled_columns.
CREATE OR REPLACE FUNCTION fencecache.list_expressions(table_id oid, filled_columns name[]) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
  first_user_oid CONSTANT oid := 16384;
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE used (id) AS (
      SELECT atttypid FROM pg_attribute WHERE attrelid = table_id AND atttypid >= first_user_oid
      UNION
      SELECT unnest((SELECT ARRAY[typelem, typbasetype]
                            || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
                       FROM pg_type WHERE oid = used.id))
        FROM used WHERE used.id >= first_user_oid)
    SELECT unnest(ARRAY(SELECT conbin::text FROM pg_constraint WHERE contypid = used.id)
                  || (SELECT typdefaultbin::text FROM pg_type WHERE oid = used.id))
      FROM used WHERE used.id >= first_user_oid
    UNION ALL
    SELECT conbin::text FROM pg_constraint WHERE conrelid = table_id AND contype = 'c'
    UNION ALL
    SELECT adbin::text FROM pg_attrdef
     WHERE adrelid = table_id
       AND (SELECT attname <> ALL (filled_columns) FROM pg_attribute
             WHERE attrelid = table_id AND attnum = adnum));
END $$;

-- Returns 2 if the table's writes can tell that they share a transaction, as now() can; otherwise 1
-- if they depend on their order, as a sequence's numbers do; otherwise 0. It disregards the order that
-- foreign keys need. Updates evaluate no default, unless a foreign key sets one, or changes the key of
-- a row that a later write then inserts.
CREATE OR REPLACE FUNCTION fencecache.get_isolation_level(table_id oid, key_columns name[], has_only_updates boolean)
RETURNS integer LANGUAGE plpgsql STABLE AS $$
DECLARE
  filled_columns name[] := key_columns;
BEGIN
  IF has_only_updates AND NOT EXISTS (
    SELECT FROM pg_constraint WHERE conrelid = table_id AND contype = 'f' AND confupdtype NOT IN ('a', 'r')) THEN
    filled_columns := ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = table_id AND attnum > 0);
  END IF;
  RETURN (SELECT coalesce(max(level), 0) FROM (
    SELECT 2 FROM pg_trigger
     WHERE tgrelid = table_id
       AND (tgdeferrable OR NOT (tgisinternal OR tgname ~ '^fencecache_(record_write|check_truncate[_0-9]*)$'))
    UNION ALL
    SELECT 2 FROM pg_rewrite WHERE ev_class = table_id
    UNION ALL
    SELECT CASE WHEN call[1] IS NULL THEN 2 ELSE (
             SELECT CASE WHEN provolatile = 'i' THEN 0
                         WHEN pronamespace = 'pg_catalog'::regnamespace
                          AND proname IN ('nextval', 'clock_timestamp', 'gen_random_uuid') THEN 1
                         ELSE 2 END
               FROM pg_proc WHERE oid = call[1]::oid) END
      FROM unnest(fencecache.list_expressions(table_id, filled_columns)) tree,
           -- A cast from text to a date or time type can parse 'now'.
           regexp_matches(tree, 'funcid ([0-9]+)|SQLVALUEFUNCTION'
             '|:resulttype (?:108[23]|1114|1184|1266) :resultcollid 0 :coerceformat', 'g') call
    UNION ALL
    SELECT 1 FROM pg_attribute
     WHERE attrelid = table_id AND attidentity <> '' AND attname <> ALL (filled_columns)
    UNION ALL
    SELECT 1 FROM pg_index WHERE indrelid = table_id AND (indisunique OR indisexclusion)
    HAVING bool_and(indisprimary AND key_columns @> ARRAY(
             SELECT attname FROM pg_attribute
              WHERE attrelid = table_id AND attnum = ANY (indkey))) IS NOT TRUE) levels (level));
END $$;

-- Returns those of the prefixes whose commits need a transaction of their own, and whether writes with
-- these prefixes need one statement each, in their order.
CREATE OR REPLACE FUNCTION fencecache.classify_prefixes(
  key_prefixes text[], has_only_updates boolean = false, OUT exclusive_prefixes text[], OUT is_ordered boolean)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  table_ids oid[];
BEGIN
  SELECT array_agg(DISTINCT key_prefix) FILTER (WHERE level = 2), max(level) > 0, array_agg(table_id)
    INTO exclusive_prefixes, is_ordered, table_ids
    FROM fencecache.cached_table,
         unnest(fencecache.list_affected_tables(
           to_regclass(format('%I.%I', schema_name, table_name)))) table_id,
         fencecache.get_isolation_level(table_id, key_columns, has_only_updates) level
   WHERE key_prefix = ANY (key_prefixes);
  is_ordered := is_ordered OR table_ids && ARRAY(
    SELECT tgconstrrelid FROM pg_trigger WHERE tgrelid = ANY (table_ids) AND tgconstrrelid <> 0);
END $$;

-- Locks the existing rows that the writes update. Returns the transactions that insert or delete a row.
CREATE OR REPLACE FUNCTION fencecache.lock_updated_rows(writes fencecache.api_write[], OUT other_indexes integer[])
LANGUAGE plpgsql AS $$
DECLARE
  part record;
  locked_keys text[];
BEGIN
  writes := ARRAY(SELECT w FROM unnest(writes) w WHERE rejection IS NULL AND refusal IS NULL);
  other_indexes := ARRAY(SELECT transaction_index FROM unnest(writes) WHERE value IS NULL);
  FOR part IN
    SELECT key_prefix, primary_keys, format(
             'SELECT ARRAY(SELECT %s FROM %I.%I t, pg_catalog.unnest($1) w (primary_key) WHERE %s FOR NO KEY UPDATE OF t)',
             key_expression, schema_name, table_name, fencecache.match_key(t)) AS statement
      FROM (SELECT key_prefix, array_agg(primary_key) AS primary_keys FROM unnest(writes)
             WHERE value IS NOT NULL GROUP BY 1) w
      JOIN fencecache.cached_table t USING (key_prefix)
  LOOP
    PERFORM fencecache.use_role_settings();
    EXECUTE part.statement INTO locked_keys USING part.primary_keys;
    PERFORM fencecache.use_own_settings();
    other_indexes := other_indexes || ARRAY(
      SELECT transaction_index FROM unnest(writes) WHERE key_prefix = part.key_prefix AND primary_key <> ALL (locked_keys));
  END LOOP;
  other_indexes := ARRAY(SELECT DISTINCT unnest(other_indexes));
END $$;

-- The type json stores the escapes of NUL and of lone surrogates, but PostgreSQL's functions fail if one
-- occurs anywhere in a document. A mask makes such an escape that of U+FDD0, followed by its digits.

CREATE OR REPLACE FUNCTION fencecache.mask_escapes(document text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN strpos(document, E'\\u') = 0 THEN document
              ELSE regexp_replace(document, E'\\\\u(0000|FDD0|[dD][89a-fA-F])', E'\\\\uFDD0\\1', 'g') END
$$;

CREATE OR REPLACE FUNCTION fencecache.unmask_escapes(document text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT replace(document, E'\\uFDD0', E'\\u')
$$;

-- Returns the JSON in value. The fields of an object other than parsed_fields are masked.
CREATE OR REPLACE FUNCTION fencecache.parse_value(value bytea, parsed_fields name[]) RETURNS json
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  document CONSTANT text := convert_from(value, 'UTF8');
  masked CONSTANT text := fencecache.mask_escapes(document);
BEGIN
  IF masked = document OR json_typeof(document::json) <> 'object' THEN
    RETURN document::json;
  END IF;
  RETURN (
    SELECT json_object_agg(field_name, CASE WHEN field_name = ANY (parsed_fields)
                                            THEN fencecache.unmask_escapes(field::text)::json ELSE field END)
      FROM json_each(masked::json) fields (masked_name, field),
           LATERAL (SELECT replace(to_json(masked_name)::text, E'\uFDD0', E'\\u')::json #>> '{}') names (field_name));
END $$;

-- Returns a field of value as it was sent, or NULL for a JSON null.
CREATE OR REPLACE FUNCTION fencecache.extract_json(value bytea, field_name text) RETURNS json
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN nullif(fencecache.unmask_escapes((fencecache.parse_value(value, '{}') -> field_name)::text), 'null')::json;
END $$;

-- The functions that turn the writes of a commit into statements.

-- Returns the quoted key columns, each after qualifier.
CREATE OR REPLACE FUNCTION fencecache.list_key_columns(cached fencecache.cached_table, qualifier text)
RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN substr(format(repeat(',' || qualifier || '%I', cardinality(cached.key_columns)),
                       VARIADIC cached.key_columns), 2);
END $$;

-- The spelling of a key has one meaning, whatever DateStyle and TimeZone are.
CREATE OR REPLACE FUNCTION fencecache.parse_date(key_part text) RETURNS date
LANGUAGE plpgsql IMMUTABLE STRICT AS 'BEGIN RETURN key_part::pg_catalog.date; END';

CREATE OR REPLACE FUNCTION fencecache.parse_timestamp(key_part text) RETURNS timestamptz
LANGUAGE plpgsql IMMUTABLE STRICT AS 'BEGIN RETURN key_part::pg_catalog.timestamptz; END';

-- Returns the SQL condition that the row t has the key w.primary_key.
CREATE OR REPLACE FUNCTION fencecache.match_key(cached fencecache.cached_table) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT format('(%s) OPERATOR(pg_catalog.=) (%s)', fencecache.list_key_columns(cached, 't.'), cached.key_values)
$$;

-- Validates a JSON value and returns the names of its fields.
CREATE OR REPLACE FUNCTION fencecache.list_fields(
  key_columns name[], key_types text[], primary_key text, value bytea)
RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  document CONSTANT json := fencecache.parse_value(value, key_columns);
  part text := primary_key;
  field text;
BEGIN
  IF json_typeof(document) <> 'object' THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('the value must be a JSON object of columns, not a JSON %s', json_typeof(document));
  END IF;
  FOR index IN 1 .. cardinality(key_columns) LOOP
    field := document ->> key_columns[index]::text;
    IF cardinality(key_columns) > 1 THEN
      part := replace(replace(split_part(primary_key, ':', index), '%3A', ':'), '%25', '%');
    END IF;
    IF key_types[index] = 'timestamptz' THEN
      field := field::timestamptz;
      part := part::timestamptz;
    END IF;
    IF field <> part THEN
      RAISE invalid_parameter_value USING MESSAGE =
        format('field=%I must equal the primary key in the key', key_columns[index]);
    END IF;
  END LOOP;
  RETURN ARRAY(SELECT json_object_keys(document));
END $$;

-- Returns old_value if a read shows both values alike. JSON has no array bounds and only one null, so
-- writing back what was read would otherwise change the column.
CREATE OR REPLACE FUNCTION fencecache.choose_value(old_value anyelement, new_value anyelement)
RETURNS anyelement LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET extra_float_digits = 1 AS $$
BEGIN
  IF coalesce(to_json(old_value)::text, 'null') = coalesce(to_json(new_value)::text, 'null') THEN
    RETURN old_value;
  END IF;
  RETURN new_value;
END $$;

-- Returns value as a read prints it, without rounding floating-point numbers.
CREATE OR REPLACE FUNCTION fencecache.format_json(value anyelement) RETURNS json
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET extra_float_digits = 1 AS 'SELECT to_json(value)';

-- Returns the type beneath any domains, and with skips_arrays beneath any arrays too.
CREATE OR REPLACE FUNCTION fencecache.get_base_type(type_id oid, skips_arrays boolean) RETURNS oid
LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
  first_domain_oid CONSTANT oid := 10000;  -- The first domains are those of information_schema.
BEGIN
  IF type_id < first_domain_oid AND NOT skips_arrays THEN
    RETURN type_id;
  END IF;
  RETURN coalesce(fencecache.get_base_type(
    (SELECT CASE WHEN typbasetype <> 0 THEN typbasetype WHEN skips_arrays AND typcategory = 'A' THEN typelem END
       FROM pg_type WHERE oid = type_id), skips_arrays), type_id);
END $$;

-- Quotes an element of an array, composite or hstore literal.
CREATE OR REPLACE FUNCTION fencecache.quote_element(literal text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT '"' || replace(replace(literal, E'\\', E'\\\\'), '"', E'\\"') || '"'
$$;

-- Returns the input text of the value that document denotes. type_id is not a domain. json_to_record
-- would drop unknown fields, take a JSON element that is an array for another dimension, and parse a
-- number as money in the notation of lc_monetary.
CREATE OR REPLACE FUNCTION fencecache.format_literal(document json, type_id oid) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  kind CONSTANT text := json_typeof(document);
  base record;
  element_id oid;
  has_dimensions boolean;
  elements text[];
  unknown_field text;
  literal text;
BEGIN
  IF type_id = ANY ('{json,jsonb}'::regtype[]) AND kind <> 'null' THEN
    RETURN document;
  ELSIF type_id = 'money'::regtype AND kind = 'number' THEN
    RETURN document::text::numeric::money;
  ELSIF kind NOT IN ('array', 'object') THEN
    RETURN document #>> '{}';
  END IF;
  SELECT typname, typcategory, typelem, typdelim, typrelid INTO base FROM pg_type WHERE oid = type_id;
  IF base.typcategory = 'A' THEN
    element_id := fencecache.get_base_type(base.typelem, false);
    has_dimensions := element_id <> ALL ('{json,jsonb}'::regtype[])
                      AND element_id = fencecache.get_base_type(element_id, true);
    elements := ARRAY(
      SELECT CASE WHEN has_dimensions AND json_typeof(element) = 'array'
                  THEN fencecache.format_literal(element, type_id)
                  ELSE coalesce(fencecache.quote_element(fencecache.format_literal(element, element_id)), 'NULL')
             END FROM json_array_elements(document) element);
    -- PostgreSQL 15 misreads sub-arrays of unequal depth and rejects empty ones.
    IF elements[1] LIKE '{%' THEN
      IF (SELECT count(DISTINCT substring(element FROM '^[{]*')) > 1 FROM unnest(elements) element) THEN
        RAISE invalid_text_representation USING MESSAGE = 'the sub-arrays of an array must have matching dimensions';
      ELSIF '{}' = ALL (elements) THEN
        RETURN '{}';
      END IF;
    END IF;
    literal := '{' || array_to_string(elements, base.typdelim::text) || '}';
  ELSIF base.typrelid <> 0 THEN
    SELECT concat('(', string_agg(coalesce(fencecache.quote_element(fencecache.format_literal(
             document -> attname::text, fencecache.get_base_type(atttypid, false))), ''), ',' ORDER BY attnum), ')'),
           (SELECT min(field) FROM json_object_keys(document) field
             WHERE field <> ALL (coalesce(array_agg(attname::text), '{}')))
      INTO literal, unknown_field
      FROM pg_attribute WHERE attrelid = base.typrelid AND attnum > 0 AND NOT attisdropped;
    IF unknown_field IS NOT NULL THEN
      RAISE invalid_parameter_value USING MESSAGE =
        format('field=%s is not an attribute of type=%I', to_json(left(unknown_field, 64)), base.typname);
    END IF;
  ELSIF base.typname = 'hstore' AND base.typcategory = 'U' THEN
    SELECT concat(string_agg(
             fencecache.quote_element(key) || '=>' || coalesce(fencecache.quote_element(value), 'NULL'), ','))
      INTO literal FROM json_each_text(document);
  END IF;
  RETURN coalesce(literal, document::text);
END $$;

-- Parses the field v of document, in whose literal an unquoted NULL is a null element. value gives the result
-- its type.
CREATE OR REPLACE FUNCTION fencecache.parse_with_array_nulls(document json, type_name text, INOUT value anyelement)
LANGUAGE plpgsql STABLE SET array_nulls = on AS $$
DECLARE
  parsed record;
BEGIN
  EXECUTE pg_catalog.concat('SELECT p.v FROM pg_catalog.json_to_record($1) p (v ', type_name, ')')
  INTO parsed USING document;
  value := parsed.v;
END $$;

-- Returns the type as which a column's JSON field is parsed into the row f, if it is, and the SQL for the
-- column's value in a new row and in the existing row t.
CREATE OR REPLACE FUNCTION fencecache.map_field(
  column_name name, type_id oid, type_modifier integer,
  OUT field_type text, OUT insert_value text, OUT update_value text) LANGUAGE plpgsql STABLE AS $$
DECLARE
  leaf_id CONSTANT oid := fencecache.get_base_type(type_id, true);
  base_id CONSTANT oid := fencecache.get_base_type(type_id, false);
  is_array CONSTANT boolean := leaf_id <> base_id;
  is_json CONSTANT boolean := leaf_id = ANY ('{json,jsonb}'::regtype[]);
BEGIN
  field_type := format_type(type_id, type_modifier);
  insert_value := format('f.%I', column_name);
  IF (is_array AND is_json) OR leaf_id = 'money'::regtype
     OR (SELECT typrelid <> 0 FROM pg_type WHERE oid = leaf_id)
     OR EXISTS (SELECT FROM pg_cast WHERE castsource = leaf_id AND casttarget = 'json'::regtype AND NOT is_json) THEN
    -- An explicit cast would truncate a value that is too long.
    insert_value := format(
      CASE WHEN current_setting('array_nulls')::boolean
           THEN '(SELECT p.v FROM pg_catalog.json_to_record(%1$s) p (v %2$s))'
           ELSE 'fencecache.parse_with_array_nulls(%1$s, %2$L, NULL::%3$s)::%2$s' END,
      format('pg_catalog.json_build_object(''v'', fencecache.format_literal(%s, %s::pg_catalog.oid))',
             insert_value, base_id),
      field_type, format_type(base_id, -1));
    -- A string is a literal, which can have what a read omits.
    update_value := format(
      $sql$CASE WHEN fencecache.format_json(t.%1$I)::%3$s::pg_catalog.text
                     OPERATOR(pg_catalog.=) f.%1$I::%3$s::pg_catalog.text THEN t.%1$I
                WHEN pg_catalog.json_typeof(f.%1$I) OPERATOR(pg_catalog.=) 'string' THEN %2$s
                ELSE fencecache.choose_value(t.%1$I, %2$s) END$sql$,
      column_name, insert_value, CASE leaf_id WHEN 'jsonb'::regtype THEN 'jsonb' ELSE 'json' END);
    field_type := 'json';
  ELSIF leaf_id = 'json'::regtype THEN
    insert_value := format('fencecache.extract_json(w.value, %L)::%s', column_name, field_type);
    update_value := format('fencecache.choose_value(t.%I, %s)', column_name, insert_value);
    field_type := NULL;
  ELSIF is_array OR is_json THEN
    update_value := format('fencecache.choose_value(t.%I, %s)', column_name, insert_value);
  ELSE
    update_value := insert_value;
  END IF;
END $$;

-- Returns the SQL fragments for writing values with these fields.
CREATE OR REPLACE FUNCTION fencecache.map_fields(
  cached fencecache.cached_table, field_names text[], OUT mapping fencecache.field_mapping)
LANGUAGE plpgsql AS $$
DECLARE
  mapped record;
BEGIN
  IF cached.value_column IS NOT NULL THEN
    mapping := ROW(quote_ident(cached.value_column), NULL, 'w.value', 'w.value');
    RETURN;
  END IF;
  SELECT min(field) FILTER (WHERE attname IS NULL) AS unknown_field,
         ROW(string_agg(quote_ident(attname), ', ') FILTER (WHERE is_writable),
             ', pg_catalog.json_to_record('
               || CASE WHEN bool_and(field_type IS NOT NULL)
                       THEN 'pg_catalog.convert_from(w.value, ''UTF8'')::pg_catalog.json'
                       ELSE format('fencecache.parse_value(w.value, ARRAY[%s]::pg_catalog.name[])',
                                   string_agg(quote_literal(attname), ', ') FILTER (WHERE field_type IS NOT NULL))
                  END || ') AS f ('
               || string_agg(quote_ident(attname) || ' ' || field_type, ', ')
                  FILTER (WHERE is_writable) || ')',
             string_agg(insert_value, ', ') FILTER (WHERE is_writable),
             string_agg(update_value, ', ') FILTER (WHERE is_writable))::fencecache.field_mapping AS lists
    INTO mapped
    FROM (SELECT DISTINCT unnest(field_names)) fields (field)
    LEFT JOIN (SELECT attname, m.*,
                      attname <> ALL (cached.key_columns) AND attgenerated = '' AND attidentity <> 'a'
                        AS is_writable
                 FROM pg_attribute, fencecache.map_field(attname, atttypid, atttypmod) m
                WHERE attrelid = format('%I.%I', cached.schema_name, cached.table_name)::regclass
                  AND attnum > 0 AND NOT attisdropped AND attname::text = ANY (field_names)
                  AND (cached.column_names IS NULL OR attname = ANY (cached.column_names))
              ) columns ON attname::text = field;
  IF mapped.unknown_field IS NOT NULL THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('field=%s is not a cached column of table=%I',
             to_json(left(mapped.unknown_field, 64)), cached.table_name);
  END IF;
  mapping := mapped.lists;
END $$;

-- Updates or inserts rows whose order does not matter.
-- INSERT ON CONFLICT DO UPDATE would reject a value that omits a NOT NULL column of an existing row.
CREATE OR REPLACE FUNCTION fencecache.upsert_rows(
  cached fencecache.cached_table, mapping fencecache.field_mapping, primary_keys text[],
  row_values bytea[], must_insert boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  target CONSTANT text := format('%I.%I AS t', cached.schema_name, cached.table_name);
  statement text;
  stored_key text;
  stored_keys text[];
  has_other_key boolean;
  update_statement CONSTANT text :=
    CASE WHEN must_insert THEN NULL
         WHEN mapping.column_list IS NULL
           THEN 'SELECT w.primary_key FROM %1$s, %7$s WHERE %3$s FOR NO KEY UPDATE OF t'
         ELSE 'UPDATE %1$s SET (%4$s) = ROW(%5$s) FROM %7$s WHERE %3$s RETURNING %8$s' END;
BEGIN
  -- The second update finds the rows that were deleted and inserted again while the first waited.
  FOREACH statement IN ARRAY ARRAY[
    update_statement, update_statement,
    'INSERT INTO %1$s (%2$s%6$s) SELECT %9$s FROM %7$s ON CONFLICT (%2$s) DO NOTHING RETURNING %8$s'
  ] LOOP
    CONTINUE WHEN statement IS NULL;
    stored_keys := '{}';
    statement := format(
      statement, target, fencecache.list_key_columns(cached, ''), fencecache.match_key(cached),
      mapping.column_list, mapping.update_list, ', ' || mapping.column_list,
      -- Planning a join takes longer than writing one row.
      concat(CASE cardinality(primary_keys) WHEN 1 THEN '(SELECT $1[1], $2[1])'
               ELSE 'ROWS FROM (pg_catalog.unnest($1), pg_catalog.unnest($2))' END,
             ' w (primary_key, value)', mapping.from_item),
      cached.key_expression, concat_ws(', ', cached.key_values, mapping.insert_list));
    PERFORM fencecache.use_role_settings();
    FOR stored_key IN EXECUTE statement USING primary_keys, row_values LOOP
      stored_keys := pg_catalog.array_append(stored_keys, stored_key);
    END LOOP;
    PERFORM fencecache.use_own_settings();
    IF stored_keys = primary_keys THEN
      RETURN;
    END IF;

    SELECT array_agg(key ORDER BY w.index) FILTER (WHERE stored.key IS NULL),
           array_agg(w.value ORDER BY w.index) FILTER (WHERE stored.key IS NULL),
           bool_or(w.key IS NULL)
      INTO primary_keys, row_values, has_other_key
      FROM unnest(primary_keys, row_values) WITH ORDINALITY w (key, value, index)
      FULL JOIN unnest(stored_keys) stored (key) USING (key);
    IF has_other_key THEN
      RAISE invalid_parameter_value USING MESSAGE =
        format('table=%I stored a row under another primary key', cached.table_name);
    ELSIF primary_keys IS NULL THEN
      RETURN;
    END IF;
  END LOOP;
  RAISE serialization_failure USING MESSAGE = 'a row was inserted concurrently';
END $$;

-- Aborts the transaction if a key has matched several rows, as after a change of the primary key.
CREATE OR REPLACE FUNCTION fencecache.require_unique_key(cached fencecache.cached_table, row_count bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF row_count > 1 THEN
    RAISE serialization_failure USING MESSAGE = format(
      'table=%I has row_count=%s rows for one key; run "fencecache postgres check"',
      cached.table_name, row_count);
  END IF;
END $$;

-- Returns the number of rows with the key. locking_clause is empty or locks the rows t.
CREATE OR REPLACE FUNCTION fencecache.count_rows(
  cached fencecache.cached_table, primary_key text, locking_clause text, OUT result_count bigint)
LANGUAGE plpgsql AS $$
DECLARE
  statement CONSTANT text := format('SELECT FROM %I.%I t, (SELECT $1) w (primary_key) WHERE %s %s',
                                    cached.schema_name, cached.table_name, fencecache.match_key(cached), locking_clause);
BEGIN
  PERFORM fencecache.use_role_settings();
  EXECUTE statement USING primary_key;
  GET DIAGNOSTICS result_count = ROW_COUNT;
  PERFORM fencecache.use_own_settings();
END $$;

-- Locks one row against writers and returns whether it exists.
CREATE OR REPLACE FUNCTION fencecache.lock_row(cached fencecache.cached_table, primary_key text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  locked_row_count bigint;
BEGIN
  FOR attempt IN 1 .. 4 LOOP
    locked_row_count := fencecache.count_rows(cached, primary_key, 'FOR NO KEY UPDATE OF t');
    IF locked_row_count > 0 THEN
      PERFORM fencecache.require_unique_key(cached, locked_row_count);
      RETURN true;
    -- A transaction that deleted the row meanwhile can also have inserted it again.
    ELSIF fencecache.count_rows(cached, primary_key, '') = 0 THEN
      RETURN false;
    END IF;
  END LOOP;
  RAISE serialization_failure USING MESSAGE =
    format('a row of table=%I is visible but cannot be locked', cached.table_name);
END $$;

-- Returns the last visible outbox row of a table's key, or NULL.
CREATE OR REPLACE FUNCTION fencecache.find_last_write(written_key text, OUT write fencecache.outbox)
LANGUAGE plpgsql AS $$
BEGIN
  SELECT * INTO write FROM fencecache.outbox WHERE key = written_key
   ORDER BY write_number DESC, write_id DESC LIMIT 1;
END $$;

-- Returns the id of this transaction's last write to the key, or NULL if that precedes start_id.
CREATE OR REPLACE FUNCTION fencecache.find_write_id(written_key text, start_id bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  write CONSTANT fencecache.outbox := fencecache.find_last_write(written_key);
BEGIN
  RETURN CASE WHEN write.transaction_id = pg_current_xact_id() AND write.write_id >= start_id
              THEN write.write_id END;
END $$;

-- Returns the one INSERT, UPDATE or DELETE that triggers and rules see of a write, or NULL if it sets no
-- column of an existing row. arguments is the SQL for the primary key and the value.
CREATE OR REPLACE FUNCTION fencecache.format_write(
  cached fencecache.cached_table, mapping fencecache.field_mapping, arguments text,
  is_delete boolean, is_present boolean, OUT statement text, OUT has_rules boolean)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  target CONSTANT text := format('%I.%I', cached.schema_name, cached.table_name);
  source CONSTANT text := concat('(SELECT ', arguments, ') w (primary_key, value)', mapping.from_item);
  selection CONSTANT text := source || ' WHERE ' || fencecache.match_key(cached);
BEGIN
  -- Rules can forbid RETURNING and ON CONFLICT.
  has_rules := (SELECT relhasrules FROM pg_class WHERE oid = target::regclass);
  IF is_delete THEN
    statement := format('DELETE FROM %s t USING %s', target, selection);
  ELSIF NOT is_present THEN
    statement := format(
      'INSERT INTO %s AS t (%s%s) SELECT %s FROM %s'
        || CASE WHEN has_rules THEN '' ELSE ' ON CONFLICT (%2$s) DO NOTHING' END,
      target, fencecache.list_key_columns(cached, ''), ', ' || mapping.column_list,
      concat_ws(', ', cached.key_values, mapping.insert_list), source);
  ELSIF mapping.column_list IS NOT NULL THEN
    statement := format('UPDATE %s t SET (%s) = ROW(%s) FROM %s',
                        target, mapping.column_list, mapping.update_list, selection);
  END IF;
  IF NOT has_rules THEN
    statement := statement || ' RETURNING ' || cached.key_expression;
  END IF;
END $$;

-- Checks the result of a statement of format_write. Triggers and rules may replace it by another write
-- to the row, but a write that they discard is an error.
CREATE OR REPLACE FUNCTION fencecache.verify_write(
  cached fencecache.cached_table, mapping fencecache.field_mapping, primary_key text, row_value bytea,
  is_present boolean, start_id bigint, stored_key text, written_row_count bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  has_values boolean;
  statement text;
BEGIN
  IF stored_key <> primary_key THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('table=%I stored a row under another primary key', cached.table_name);
  ELSIF written_row_count > 0 OR (row_value IS NULL AND NOT is_present) THEN
    RETURN;
  ELSIF fencecache.find_write_id(cached.key_prefix || primary_key, start_id) IS NOT NULL THEN
    RETURN;
  ELSIF NOT is_present AND fencecache.lock_row(cached, primary_key) THEN
    RAISE serialization_failure USING MESSAGE = 'a row was inserted concurrently';
  ELSIF NOT is_present AND (fencecache.find_last_write(cached.key_prefix || primary_key)).write_id >= start_id THEN
    RAISE serialization_failure USING MESSAGE = 'a row was inserted and deleted concurrently';
  ELSIF is_present AND row_value IS NOT NULL THEN
    statement := format(
      'SELECT pg_catalog.texteq((SELECT ROW(%s)::pg_catalog.text FROM (SELECT t.*) t), ROW(%s)::pg_catalog.text)
         FROM %I.%I t, (SELECT $1, $2) w (primary_key, value)%s WHERE %s',
      mapping.column_list, mapping.update_list, cached.schema_name, cached.table_name,
      mapping.from_item, fencecache.match_key(cached));
    PERFORM fencecache.use_role_settings();
    EXECUTE statement INTO has_values USING primary_key, row_value;
    PERFORM fencecache.use_own_settings();
  END IF;
  IF has_values IS NOT TRUE THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('a trigger or rule of table=%I suppressed the write', cached.table_name);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.write_row(
  cached fencecache.cached_table, mapping fencecache.field_mapping, primary_key text, row_value bytea,
  must_insert boolean, start_id bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  is_present CONSTANT boolean :=
    CASE WHEN must_insert THEN false ELSE fencecache.lock_row(cached, primary_key) END;
  formatted CONSTANT record :=
    fencecache.format_write(cached, mapping, '$1, $2', row_value IS NULL, is_present);
  stored_key text;
  written_row_count bigint;
BEGIN
  IF formatted.statement IS NULL THEN
    RETURN;
  ELSIF NOT formatted.has_rules THEN
    PERFORM fencecache.use_role_settings();
    EXECUTE formatted.statement INTO stored_key USING primary_key, row_value;
    GET DIAGNOSTICS written_row_count = ROW_COUNT;
    PERFORM fencecache.use_own_settings();
    PERFORM fencecache.require_unique_key(cached, written_row_count);
  ELSE
    BEGIN
      PERFORM fencecache.use_role_settings();
      EXECUTE formatted.statement USING primary_key, row_value;
      GET DIAGNOSTICS written_row_count = ROW_COUNT;
      PERFORM fencecache.use_own_settings();
    EXCEPTION WHEN unique_violation THEN
      IF is_present OR NOT fencecache.lock_row(cached, primary_key) THEN
        RAISE;
      END IF;
    END;
  END IF;
  IF stored_key IS DISTINCT FROM primary_key THEN
    PERFORM fencecache.verify_write(
      cached, mapping, primary_key, row_value, is_present, start_id, stored_key, written_row_count);
  END IF;
END $$;

-- Locks the row of a conditional write and returns whether it has the expected version. An absent
-- row cannot be locked, so its write fails if the row has been inserted by then.
CREATE OR REPLACE FUNCTION fencecache.meets_condition(write fencecache.api_write) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
BEGIN
  SELECT * INTO STRICT cached FROM fencecache.cached_table WHERE key_prefix = write.key_prefix;
  IF NOT fencecache.lock_row(cached, write.primary_key) THEN
    RETURN write.expected_version = 0;
  END IF;
  RETURN write.expected_version = fencecache.get_version(cached, write.key_prefix || write.primary_key);
END $$;

-- Records a write that changed nothing, since it is an edit and its receipt needs a position. No trigger
-- has computed the keys of the views that show the row, or did until its recent deletion.
CREATE OR REPLACE FUNCTION fencecache.record_unchanged_row(
  cached fencecache.cached_table, primary_key text, is_delete boolean, OUT result_id bigint)
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fencecache.lock_key(cached.key_prefix || primary_key);
  IF is_delete AND fencecache.count_rows(cached, primary_key, '') > 0 THEN
    RAISE serialization_failure USING MESSAGE = 'a row was inserted concurrently';
  END IF;
  PERFORM set_config('fencecache.has_unknown_view_keys', 'on', true) FROM fencecache.source_table s
    WHERE (s.schema_name, s.table_name) = (cached.schema_name, cached.table_name)
      AND s.key_prefix <> cached.key_prefix;
  INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key)
  VALUES (pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(),
          cached.key_prefix || primary_key)
  RETURNING write_id INTO result_id;
  PERFORM fencecache.verify_own_writes();
END $$;

-- Applies the writes one by one if is_ordered, or else with as few statements as possible. Returns
-- their write ids.
CREATE OR REPLACE FUNCTION fencecache.apply_writes(writes fencecache.api_write[], is_ordered boolean)
RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  mapping fencecache.field_mapping;
  mapped_names text[];  -- The key prefix and the fields of mapping.
  part record;
  recorded record;
  statement text;
  start_id bigint;
  write_ids bigint[] := array_fill(0::bigint, ARRAY[cardinality(writes)]);
BEGIN
  FOR part IN
    SELECT CASE WHEN is_ordered THEN ordinality ELSE w.step END,
           key_prefix, w.value IS NULL AS is_delete, w.expected_version = 0 AS is_absent,
           CASE WHEN t.value_column IS NULL
                THEN fencecache.list_fields(t.key_columns, t.key_types, w.primary_key, w.value)
           END AS field_names,
           array_agg(w.primary_key ORDER BY ordinality) AS primary_keys,
           array_agg(w.value ORDER BY ordinality) AS row_values,
           array_agg(ordinality ORDER BY ordinality) AS indexes
      FROM unnest(writes) WITH ORDINALITY w JOIN fencecache.cached_table t USING (key_prefix)
     GROUP BY 1, 2, 3, 4, 5 ORDER BY 1, min(ordinality)
  LOOP
    IF cached.key_prefix IS DISTINCT FROM part.key_prefix THEN
      SELECT * INTO STRICT cached FROM fencecache.cached_table WHERE key_prefix = part.key_prefix;
    END IF;
    IF mapped_names IS DISTINCT FROM part.key_prefix || part.field_names THEN
      mapped_names := part.key_prefix || part.field_names;
      mapping := fencecache.map_fields(cached, part.field_names);
    END IF;
    start_id := fencecache.get_next_write_id();
    IF part.is_delete AND part.is_absent THEN
      NULL;
    ELSIF is_ordered THEN
      PERFORM fencecache.write_row(
        cached, mapping, part.primary_keys[1], part.row_values[1], part.is_absent, start_id);
    ELSIF NOT part.is_delete THEN
      PERFORM fencecache.upsert_rows(cached, mapping, part.primary_keys, part.row_values, part.is_absent);
    ELSE
      statement := format('DELETE FROM %I.%I t USING pg_catalog.unnest($1) w (primary_key) WHERE %s',
                          cached.schema_name, cached.table_name, fencecache.match_key(cached));
      PERFORM fencecache.use_role_settings();
      EXECUTE statement USING part.primary_keys;
      PERFORM fencecache.use_own_settings();
    END IF;
    FOR recorded IN
      SELECT * FROM unnest(part.indexes, part.primary_keys) w (index, primary_key)
    LOOP
      write_ids[recorded.index] := coalesce(
        fencecache.find_write_id(cached.key_prefix || recorded.primary_key, start_id),
        fencecache.record_unchanged_row(cached, recorded.primary_key, part.is_delete));
    END LOOP;
  END LOOP;
  RETURN write_ids;
END $$;

-- Planning thousands of statements would outlast the caller's timeout. The next two functions generate a
-- DO block instead, in which PL/pgSQL plans each distinct statement once.

-- Returns the equivalent of write_row for the block's variable item.
CREATE OR REPLACE FUNCTION fencecache.format_write_branch(
  cached fencecache.cached_table, mapping fencecache.field_mapping, is_delete boolean)
RETURNS text LANGUAGE sql STABLE AS $$
  SELECT format(
    $sql$PERFORM fencecache.use_role_settings();
    IF NOT item.is_absent THEN
      PERFORM %1$s FOR NO KEY UPDATE OF t;
      GET DIAGNOSTICS result_count = ROW_COUNT;
      is_present := result_count OPERATOR(pg_catalog.=) 1;
      IF NOT is_present AND EXISTS (SELECT %1$s) THEN
        PERFORM fencecache.use_own_settings();
        is_present := fencecache.lock_row(tables[item.table_index], item.primary_key);
        PERFORM fencecache.use_role_settings();
      END IF;
    END IF;
    IF is_present THEN %2$s; ELSE %3$s; END IF;
    GET DIAGNOSTICS result_count = ROW_COUNT;
    PERFORM fencecache.use_own_settings();
    IF stored_key IS DISTINCT FROM item.primary_key THEN
      PERFORM fencecache.verify_write(tables[item.table_index], %4$L, item.primary_key, item.value,
                                      is_present, start_id, stored_key, result_count);
    END IF;$sql$,
    format('FROM %I.%I t, (SELECT item.primary_key) w (primary_key) WHERE %s',
           cached.schema_name, cached.table_name, fencecache.match_key(cached)),
    min(code) FILTER (WHERE is_present), min(code) FILTER (WHERE NOT is_present), mapping)
    FROM unnest(ARRAY[true, false]) is_present,
         fencecache.format_write(cached, mapping, 'item.primary_key, item.value', is_delete, is_present),
         coalesce(statement || CASE WHEN has_rules THEN '' ELSE ' INTO stored_key' END,
                  'PERFORM fencecache.use_own_settings(); CONTINUE') code
$$;

-- Has the effect of apply_writes in order, for the writes of one transaction.
CREATE OR REPLACE FUNCTION fencecache.apply_large_transaction(writes fencecache.api_write[])
RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
  max_branch_count CONSTANT integer := 256;  -- The block tests them in turn for each write.
  key_prefixes CONSTANT text[] := ARRAY(SELECT DISTINCT key_prefix FROM unnest(writes));
  item_cursor refcursor;
  branches text;
  branch_indexes bigint[];
BEGIN
  WITH shape AS (
    SELECT key_prefix, w.value IS NULL AS is_delete,
           CASE WHEN t.value_column IS NULL
                THEN fencecache.list_fields(t.key_columns, t.key_types, w.primary_key, w.value)
           END AS field_names, min(ordinality) AS branch_index, array_agg(ordinality) AS indexes
      FROM unnest(writes) WITH ORDINALITY w JOIN fencecache.cached_table t USING (key_prefix)
     GROUP BY 1, 2, 3)
  SELECT string_agg(format('WHEN item.branch_index = %s THEN %s', branch_index,
           fencecache.format_write_branch(t, fencecache.map_fields(t, field_names), is_delete)), ' '),
         ARRAY(SELECT branch_index FROM shape, unnest(indexes) index ORDER BY index)
    INTO branches, branch_indexes
    FROM (TABLE shape ORDER BY cardinality(indexes) DESC LIMIT max_branch_count) frequent
    JOIN fencecache.cached_table t USING (key_prefix);
  IF cardinality(branch_indexes) < cardinality(writes) THEN
    RAISE serialization_failure USING MESSAGE = 'the set of cached tables has changed';
  END IF;

  OPEN item_cursor NO SCROLL FOR
    SELECT array_position(key_prefixes, key_prefix) AS table_index, branch_indexes[ordinality] AS branch_index,
           key_prefix, primary_key, value, expected_version = 0 AS is_absent
      FROM unnest(writes) WITH ORDINALITY WHERE value IS NOT NULL OR expected_version <> 0 ORDER BY ordinality;
  EXECUTE 'DO ' || quote_literal(format(
    $sql$#variable_conflict use_column
    DECLARE
      item_cursor CONSTANT refcursor := %L;
      tables CONSTANT fencecache.cached_table[] := ARRAY(
        SELECT (SELECT t FROM fencecache.cached_table t WHERE key_prefix = prefix) FROM unnest(%L::text[]) prefix);
      cached fencecache.cached_table;
      item record;
      is_present boolean;
      start_id bigint;
      stored_key text;
      result_count bigint;
    BEGIN
      LOOP
        FETCH item_cursor INTO item;
        EXIT WHEN NOT FOUND;
        is_present := false;
        stored_key := NULL;
        start_id := fencecache.get_next_write_id();
        CASE %s
        ELSE
          cached := tables[item.table_index];
          PERFORM fencecache.write_row(
            cached, fencecache.map_fields(cached, CASE WHEN cached.value_column IS NULL THEN
              fencecache.list_fields(cached.key_columns, cached.key_types, item.primary_key, item.value) END),
            item.primary_key, item.value, item.is_absent, start_id);
        END CASE;
      END LOOP;
    END$sql$, item_cursor, key_prefixes, branches));
  CLOSE item_cursor;

  RETURN ARRAY(
    SELECT coalesce(fencecache.find_write_id(w.key_prefix || primary_key, 0),
                    (SELECT fencecache.record_unchanged_row(t, primary_key, value IS NULL)
                       FROM fencecache.cached_table t WHERE t.key_prefix = w.key_prefix))
      FROM unnest(writes) WITH ORDINALITY w ORDER BY ordinality);
END $$;

-- The functions that give each request id one outcome, and each attempt an end.

CREATE OR REPLACE FUNCTION fencecache.get_head_position() RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT position FROM fencecache.batch ORDER BY position DESC LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION fencecache.has_predecessor(write fencecache.api_write) RETURNS boolean
LANGUAGE sql IMMUTABLE AS $$ SELECT write.predecessor_id <> '00000000-0000-0000-0000-000000000000' $$;

-- Whether one of the writes has a predecessor without an outcome.
CREATE OR REPLACE FUNCTION fencecache.lacks_predecessor(writes fencecache.api_write[]) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM unnest(writes) w WHERE fencecache.has_predecessor(w)
                    AND NOT EXISTS (SELECT FROM fencecache.request WHERE id = w.predecessor_id OFFSET 0));
END $$;

-- Returns the transactions that are superseded, or can have had an outcome
-- although their request ids were not found.
-- It must run after that search, so that it sees a deletion that the search has seen.
CREATE OR REPLACE FUNCTION fencecache.list_late_transactions(writes fencecache.api_write[])
RETURNS TABLE (index integer, outcome text) LANGUAGE plpgsql AS $$
DECLARE
  superseded_indexes CONSTANT integer[] := fencecache.list_superseded_transactions(writes);
  forgotten record;
BEGIN
  SELECT least(max_position, fencecache.get_head_position()) AS max_position, generated_seconds
    INTO STRICT forgotten FROM fencecache.forgotten_request;
  RETURN QUERY
    SELECT DISTINCT transaction_index,
           CASE WHEN is_forgotten THEN 'FORGOTTEN_ID'
                WHEN start_position < forgotten.max_position THEN 'EXPIRED'
                ELSE 'SUPERSEDED' END
      FROM unnest(writes), LATERAL (
             SELECT refusal = 'CANCELLED' AND CASE generated_second WHEN -1 THEN forgotten.max_position > 0
                    ELSE generated_second <@ forgotten.generated_seconds END) f (is_forgotten)
     WHERE is_forgotten OR start_position < forgotten.max_position
        OR transaction_index = ANY (superseded_indexes);
END $$;

-- Returns the transactions whose writers have an outcome with an epoch above writer_max_epoch, whatever its keys.
CREATE OR REPLACE FUNCTION fencecache.list_superseded_transactions(writes fencecache.api_write[])
RETURNS integer[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(
    SELECT transaction_index
      FROM (SELECT DISTINCT transaction_index, writer_id, writer_max_epoch FROM unnest(writes)) w
     WHERE EXISTS (SELECT FROM fencecache.request r
                    WHERE r.writer_id = w.writer_id AND r.writer_epoch > w.writer_max_epoch
                      AND r.writer_epoch > 0 OFFSET 0));
END $$;

-- Returns the epoch second in a request id that a client generated, or NULL. See RequestId.
CREATE OR REPLACE FUNCTION fencecache.get_generated_second(request_id uuid) RETURNS bigint
LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN substr(request_id::text, 20, 7) = 'fcca-c4'
              THEN ('x' || right(request_id::text, 8))::bit(32)::bigint END
$$;

-- Fills the smallest gaps until at most max_range_count ranges remain.
CREATE OR REPLACE FUNCTION fencecache.limit_ranges(ranges int8multirange, max_range_count integer)
RETURNS int8multirange LANGUAGE sql IMMUTABLE AS $$
  SELECT ranges + coalesce(range_agg(gap), '{}')
    FROM (SELECT gap FROM unnest(int8multirange(range_merge(ranges)) - ranges) gap
           ORDER BY upper(gap) - lower(gap) DESC OFFSET max_range_count - 1) gaps
$$;

-- Deletes a chunk of the expired request ids. Returns whether more remain.
CREATE OR REPLACE FUNCTION fencecache.delete_expired_requests(chunk_size integer) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  has_more boolean;
BEGIN
  WITH deleted AS (
    DELETE FROM fencecache.request WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM fencecache.request WHERE expires_at < now() LIMIT chunk_size))
    RETURNING coalesce(position, (SELECT fencecache.get_head_position())) AS position,
              fencecache.get_generated_second(id) AS second, permit_number),
  summarized AS (
    UPDATE fencecache.forgotten_request
       SET max_position = greatest(max_position, (SELECT max(position) FROM deleted)),
           permit_floor = greatest(permit_floor, (SELECT max(permit_number) FROM deleted)),
           generated_seconds = fencecache.limit_ranges(generated_seconds + (
             SELECT coalesce(range_agg(int8range(second, second + 1)), '{}')
               FROM deleted WHERE second IS NOT NULL), 32)
     WHERE EXISTS (TABLE deleted))
  SELECT count(*) = chunk_size INTO has_more FROM deleted;
  PERFORM fencecache.verify_own_writes();
  RETURN has_more;
END $$;

-- A permit is a draw of the sequence write_number. A key's edit number is the highest among its
-- writes, each of which has its permit's number or else its write number.

-- A permit ends with its history, so a draw need not be durable. With harmless_ids, there is no row if
-- the next round could expire the permits.
CREATE OR REPLACE FUNCTION fencecache.draw_permits(permit_count integer, harmless_ids xid8[] = NULL)
RETURNS TABLE (history_id bigint, numbers bigint[], harmless_id text) LANGUAGE plpgsql AS $$
BEGIN
  SELECT id, ARRAY(SELECT nextval('fencecache.write_number') FROM generate_series(1, permit_count))
    INTO history_id, numbers FROM fencecache.history
   WHERE harmless_ids IS NULL OR fencecache.has_only_harmless_commits(pg_current_snapshot(), harmless_ids);
  IF FOUND THEN
    harmless_id := pg_current_xact_id_if_assigned();
    RETURN NEXT;
  END IF;
END $$;

-- Returns the transactions that their permits do not allow. Before the writes, this decides the outcome.
-- After them the keys are locked, and it must be repeated with is_applied.
-- One snapshot shows the edit numbers and the floors, which rise before a summary is deleted.
CREATE OR REPLACE FUNCTION fencecache.list_refused_permits(writes fencecache.api_write[], is_applied boolean)
RETURNS TABLE (index integer, outcome text) LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY
    SELECT * FROM (
      SELECT w.transaction_index,
             CASE WHEN bool_or(w.permit_history_id <> (SELECT id FROM fencecache.history)
                               OR w.permit_number <= (SELECT permit_floor FROM fencecache.forgotten_request))
                    THEN 'EXPIRED_PERMIT'
                  WHEN bool_or(w.permit_number % 2 <> 0 OR w.permit_number > fencecache.get_next_write_number())
                    THEN 'UNDRAWN_PERMIT'
                  WHEN bool_or(w.permit_number <= t.permit_floor) THEN 'EXPIRED_PERMIT'
                  WHEN bool_or(w.rejection IS NULL AND w.refusal IS NULL AND w.permit_number
                               < CASE WHEN is_applied THEN s.foreign_edit_number ELSE s.edit_number END)
                    THEN 'SUPERSEDED_PERMIT' END AS outcome
        FROM unnest(writes) w LEFT JOIN fencecache.cached_table t USING (key_prefix),
             fencecache.summarize_writes(w.key_prefix || w.primary_key) s
       WHERE w.permit_number <> -1
       GROUP BY 1) decided
     WHERE decided.outcome IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION fencecache.list_truncated_prefixes() RETURNS text[] LANGUAGE sql STABLE AS $$
  SELECT nullif(current_setting('fencecache.truncated_prefixes', true), '')::text[]
$$;

-- Aborts the transaction unless the table's edit numbers and floor cover all other transactions' changes. One
-- without outbox rows raises the floor only in the next round, and this transaction's own change to the catalog
-- would hide it. Only a TRUNCATE of the whole table has a trigger that looks between its lock and its change.
CREATE OR REPLACE FUNCTION fencecache.require_recorded_changes(cached fencecache.cached_table, is_tracked boolean)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF (is_tracked OR cached.key_prefix = ANY (fencecache.list_truncated_prefixes())) IS NOT TRUE THEN
    RAISE serialization_failure USING MESSAGE = format(
      'table=%I was altered or its trigger is not enabled; run "fencecache postgres check". A trigger of a write'
      ' with a permit can truncate a whole cached table, but cannot alter it or its partitions', cached.table_name);
  END IF;
END $$;

-- Whether a trigger or cascade under a permit has written a row that has a later edit. It runs after the
-- last trigger, when those rows' keys are locked. In a group, another transaction can have made that edit.
CREATE OR REPLACE FUNCTION fencecache.has_superseded_indirect_write(writes fencecache.api_write[])
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  written record;
BEGIN
  FOR written IN
    SELECT t AS cached, fencecache.is_tracked(t) AS is_tracked,
           has_later_edit OR min_number <= t.permit_floor AS is_superseded
      FROM (SELECT (SELECT max(key_prefix) FROM fencecache.cached_table WHERE key_prefix <= own.key),
                   min(own.permit_number),
                   bool_or(own.permit_number < (SELECT edit_number FROM fencecache.summarize_writes(own.key)))
              FROM (SELECT key, min(permit_number) AS permit_number FROM fencecache.outbox
                     WHERE transaction_id = pg_current_xact_id_if_assigned() AND permit_number IS NOT NULL
                     GROUP BY key) own
              LEFT JOIN (SELECT key_prefix || primary_key FROM unnest(writes)) named (key) USING (key)
             WHERE named.key IS NULL GROUP BY 1) indirect (key_prefix, min_number, has_later_edit)
      JOIN fencecache.cached_table t USING (key_prefix)
  LOOP
    IF written.is_superseded THEN
      RETURN true;
    END IF;
    PERFORM fencecache.require_recorded_changes(written.cached, written.is_tracked);
  END LOOP;
  RETURN false;
END $$;

-- Whether this transaction may have changed a table's rows without outbox rows, as a trigger's TRUNCATE
-- does, although one of them has an edit after the permit's number.
CREATE OR REPLACE FUNCTION fencecache.has_superseded_bulk_write(own_number bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  end_key text;
BEGIN
  FOR cached IN
    SELECT * FROM fencecache.cached_table t
     WHERE definition::json ->> 'kind' <> 'view' AND key_prefix IN (SELECT fencecache.list_unrecorded_prefixes())
  LOOP
    IF current_setting('transaction_isolation') <> 'read committed' THEN
      RAISE serialization_failure USING MESSAGE = format(
        'a write with a permit can truncate or alter table=%I only at isolation=read committed', cached.table_name);
    END IF;
    -- The floor is read after the check, since a round can run in between.
    PERFORM fencecache.require_recorded_changes(cached, fencecache.is_tracked(cached));
    end_key := cached.key_prefix || repeat(E'\U0010FFFF', 256);
    IF own_number <= (SELECT permit_floor FROM fencecache.cached_table WHERE key_prefix = cached.key_prefix)
       OR EXISTS (SELECT FROM fencecache.outbox WHERE key BETWEEN cached.key_prefix AND end_key
                     AND coalesce(permit_number, write_number) > own_number AND transaction_id <> pg_current_xact_id()
                  UNION ALL
                  SELECT FROM fencecache.write_summary
                   WHERE key BETWEEN cached.key_prefix AND end_key AND edit_number > own_number) THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

-- Gives the applied writes, whose outbox rows have the parallel write_ids, their permits' numbers.
CREATE OR REPLACE FUNCTION fencecache.record_permits(writes fencecache.api_write[], write_ids bigint[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE fencecache.outbox o SET permit_number = w.permit_number
    FROM (SELECT permit_number, write_ids[ordinality] AS write_id FROM unnest(writes) WITH ORDINALITY
           WHERE permit_number <> -1) w,
         LATERAL (SELECT ctid FROM fencecache.outbox
                   WHERE transaction_id = pg_current_xact_id() AND write_id = w.write_id LIMIT 1) own (row_id)
   WHERE o.ctid = own.row_id;
END $$;

-- Gives a permit's number to this transaction's writes from start_id on, including those of triggers
-- and cascades. With their write numbers, those would supersede the later permits of the same draw.
CREATE OR REPLACE FUNCTION fencecache.record_permit_since(edit_number bigint, start_id bigint)
RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
  UPDATE fencecache.outbox SET permit_number = edit_number
   WHERE transaction_id = pg_current_xact_id() AND write_id >= start_id AND NOT is_view AND permit_number IS NULL;
END $$;

-- Expires the permits that are older than retention, or at most twice that. The summaries of absent
-- rows can then be collected. Only how long permits last depends on the clock.
CREATE OR REPLACE FUNCTION fencecache.raise_permit_floor(retention interval) RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.forgotten_request
     SET permit_floor = greatest(permit_floor, next_permit_floor), floor_raised_at = now(),
         next_permit_floor = fencecache.get_next_write_number() - 1
   WHERE floor_raised_at NOT BETWEEN now() - retention AND now()
$$;

-- Applies the settings of ALTER DATABASE and ALTER ROLE that the driver's startup message overrides.
CREATE OR REPLACE FUNCTION fencecache.apply_role_settings() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL DateStyle TO DEFAULT;  -- A pooler's session keeps the date order of its previous client.
  PERFORM set_config(part[1], part[2], true)
     FROM pg_db_role_setting, unnest(setconfig) setting,
          regexp_matches(setting, '^(DateStyle|TimeZone)=(.*)', 'i') part
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      AND setrole IN (0, quote_ident(session_user)::regrole)
    ORDER BY setrole, setdatabase;
END $$;

-- A receipt needs the effects of the deferred triggers before COMMIT. SET CONSTRAINTS IMMEDIATE runs the
-- queued ones, but would also run those that they fire too early. So the first queued event is ours,
-- and defers the triggers again.

-- Queues an event of restore_deferral if is_queued. Returns the transaction's count of writing commands.
CREATE OR REPLACE FUNCTION fencecache.insert_deferral_marker(is_queued boolean, OUT command_id bigint)
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
  row_id tid;
BEGIN
  INSERT INTO fencecache.deferral_marker VALUES (is_queued) RETURNING ctid, cmin::text INTO row_id, command_id;
  DELETE FROM fencecache.deferral_marker WHERE ctid = row_id;
END $$;

CREATE OR REPLACE FUNCTION fencecache.restore_deferral() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- At a greater depth, one of the user's triggers has run SET CONSTRAINTS.
  IF current_setting('fencecache.deferred_names', true) <> '' AND pg_trigger_depth() = 1 THEN
    EXECUTE format('SET CONSTRAINTS %s DEFERRED', current_setting('fencecache.deferred_names'));
    PERFORM fencecache.insert_deferral_marker(true);
  END IF;
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'fencecache.deferral_marker'::regclass) THEN
    DROP TRIGGER IF EXISTS guard_deferral ON fencecache.deferral_marker;
  END IF;
  CREATE CONSTRAINT TRIGGER guard_deferral AFTER INSERT ON fencecache.deferral_marker INITIALLY DEFERRED
  FOR EACH ROW WHEN (NEW.has_event) EXECUTE FUNCTION fencecache.restore_deferral();
  ALTER TABLE fencecache.deferral_marker ENABLE ALWAYS TRIGGER guard_deferral;
END $$;

CREATE OR REPLACE FUNCTION fencecache.has_deferrable_triggers() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger WHERE tgconstraint > 0::oid AND tgdeferrable AND NOT tgisinternal
                    AND tgrelid <> 'fencecache.deferral_marker'::regclass);
END $$;

-- Must precede the writes whose triggers run_deferred_triggers runs.
CREATE OR REPLACE FUNCTION fencecache.prepare_deferred_triggers(OUT has_triggers boolean)
LANGUAGE plpgsql AS $$
BEGIN
  has_triggers := fencecache.has_deferrable_triggers();
  IF has_triggers THEN
    PERFORM fencecache.insert_deferral_marker(true);
  END IF;
END $$;

-- Runs the deferred triggers while foreign keys and unique constraints stay deferred, as in a COMMIT.
CREATE OR REPLACE FUNCTION fencecache.run_deferred_triggers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  own_command_count CONSTANT integer := 4;  -- Two calls of insert_deferral_marker per iteration.
  command_id bigint := fencecache.insert_deferral_marker(false);
  previous_command_id bigint;
  constraint_names text;
  deferred_names text;
BEGIN
  -- A name denotes all constraints that have it in its schema.
  SELECT string_agg(name, ', '), string_agg(name, ', ') FILTER (WHERE is_deferred)
    INTO constraint_names, deferred_names
    FROM (SELECT DISTINCT format('%s.%I', connamespace::regnamespace, conname),
                 (SELECT bool_and(condeferred) FROM pg_constraint other
                   WHERE (other.conname, other.connamespace) = (c.conname, c.connamespace))
            FROM pg_trigger, LATERAL (SELECT * FROM pg_constraint WHERE oid = tgconstraint OFFSET 0) c
           WHERE tgdeferrable AND NOT tgisinternal AND has_schema_privilege(connamespace, 'USAGE')
             AND NOT pg_is_other_temp_schema(connamespace)) constraints (name, is_deferred);
  PERFORM set_config('fencecache.deferred_names', deferred_names, true);
  LOOP
    PERFORM fencecache.check_constraints(constraint_names);
    previous_command_id := command_id;
    command_id := fencecache.insert_deferral_marker(false);
    -- Triggers that wrote nothing have queued no event.
    EXIT WHEN command_id - previous_command_id <= own_command_count;
  END LOOP;
  PERFORM set_config('fencecache.deferred_names', '', true);
END $$;

-- Raises an error if a write has a value for a GENERATED ALWAYS identity column, which a commit ignores,
-- unless its row has that value already.
CREATE OR REPLACE FUNCTION fencecache.check_identity_fields(writes fencecache.api_write[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  target record;
  has_ignored_value boolean;
  primary_keys text[];
  fields text[];
  statement text;
BEGIN
  FOR target IN
    SELECT key_prefix, schema_name, table_name, attname, fencecache.match_key(t) AS key_condition
      FROM fencecache.cached_table t
      JOIN pg_attribute ON attrelid = to_regclass(format('%I.%I', schema_name, table_name))
     WHERE key_prefix IN (SELECT key_prefix FROM unnest(writes)) AND value_column IS NULL
       AND attidentity = 'a' AND NOT attisdropped AND attname <> ALL (key_columns)
       AND (column_names IS NULL OR attname = ANY (column_names))
  LOOP
    SELECT array_agg(primary_key), array_agg(field) INTO primary_keys, fields
      FROM unnest(writes), btrim(convert_from(CASE WHEN key_prefix = target.key_prefix THEN value END, 'UTF8')::json
                                 ->> target.attname::text) field
     WHERE field <> '';
    statement := format(
      $sql$SELECT EXISTS (
             SELECT FROM ROWS FROM (pg_catalog.unnest($1), pg_catalog.unnest($2)) w (primary_key, field)
              WHERE pg_catalog.texteq(field, (SELECT pg_catalog.concat(t.%I) FROM %I.%I t WHERE %s)) IS NOT TRUE)$sql$,
      target.attname, target.schema_name, target.table_name, target.key_condition);
    PERFORM fencecache.use_role_settings();
    EXECUTE statement INTO has_ignored_value USING primary_keys, fields;
    PERFORM fencecache.use_own_settings();
    IF has_ignored_value THEN
      RAISE invalid_parameter_value USING MESSAGE = format(
        'column=%I of table=%I is GENERATED ALWAYS AS IDENTITY, so this value would be lost; '
          || 'omit the column, or alter it with SET GENERATED BY DEFAULT',
        target.attname, target.table_name);
    END IF;
  END LOOP;
END $$;

-- Applies the writes and checks all constraints, for an import, which commits later. Afterwards each
-- constraint has its initial mode again, so further calls can share the transaction.
CREATE OR REPLACE FUNCTION fencecache.validate_writes(writes fencecache.api_write[]) RETURNS void
LANGUAGE plpgsql SET DateStyle = ISO AS $$
DECLARE
  has_deferred_triggers CONSTANT boolean := fencecache.prepare_deferred_triggers();
  immediate_names CONSTANT text := (
    SELECT string_agg(name, ', ') FROM (
      SELECT format('%s.%I', connamespace::regnamespace, conname) FROM pg_constraint
       WHERE condeferrable AND has_schema_privilege(connamespace, 'USAGE')
         AND NOT pg_is_other_temp_schema(connamespace)
       GROUP BY 1 HAVING NOT bool_or(condeferred)) constraints (name));
BEGIN
  PERFORM fencecache.apply_role_settings();
  PERFORM fencecache.load_function_indexes(ARRAY(SELECT DISTINCT key_prefix FROM unnest(writes)));
  PERFORM fencecache.check_identity_fields(writes);
  PERFORM fencecache.apply_writes(
    writes, (fencecache.classify_prefixes(ARRAY(SELECT DISTINCT key_prefix FROM unnest(writes)))).is_ordered);
  IF has_deferred_triggers THEN
    PERFORM fencecache.run_deferred_triggers();
  END IF;
  PERFORM fencecache.check_constraints('ALL');
  SET CONSTRAINTS ALL DEFERRED;
  IF immediate_names IS NOT NULL THEN
    EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', immediate_names);
  END IF;
END $$;

-- Whether a trigger, rule or cascade of this transaction also wrote a key of these applied writes.
CREATE OR REPLACE FUNCTION fencecache.has_rewritten_key(writes fencecache.api_write[]) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM (SELECT key_prefix || primary_key, true FROM unnest(writes)
                 UNION ALL
                 SELECT key, false FROM fencecache.outbox
                  WHERE transaction_id = pg_current_xact_id_if_assigned()) keys (key, is_requested)
     GROUP BY key
    HAVING bool_or(is_requested)
       AND count(*) FILTER (WHERE NOT is_requested) > count(*) FILTER (WHERE is_requested));
END $$;

-- Returns the indexes of the transactions for which a read would not now yield exactly the written
-- bytes, or "no such row" for a delete. PostgreSQL prints a row's JSON in its own way.
CREATE OR REPLACE FUNCTION fencecache.list_inexact_transactions(
  writes fencecache.api_write[], prunes_partitions boolean) RETURNS integer[] LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  part record;
  inexact_indexes integer[] := '{}';
  statement text;
BEGIN
  FOR part IN
    SELECT key_prefix, w.value IS NOT NULL AND t.value_column IS NULL AS is_json,
           CASE WHEN prunes_partitions THEN w.primary_key END AS primary_key,
           array_agg(DISTINCT w.transaction_index) AS indexes
      FROM unnest(writes) w JOIN fencecache.cached_table t USING (key_prefix) GROUP BY 1, 2, 3
  LOOP
    IF NOT part.is_json THEN
      SELECT * INTO STRICT cached FROM fencecache.cached_table WHERE key_prefix = part.key_prefix;
      statement := format(
        $sql$SELECT pg_catalog.array_agg(w.transaction_index) FROM %s
              WHERE CASE WHEN pg_catalog.texteq(w.key_prefix, $2) THEN pg_catalog.record_image_ne(ROW(w.value), ROW((
                      SELECT coalesce(%s, ''::pg_catalog.bytea) FROM %I.%I t%s WHERE %s))) END$sql$,
        CASE WHEN prunes_partitions THEN '(SELECT * FROM pg_catalog.unnest($1) WHERE pg_catalog.texteq(primary_key, $3)) w'
             ELSE 'pg_catalog.unnest($1) w' END,
        coalesce('t.' || quote_ident(cached.value_column), 'NULL'), cached.schema_name, cached.table_name,
        CASE WHEN prunes_partitions THEN ', (SELECT $3) w (primary_key)' END, fencecache.match_key(cached));
      PERFORM fencecache.use_role_settings();
      EXECUTE statement INTO part.indexes USING writes, cached.key_prefix, part.primary_key;
      PERFORM fencecache.use_own_settings();
    END IF;
    inexact_indexes := inexact_indexes || part.indexes;
  END LOOP;
  RETURN inexact_indexes;
END $$;

-- Returns the versions of a committed request, whose writes are among writes. A fork can have raised
-- them. After a rise of the whole table's versions they stay, since the values may have changed.
CREATE OR REPLACE FUNCTION fencecache.list_repeated_versions(
  request fencecache.request, writes fencecache.api_write[]) RETURNS bigint[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(
    SELECT CASE WHEN write_count IS NULL OR version - write_count < t.version_offset THEN version
                ELSE fencecache.compute_version(t, write_number) + write_count END
      FROM unnest(request.write_numbers, request.write_counts, request.versions,
                  ARRAY(SELECT key_prefix FROM unnest(writes) WHERE request_id = request.id))
           WITH ORDINALITY w (write_number, write_count, version, key_prefix)
      JOIN fencecache.cached_table t USING (key_prefix) ORDER BY ordinality);
END $$;

-- Returns the highest write number and the number of writes that each applied write leaves its key with.
-- The keys are locked, and only these writes of this transaction follow the parallel write_ids.
CREATE OR REPLACE FUNCTION fencecache.summarize_applied_writes(
  writes fencecache.api_write[], write_ids bigint[], OUT write_numbers bigint[], OUT write_counts bigint[])
LANGUAGE plpgsql AS $$
BEGIN
  SELECT array_agg((SELECT write_number FROM fencecache.outbox
                     WHERE transaction_id = pg_current_xact_id() AND write_id = write_ids[w.index] LIMIT 1)
                   ORDER BY w.index),
         array_agg(s.write_count - (cardinality(keys.indexes) - w.ordinality) ORDER BY w.index)
    INTO write_numbers, write_counts
    FROM (SELECT key_prefix || primary_key, array_agg(ordinality ORDER BY ordinality)
            FROM unnest(writes) WITH ORDINALITY GROUP BY 1) keys (key, indexes),
         fencecache.summarize_writes(keys.key) s,
         unnest(keys.indexes) WITH ORDINALITY w (index, ordinality);
END $$;

-- Applies API transactions with distinct request ids. Only the outcome APPLIED changes a row, so
-- they need no savepoints. The results describe the rows as they will commit. has_same_values is
-- whether reads will yield exactly what the transaction wrote. If some need a transaction of their own,
-- all have the outcome NOT_SHAREABLE, and the detail of those is the key prefix that is the reason,
-- or empty if the prefix's other transactions can share one.
-- The detail of REFUSED is the rejection, or NULL for a conflict.
-- The SET clause restores the DateStyle on which the driver depends.
CREATE OR REPLACE FUNCTION fencecache.apply_transactions(writes fencecache.api_write[])
RETURNS TABLE (index integer, outcome text, write_ids bigint[], versions bigint[],
               has_same_values boolean, detail text) LANGUAGE plpgsql SET DateStyle = ISO AS $$
DECLARE
  large_write_count CONSTANT integer := 64;
  key_prefixes CONSTANT text[] := ARRAY(SELECT DISTINCT key_prefix FROM unnest(writes));
  is_shared CONSTANT boolean := writes[cardinality(writes)].transaction_index > 0;
  has_permits CONSTANT boolean := EXISTS (SELECT FROM unnest(writes) WHERE permit_number <> -1);
  -- A statement for one row locks only that row's partition.
  prunes_partitions CONSTANT boolean := NOT is_shared AND cardinality(writes) < large_write_count
    AND (cardinality(writes) = 1 OR current_setting('fencecache.was_blocked', true) IS NOT DISTINCT FROM 'true');
  exclusive_prefixes text[];
  has_only_updates boolean := false;
  exclusive_indexes integer[];
  classified record;
  is_ordered boolean := true;
  has_deferred_triggers boolean := false;
  is_superseded boolean;
  stage_writes fencecache.api_write[];
  refused_indexes integer[];
  skipped_indexes integer[] := '{}';
  inexact_indexes integer[];
  applied_writes fencecache.api_write[];
  stage_start_id bigint;
  stage_ids bigint[];
  applied_ids bigint[];
  applied record;
  superseded_indexes integer[] := '{}';
  refused_writes fencecache.api_write[];
BEGIN
  -- Until a round has raised the versions, a condition from a lost commit could match a new write.
  IF NOT fencecache.has_current_history() THEN
    RAISE serialization_failure USING MESSAGE = 'the restarted or promoted server has no history yet';
  END IF;
  IF current_setting('transaction_isolation') NOT IN ('serializable', current_setting('default_transaction_isolation'))
     AND current_setting('default_transaction_isolation') IN ('serializable', 'repeatable read') THEN
    RAISE serialization_failure USING MESSAGE = 'default_transaction_isolation has changed';
  END IF;
  PERFORM fencecache.apply_role_settings(), fencecache.load_function_indexes(key_prefixes);
  IF cardinality(writes) > 1 THEN
    SELECT * INTO exclusive_prefixes, is_ordered FROM fencecache.classify_prefixes(key_prefixes);
    is_ordered := is_ordered OR prunes_partitions;
  END IF;
  IF is_shared AND exclusive_prefixes IS NOT NULL THEN
    classified := fencecache.classify_prefixes(key_prefixes, has_only_updates => true);
    IF classified.exclusive_prefixes IS NOT NULL THEN
      exclusive_prefixes := classified.exclusive_prefixes;
    ELSE
      exclusive_indexes := fencecache.lock_updated_rows(writes);
      has_only_updates := exclusive_indexes = '{}';
    END IF;
    IF has_only_updates THEN
      exclusive_prefixes := NULL;
      is_ordered := classified.is_ordered;
    END IF;
  END IF;
  IF is_shared AND exclusive_prefixes IS NOT NULL THEN
    RETURN QUERY
      SELECT transaction_index, 'NOT_SHAREABLE', '{}'::bigint[], '{}'::bigint[], false,
             -- With more inserts, the remaining groups would cost more than single commits.
             CASE WHEN cardinality(exclusive_indexes) * 16 <= writes[cardinality(writes)].transaction_index
                  THEN CASE WHEN transaction_index = ANY (exclusive_indexes) THEN '' END
                  ELSE min(key_prefix) FILTER (WHERE key_prefix = ANY (exclusive_prefixes)) END
        FROM unnest(writes) GROUP BY 1;
    RETURN;
  END IF;
  IF cardinality(writes) = 1 OR exclusive_prefixes IS NOT NULL THEN
    has_deferred_triggers := fencecache.prepare_deferred_triggers();
  END IF;
  FOR stage_writes IN
    SELECT array_agg(write ORDER BY write_index)
      FROM (SELECT *, -- If the order matters, each transaction with a condition starts a stage, and
                     -- with has_permits every transaction does.
                   CASE WHEN is_ordered THEN count(*) FILTER (WHERE (write).expected_version >= 0 OR has_permits)
                                               OVER (ORDER BY (write).transaction_index)
                        ELSE (write).stage END AS stage
              FROM (SELECT unnest(writes), generate_subscripts(writes, 1)) w (write, write_index)) w
     GROUP BY stage ORDER BY stage
  LOOP
    refused_indexes := ARRAY(
      SELECT w.transaction_index FROM unnest(stage_writes) w
       WHERE CASE WHEN w.rejection IS NOT NULL OR w.refusal IS NOT NULL THEN true
                  WHEN w.expected_version >= 0 THEN NOT fencecache.meets_condition(w) END);
    -- After the row locks, so that a retry does not report its own first attempt as a conflict.
    -- That attempt is visible even if its wait for the synchronous standbys was interrupted.
    -- Locking its row writes WAL, so this transaction's commit waits for them instead.
    FOR index, outcome, write_ids, versions, detail IN
      SELECT w.transaction_index,
             CASE WHEN r.digest <> w.request_digest THEN 'REUSED_ID'
                  WHEN r.write_numbers <> '{}' THEN 'REPEATED' ELSE coalesce(r.refusal, 'REFUSED') END,
             coalesce(r.write_ids, array_fill(0::bigint, ARRAY[cardinality(r.write_numbers)])),
             CASE WHEN r.digest = w.request_digest AND r.write_numbers <> '{}'
                  THEN fencecache.list_repeated_versions(r, stage_writes) ELSE '{}' END,
             r.rejection
        FROM (SELECT DISTINCT transaction_index, request_id, request_digest
                FROM unnest(stage_writes)) w,
             LATERAL (SELECT * FROM fencecache.request WHERE id = w.request_id FOR KEY SHARE) r
    LOOP
      skipped_indexes := skipped_indexes || index;
      RETURN NEXT;
    END LOOP;
    FOR index, outcome, write_ids, versions, detail IN
      SELECT late.*, '{}'::bigint[], '{}'::bigint[], NULL
        FROM fencecache.list_late_transactions(stage_writes) late
       WHERE late.index <> ALL (skipped_indexes)
    LOOP
      skipped_indexes := skipped_indexes || index;
      RETURN NEXT;
    END LOOP;
    IF NOT is_shared AND skipped_indexes = '{}' AND fencecache.lacks_predecessor(writes) THEN
      RETURN QUERY VALUES (0, 'MISSING_PREDECESSOR', '{}'::bigint[], '{}'::bigint[], false, NULL);
      RETURN;
    END IF;
    IF has_permits THEN
      FOR index, outcome, write_ids, versions, detail IN
        SELECT refused.*, '{}'::bigint[], '{}'::bigint[], NULL
          FROM fencecache.list_refused_permits(stage_writes, false) refused
         WHERE refused.index <> ALL (skipped_indexes)
      LOOP
        IF outcome = 'SUPERSEDED_PERMIT' THEN
          superseded_indexes := superseded_indexes || index;
          refused_indexes := refused_indexes || index;
        ELSE
          skipped_indexes := skipped_indexes || index;
          RETURN NEXT;
        END IF;
      END LOOP;
    END IF;
    IF skipped_indexes || refused_indexes <> '{}' THEN
      refused_writes := refused_writes || ARRAY(
        SELECT w FROM unnest(stage_writes) w
         WHERE transaction_index = ANY (refused_indexes) AND transaction_index <> ALL (skipped_indexes));
      stage_writes := ARRAY(SELECT w FROM unnest(stage_writes) w
                             WHERE transaction_index <> ALL (skipped_indexes || refused_indexes));
    END IF;
    applied_writes := applied_writes || stage_writes;
    stage_start_id := fencecache.get_next_write_id();
    stage_ids := CASE WHEN is_ordered AND NOT is_shared AND cardinality(stage_writes) >= large_write_count
                      THEN fencecache.apply_large_transaction(stage_writes)
                      ELSE fencecache.apply_writes(stage_writes, is_ordered) END;
    applied_ids := applied_ids || stage_ids;
    IF is_ordered AND stage_writes[1].permit_number <> -1 THEN
      PERFORM fencecache.record_permit_since(stage_writes[1].permit_number, stage_start_id);
    ELSIF has_permits AND NOT is_ordered THEN
      PERFORM fencecache.record_permits(stage_writes, stage_ids);
    END IF;
  END LOOP;

  -- A migration can have committed since the classification. Now the written tables are locked.
  IF is_shared OR NOT is_ordered THEN
    PERFORM FROM fencecache.classify_prefixes(key_prefixes, has_only_updates) c (prefixes, needs_order)
      WHERE (is_shared AND prefixes IS NOT NULL) OR (needs_order AND NOT is_ordered);
    IF FOUND THEN
      RAISE serialization_failure USING MESSAGE = 'a table was altered during the commit';
    END IF;
  END IF;
  IF has_deferred_triggers THEN
    PERFORM fencecache.run_deferred_triggers();
  END IF;
  PERFORM fencecache.check_constraints('ALL');
  IF fencecache.has_rewritten_key(applied_writes) THEN
    IF is_shared THEN
      RAISE serialization_failure USING MESSAGE =
        'a cascade wrote a row of the group, possibly that of another transaction';
    END IF;
    applied_ids := ARRAY(SELECT fencecache.find_write_id(key_prefix || primary_key, 0) FROM unnest(applied_writes));
  END IF;
  IF has_deferred_triggers AND has_permits THEN
    PERFORM fencecache.record_permit_since(writes[1].permit_number, stage_start_id);
  END IF;
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    PERFORM fencecache.lock_key(key) FROM (
      SELECT key_prefix || primary_key FROM unnest(applied_writes)
      UNION
      SELECT key FROM fencecache.outbox
       WHERE transaction_id = pg_current_xact_id_if_assigned() AND permit_number IS NOT NULL) keys (key);
  END IF;
  IF has_permits THEN
    IF is_ordered AND applied_writes <> '{}' THEN
      is_superseded := fencecache.has_superseded_indirect_write(applied_writes)
                       OR (NOT is_shared AND fencecache.has_superseded_bulk_write(writes[1].permit_number));
    END IF;
    -- This also sees a floor that rose before the summary of such a row was deleted.
    IF EXISTS (SELECT FROM fencecache.list_refused_permits(applied_writes, true)) THEN
      RAISE SQLSTATE '40F01' USING MESSAGE = 'a later edit was committed, or a permit expired, during the commit';
    ELSIF is_superseded THEN
      RAISE USING ERRCODE = CASE WHEN is_shared THEN '40F01' ELSE '40F02' END,
                  MESSAGE = 'a trigger or cascade wrote a row that has a later edit';
    END IF;
  END IF;
  -- After the last trigger, so that it sees each commit that a write has seen.
  IF fencecache.list_superseded_transactions(applied_writes) <> '{}' THEN
    RAISE SQLSTATE '40F01' USING MESSAGE = 'an attempt with a higher epoch was applied first';
  END IF;
  inexact_indexes := fencecache.list_inexact_transactions(applied_writes, prunes_partitions);
  applied := fencecache.summarize_applied_writes(applied_writes, applied_ids);

  FOR index, outcome, write_ids, versions, detail IN
    WITH decided AS (
      SELECT w.transaction_index, w.request_id, w.request_digest, w.request_retention, w.rejection,
             w.writer_id, w.writer_epoch, nullif(w.permit_number, -1) AS permit_number,
             CASE WHEN w.transaction_index = ANY (superseded_indexes) THEN 'SUPERSEDED_PERMIT'
                  ELSE w.refusal END AS refusal,
             coalesce(array_agg(write_id ORDER BY ordinality) FILTER (WHERE is_applied), '{}') AS write_ids,
             coalesce(array_agg(write_number ORDER BY ordinality) FILTER (WHERE is_applied), '{}') AS write_numbers,
             coalesce(array_agg(write_count ORDER BY ordinality) FILTER (WHERE is_applied), '{}') AS write_counts,
             coalesce(array_agg(fencecache.compute_version(t, write_number) + write_count ORDER BY ordinality)
                      FILTER (WHERE is_applied), '{}') AS versions
        FROM unnest(applied_writes || refused_writes) WITH ORDINALITY w
        LEFT JOIN fencecache.cached_table t USING (key_prefix),
             LATERAL (SELECT ordinality <= cardinality(applied_writes), applied_ids[ordinality],
                             applied.write_numbers[ordinality], applied.write_counts[ordinality])
               result (is_applied, write_id, write_number, write_count)
       GROUP BY 1, 2, 3, 4, 5, 6, 7, 8, 9),
    inserted AS (
      INSERT INTO fencecache.request
      SELECT d.request_id, clock_timestamp() + d.request_retention, d.request_digest,
             d.write_numbers, d.versions, d.rejection, (SELECT fencecache.get_head_position() + 1),
             d.writer_id, d.writer_epoch, d.write_ids, d.write_counts, d.permit_number, d.refusal FROM decided d
      ON CONFLICT DO NOTHING RETURNING id)
    SELECT d.transaction_index,
           CASE WHEN (SELECT count(*) FROM inserted) < count(*) OVER () THEN NULL
                WHEN d.write_numbers <> '{}' THEN 'APPLIED' ELSE coalesce(d.refusal, 'REFUSED') END,
           d.write_ids, d.versions, d.rejection
      FROM decided d
  LOOP
    IF outcome IS NULL THEN
      RAISE serialization_failure USING MESSAGE = 'a request id was committed concurrently';
    END IF;
    has_same_values := index <> ALL (inexact_indexes);
    RETURN NEXT;
  END LOOP;
  PERFORM fencecache.verify_own_writes();
  -- Only now does a predecessor in the group have its outcome.
  IF is_shared AND fencecache.lacks_predecessor(applied_writes || refused_writes) THEN
    RAISE serialization_failure USING MESSAGE = 'a transaction of the group has a predecessor without an outcome';
  END IF;
END $$;

-- Makes COMMIT wait for the synchronous standbys, whatever the role or a trigger has set, unless a lower
-- level is given. The setting fencecache.synchronous_commit holds the role's.
CREATE OR REPLACE FUNCTION fencecache.set_commit_durability(lower_level text) RETURNS text LANGUAGE sql AS $$
  SELECT concat(
    set_config('client_min_messages', 'warning', true),
    set_config('synchronous_commit', coalesce(lower_level,
      CASE current_setting('fencecache.synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END), true))
$$;

-- Aborts the transaction unless the versions of the tables with these prefixes can be trusted. The
-- setting fencecache.offset_sum holds the sum of their version offsets at the transaction's start.
CREATE OR REPLACE FUNCTION fencecache.require_current_tables(known_definition_id uuid, key_prefixes text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  changed_name name;
BEGIN
  IF known_definition_id <> (SELECT definition_id FROM fencecache.installation) THEN
    RAISE serialization_failure USING MESSAGE = 'the set of cached tables has changed';
  END IF;
  -- Their offsets cannot rise between this lock and the commit.
  PERFORM fencecache.pin_version_offsets(key_prefixes);
  -- With one snapshot, only a row lock detects a later update. A checkpoint must be detected because it
  -- lets the cleanup delete the row of key_lock on which a write would have conflicted.
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    BEGIN
      PERFORM FROM fencecache.cached_table FOR SHARE SKIP LOCKED;
      PERFORM FROM fencecache.installation FOR SHARE SKIP LOCKED;
      PERFORM FROM fencecache.history FOR SHARE SKIP LOCKED;
      RAISE no_data_found;
    EXCEPTION WHEN no_data_found THEN
      NULL;  -- The rollback has released the row locks.
    END;
  END IF;
  IF current_setting('fencecache.offset_sum')::numeric
     <> (SELECT coalesce(sum(version_offset), 0) FROM fencecache.cached_table WHERE key_prefix = ANY (key_prefixes)) THEN
    RAISE serialization_failure USING MESSAGE = 'the versions of a table rose during the commit';
  END IF;
  SELECT table_name INTO changed_name FROM fencecache.cached_table t
   WHERE key_prefix = ANY (key_prefixes)
     AND NOT fencecache.is_tracked(t);
  IF FOUND THEN
    RAISE serialization_failure USING MESSAGE = format(
      'table=%I was altered or its trigger is not enabled; run "fencecache postgres check"',
      changed_name);
  END IF;
END $$;

-- Returns the prefixes whose keys this transaction may have written without outbox rows, as a trigger's
-- TRUNCATE does. The statistics spare most commits the comparison of every fingerprint.
CREATE OR REPLACE FUNCTION fencecache.list_unrecorded_prefixes() RETURNS SETOF text LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY SELECT key_prefix FROM fencecache.bulk_write WHERE transaction_id = pg_current_xact_id_if_assigned();
  IF NOT current_setting('track_counts')::boolean OR EXISTS (
    SELECT FROM unnest('{pg_class,pg_attribute,pg_attrdef,pg_cast,pg_enum,pg_inherits,pg_namespace,
                         pg_trigger}'::regclass[]) catalog_id
     WHERE pg_stat_get_xact_tuples_inserted(catalog_id) + pg_stat_get_xact_tuples_updated(catalog_id)
           + pg_stat_get_xact_tuples_deleted(catalog_id) > 0) THEN
    RETURN QUERY
      SELECT prefix FROM unnest((fencecache.list_unverified_prefixes()).prefixes) prefix
       WHERE (SELECT fingerprint FROM fencecache.cached_table WHERE key_prefix = prefix) <> fencecache.list_facts(prefix);
  END IF;
END $$;

-- Whether a receipt must cover keys that this transaction has not put into the outbox.
CREATE OR REPLACE FUNCTION fencecache.has_unrecorded_keys() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN current_setting('fencecache.has_unknown_view_keys', true) IS NOT DISTINCT FROM 'on'
      OR EXISTS (SELECT fencecache.list_unrecorded_prefixes());
END $$;

-- A commit of one write runs a prepared statement between two short functions; see PlannedCommit.java.
-- They decide only that a write is applied. Otherwise they change nothing or raise an error, and
-- apply_transactions finds the outcome.

-- Changes with everything that plan_write reads, apart from the fingerprint's facts.
CREATE OR REPLACE FUNCTION fencecache.hash_plan_inputs(table_id oid) RETURNS TABLE (input_hash numeric)
LANGUAGE sql STABLE AS $$
  SELECT sum(hashint8extended(xid_hash, 0)) + current_setting('array_nulls')::boolean::integer
    FROM (SELECT hash_record_extended(ROW(attnum, xmin), 0) FROM pg_attribute WHERE attrelid = table_id AND attnum > 0
          UNION ALL
          -- map_field names these types, and another can take the name of one that is not built in. The
          -- statement finds all other nested types by their OIDs when it runs.
          SELECT hash_record_extended(ROW(attnum, format_type(atttypid, -1),
                                          format_type(fencecache.get_base_type(atttypid, false), -1)), 0)
            FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND atttypid >= 10000::oid
          UNION ALL
          SELECT hash_record_extended(ROW(oid, xmin), 0) FROM pg_trigger WHERE tgrelid = table_id
          UNION ALL
          SELECT hash_record_extended(ROW(oid, xmin), 0) FROM pg_rewrite WHERE ev_class = table_id) inputs (xid_hash)
$$;

-- Returns the statement that writes these fields of one row, or deletes it if field_names is NULL. Its
-- JDBC parameters are the primary key, the value and the expected version. It sets fencecache.planned_result
-- if it has written that row.
--
-- There is no statement if a trigger or rule could tell it from the single UPDATE or INSERT of a write, or
-- if its plan would lock several partitions.
CREATE OR REPLACE FUNCTION fencecache.plan_write(prefix text, field_names text[])
RETURNS TABLE (statement text, plan fencecache.write_plan) LANGUAGE plpgsql STABLE AS $$
DECLARE
  source CONSTANT text := $sql$primary_key, value FROM request
    WHERE pg_catalog.texteq(pg_catalog.current_setting('fencecache.planned_result'), 'pending')$sql$;
  cached fencecache.cached_table;
  mapping fencecache.field_mapping;
  returned_value text;
  statements text[];
BEGIN
  SELECT * INTO cached FROM fencecache.cached_table WHERE key_prefix = prefix;
  SELECT c.oid, cached.fingerprint_id, input_hash,
         cardinality(fencecache.list_affected_tables(c.oid)) > 1
           OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal
                         AND tgname !~ '^fencecache_(record_write|check_truncate[_0-9]*)$')
           -- The OIDs of built-in functions have at most four digits.
           OR fencecache.list_expressions(c.oid, '{}')::text ~ 'funcid [0-9]{5}'
    INTO plan FROM pg_class c, fencecache.hash_plan_inputs(c.oid)
   WHERE c.oid = to_regclass(concat(quote_ident(cached.schema_name), '.', quote_ident(cached.table_name)))
     AND relkind = 'r' AND NOT relhasrules
     -- The bit 1 is FOR EACH ROW, and the bits 28 are INSERT, DELETE and UPDATE.
     AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgtype & 1 = 0 AND tgtype & 28 <> 0);
  IF NOT FOUND OR (plan.runs_user_code AND fencecache.has_deferrable_triggers()) THEN
    RETURN;
  END IF;
  IF field_names IS NULL THEN
    returned_value := ', NULL::pg_catalog.bytea';
    statements := ARRAY[(fencecache.format_write(cached, mapping, source, true, true)).statement || returned_value,
                        'SELECT * FROM changed WHERE false'];
  ELSE
    mapping := fencecache.map_fields(cached, field_names);
    returned_value := ', ' || coalesce('t.' || quote_ident(cached.value_column), 'NULL::pg_catalog.bytea');
    statements := ARRAY[
      (fencecache.format_write(
        cached, mapping, source || ' AND pg_catalog.int8ne(expected_version, 0::bigint)', false, true)
      ).statement || returned_value,
      (fencecache.format_write(cached, mapping, format(
        '%s AND pg_catalog.int8le(expected_version, 0::bigint) AND NOT EXISTS (TABLE changed)
            AND NOT EXISTS (SELECT FROM %I.%I t, request w WHERE %s)',
        source, cached.schema_name, cached.table_name, fencecache.match_key(cached)), false, false)
      ).statement || returned_value];
  END IF;
  statement := format(
    $sql$WITH request (primary_key, value, expected_version) AS NOT MATERIALIZED (
                SELECT ?::pg_catalog.text, ?::pg_catalog.bytea, ?::bigint),
              changed AS (%s), inserted AS (%s)
         SELECT pg_catalog.set_config('fencecache.planned_result', CASE
                  WHEN pg_catalog.int8ne(pg_catalog.count(*) OVER (), 1::bigint)
                    OR pg_catalog.textne(written.primary_key, request.primary_key) THEN 'pending'
                  WHEN request.value IS NULL OR pg_catalog.byteaeq(written.value, request.value) THEN 'exact'
                  ELSE 'inexact' END, true)
           FROM (TABLE changed UNION ALL TABLE inserted) written (primary_key, value), request$sql$,
    statements[1], statements[2]);
  IF statements[1] IS NOT NULL THEN
    RETURN NEXT;
  END IF;
END $$;

-- Enables the statement of plan_write, unless the request has an outcome or its condition fails.
CREATE OR REPLACE FUNCTION fencecache.begin_planned_write(w fencecache.api_write, field_names text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  cached record;
BEGIN
  SELECT key_columns, key_types, set_config('fencecache.offset_sum', version_offset::text, true),
         set_config('fencecache.synchronous_commit', current_setting('synchronous_commit'), true)
    INTO cached FROM fencecache.cached_table
   WHERE key_prefix = w.key_prefix AND current_setting('default_transaction_isolation') = 'read committed'
     AND NOT EXISTS (SELECT FROM fencecache.request WHERE id = w.request_id)
     AND (NOT fencecache.has_predecessor(w) OR EXISTS (SELECT FROM fencecache.request WHERE id = w.predecessor_id))
     AND fencecache.has_current_history();
  IF NOT FOUND OR (w.value IS NULL AND w.expected_version = 0) THEN
    RETURN;
  ELSIF w.expected_version > 0 THEN
    PERFORM set_config('fencecache.earlier_writes', concat(write_count, ' ', edit_number), true)
       FROM fencecache.cached_table t, fencecache.summarize_writes(w.key_prefix || w.primary_key)
      WHERE key_prefix = w.key_prefix AND w.expected_version = fencecache.compute_version(t, write_number) + write_count;
    IF NOT FOUND THEN
      RETURN;
    END IF;
  END IF;
  IF field_names && cached.key_columns::text[] COLLATE "default" THEN
    PERFORM fencecache.list_fields(cached.key_columns, cached.key_types, w.primary_key, w.value);
  END IF;
  PERFORM set_config('fencecache.planned_result', 'pending', true), fencecache.apply_role_settings();
END $$;

-- Records the outcome of a write that the statement of plan_write has applied, and returns it as
-- CommitStatement.java reads it. Returns no row if the transaction has changed nothing. It has the
-- checks of list_late_transactions, list_refused_permits and require_current_tables in one query, because
-- starting a query costs more than running it.
CREATE OR REPLACE FUNCTION fencecache.finish_planned_write(
  w fencecache.api_write, plan fencecache.write_plan, known_definition_id uuid, max_key_count integer)
RETURNS TABLE (outcome text, write_ids bigint[], versions bigint[], has_same_values boolean, detail text,
               keys text[], table_markers text, has_unrecorded_keys boolean, history_id bigint, harmless_id text)
LANGUAGE plpgsql AS $$
DECLARE
  own_key CONSTANT text := w.key_prefix || w.primary_key;
  own record;
  is_exact boolean;
  setting text;
BEGIN
  IF current_setting('fencecache.planned_result') IN ('', 'pending') THEN
    IF pg_current_xact_id_if_assigned() IS NOT NULL THEN
      RAISE serialization_failure USING MESSAGE = 'a trigger or a concurrent write has replaced the planned write';
    END IF;
    SET LOCAL DateStyle = ISO;
    RETURN;
  END IF;
  LOOP
    SELECT (array_agg(key))[:max_key_count] AS keys, count(*) FILTER (WHERE key = own_key) AS write_count,
           max(write_id) FILTER (WHERE key = own_key) AS write_id, bool_or(key <> own_key AND NOT is_view) AS has_others
      INTO own FROM fencecache.outbox WHERE transaction_id = pg_current_xact_id();
    EXIT WHEN own.write_count > 0;
    PERFORM fencecache.record_unchanged_row(t, w.primary_key, w.value IS NULL)
       FROM fencecache.cached_table t WHERE key_prefix = w.key_prefix;
    IF NOT FOUND THEN
      RAISE serialization_failure USING MESSAGE = 'the set of cached tables has changed';
    END IF;
    has_unrecorded_keys := fencecache.has_unrecorded_keys();
  END LOOP;
  IF w.permit_number <> -1 THEN
    UPDATE fencecache.outbox SET permit_number = w.permit_number
     WHERE transaction_id = pg_current_xact_id() AND NOT is_view;
  END IF;
  IF plan.runs_user_code OR own.has_others THEN
    has_unrecorded_keys := fencecache.has_unrecorded_keys();
    IF fencecache.has_deferrable_triggers() AND plan.runs_user_code THEN
      RAISE serialization_failure USING MESSAGE = 'a deferrable trigger was created after the plan';
    ELSIF w.permit_number <> -1 AND (
            (own.has_others AND fencecache.has_superseded_indirect_write(ARRAY[w]))
            OR (has_unrecorded_keys AND fencecache.has_superseded_bulk_write(w.permit_number))) THEN
      RAISE SQLSTATE '40F01' USING MESSAGE = 'a trigger or cascade wrote a row that has a later edit';
    END IF;
  END IF;
  is_exact := current_setting('fencecache.planned_result') = 'exact' AND own.write_count = 1;
  -- The one recorded write can be a trigger's, if the statement itself changed nothing.
  IF is_exact AND plan.runs_user_code THEN
    is_exact := fencecache.list_inexact_transactions(ARRAY[w], true) = '{}';
  END IF;
  PERFORM fencecache.pin_version_offsets(ARRAY[w.key_prefix]);

  INSERT INTO fencecache.request AS r (id, expires_at, digest, write_numbers, versions, position, writer_id,
                                       writer_epoch, write_ids, write_counts, permit_number)
  SELECT w.request_id, clock_timestamp() + w.request_retention, w.request_digest, ARRAY[s.write_number],
         ARRAY[fencecache.compute_version(t, s.write_number) + s.write_count], head.position + 1, w.writer_id,
         w.writer_epoch, ARRAY[own.write_id], ARRAY[s.write_count], nullif(w.permit_number, -1)
    FROM fencecache.cached_table t, (SELECT max_position, permit_floor FROM fencecache.forgotten_request LIMIT 1) f,
         (SELECT position FROM fencecache.batch ORDER BY position DESC LIMIT 1) head,
         fencecache.summarize_writes(own_key) s
   WHERE t.key_prefix = w.key_prefix AND t.fingerprint_id = plan.fingerprint_id AND fencecache.is_tracked(t)
     AND t.version_offset = current_setting('fencecache.offset_sum')::bigint
     AND plan.input_hash = (SELECT input_hash FROM fencecache.hash_plan_inputs(plan.table_id))
     AND known_definition_id = (SELECT definition_id FROM fencecache.installation)
     AND w.start_position >= least(f.max_position, head.position)
     AND NOT EXISTS (SELECT FROM fencecache.request
                      WHERE writer_id = w.writer_id AND writer_epoch > w.writer_max_epoch AND writer_epoch > 0)
     AND (w.permit_number = -1
          OR (w.permit_history_id = (SELECT id FROM fencecache.history) AND w.permit_number % 2 = 0
              AND w.permit_number > greatest(f.permit_floor, t.permit_floor, s.foreign_edit_number - 1)
              AND w.permit_number <= pg_sequence_last_value('fencecache.write_number')))
     -- The condition was compared before the row was locked.
     AND (w.expected_version <= 0 OR current_setting('fencecache.earlier_writes', true)
                                     = concat(s.write_count - own.write_count, ' ', s.foreign_edit_number))
  ON CONFLICT DO NOTHING
  RETURNING 'APPLIED', r.write_ids, r.versions, own.keys, (SELECT id FROM fencecache.history),
            is_exact,
            concat(current_setting('fencecache.table_markers', true)),
            CASE WHEN NOT plan.runs_user_code THEN pg_current_xact_id()::text END,
            concat(set_config('DateStyle', 'ISO', true),  -- The driver depends on it.
                   -- The round that precedes the receipt flushes this commit too.
                   fencecache.set_commit_durability(
                     CASE WHEN current_setting('synchronous_standby_names') = '' THEN 'off' END))
       INTO outcome, write_ids, versions, keys, history_id, has_same_values, table_markers, harmless_id, setting;
  IF NOT FOUND THEN
    RAISE SQLSTATE '40F01' USING MESSAGE = 'the planned write is refused, or its row or table has changed';
  END IF;
  PERFORM fencecache.verify_own_writes();
  RETURN NEXT;
END $$;

-- Deletes the outbox rows that list_writes returns, and adds them to the summaries. Returns their number
-- and the last one. If that leaves no row of to_snapshot, a table key's remaining writes have at least
-- the number of its last deleted one, so its reads need not visit the dead rows.
CREATE OR REPLACE FUNCTION fencecache.summarize_page(
  from_snapshot pg_snapshot, to_snapshot pg_snapshot, page_size integer, INOUT last_write text[], OUT row_count integer)
LANGUAGE plpgsql SET enable_tidscan = on SET enable_hashjoin = off SET enable_mergejoin = off SET work_mem = '16MB' AS $$
DECLARE
  prefixes CONSTANT text[] := ARRAY(SELECT key_prefix FROM fencecache.cached_table ORDER BY 1);
  row_ids CONSTANT tid[] := ARRAY(SELECT row_id FROM fencecache.list_writes(
    from_snapshot, to_snapshot, last_write[1]::xid8, last_write[2]::bigint, page_size));
BEGIN
  row_count := cardinality(row_ids);
  last_write := (SELECT ARRAY[transaction_id::text, write_id::text] FROM fencecache.outbox WHERE ctid = row_ids[row_count]);
  WITH deleted AS (
    DELETE FROM fencecache.outbox WHERE ctid = ANY (row_ids)
    RETURNING key, write_number, CASE WHEN NOT is_view THEN coalesce(permit_number, write_number) END AS edit_number)
  MERGE INTO fencecache.write_summary s
  USING (SELECT key, max(write_number), max(edit_number), array_agg(write_number)
           FROM (SELECT * FROM deleted ORDER BY key) sorted GROUP BY key) d (key, write_number, edit_number, numbers)
     ON s.key = d.key
   WHEN MATCHED AND d.write_number >= s.folded_number THEN UPDATE
    SET write_number = greatest(s.write_number, d.write_number), edit_number = greatest(s.edit_number, d.edit_number),
        write_count = s.write_count + CASE WHEN s.folded_number <= ALL (numbers) THEN cardinality(numbers)
                        ELSE (SELECT count(*) FROM unnest(numbers) number WHERE number >= s.folded_number) END,
        folded_number = CASE WHEN d.edit_number IS NULL OR row_count = page_size THEN s.folded_number
                             ELSE d.write_number END,
        absent_since = NULL
   -- No prefix starts with another.
   WHEN NOT MATCHED AND starts_with(d.key, prefixes[width_bucket(d.key, prefixes)]) THEN
   INSERT (write_number, write_count, edit_number, folded_number, key)
   VALUES (d.write_number, cardinality(numbers), coalesce(d.edit_number, 0),
           CASE WHEN d.edit_number IS NULL OR row_count = page_size THEN 0 ELSE d.write_number END, d.key);
  PERFORM fencecache.verify_own_writes();
END $$;

-- Every transaction that adds writes to write_summary holds this lock.
CREATE OR REPLACE FUNCTION fencecache.lock_summaries() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('fencecache.write_summary'::regclass::integer, 0);
END $$;

-- Deletes a chunk of the log before the checkpoint. next_cursor is the after_cursor of the next call,
-- which then does not scan the dead rows that an old snapshot keeps from being vacuumed. It holds the
-- history, the last position whose writes are deleted, and for a large chunk its end and last write.
CREATE OR REPLACE FUNCTION fencecache.truncate_log(
  chunk_size integer, after_cursor text = '', OUT has_more boolean, OUT next_cursor text)
LANGUAGE plpgsql SET enable_sort = off AS $$
DECLARE
  chunk_batch_count CONSTANT integer := 16;
  state text[] := nullif(after_cursor, '');
  history record;
  from_batch fencecache.batch;
  to_batch fencecache.batch;
  page record;
  lock_row_count integer;
BEGIN
  PERFORM fencecache.lock_summaries();
  SELECT id, checkpoint_position INTO history FROM fencecache.history;
  IF state[1]::bigint IS DISTINCT FROM history.id OR state[3]::bigint > history.checkpoint_position
     OR NOT array_remove(state[2:3]::bigint[], 0) <@ ARRAY(
              SELECT position FROM fencecache.batch WHERE position = ANY (state[2:3]::bigint[])) THEN
    state := ARRAY[history.id, 0, history.checkpoint_position, 0, 0];
  END IF;
  SELECT * INTO from_batch FROM fencecache.batch WHERE position = state[2]::bigint;
  SELECT * INTO to_batch FROM fencecache.batch WHERE position = coalesce(state[3]::bigint, least(
    history.checkpoint_position,
    (SELECT position FROM fencecache.batch WHERE position > from_batch.position
      ORDER BY position OFFSET chunk_batch_count - 1 LIMIT 1)));
  IF NOT FOUND THEN
    SELECT false, '' INTO has_more, next_cursor;
    RETURN;
  END IF;
  page := fencecache.summarize_page(coalesce(from_batch.snapshot, '1:1:'), to_batch.snapshot, chunk_size,
                                    coalesce(nullif(state[4:5], '{}'), '{0,0}'));
  IF page.row_count = chunk_size THEN
    SELECT true, ARRAY[state[1], state[2], to_batch.position::text] || page.last_write INTO has_more, next_cursor;
    RETURN;
  END IF;
  next_cursor := ARRAY[history.id, to_batch.position];
  DELETE FROM fencecache.batch WHERE position >= state[2]::bigint AND position < to_batch.position;
  has_more := to_batch.position < history.checkpoint_position;
  IF NOT has_more THEN
    -- SKIP LOCKED prevents a deadlock with a writer of several of these keys.
    DELETE FROM fencecache.key_lock WHERE key = ANY (ARRAY(
      SELECT key FROM fencecache.key_lock WHERE fencecache.is_sequenced(transaction_id, to_batch.snapshot)
       LIMIT chunk_size FOR UPDATE SKIP LOCKED));
    GET DIAGNOSTICS lock_row_count = ROW_COUNT;
    has_more := lock_row_count = chunk_size;
  END IF;
END $$;

-- Adds the earlier outbox rows of frequently written table keys to their summaries, so that reads skip
-- them. A key's write numbers never fall, so no row can follow that has a lower one than a visible row.
CREATE OR REPLACE FUNCTION fencecache.fold_writes(keys text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fencecache.lock_summaries();
  INSERT INTO fencecache.write_summary AS s (write_number, write_count, edit_number, folded_number, key)
  SELECT earlier.*, last.write_number, keys.key
    FROM (SELECT DISTINCT unnest(keys)) keys (key),
         (SELECT snapshot FROM fencecache.batch ORDER BY position DESC LIMIT 1) head,
         LATERAL (SELECT write_number, is_view FROM fencecache.outbox
                   WHERE key = keys.key AND pg_visible_in_snapshot(transaction_id, head.snapshot)
                   ORDER BY write_number DESC LIMIT 1) last,
         LATERAL (SELECT max(write_number), count(*), max(coalesce(permit_number, write_number))
                    FROM fencecache.outbox
                   WHERE key = keys.key AND write_number < last.write_number AND write_number >= coalesce(
                           (SELECT folded_number FROM fencecache.write_summary WHERE key = keys.key), 0)
                  HAVING count(*) > 0) earlier
   WHERE NOT last.is_view AND keys.key ^@ ANY (ARRAY(
           SELECT key_prefix FROM fencecache.source_table WHERE is_writable))
  ON CONFLICT (key) DO UPDATE
     SET write_number = greatest(s.write_number, excluded.write_number),
         write_count = s.write_count + excluded.write_count,
         edit_number = greatest(s.edit_number, excluded.edit_number), folded_number = excluded.folded_number;
  PERFORM fencecache.verify_own_writes();
END $$;

-- Returns those of the keys for which the table, or a view's root table, has no row. A key from before
-- a change of the key's columns may not be a value of their types.
CREATE OR REPLACE FUNCTION fencecache.list_absent_keys(
  cached fencecache.cached_table, INOUT keys text[]) LANGUAGE plpgsql AS $$
BEGIN
  IF keys <> '{}' THEN
    EXECUTE format(
      'SELECT ARRAY(SELECT c.key FROM unnest($1) c (key), substr(c.key, $2) w (primary_key)
                     WHERE NOT EXISTS (SELECT FROM %I.%I t WHERE %s OFFSET 0))',
      cached.schema_name, cached.table_name, fencecache.match_key(cached))
    INTO keys USING keys, length(cached.key_prefix) + 1;
  END IF;
EXCEPTION WHEN data_exception THEN
  IF cardinality(keys) > 1 THEN
    keys := ARRAY(SELECT unnest(fencecache.list_absent_keys(cached, ARRAY[key])) FROM unnest(keys) key);
  END IF;
END $$;

-- Deletes the summaries of a table's absent rows, and returns their number. An insert takes its write
-- number under the key's lock, so it precedes this or exceeds the deleted version.
CREATE OR REPLACE FUNCTION fencecache.collect_table_summaries(
  cached fencecache.cached_table, absent_keys text[], last_number bigint, OUT changed_row_count integer)
LANGUAGE plpgsql SET lock_timeout = '5ms' AS $$
BEGIN
  WITH locked AS (
    INSERT INTO fencecache.key_lock SELECT pg_current_xact_id(), unnest(absent_keys)
    ON CONFLICT DO NOTHING RETURNING key)
  SELECT ARRAY(TABLE locked) INTO absent_keys;
  -- The locks last until the commit. Rows that remained would conflict with an insert's older snapshot.
  DELETE FROM fencecache.key_lock WHERE key = ANY (absent_keys);
  absent_keys := fencecache.list_absent_keys(cached, absent_keys);
  DELETE FROM fencecache.write_summary s
   WHERE key = ANY (absent_keys) AND write_number + write_count <= last_number
     AND edit_number <= (SELECT permit_floor FROM fencecache.forgotten_request)
     AND NOT EXISTS (SELECT FROM fencecache.outbox WHERE key = s.key OFFSET 0);
  GET DIAGNOSTICS changed_row_count = ROW_COUNT;
  -- A row that has returned without a recorded write is served once a round has raised the offset,
  -- and must then keep its summary. No offset can rise between this lock and the commit.
  PERFORM fencecache.pin_version_offsets(ARRAY[cached.key_prefix]);
  IF cached.version_offset <> (SELECT version_offset FROM fencecache.cached_table
                                WHERE key_prefix = cached.key_prefix) THEN
    RAISE serialization_failure;
  END IF;
EXCEPTION WHEN lock_not_available OR serialization_failure THEN
  changed_row_count := 0;  -- The next sweep visits these keys again.
END $$;

-- Does the same for a view, whose writers take no lock. One visit notes its own transaction id in
-- absent_since, and a visit after the end of all earlier transactions deletes the summary. Returns the
-- number of rows of both kinds.
CREATE OR REPLACE FUNCTION fencecache.collect_view_summaries(
  absent_keys text[], last_number bigint, oldest_open_id xid8) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  deleted_row_count integer;
  marked_row_count integer;
BEGIN
  DELETE FROM fencecache.write_summary s
   WHERE key = ANY (absent_keys) AND absent_since < oldest_open_id
     AND NOT EXISTS (SELECT FROM fencecache.outbox WHERE key = s.key OFFSET 0);
  GET DIAGNOSTICS deleted_row_count = ROW_COUNT;
  UPDATE fencecache.write_summary SET absent_since = pg_current_xact_id()
   WHERE key = ANY (absent_keys) AND absent_since IS NULL AND write_number + write_count <= last_number;
  GET DIAGNOSTICS marked_row_count = ROW_COUNT;
  RETURN deleted_row_count + marked_row_count;
END $$;

-- Ends the collection of a view's keys that have returned. Until then they are not served, because
-- deleting their summaries would lower their versions.
CREATE OR REPLACE FUNCTION fencecache.keep_view_versions(keys text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_is_in_recovery() THEN
    UPDATE fencecache.write_summary SET absent_since = NULL WHERE key = ANY (ARRAY(
      SELECT key FROM fencecache.write_summary WHERE key = ANY (keys) FOR UPDATE SKIP LOCKED));
  END IF;
END $$;

-- Visits the next chunk of a prefix's summaries, and returns whether that found much to do. The summary
-- of an absent key can go once no permit precedes its edit, and every write to come has a number above
-- its version. An empty list is a value, and keeps its version.
CREATE OR REPLACE FUNCTION fencecache.collect_versions(prefix text, chunk_size integer) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  max_draw_count CONSTANT integer := 100000;
  -- Read before this transaction has an id, and before the rows are looked up.
  last_number CONSTANT bigint := pg_sequence_last_value('fencecache.write_number');
  oldest_open_id CONSTANT xid8 := (SELECT pg_snapshot_xmin(pg_current_snapshot()));
  cached fencecache.cached_table;
  swept_keys text[];
  absent_keys text[];
  changed_row_count integer := 0;
BEGIN
  IF NOT EXISTS (SELECT FROM fencecache.write_summary
                  WHERE key >= prefix AND key < prefix || repeat(E'\U0010FFFF', 256)) THEN
    RETURN false;
  END IF;
  SELECT * INTO cached FROM fencecache.cached_table t
   WHERE key_prefix = prefix AND fencecache.is_tracked(t);
  IF NOT FOUND OR cached.definition::json ->> 'list' = 'true' THEN
    RETURN false;
  END IF;
  SELECT array_agg(key ORDER BY key),
         coalesce(array_agg(key) FILTER (
           WHERE edit_number <= (SELECT permit_floor FROM fencecache.forgotten_request)), '{}')
    INTO swept_keys, absent_keys
    FROM (SELECT * FROM fencecache.write_summary
           WHERE key >= prefix AND key > coalesce(cached.sweep_after_key, '')
             AND key < prefix || repeat(E'\U0010FFFF', 256) ORDER BY key LIMIT chunk_size) swept;
  PERFORM fencecache.load_indexes(prefix) WHERE absent_keys <> '{}';
  absent_keys := fencecache.list_absent_keys(cached, absent_keys);
  IF absent_keys <> '{}' THEN
    changed_row_count := CASE cached.definition::json ->> 'kind'
      WHEN 'view' THEN fencecache.collect_view_summaries(absent_keys, last_number, oldest_open_id)
      ELSE fencecache.collect_table_summaries(cached, absent_keys, last_number) END;
    PERFORM nextval('fencecache.write_number')
       FROM (SELECT max(write_number + write_count) FROM fencecache.write_summary
              WHERE key = ANY (absent_keys)) kept (highest),
            generate_series(last_number + 1, least(coalesce(highest, 0), last_number + 2 * max_draw_count), 2);
  END IF;
  -- After a deletion, this also aborts a commit whose one snapshot still shows the summary.
  UPDATE fencecache.cached_table SET sweep_after_key = swept_keys[chunk_size]
   WHERE key_prefix = prefix AND (changed_row_count > 0 OR sweep_after_key IS DISTINCT FROM swept_keys[chunk_size]);
  RETURN changed_row_count > chunk_size / 20;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;  -- A migration of this table must not stop the cleanup of the others.
END $$;

-- Guards this schema against other programs. A change that can have lost a write's record or a
-- version is a row of bulk_write with the empty prefix. While one is visible nothing is served, and
-- the next round starts a history that shares nothing with the previous one.

-- Our own transactions set fencecache.is_own_write, and API commits fencecache.offset_sum.
CREATE OR REPLACE FUNCTION fencecache.guard_table() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('fencecache.is_own_write', true) = 'on'
     OR (TG_NAME = 'guard_update' AND current_setting('fencecache.offset_sum', true) <> '') THEN
    RETURN NULL;
  ELSIF NOT EXISTS (TABLE fencecache.installation) THEN
    RETURN NULL;  -- A schema-only copy has nothing to protect.
  ELSIF TG_ARGV[0] = 'refuse' THEN
    RAISE insufficient_privilege USING MESSAGE = format(
      'only fencecache may %s table=fencecache.%I; "fencecache postgres uninstall" removes it',
      TG_OP, TG_TABLE_NAME);
  END IF;
  PERFORM fencecache.record_bulk_write('{""}');
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION fencecache.list_guarded_tables() RETURNS oid[] LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT DISTINCT (SELECT tgrelid FROM pg_trigger WHERE oid = objid) FROM pg_depend
                WHERE refclassid = 'pg_proc'::regclass AND refobjid = to_regproc('fencecache.guard_table'))
$$;

-- Returns other programs' objects that can discard, change or hide the rows of our tables.
CREATE OR REPLACE FUNCTION fencecache.list_foreign_objects(table_ids oid[]) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('rule %I on %s', rulename, ev_class::regclass) FROM pg_rewrite WHERE ev_class = ANY (table_ids)
  UNION ALL
  -- BEFORE and FOR EACH ROW.
  SELECT format('trigger %I on %s', tgname, tgrelid::regclass) FROM pg_trigger
   WHERE tgrelid = ANY (table_ids) AND tgtype::integer & 3 = 3
  UNION ALL
  SELECT format('the inheritance of %s from %s', inhrelid::regclass, inhparent::regclass)
    FROM (SELECT * FROM pg_inherits WHERE inhparent = ANY (table_ids)
          UNION SELECT * FROM pg_inherits WHERE inhrelid = ANY (table_ids)) links
  UNION ALL
  -- Writers insert into these with ON CONFLICT DO NOTHING. REINDEX CONCURRENTLY appends to a name.
  SELECT format('index %s', indexrelid::regclass) FROM pg_index
   WHERE indrelid = ANY ('{fencecache.outbox,fencecache.bulk_write,fencecache.renumbered_write}'::regclass[]::oid[])
     AND (indisunique OR indisexclusion)
     AND indexrelid::regclass::text !~ '^fencecache[.](outbox_view_keys|(bulk|renumbered)_write_pkey)'
$$;

CREATE OR REPLACE FUNCTION fencecache.describe_foreign_objects(table_ids oid[]) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT pg_catalog.string_agg(description, ', ') FROM fencecache.list_foreign_objects(table_ids) description);
END $$;

-- A STABLE function has the snapshot of the statement that fires it.
CREATE OR REPLACE FUNCTION fencecache.raise_foreign_objects() RETURNS trigger
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE SQLSTATE 'FCOBJ' USING MESSAGE = coalesce((
    SELECT string_agg(description, ', ')
      FROM fencecache.list_foreign_objects(current_setting('fencecache.checked_table_ids')::oid[]) description), '');
END $$;

CREATE OR REPLACE TRIGGER guard_objects BEFORE UPDATE ON fencecache.snapshot_child
EXECUTE FUNCTION fencecache.raise_foreign_objects();

-- Like describe_foreign_objects, but also sees the objects that are newer than the transaction's snapshot.
-- At every isolation level, a foreign key's cascade runs in the latest snapshot. Its trigger returns the result
-- in an error, which undoes the writes. No statement scans snapshot_parent or writes a row of snapshot_child,
-- so serializable callers do not conflict.
CREATE OR REPLACE FUNCTION fencecache.describe_latest_foreign_objects(table_ids oid[]) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') IN ('read committed', 'read uncommitted') THEN
    RETURN fencecache.describe_foreign_objects(table_ids);
  END IF;
  BEGIN
    PERFORM set_config('fencecache.checked_table_ids', table_ids::text, true);
    FOR step IN 1 .. 2 LOOP
      INSERT INTO fencecache.snapshot_parent VALUES (pg_backend_pid()) ON CONFLICT (id) DO UPDATE SET id = -excluded.id;
    END LOOP;
    RAISE SQLSTATE 'FCOBJ' USING MESSAGE = 'unknown, because the foreign key of fencecache.snapshot_child is not enforced';
  EXCEPTION WHEN SQLSTATE 'FCOBJ' THEN
    RETURN nullif(SQLERRM, '');
  END;
END $$;

-- An object that is dropped before the next round leaves no trace, so each writer checks the tables into which
-- it has inserted. This is declared IMMUTABLE so that it runs when a trigger is planned, and the regclass
-- constants make a new object invalidate that plan.
CREATE OR REPLACE FUNCTION fencecache.has_foreign_objects(VARIADIC table_ids regclass[]) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN fencecache.describe_latest_foreign_objects(table_ids::oid[]) IS NOT NULL;
END $$;

-- Invalidates the prefixes if a foreign object can have discarded or changed this write's rows. Returns NULL.
CREATE OR REPLACE FUNCTION fencecache.record_unverified_write(prefixes text[], VARIADIC table_ids regclass[])
RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  foreign_objects CONSTANT text := fencecache.describe_latest_foreign_objects(table_ids::oid[]);
BEGIN
  IF foreign_objects IS NOT NULL THEN
    -- A statement that a rule has rewritten to nothing depends on no table, so its plan would outlive the rule.
    DISCARD PLANS;
    PERFORM fencecache.record_bulk_write(prefixes);
    IF NOT fencecache.has_bulk_write(prefixes) THEN
      RAISE 'objects=[%] keep fencecache from recording this write; remove them', foreign_objects;
    END IF;
    -- Otherwise each further row would plan the trigger again.
    PERFORM set_config('fencecache.has_bulk_write', 'on', true);
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION fencecache.reject_foreign_objects(VARIADIC table_ids regclass[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  foreign_objects CONSTANT text := fencecache.describe_latest_foreign_objects(table_ids::oid[]);
BEGIN
  IF foreign_objects IS NOT NULL THEN
    DISCARD PLANS;  -- As in record_unverified_write.
    RAISE transaction_rollback USING MESSAGE = format(
      'objects=[%s] can discard or change the rows of fencecache''s tables; remove them', foreign_objects);
  END IF;
END $$;

-- Follows the writes of a commit, a listing's step or the cleanup, and aborts it beside a foreign object.
CREATE OR REPLACE FUNCTION fencecache.verify_own_writes() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF fencecache.has_foreign_objects(
       'fencecache.outbox', 'fencecache.key_lock', 'fencecache.write_summary', 'fencecache.request',
       'fencecache.forgotten_request', 'fencecache.listing', 'fencecache.listing_change',
       'fencecache.listing_progress', 'fencecache.listing_summary') THEN
    PERFORM fencecache.reject_foreign_objects(VARIADIC fencecache.list_guarded_tables()::regclass[]);
  END IF;
END $$;

-- Returns what recording depends on. A definition survives a dump; row_version also shows a change
-- that was undone. relhasrules stays set after a rule is dropped.
CREATE OR REPLACE FUNCTION fencecache.list_schema_objects(function_names name[])
RETURNS TABLE (row_version text, definition text) LANGUAGE sql STABLE AS $$
  WITH guarded (ids) AS MATERIALIZED (SELECT fencecache.list_guarded_tables())
  SELECT xmin::text, ROW(proname, prosrc, prosecdef, proconfig, provolatile, proisstrict)::text
    FROM pg_proc WHERE proname = ANY (function_names) AND pronamespace = 'fencecache'::regnamespace
  UNION ALL
  SELECT concat(relpersistence, relrowsecurity, relhastriggers, relhasrules, relhassubclass, relname),
         ROW(relname, relpersistence, relrowsecurity, relhastriggers)::text
    FROM pg_class WHERE oid = ANY ((TABLE guarded)::oid[])
  UNION ALL
  SELECT xmin::text, ROW(tgrelid::regclass, tgname, tgtype, tgenabled)::text
    FROM pg_trigger WHERE tgrelid = ANY ((TABLE guarded)::oid[]) AND tgfoid = to_regproc('fencecache.guard_table')
  UNION ALL
  SELECT xmin::text,
         ROW(attrelid::regclass, attname, atttypid::regtype, attcollation::regcollation, atthasdef, attgenerated)::text
    FROM pg_attribute WHERE attrelid = ANY ((TABLE guarded)::oid[]) AND attnum > 0 AND NOT attisdropped
  UNION ALL
  SELECT description, description FROM guarded, fencecache.list_foreign_objects(ids) description
  UNION ALL
  SELECT xmin::text, ROW(seqincrement, seqcache, seqcycle)::text
    FROM pg_sequence WHERE seqrelid = 'fencecache.write_number'::regclass
$$;

CREATE OR REPLACE FUNCTION fencecache.hash_row_versions(function_names name[]) RETURNS numeric
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT sum(hashtextextended(row_version, 0)) FROM fencecache.list_schema_objects(function_names));
END $$;

CREATE OR REPLACE FUNCTION fencecache.hash_definitions(function_names name[]) RETURNS bytea
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT sha256(convert_to(string_agg(definition, '' ORDER BY definition COLLATE "C"), 'UTF8'))
    FROM fencecache.list_schema_objects(function_names)
$$;

-- Accepts the current objects as those of the installer.
CREATE OR REPLACE FUNCTION fencecache.store_schema_state() RETURNS void LANGUAGE sql AS $$
  SELECT fencecache.delete_digests();
  UPDATE fencecache.schema_state
     SET row_version_hash = fencecache.hash_row_versions(function_names),
         definition_hash = fencecache.hash_definitions(function_names)
   WHERE true;
  UPDATE fencecache.source_table SET is_schema_altered = false WHERE is_schema_altered;
$$;

CREATE OR REPLACE FUNCTION fencecache.is_schema_altered() RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT definition_hash <> fencecache.hash_definitions(function_names) FROM fencecache.schema_state
$$;

CREATE OR REPLACE FUNCTION fencecache.detect_schema_change() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE fencecache.schema_state SET row_version_hash = fencecache.hash_row_versions(function_names)
   WHERE row_version_hash <> fencecache.hash_row_versions(function_names);
  IF FOUND THEN
    PERFORM fencecache.delete_digests();
    UPDATE fencecache.source_table SET is_schema_altered = (SELECT fencecache.is_schema_altered()) WHERE true;
    PERFORM fencecache.record_bulk_write('{""}');
    PERFORM fencecache.await_catalog_invalidations();
    PERFORM fencecache.track_open_writers(key_prefix, fingerprint) FROM fencecache.cached_table;
  END IF;
END $$;

-- A copy's first history needs all of its data. A restore sets the sequence after it has loaded the
-- tables, or with several jobs at least creates each table's triggers after loading it.
CREATE OR REPLACE FUNCTION fencecache.require_complete_restore() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM fencecache.history WHERE database_identity = fencecache.get_database_identity()) THEN
    RETURN;
  ELSIF fencecache.is_schema_altered() IS NOT FALSE THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'schema fencecache is partly restored or was altered; if no restore is running, run "fencecache postgres install"';
  ELSIF pg_sequence_last_value('fencecache.write_number') IS NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'schema fencecache is partly restored; if no restore is running, run "SELECT nextval(''fencecache.write_number'')"';
  END IF;
END $$;

-- Whether the sequence draws even numbers, and has not been set back since head.
CREATE OR REPLACE FUNCTION fencecache.has_valid_sequence(head fencecache.batch) RETURNS boolean LANGUAGE sql AS $$
  SELECT fencecache.get_next_write_number() % 2 = 1
     AND (fencecache.get_next_write_number() <= head.next_write_number) IS NOT TRUE
$$;

-- Makes assign_history reset the history if the schema was changed. The caller holds the log's lock.
CREATE OR REPLACE FUNCTION fencecache.record_schema_changes(head fencecache.batch) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  last_number CONSTANT bigint := fencecache.get_next_write_number() - 1;
BEGIN
  PERFORM fencecache.require_complete_restore();
  IF NOT fencecache.has_current_digest('schema') THEN
    PERFORM fencecache.detect_schema_change();
    PERFORM fencecache.store_schema_digest();
  END IF;
  DELETE FROM fencecache.bulk_write WHERE key_prefix = '';
  IF FOUND OR NOT fencecache.has_valid_sequence(head) THEN
    -- As in record_changes.
    PERFORM pg_advisory_xact_lock('fencecache.cached_table'::regclass::integer, 0);
    PERFORM setval('fencecache.write_number', (highest + 1) & ~1)
       FROM greatest(head.next_write_number, last_number,
                     (SELECT max(write_number) FROM fencecache.outbox),
                     -- A draw appends no batch, and a new permit must exceed every present or future floor.
                     (SELECT greatest(permit_floor, next_permit_floor) FROM fencecache.forgotten_request),
                     (SELECT max(permit_number) FROM fencecache.request)) highest
      WHERE highest + 1 >= fencecache.get_next_write_number();
    UPDATE fencecache.history SET database_identity = NULL
     WHERE database_identity = fencecache.get_database_identity();
  END IF;
END $$;

DO $$
DECLARE
  guard record;
BEGIN
  PERFORM fencecache.lock_log();
  ALTER SEQUENCE fencecache.write_number INCREMENT BY 2 CACHE 1 NO CYCLE;
  FOR guard IN
    SELECT trigger_name, firing, action,
           CASE WHEN action = 'refuse' AND firing = '' THEN 'BEFORE ' ELSE 'AFTER ' END || events AS events,
           c.oid::regclass AS table_id,
           c.relpersistence <> 'p' OR c.relrowsecurity AS is_altered
      FROM (VALUES
        ('{batch,write_summary,bulk_write,renumbered_write}'::text[],
         'guard', 'UPDATE OR DELETE OR TRUNCATE', '', 'record'),
        ('{outbox,key_lock}', 'guard', 'DELETE OR TRUNCATE', '', 'record'),
        ('{outbox}', 'guard_update', 'UPDATE', '', 'record'),
        ('{cached_table,source_table,schema_state}', 'guard', 'UPDATE OR DELETE OR TRUNCATE', '', 'refuse'),
        ('{installation,history,forgotten_request}', 'guard', 'DELETE OR TRUNCATE', '', 'refuse'),
        ('{request}', 'guard', 'TRUNCATE', '', 'refuse'),
        ('{request}', 'guard_delete', 'DELETE',
         'FOR EACH ROW WHEN (OLD.expires_at > greatest(now(), clock_timestamp()))', 'refuse')
      ) guards (table_names, trigger_name, events, firing, action), unnest(table_names) table_name
      JOIN pg_class c ON c.oid = ('fencecache.' || table_name)::regclass
  LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER %1$s %2$s ON %3$s %4$s EXECUTE FUNCTION fencecache.guard_table(%5$L);
                    ALTER TABLE %3$s ENABLE ALWAYS TRIGGER %1$s',
                   guard.trigger_name, guard.events, guard.table_id, guard.firing, guard.action);
    IF guard.is_altered THEN
      EXECUTE format('ALTER TABLE %s SET LOGGED, DISABLE ROW LEVEL SECURITY', guard.table_id);
    END IF;
  END LOOP;
END $$;

-- A listing is a view whose keys or values do not follow from the written row alone, as with a join.
-- Its items are stored in an entry table, and each entry belongs to one root: a row of the view's own
-- table. Triggers append to listing_change. A step recomputes the affected roots and records a write
-- of each changed page, as any writer of a view does. No round runs a step or waits for one. Probes
-- do, unless the listing is behind. See ListingMaintainer.java and model/listings.pml.
--
--   Behind, and left by steps:
--   catching_up -> pruning      its tables have unrecorded changes; removes the roots that are gone
--   catching_up -> clearing     its entries can have been altered too; removes all of them
--   pruning, clearing -> scanning -> catching_up    recomputes every root, and stores what differs
--   catching_up -> awaited      few changes remain
--
--   Awaited by probes:
--   awaited -> ready            a step has applied every change, and so all that probes did not await
--   ready   -> current          by a round
--   any     -> catching_up      by a round, after a request or when it invalidates the view
--
-- Only the entries of a current listing are served, and otherwise see begin_bypass. A round that enters
-- or leaves that state invalidates every key.

-- Returns the changes that are visible now and were not in previous_snapshot.
CREATE OR REPLACE FUNCTION fencecache.list_listing_changes(prefix text, previous_snapshot pg_snapshot)
RETURNS SETOF tid LANGUAGE sql STABLE AS $$
  SELECT ctid FROM fencecache.listing_change
   WHERE key_prefix = prefix AND transaction_id = ANY (ARRAY(
           SELECT id FROM pg_snapshot_xip(previous_snapshot) id
            WHERE pg_visible_in_snapshot(id, pg_current_snapshot())))
  UNION ALL
  SELECT ctid FROM fencecache.listing_change
   WHERE key_prefix = prefix AND transaction_id >= pg_snapshot_xmax(previous_snapshot)
$$;

CREATE OR REPLACE FUNCTION fencecache.is_awaited(state text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT state IN ('awaited', 'ready', 'current')
$$;

CREATE OR REPLACE FUNCTION fencecache.list_listing_requests(prefix text) RETURNS SETOF text LANGUAGE sql STABLE AS $$
  SELECT key FROM fencecache.listing_change WHERE key_prefix = prefix AND transaction_id = '0'
$$;

-- Returns the listings that need a step. A probe's round calls it before it takes its snapshot, which
-- then has the steps that the other listings needed, or else invalidates them.
CREATE OR REPLACE FUNCTION fencecache.list_outdated_listings(OUT pending_prefixes text[], OUT behind_prefixes text[])
LANGUAGE plpgsql STABLE AS $$
BEGIN
  -- Every round calls this, and the query below is expensive to start.
  IF NOT EXISTS (TABLE fencecache.listing) THEN
    pending_prefixes := '{}';
    behind_prefixes := '{}';
    RETURN;
  END IF;
  SELECT coalesce(array_agg(key_prefix) FILTER (WHERE NOT is_behind), '{}'),
         coalesce(array_agg(key_prefix) FILTER (WHERE is_behind), '{}')
    INTO pending_prefixes, behind_prefixes
    FROM (SELECT key_prefix, state, NOT fencecache.is_awaited(state) OR EXISTS (
                   SELECT FROM fencecache.list_listing_requests(key_prefix) OFFSET 0) AS is_behind
            FROM fencecache.listing OFFSET 0) l
   WHERE is_behind OR state = 'awaited' OR (
           SELECT clock_timestamp() < stable_from OR clock_timestamp() >= stable_until
                  OR EXISTS (SELECT FROM fencecache.list_listing_changes(l.key_prefix, snapshot) OFFSET 0)
             FROM fencecache.listing_progress WHERE key_prefix = l.key_prefix ORDER BY step_number DESC LIMIT 1);
END $$;

-- Whether a round is needed although nothing has committed.
CREATE OR REPLACE FUNCTION fencecache.has_due_listing() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fencecache.listing
                  WHERE state = 'ready' OR (SELECT (fencecache.list_outdated_listings()).pending_prefixes <> '{}'));
END $$;

-- An insert waits for no step that holds the listing's row.
CREATE OR REPLACE FUNCTION fencecache.request_rebuild(prefix text, first_state text) RETURNS void LANGUAGE sql AS $$
  INSERT INTO fencecache.listing_change VALUES ('0', 0, prefix, first_state);
  UPDATE fencecache.listing SET state = 'catching_up' WHERE key_prefix = prefix AND fencecache.is_awaited(state);
$$;

-- The most roots that a probe waits for.
CREATE OR REPLACE FUNCTION fencecache.get_max_awaited_row_count() RETURNS integer
LANGUAGE sql IMMUTABLE AS 'SELECT 4000';

CREATE OR REPLACE FUNCTION fencecache.reject_large_change() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE program_limit_exceeded USING MESSAGE = format(
    'more than row_count=%s rows changed', fencecache.get_max_awaited_row_count());
END $$;

-- Returns the digest of each page, given the 16-byte digests of the items in order.
CREATE OR REPLACE FUNCTION fencecache.digest_pages(item_digests bytea, page_size integer) RETURNS bytea[]
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  digests bytea[] := '{}';
BEGIN
  FOR start IN 1 .. coalesce(length(item_digests), 0) BY 16 * page_size LOOP
    digests := digests || substr(sha256(substr(item_digests, start, 16 * page_size)), 1, 16);
  END LOOP;
  RETURN digests;
END $$;

CREATE OR REPLACE FUNCTION fencecache.hash_item(digest bytea) RETURNS integer LANGUAGE sql IMMUTABLE AS $$
  SELECT (get_byte(digest, 0) << 24) | (get_byte(digest, 1) << 16) | (get_byte(digest, 2) << 8) | get_byte(digest, 3)
$$;

-- Applies changes to the hashes of a window, and returns the pages whose items differ. Both results are
-- NULL if the list must be scanned instead. Each array of digests is in the list's order. A predecessor
-- is the last old item before an added one, or NULL. Every such item is in the window, so a hash that
-- occurs once gives its index. Only indexes decide which pages change, so a collision only costs a scan.
CREATE OR REPLACE FUNCTION fencecache.shift_window(
  hashes integer[], is_whole_list boolean, removed_digests bytea[], added_digests bytea[], predecessor_digests bytea[],
  page_size integer, page_count integer, OUT item_hashes integer[], OUT changed_pages integer[])
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  max_spare_count CONSTANT integer := 32;
  old_count CONSTANT integer := cardinality(hashes);
  new_count CONSTANT integer := old_count + cardinality(added_digests) - cardinality(removed_digests);
  old_indexes integer[] := '{}';  -- Of the removed items.
  new_indexes integer[] := '{}';  -- Of the added items.
  matches integer[];
  start_index integer;
BEGIN
  FOR index IN 1 .. cardinality(removed_digests) LOOP
    matches := array_positions(hashes, fencecache.hash_item(removed_digests[index]));
    IF cardinality(matches) <> 1 OR (matches[1] = old_count AND NOT is_whole_list) THEN
      RETURN;
    END IF;
    old_indexes := old_indexes || matches;
  END LOOP;
  FOR index IN 1 .. cardinality(added_digests) LOOP
    matches := CASE WHEN predecessor_digests[index] IS NULL THEN '{0}'
                    ELSE array_positions(hashes, fencecache.hash_item(predecessor_digests[index])) END;
    IF cardinality(matches) <> 1 THEN
      RETURN;
    END IF;
    new_indexes := new_indexes || (matches[1] + index - width_bucket(matches[1], old_indexes));
  END LOOP;
  IF new_count > page_size * page_count + max_spare_count
     OR (new_count < page_size * page_count AND NOT is_whole_list) THEN
    RETURN;
  END IF;
  item_hashes := hashes;
  changed_pages := '{}';
  IF old_indexes = new_indexes AND removed_digests = added_digests THEN
    RETURN;
  END IF;
  FOR index IN REVERSE cardinality(old_indexes) .. 1 LOOP
    item_hashes := item_hashes[:old_indexes[index] - 1] || item_hashes[old_indexes[index] + 1:];
  END LOOP;
  FOR index IN 1 .. cardinality(new_indexes) LOOP
    item_hashes := item_hashes[:new_indexes[index] - 1] || fencecache.hash_item(added_digests[index])
                   || item_hashes[new_indexes[index]:];
  END LOOP;
  -- A page is as it was if equally many items were removed and added before it, and none on it.
  FOR page IN (least(old_indexes[1], new_indexes[1]) - 1) / page_size + 1
              .. least(page_count, (greatest(old_count, new_count) - 1) / page_size + 1) LOOP
    start_index := (page - 1) * page_size;
    IF least(width_bucket(start_index, old_indexes), width_bucket(start_index, new_indexes)) < greatest(
         width_bucket(start_index + page_size, old_indexes), width_bucket(start_index + page_size, new_indexes)) THEN
      changed_pages := changed_pages || page;
    END IF;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION fencecache.require_tracked_listing(prefix text, planned_id uuid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
BEGIN
  SELECT * INTO cached FROM fencecache.cached_table WHERE key_prefix = prefix;
  IF (cached.fingerprint_id = planned_id AND fencecache.is_tracked(cached)) IS NOT TRUE THEN
    RAISE object_in_use USING MESSAGE =
      coalesce(fencecache.find_problem(cached.fingerprint), 'one of its tables is being altered');
  END IF;
END $$;

-- Runs statement, which calls a listing's generated function with step. Returns its result.
CREATE OR REPLACE FUNCTION fencecache.call_listing_function(statement text, INOUT step fencecache.listing_step)
LANGUAGE plpgsql AS $$
DECLARE
  setting_name CONSTANT text := 'fencecache.' || step.refresh_function;
  planned_id CONSTANT uuid := (SELECT fingerprint_id FROM fencecache.cached_table WHERE key_prefix = step.key_prefix);
BEGIN
  -- A plan holds the ids of enum labels, and no change to an enum invalidates it. An error undoes the
  -- setting, so a retry repeats this block.
  IF current_setting(setting_name, true) IS DISTINCT FROM planned_id::text THEN
    PERFORM fencecache.require_tracked_listing(step.key_prefix, planned_id);
    DISCARD PLANS;
    PERFORM set_config(setting_name, planned_id::text, false);
  END IF;
  BEGIN
    EXECUTE format(statement, step.refresh_function) INTO step USING step;
  EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
    PERFORM fencecache.load_indexes(step.key_prefix);
    EXECUTE format(statement, step.refresh_function) INTO step USING step;
  END;
  -- The call holds its tables' locks, so a migration that it has seen cannot have been undone.
  PERFORM fencecache.require_tracked_listing(step.key_prefix, planned_id);
  PERFORM fencecache.verify_own_writes(),
          fencecache.reject_foreign_objects(format('fencecache.%I', step.refresh_function)::regclass);
END $$;

-- Waits for the running helpers of a listing, and keeps others from starting until the transaction ends.
CREATE OR REPLACE FUNCTION fencecache.exclude_listing_helpers(prefix text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('fencecache.listing_summary'::regclass::integer, hashtext(prefix));
END $$;

-- Takes a listing's next changes or roots, at most about chunk_size while it is behind. The same
-- transaction then has each share applied, and calls end_listing_step. Returns no row if no step can run.
CREATE OR REPLACE FUNCTION fencecache.begin_listing_step(prefix text, chunk_size integer)
RETURNS SETOF fencecache.listing_step LANGUAGE plpgsql AS $$
DECLARE
  min_share_row_count CONSTANT integer := 50;
  step fencecache.listing_step;
  first_states text[];
BEGIN
  PERFORM pg_advisory_xact_lock('fencecache.listing_progress'::regclass::integer, hashtext(prefix));
  -- A helper of a failed step can still be running. The rollback releases the lock.
  BEGIN
    PERFORM fencecache.exclude_listing_helpers(prefix);
    RAISE transaction_rollback;
  EXCEPTION WHEN transaction_rollback THEN
    NULL;
  END;
  SELECT key_prefix, refresh_function, state, root_cursor, (SELECT id FROM fencecache.history)
    INTO step.key_prefix, step.refresh_function, step.state, step.root_cursor, step.history_id
    FROM fencecache.listing WHERE key_prefix = prefix AND fencecache.has_current_history();
  IF NOT FOUND THEN
    RETURN;
  ELSIF fencecache.is_awaited(step.state) THEN
    SELECT snapshot, fencecache.get_max_awaited_row_count() + 1 INTO step.snapshot, step.chunk_size
      FROM fencecache.listing_progress WHERE key_prefix = prefix ORDER BY step_number DESC LIMIT 1;
  ELSE
    PERFORM FROM fencecache.listing WHERE key_prefix = prefix AND state = step.state FOR UPDATE SKIP LOCKED;
    IF NOT FOUND THEN
      RETURN;
    END IF;
    WITH request AS (
      DELETE FROM fencecache.listing_change WHERE key_prefix = prefix AND transaction_id = '0' RETURNING *)
    SELECT array_agg(key) INTO first_states FROM request WHERE source_index = 0;
    IF first_states IS NOT NULL THEN
      step.state := CASE WHEN 'clearing' = ANY (first_states || step.state) THEN 'clearing' ELSE 'pruning' END;
      step.root_cursor := NULL;
    END IF;
    step.chunk_size := chunk_size;
  END IF;
  step.transaction_id := pg_current_xact_id();
  step := fencecache.call_listing_function('SELECT * FROM fencecache.%s_begin($1)', step);
  step.share_count := least(1 + cardinality(step.roots) / min_share_row_count,
                            1 + current_setting('max_parallel_maintenance_workers')::integer);
  RETURN NEXT step;
END $$;

-- Updates the lists of one share. A helper commits that before the step's own transaction does. The
-- changes remain if that one fails, and applying them again is harmless.
CREATE OR REPLACE FUNCTION fencecache.apply_listing_share(step fencecache.listing_step, share_index integer)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF step.transaction_id IS DISTINCT FROM pg_current_xact_id_if_assigned() THEN
    PERFORM pg_advisory_xact_lock_shared('fencecache.listing_summary'::regclass::integer, hashtext(step.key_prefix));
    IF NOT (fencecache.has_current_history() AND step.history_id = (SELECT id FROM fencecache.history)
            AND pg_xact_status(step.transaction_id) = 'in progress') THEN
      RAISE transaction_rollback USING MESSAGE = 'the step has ended before its helper started';
    END IF;
  END IF;
  step.share_index := share_index;
  PERFORM fencecache.call_listing_function('SELECT * FROM fencecache.%s($1)', step) WHERE step.roots <> '{}';
END $$;

CREATE OR REPLACE FUNCTION fencecache.end_listing_step(step fencecache.listing_step) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  progress fencecache.listing_progress;
BEGIN
  IF fencecache.is_awaited(step.state) THEN
    SELECT * INTO progress FROM fencecache.listing_progress
     WHERE key_prefix = step.key_prefix ORDER BY step_number DESC LIMIT 1;
    DELETE FROM fencecache.listing_progress WHERE key_prefix = step.key_prefix AND step_number = progress.step_number;
    EXECUTE format('SELECT max(stable_from), min(stable_until) FROM fencecache.%I', step.refresh_function)
       INTO progress.stable_from, progress.stable_until;
    INSERT INTO fencecache.listing_progress VALUES (
      progress.step_number + 1, progress.stable_from, progress.stable_until, step.key_prefix, coalesce(step.snapshot, '1:1:'));
  END IF;
  IF step.snapshot IS NULL THEN
    UPDATE fencecache.listing SET (state, root_cursor, problem) = (step.state, step.root_cursor, NULL)
     WHERE key_prefix = step.key_prefix;
  ELSIF step.state = 'awaited' THEN
    UPDATE fencecache.listing SET state = 'ready' WHERE key_prefix = step.key_prefix AND state = 'awaited';
  END IF;
  PERFORM fencecache.verify_own_writes();
END $$;

-- Returns the batch appended with the listings that enter or leave the state current. The caller holds
-- the log's lock.
CREATE OR REPLACE FUNCTION fencecache.maintain_listings(INOUT appended fencecache.batch) LANGUAGE plpgsql AS $$
DECLARE
  listing record;
  cause text;
BEGIN
  FOR listing IN
    SELECT * FROM (SELECT key_prefix, state, appended.is_every_key OR key_prefix = ANY (appended.changed_prefixes) AS is_changed,
                          (SELECT min(key) FROM fencecache.list_listing_requests(key_prefix) key) AS request
                     FROM fencecache.listing OFFSET 0) l
     WHERE is_changed OR state = 'ready' OR (request IS NOT NULL AND fencecache.is_awaited(state))
  LOOP
    cause := NULL;
    IF listing.is_changed THEN
      PERFORM fencecache.request_rebuild(
        listing.key_prefix, CASE WHEN appended.is_every_key THEN 'clearing' ELSE 'pruning' END);
    ELSIF listing.request IS NOT NULL THEN
      UPDATE fencecache.listing l SET state = 'catching_up' WHERE key_prefix = listing.key_prefix;
      cause := CASE listing.state WHEN 'current' THEN 'the view is behind: ' || listing.request END;
    ELSIF fencecache.try_lock_version_offset(listing.key_prefix, true) THEN
      UPDATE fencecache.listing l SET state = 'current' WHERE key_prefix = listing.key_prefix;
      -- A failover that loses this round must also lose the values that are read after it.
      cause := 'the view is up to date again';
    END IF;
    IF cause IS NOT NULL THEN
      UPDATE fencecache.cached_table t
         SET version_offset = fencecache.compute_version(t, nextval('fencecache.write_number')),
             fork_numbers = '{}', fork_offsets = '{}'
       WHERE key_prefix = listing.key_prefix;
      appended.changed_prefixes := appended.changed_prefixes || listing.key_prefix;
      appended.causes := appended.causes || cause;
    END IF;
  END LOOP;
END $$;

-- Deletes a chunk of a listing's changes, and returns whether more remain.
CREATE OR REPLACE FUNCTION fencecache.discard_listing_changes(prefix text, chunk_size integer) RETURNS boolean
LANGUAGE sql AS $$
  WITH deleted AS (
    DELETE FROM fencecache.listing_change WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM fencecache.listing_change WHERE key_prefix = prefix AND transaction_id > '0' LIMIT chunk_size))
    RETURNING true)
  SELECT count(*) = chunk_size FROM deleted
$$;

-- Makes the next round treat an awaited listing as behind.
CREATE OR REPLACE FUNCTION fencecache.suspend_listing(prefix text, cause text) RETURNS void LANGUAGE sql AS $$
  INSERT INTO fencecache.listing_change
  SELECT '0', 1, prefix, cause FROM fencecache.listing WHERE key_prefix = prefix AND fencecache.is_awaited(state)
$$;

-- Stores why a listing that is behind does not catch up. A rebuild replaces the changes if they would
-- otherwise fill the disk.
CREATE OR REPLACE FUNCTION fencecache.record_listing_problem(prefix text, message text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM fencecache.listing
    WHERE key_prefix = prefix AND NOT fencecache.is_awaited(state) FOR UPDATE SKIP LOCKED;
  IF FOUND THEN
    UPDATE fencecache.listing SET problem = message WHERE key_prefix = prefix AND problem IS DISTINCT FROM message;
    IF pg_relation_size('fencecache.listing_change') > fencecache.get_max_outbox_bytes() THEN
      PERFORM fencecache.discard_listing_changes(prefix, 100000), fencecache.request_rebuild(prefix, 'pruning');
    END IF;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.record_view_write(written_key text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
  VALUES (pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), written_key, true);
  PERFORM fencecache.verify_own_writes();
END $$;

-- Records a write of a key of a listing that is not current, and returns the version that it gives the
-- key, with a batch that precedes it. The caller then reads the join; see ListingBypass.java.
CREATE OR REPLACE FUNCTION fencecache.begin_bypass(prefix text, planned_definition_id uuid, read_key text)
RETURNS TABLE (version bigint, history_id bigint, last_position bigint, fingerprint_id uuid)
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
BEGIN
  IF pg_is_in_recovery() THEN
    RETURN;
  END IF;
  -- Until the commit, no other origin takes a version of this key, and the listing does not become current.
  PERFORM pg_advisory_xact_lock('fencecache.listing'::regclass::integer, hashtext(read_key));
  PERFORM fencecache.pin_version_offsets(ARRAY[prefix]);
  SELECT t.* INTO cached FROM fencecache.cached_table t JOIN fencecache.listing l USING (key_prefix)
   WHERE key_prefix = prefix AND l.state <> 'current' AND fencecache.has_current_history()
     AND planned_definition_id = (SELECT definition_id FROM fencecache.installation);
  IF FOUND THEN
    PERFORM fencecache.require_tracked_listing(prefix, cached.fingerprint_id);
    PERFORM fencecache.record_view_write(read_key);
    -- The cleanup takes a key without entries for absent, and must keep its version.
    PERFORM FROM fencecache.write_summary WHERE key = read_key FOR UPDATE;
    UPDATE fencecache.write_summary SET absent_since = NULL WHERE key = read_key AND absent_since IS NOT NULL;
    RETURN QUERY
      SELECT fencecache.get_version(cached, read_key), head.history_id, head.position, cached.fingerprint_id
        FROM fencecache.batch head ORDER BY position DESC LIMIT 1;
  END IF;
END $$;

-- Returns why a listing's entries are not served, or NULL.
CREATE OR REPLACE FUNCTION fencecache.describe_listing_delay(listing fencecache.listing) RETURNS text
LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN listing.state IN ('clearing', 'pruning', 'scanning') THEN 'is being built'
              WHEN listing.state <> 'current' THEN 'is catching up with its tables' END
         || coalesce(': ' || listing.problem, '')
$$;

-- action is the argument of guard_table.
CREATE OR REPLACE FUNCTION fencecache.guard_listing_table(table_id regclass, events text, action text)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('CREATE OR REPLACE TRIGGER guard %2$s ON %1$s EXECUTE FUNCTION fencecache.guard_table(%3$L);
                  ALTER TABLE %1$s ENABLE ALWAYS TRIGGER guard, SET LOGGED, DISABLE ROW LEVEL SECURITY',
                 table_id, events, action);
END $$;

SELECT fencecache.guard_listing_table('fencecache.listing', 'BEFORE UPDATE OR DELETE OR TRUNCATE', 'refuse'),
       fencecache.guard_listing_table('fencecache.listing_change', 'AFTER UPDATE OR DELETE OR TRUNCATE', 'record'),
       fencecache.guard_listing_table('fencecache.listing_progress', 'BEFORE UPDATE OR DELETE OR TRUNCATE', 'refuse'),
       fencecache.guard_listing_table('fencecache.listing_summary', 'AFTER UPDATE OR DELETE OR TRUNCATE', 'record');

-- Lets an application compute values without the cache, with its own role's privileges.

-- It is STABLE so that all parts have the caller's snapshot.
CREATE OR REPLACE FUNCTION fencecache.expand_value(key text) RETURNS bytea LANGUAGE plpgsql STABLE AS $$
DECLARE
  delimiter_byte CONSTANT bytea := decode('00', 'hex');
  stored fencecache.value_query;
  primary_key text;
  is_canonical boolean;
  remainder bytea;
  expanded bytea := '';
  text_end integer;
  key_length integer;
BEGIN
  SELECT * INTO stored FROM fencecache.value_query WHERE key_prefix <= key ORDER BY key_prefix DESC LIMIT 1;
  IF NOT FOUND OR NOT starts_with(key, stored.key_prefix) THEN
    RAISE invalid_parameter_value USING MESSAGE = format('key=%s has the prefix of no table or view', to_json(key));
  END IF;
  primary_key := substr(key, length(stored.key_prefix) + 1);
  BEGIN
    EXECUTE stored.key_test INTO is_canonical USING primary_key;
  EXCEPTION WHEN data_exception THEN
    RETURN NULL;
  END;
  IF is_canonical IS NOT TRUE THEN
    RETURN NULL;
  END IF;
  EXECUTE stored.query INTO remainder USING primary_key;
  -- A reference is its key between two NUL bytes.
  WHILE stored.has_references AND position(delimiter_byte IN remainder) > 0 LOOP
    text_end := position(delimiter_byte IN remainder);
    key_length := position(delimiter_byte IN substr(remainder, text_end + 1)) - 1;
    expanded := expanded || substr(remainder, 1, text_end - 1) || coalesce(
      fencecache.expand_value(convert_from(substr(remainder, text_end + 1, key_length), 'UTF8')), 'null');
    remainder := substr(remainder, text_end + key_length + 2);
  END LOOP;
  RETURN expanded || remainder;
END $$;

-- Returns each key's value as the cache does, or NULL for "no such row". It needs a transaction of its own,
-- with READ COMMITTED.
-- At most max_reader_count calls run at a time, together with the reads of the Django package, which takes
-- the same locks.
CREATE OR REPLACE FUNCTION fencecache.read_values(keys text[], max_reader_count integer) RETURNS SETOF bytea
LANGUAGE plpgsql SET TimeZone = UTC SET IntervalStyle = iso_8601 SET bytea_output = hex SET extra_float_digits = 1
SET standard_conforming_strings = on SET jit = off SET lock_timeout = '1s' AS $$
BEGIN
  PERFORM fencecache.use_own_settings();
  IF pg_is_in_recovery() THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'the server is a standby, whose rows can be stale';
  END IF;
  PERFORM FROM generate_series(1, max_reader_count) id WHERE pg_try_advisory_xact_lock(1638819832, id) LIMIT 1;
  IF NOT FOUND THEN
    RAISE configuration_limit_exceeded USING MESSAGE = format('max_reader_count=%s reads are running', max_reader_count);
  END IF;
  -- The locks precede the snapshot, in which a table that was rewritten later would be empty.
  PERFORM fencecache.load_indexes(prefix) FROM (
    WITH RECURSIVE used (prefix) AS (
      SELECT key_prefix FROM fencecache.value_query WHERE EXISTS (SELECT FROM unnest(keys) key WHERE starts_with(key, key_prefix))
      UNION SELECT unnest(referenced_prefixes) FROM used JOIN fencecache.value_query ON key_prefix = prefix)
    TABLE used) used;
  RETURN QUERY SELECT fencecache.expand_value(key) FROM unnest(keys) key;
END $$;

-- The functions that the installer's scripts call.

-- Whoever may execute a trigger function can attach it to a table of their own. Firing needs no
-- privilege, but adding a partition does, so the owners of a partitioned table keep it.
CREATE OR REPLACE FUNCTION fencecache.restrict_trigger_function(function_id regproc, table_id regclass)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT format('REVOKE ALL ON FUNCTION %s FROM %s CASCADE', function_id,
                  CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
      FROM pg_proc, aclexplode(coalesce(proacl, acldefault('f', proowner)))
     WHERE oid = function_id AND grantee <> proowner
    UNION ALL
    SELECT DISTINCT format('GRANT EXECUTE ON FUNCTION %s TO %s', function_id, relowner::regrole)
      FROM pg_partition_tree(table_id) JOIN pg_class ON oid = relid WHERE relkind = 'p'
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;

-- Returns the first version_offset of a key prefix. No version may equal one from an earlier
-- installation, of which nothing may remain in the database, so versions start at the clock.
CREATE OR REPLACE FUNCTION fencecache.choose_version_offset() RETURNS bigint LANGUAGE sql AS $$
  SELECT greatest(version_floor, version_base + fencecache.get_clock_version())
    FROM fencecache.installation, fencecache.history
$$;

-- Raises version_floor above every version of a key prefix.
CREATE OR REPLACE FUNCTION fencecache.raise_version_floor(prefix text) RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.installation SET version_floor = greatest(version_floor, (
    SELECT fencecache.compute_version(t, nextval('fencecache.write_number'))
           + (SELECT count(*) FROM fencecache.outbox
               WHERE key >= prefix AND key < prefix || repeat(E'\U0010FFFF', 256))
           + (SELECT coalesce(max(write_count), 0) FROM fencecache.write_summary
               WHERE key >= prefix AND key < prefix || repeat(E'\U0010FFFF', 256))
      FROM fencecache.cached_table t WHERE key_prefix = prefix))
   WHERE true
$$;

-- Each new history moves the versions ahead of the clock. If they still are when the schema is
-- dropped, the name of an empty schema keeps their upper bound for the next installation.
CREATE OR REPLACE FUNCTION fencecache.save_version_floor() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  schema_name text;
BEGIN
  PERFORM fencecache.raise_version_floor(key_prefix) FROM fencecache.cached_table;
  SELECT concat('fencecache_version_floor_', version_floor) INTO schema_name
    FROM fencecache.installation WHERE version_floor > fencecache.get_clock_version();
  IF FOUND AND to_regnamespace(schema_name) IS NULL THEN
    EXECUTE format('CREATE SCHEMA %I', schema_name);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.restore_version_floor() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  schema_name text;
BEGIN
  FOR schema_name IN SELECT nspname FROM pg_namespace WHERE nspname ~ '^fencecache_version_floor_[0-9]{1,18}$' LOOP
    UPDATE fencecache.installation
       SET version_floor = greatest(version_floor, split_part(schema_name, '_', -1)::bigint) WHERE true;
    BEGIN
      EXECUTE format('DROP SCHEMA %I', schema_name);
    EXCEPTION WHEN insufficient_privilege OR dependent_objects_still_exist THEN
      NULL;  -- A floor that remains is harmless.
    END;
  END LOOP;
END $$;

-- Removes a key prefix whose writes are no longer recorded, and invalidates its keys.
CREATE OR REPLACE FUNCTION fencecache.remove_prefix(prefix text) RETURNS void LANGUAGE sql AS $$
  SELECT fencecache.raise_version_floor(prefix);
  DELETE FROM fencecache.source_table WHERE key_prefix = prefix;
  DELETE FROM fencecache.cached_table WHERE key_prefix = prefix;
  SELECT fencecache.record_bulk_write(ARRAY[prefix]);
$$;

CREATE OR REPLACE FUNCTION fencecache.require_no_problem(prefix text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  problem CONSTANT text := fencecache.find_problem(fencecache.list_facts(prefix));
BEGIN
  IF problem IS NOT NULL THEN
    RAISE invalid_column_definition USING MESSAGE = problem || '; leave it out of the cached columns';
  END IF;
END $$;

-- For a role named fencecache, "$user" in the default search_path puts this schema before its own.
CREATE OR REPLACE FUNCTION fencecache.describe_shadowed_table() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  role_id CONSTANT oid := to_regrole('fencecache');
  role_search_path CONSTANT text := (
    SELECT setting FROM pg_db_role_setting, unnest(setconfig) setting
     WHERE starts_with(setting, 'search_path=') AND setrole IN (0, role_id)
       AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
     ORDER BY setrole DESC, setdatabase DESC LIMIT 1);
  shadowed_name CONSTANT text := (
    SELECT min(format('%s.%I', other.relnamespace::regnamespace, relname))
      FROM pg_class own JOIN pg_class other USING (relname)
     WHERE own.relnamespace = 'fencecache'::regnamespace AND other.relnamespace <> own.relnamespace
       AND other.relkind <> 'i' AND other.relpersistence <> 't');
BEGIN
  IF role_id IS NOT NULL AND shadowed_name IS NOT NULL AND coalesce(role_search_path, '$user') LIKE '%$user%' THEN
    RETURN format('schema fencecache hides table=%s from role=fencecache; run "ALTER ROLE fencecache SET search_path = public" and reconnect its sessions',
                  shadowed_name);
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION fencecache.require_no_shadowed_table() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  problem CONSTANT text := fencecache.describe_shadowed_table();
BEGIN
  IF problem IS NOT NULL THEN
    RAISE USING MESSAGE = problem;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.require_unaltered_schema() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF fencecache.is_schema_altered() THEN
    RAISE 'schema fencecache has been altered since this script was planned; run the command again';
  END IF;
END $$;

-- Gives our objects to the schema's owner, whichever role runs the script, and stores their state.
CREATE OR REPLACE FUNCTION fencecache.register_objects() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  own_pattern CONSTANT text := '^fencecache[.]((record|listing)_[0-9a-f]{32}(_begin)?|installation|cached_table|write_number|key_version|outbox|batch|history|crash_marker|request|reserved_row|api_write|bulk_write|source_table|renumbered_write|view_version|unlisted_standby|schema_state|field_mapping|forgotten_request|deferral_marker|confirmed_timeline|write_summary|key_lock|write_plan|replication_barrier|snapshot_parent|snapshot_child|catalog_digest|listing|listing_progress|listing_change|listing_summary|listing_update|listing_step|value_query|use_own_settings|use_role_settings|check_constraints|load_indexes|load_function_indexes|get_next_write_number|get_next_write_id|is_sequenced|summarize_writes|compute_version|compute_version|get_version|find_write_version|get_clock_version|is_basic_type|list_used_types|describe_type|describe_collation|find_source_id|describe_source|list_facts|find_problem|list_open_writers|has_current_fingerprint|is_prefix_tracked|is_tracked|is_empty_partition|trust_catalog|parse_table_id|list_rewritten_facts|describe_change|await_catalog_invalidations|track_open_writers|pin_version_offsets|try_lock_version_offset|record_changes|lock_key|match_columns|record_renumbered_write|record_bulk_write|detect_bulk_write|get_max_outbox_bytes|trim_table|trim_outbox|enforce_size_limits|has_bulk_write|evaluate_keys|get_page_size|list_writes|lock_log|get_idle_state|has_only_harmless_commits|has_only_recorded_changes|append_batch|read_pages|hash_catalog_files|hash_relations|hash_children|hash_collations|hash_types|hash_own_objects|compute_digest|has_current_digest|create_digest|create_source_digest|list_unverified_prefixes|store_digests|store_schema_digest|delete_digests|get_system_id|get_database_id|get_database_identity|has_current_history|get_timeline_stamp|has_accepted_timeline|needs_confirmation|accept_timeline|confirm_primary|set_failover_mode|require_confirmation|check_truncate|update_truncate_triggers|fork_history|reset_history|assign_history|list_affected_tables|list_expressions|get_isolation_level|classify_prefixes|lock_updated_rows|mask_escapes|unmask_escapes|parse_value|extract_json|list_key_columns|parse_date|parse_timestamp|match_key|list_fields|choose_value|format_json|get_base_type|quote_element|format_literal|parse_with_array_nulls|map_field|map_fields|upsert_rows|require_unique_key|count_rows|lock_row|find_last_write|find_write_id|format_write|verify_write|write_row|meets_condition|record_unchanged_row|apply_writes|format_write_branch|apply_large_transaction|get_head_position|has_predecessor|lacks_predecessor|list_late_transactions|list_superseded_transactions|get_generated_second|limit_ranges|delete_expired_requests|draw_permits|list_refused_permits|list_truncated_prefixes|require_recorded_changes|has_superseded_indirect_write|has_superseded_bulk_write|record_permits|record_permit_since|raise_permit_floor|apply_role_settings|insert_deferral_marker|restore_deferral|has_deferrable_triggers|prepare_deferred_triggers|run_deferred_triggers|check_identity_fields|validate_writes|has_rewritten_key|list_inexact_transactions|list_repeated_versions|summarize_applied_writes|apply_transactions|set_commit_durability|require_current_tables|list_unrecorded_prefixes|has_unrecorded_keys|hash_plan_inputs|plan_write|begin_planned_write|finish_planned_write|summarize_page|lock_summaries|truncate_log|fold_writes|list_absent_keys|collect_table_summaries|collect_view_summaries|keep_view_versions|collect_versions|guard_table|list_guarded_tables|list_foreign_objects|describe_foreign_objects|raise_foreign_objects|describe_latest_foreign_objects|has_foreign_objects|record_unverified_write|reject_foreign_objects|verify_own_writes|list_schema_objects|hash_row_versions|hash_definitions|store_schema_state|is_schema_altered|detect_schema_change|require_complete_restore|has_valid_sequence|record_schema_changes|list_listing_changes|is_awaited|list_listing_requests|list_outdated_listings|has_due_listing|request_rebuild|get_max_awaited_row_count|reject_large_change|digest_pages|hash_item|shift_window|require_tracked_listing|call_listing_function|exclude_listing_helpers|begin_listing_step|apply_listing_share|end_listing_step|maintain_listings|discard_listing_changes|suspend_listing|record_listing_problem|record_view_write|begin_bypass|describe_listing_delay|guard_listing_table|expand_value|read_values|restrict_trigger_function|choose_version_offset|raise_version_floor|save_version_floor|restore_version_floor|remove_prefix|require_no_problem|describe_shadowed_table|require_no_shadowed_table|require_unaltered_schema|register_objects|grant_statistics_access|compute_fingerprint|get_max_write_count|read_batches|check_ddl|create_ddl_trigger|guards_all_changes|has_ddl_trigger|plan_truncate_triggers|restore_candidates|store_roles|choose_write_number|collect_view_versions|draw_write_number|find_write_number|get_odd_number|get_own_write_number|has_overwritten_later_write|record_write)([(]|$)';
  owner_name CONSTANT name := (SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'fencecache');
  foreign_objects CONSTANT text := fencecache.describe_foreign_objects(fencecache.list_guarded_tables());
  statement text;
BEGIN
  IF foreign_objects IS NOT NULL THEN
    RAISE 'objects=[%] can discard or change the rows of fencecache''s tables; remove them, and run the command again',
          foreign_objects;
  END IF;
  FOR statement IN
    SELECT format('ALTER %s %s OWNER TO %I', o.type, o.identity, owner_name)
      FROM (SELECT tableoid, oid, relnamespace, relowner FROM pg_class WHERE relkind IN ('r', 'S', 'v')
            UNION ALL SELECT tableoid, oid, pronamespace, proowner FROM pg_proc
            UNION ALL SELECT 'pg_type'::regclass, reltype, relnamespace, relowner FROM pg_class WHERE relkind = 'c'
           ) objects (class_id, object_id, schema_id, owner_id), pg_identify_object(class_id, object_id, 0) o
     WHERE schema_id = 'fencecache'::regnamespace AND pg_get_userbyid(owner_id) <> owner_name
       AND pg_get_userbyid(owner_id) = current_user AND replace(o.identity, '"', '') ~ own_pattern
  LOOP
    EXECUTE statement;
  END LOOP;
  UPDATE fencecache.schema_state SET function_names = ARRAY(
    SELECT proname FROM pg_proc
     WHERE pronamespace = 'fencecache'::regnamespace AND 'fencecache.' || proname ~ own_pattern ORDER BY 1)
   WHERE true;
  PERFORM fencecache.store_schema_state();
END $$;

-- Origins need this role to see what the standbys have flushed.
CREATE OR REPLACE FUNCTION fencecache.grant_statistics_access() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_has_role('pg_read_all_stats', 'USAGE') THEN
    GRANT pg_read_all_stats TO CURRENT_USER;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  NULL;  -- "postgres check" names the statement for an administrator.
END $$;

SELECT fencecache.detect_schema_change();

SELECT fencecache.restore_version_floor();

SELECT fencecache.require_no_shadowed_table(), fencecache.grant_statistics_access();

CREATE OR REPLACE FUNCTION fencecache.record_9eff26c098503ccdb778824dfac9a955() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  keys pg_catalog.text[];
  written_key pg_catalog.text;
  matched_id pg_catalog.oid;
BEGIN
  IF pg_catalog.int4eq(pg_catalog.int4mod(pg_catalog.int4(
       pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())), 1009), 0) THEN
    PERFORM fencecache.enforce_size_limits(ARRAY['product:', 'price:'], 3000000, 100);
  END IF;
  IF fencecache.require_confirmation() AND pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
    IF fencecache.has_bulk_write(ARRAY['product:', 'price:']) THEN
      RETURN NULL;
    END IF;
  END IF;
  BEGIN
    matched_id := fencecache.match_columns('"public"."product"', '{1,2}', ARRAY['id', 'price']);
    keys := CASE WHEN '"public"."product"'::pg_catalog.regclass IS NOT NULL THEN ARRAY[
      CASE WHEN OLD."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."id"), ROW(NEW."id")) THEN pg_catalog.concat('product:', OLD."id") END,
      CASE WHEN NEW."id" IS NOT NULL AND true THEN pg_catalog.concat('product:', NEW."id") END,
      CASE WHEN OLD."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."id"), ROW(NEW."id")) THEN pg_catalog.concat('price:', OLD."id") END,
      CASE WHEN NEW."id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(OLD."id", OLD."price"), ROW(NEW."id", NEW."price")) OR pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') AND pg_catalog.record_image_eq(OLD, NEW)) THEN pg_catalog.concat('price:', NEW."id") END] END;
  EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR internal_error THEN
    keys := fencecache.evaluate_keys(OLD, NEW, ARRAY['product:', 'price:'], ARRAY['SELECT ARRAY[CASE WHEN ($1)."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."id"), ROW(($2)."id")) THEN pg_catalog.concat(''product:'', ($1)."id") END,
      CASE WHEN ($2)."id" IS NOT NULL AND true THEN pg_catalog.concat(''product:'', ($2)."id") END] FROM (SELECT "id" FROM (SELECT ($1).*) fencecache_row) checked', 'SELECT ARRAY[CASE WHEN ($1)."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."id"), ROW(($2)."id")) THEN pg_catalog.concat(''price:'', ($1)."id") END,
      CASE WHEN ($2)."id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(($1)."id", ($1)."price"), ROW(($2)."id", ($2)."price")) OR pg_catalog.textne(pg_catalog.current_setting(''fencecache.offset_sum'', true), '''') AND pg_catalog.record_image_eq(($1), ($2))) THEN pg_catalog.concat(''price:'', ($2)."id") END] FROM (SELECT "id", "price" FROM (SELECT ($1).*) fencecache_row) checked']);
  END;
  IF (pg_catalog.oideq(matched_id, TG_RELID) OR pg_catalog.oideq(matched_id, pg_catalog.pg_partition_root(TG_RELID))) IS NOT TRUE THEN
    PERFORM fencecache.record_renumbered_write(ARRAY['product:', 'price:']);
  END IF;
  IF pg_catalog.int4le(pg_catalog.octet_length(keys[1]), 1024) THEN
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) VALUES (pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), keys[1], false);
  END IF;
  IF pg_catalog.int4le(pg_catalog.octet_length(keys[2]), 1024) THEN
    IF keys[1] IS NOT NULL OR pg_catalog.texteq(TG_OP, 'INSERT') THEN
      INSERT INTO fencecache.key_lock VALUES (pg_catalog.pg_current_xact_id(), keys[2]) ON CONFLICT DO NOTHING;
      IF NOT FOUND THEN
        PERFORM fencecache.lock_key(keys[2]);
      END IF;
    END IF;
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) VALUES (pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), keys[2], false);
  END IF;
  IF pg_catalog.int4gt(pg_catalog.num_nonnulls(VARIADIC keys[3:4]), 0) THEN
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) SELECT pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), w.key, true
      FROM (SELECT pg_catalog.unnest(keys[3:4])) w (key) WHERE pg_catalog.int4le(pg_catalog.octet_length(w.key), 1024) ON CONFLICT DO NOTHING;
  END IF;
  RETURN CASE WHEN fencecache.has_foreign_objects('fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write')
              THEN fencecache.record_unverified_write(ARRAY['product:', 'price:'], 'fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write') END;
END
$$;

CREATE OR REPLACE TRIGGER fencecache_record_write AFTER INSERT OR UPDATE OR DELETE ON "public"."product"
FOR EACH ROW EXECUTE FUNCTION fencecache.record_9eff26c098503ccdb778824dfac9a955();
ALTER TABLE "public"."product" ENABLE ALWAYS TRIGGER fencecache_record_write;

SELECT fencecache.restrict_trigger_function('fencecache.record_9eff26c098503ccdb778824dfac9a955', to_regclass('"public"."product"'));

CREATE OR REPLACE FUNCTION fencecache.record_712951c6ebbd3d099eb49ecb79b342c4() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  keys pg_catalog.text[];
  written_key pg_catalog.text;
  matched_id pg_catalog.oid;
BEGIN
  IF pg_catalog.int4eq(pg_catalog.int4mod(pg_catalog.int4(
       pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())), 1009), 0) THEN
    PERFORM fencecache.enforce_size_limits(ARRAY['__fencecache:'], 3000000, 100);
  END IF;
  BEGIN
    written_key := CASE WHEN NEW."name" IS NOT NULL AND true
      AND (pg_catalog.oideq(fencecache.match_columns('"fencecache"."reserved_row"', '{1,2}', ARRAY['name', 'value']), TG_RELID) OR pg_catalog.oideq(fencecache.match_columns('"fencecache"."reserved_row"', '{1,2}', ARRAY['name', 'value']), pg_catalog.pg_partition_root(TG_RELID)))
      AND '"fencecache"."reserved_row"'::pg_catalog.regclass IS NOT NULL
      AND NOT pg_catalog.record_image_ne(ROW(OLD."name"), ROW(NEW."name"))
      AND pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') IS NOT TRUE
      AND pg_catalog.record_image_ne(ROW(OLD."name", OLD."value"), ROW(NEW."name", NEW."value")) THEN pg_catalog.concat('__fencecache:', NEW."name") END;
  EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR internal_error THEN
    NULL;
  END;
  IF pg_catalog.int4le(pg_catalog.octet_length(written_key), 1024) THEN
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) VALUES (pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), written_key, false);
    RETURN CASE WHEN fencecache.has_foreign_objects('fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write')
              THEN fencecache.record_unverified_write(ARRAY['__fencecache:'], 'fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write') END;
  END IF;
  IF true AND pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
    IF fencecache.has_bulk_write(ARRAY['__fencecache:']) THEN
      RETURN NULL;
    END IF;
  END IF;
  BEGIN
    matched_id := fencecache.match_columns('"fencecache"."reserved_row"', '{1,2}', ARRAY['name', 'value']);
    keys := CASE WHEN '"fencecache"."reserved_row"'::pg_catalog.regclass IS NOT NULL THEN ARRAY[
      CASE WHEN OLD."name" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."name"), ROW(NEW."name")) THEN pg_catalog.concat('__fencecache:', OLD."name") END,
      CASE WHEN NEW."name" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."name", OLD."value"), ROW(NEW."name", NEW."value")) THEN pg_catalog.concat('__fencecache:', NEW."name") END] END;
  EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR internal_error THEN
    keys := fencecache.evaluate_keys(OLD, NEW, ARRAY['__fencecache:'], ARRAY['SELECT ARRAY[CASE WHEN ($1)."name" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."name"), ROW(($2)."name")) THEN pg_catalog.concat(''__fencecache:'', ($1)."name") END,
      CASE WHEN ($2)."name" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."name", ($1)."value"), ROW(($2)."name", ($2)."value")) THEN pg_catalog.concat(''__fencecache:'', ($2)."name") END] FROM (SELECT "name", "value" FROM (SELECT ($1).*) fencecache_row) checked']);
  END;
  IF (pg_catalog.oideq(matched_id, TG_RELID) OR pg_catalog.oideq(matched_id, pg_catalog.pg_partition_root(TG_RELID))) IS NOT TRUE THEN
    PERFORM fencecache.record_renumbered_write(ARRAY['__fencecache:']);
  END IF;
  IF pg_catalog.int4le(pg_catalog.octet_length(keys[1]), 1024) THEN
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) VALUES (pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), keys[1], false);
  END IF;
  IF pg_catalog.int4le(pg_catalog.octet_length(keys[2]), 1024) THEN
    IF keys[1] IS NOT NULL OR pg_catalog.texteq(TG_OP, 'INSERT') THEN
      INSERT INTO fencecache.key_lock VALUES (pg_catalog.pg_current_xact_id(), keys[2]) ON CONFLICT DO NOTHING;
      IF NOT FOUND THEN
        PERFORM fencecache.lock_key(keys[2]);
      END IF;
    END IF;
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) VALUES (pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), keys[2], false);
  END IF;
  RETURN CASE WHEN fencecache.has_foreign_objects('fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write')
              THEN fencecache.record_unverified_write(ARRAY['__fencecache:'], 'fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write') END;
END
$$;

CREATE OR REPLACE TRIGGER fencecache_record_write AFTER INSERT OR UPDATE OR DELETE ON "fencecache"."reserved_row"
FOR EACH ROW EXECUTE FUNCTION fencecache.record_712951c6ebbd3d099eb49ecb79b342c4();
ALTER TABLE "fencecache"."reserved_row" ENABLE ALWAYS TRIGGER fencecache_record_write;

SELECT fencecache.restrict_trigger_function('fencecache.record_712951c6ebbd3d099eb49ecb79b342c4', to_regclass('"fencecache"."reserved_row"'));

SELECT fencecache.update_truncate_triggers();


SELECT fencecache.lock_log();



INSERT INTO fencecache.cached_table (key_prefix, schema_name, table_name, version_offset)
VALUES ('__fencecache:', 'fencecache', 'reserved_row', fencecache.choose_version_offset()) ON CONFLICT DO NOTHING;
UPDATE fencecache.cached_table
   SET (schema_name, table_name, key_columns, key_types) = ('fencecache', 'reserved_row', ARRAY['name'], ARRAY['text']),
       (column_names, value_column) = (ARRAY['name', 'value'], 'value'),
       key_values = 'w.primary_key::pg_catalog.text',
       key_expression = 'pg_catalog.concat('''', t."name")',
       definition = '{"kind":"table","keyPrefix":"__fencecache:","table":{"schema":"fencecache","name":"reserved_row"},"key":{"names":["name"],"types":["TEXT"]},"columnNames":["name","value"],"valueColumn":"value"}',
       fingerprint = ARRAY['the definition#']
 WHERE key_prefix = '__fencecache:';
DELETE FROM fencecache.source_table WHERE key_prefix = '__fencecache:';
INSERT INTO fencecache.source_table VALUES ('__fencecache:', 0, 'fencecache', 'reserved_row', 'record_712951c6ebbd3d099eb49ecb79b342c4', ARRAY['name'], ARRAY['text'], ARRAY['name', 'value'], false, DEFAULT,
  ARRAY[]::text[], '{"value":["bytea NOT NULL"]}', ARRAY['name']::name[], ARRAY[]::name[], true,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"fencecache"."reserved_row"') AND indisprimary));

INSERT INTO fencecache.cached_table (key_prefix, schema_name, table_name, version_offset)
VALUES ('price:', 'public', 'product', fencecache.choose_version_offset()) ON CONFLICT DO NOTHING;
UPDATE fencecache.cached_table
   SET (schema_name, table_name, key_columns, key_types) = ('public', 'product', ARRAY['id'], ARRAY['bigint']),
       (column_names, value_column) = (NULL, NULL),
       key_values = 'w.primary_key::bigint',
       key_expression = 'pg_catalog.concat('''', t."id")',
       definition = '{"kind":"view","name":"price","table":{"schema":"public","name":"product"},"key":{"names":["id"],"types":["BIGINT"]},"list":false,"selection":{"columnNames":["price"],"fieldNames":null,"filters":[],"sortKeys":[],"limit":null},"references":[],"embeds":[],"aggregates":[],"listing":null}',
       fingerprint = ARRAY['the definition#']
 WHERE key_prefix = 'price:';
DELETE FROM fencecache.source_table WHERE key_prefix = 'price:';
INSERT INTO fencecache.source_table VALUES ('price:', 0, 'public', 'product', 'record_9eff26c098503ccdb778824dfac9a955', ARRAY['id'], ARRAY['bigint'], ARRAY['id', 'price'], false, DEFAULT,
  ARRAY[]::text[], '{}', ARRAY['id']::name[], ARRAY[]::name[], false,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"public"."product"') AND indisprimary));

INSERT INTO fencecache.cached_table (key_prefix, schema_name, table_name, version_offset)
VALUES ('product:', 'public', 'product', fencecache.choose_version_offset()) ON CONFLICT DO NOTHING;
UPDATE fencecache.cached_table
   SET (schema_name, table_name, key_columns, key_types) = ('public', 'product', ARRAY['id'], ARRAY['bigint']),
       (column_names, value_column) = (NULL, NULL),
       key_values = 'w.primary_key::bigint',
       key_expression = 'pg_catalog.concat('''', t."id")',
       definition = '{"kind":"table","keyPrefix":"product:","table":{"schema":"public","name":"product"},"key":{"names":["id"],"types":["BIGINT"]},"columnNames":[],"valueColumn":null}',
       fingerprint = ARRAY['the definition#']
 WHERE key_prefix = 'product:';
DELETE FROM fencecache.source_table WHERE key_prefix = 'product:';
INSERT INTO fencecache.source_table VALUES ('product:', 0, 'public', 'product', 'record_9eff26c098503ccdb778824dfac9a955', ARRAY['id'], ARRAY['bigint'], ARRAY['id'], true, DEFAULT,
  ARRAY[]::text[], '{}', ARRAY['id']::name[], ARRAY[]::name[], true,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"public"."product"') AND indisprimary));


DELETE FROM fencecache.value_query WHERE key_prefix = 'price:';
INSERT INTO fencecache.value_query VALUES ('price:', 'SELECT true AND (SELECT pg_catalog.concat('''', t."id") = p.list_key COLLATE "C" FROM (SELECT w.primary_key::bigint) t ("id")) FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', 'SELECT (SELECT convert_to(row_to_json(r.*)::text, ''UTF8'') FROM "public"."product" t, LATERAL (SELECT t."price" AS "price") r WHERE (t."id") = (w.primary_key::bigint) AND true LIMIT 1) FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', false, ARRAY[]::text[]);

DELETE FROM fencecache.value_query WHERE key_prefix = 'product:';
INSERT INTO fencecache.value_query VALUES ('product:', 'SELECT true AND (SELECT pg_catalog.concat('''', t."id") = p.list_key COLLATE "C" FROM (SELECT w.primary_key::bigint) t ("id")) FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', 'SELECT (SELECT convert_to(row_to_json(r.*)::text, ''UTF8'') FROM (SELECT t.* FROM "public"."product" t WHERE (t."id") = (w.primary_key::bigint)) r) FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', false, ARRAY[]::text[]);

UPDATE fencecache.installation SET definition_id = '468d3391-29df-3bce-88f0-2f831310ef96' WHERE true;

UPDATE fencecache.source_table
   SET trigger_columns = ARRAY(SELECT number || ':' || name FROM unnest(ARRAY['1', '2'], ARRAY['id', 'price']) c (number, name))
 WHERE (schema_name, table_name) = ('public', 'product');

UPDATE fencecache.source_table
   SET trigger_columns = ARRAY(SELECT number || ':' || name FROM unnest(ARRAY['1', '2'], ARRAY['name', 'value']) c (number, name))
 WHERE (schema_name, table_name) = ('fencecache', 'reserved_row');

SELECT fencecache.register_objects();

SELECT fencecache.require_no_problem('product:');

SELECT fencecache.require_no_problem('price:');
COMMIT;
