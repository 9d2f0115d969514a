-- What `postgres install --dry-run --table product --views FILE` printed in the release with format_version=4.
BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL lock_timeout = '2s';

SET LOCAL fencecache.is_own_write = 'on';

DO $$
DECLARE
  deadline timestamptz;
  table_name text;
  lock_mode text;
  target text;
BEGIN
  FOR attempt IN 1 .. 10 LOOP
    BEGIN
      deadline := clock_timestamp() + interval '700 ms';
      FOR table_name, lock_mode IN VALUES ('"public"."product"', 'SHARE ROW EXCLUSIVE') LOOP
        -- pg_partition_tree would itself wait for locks.
        FOREACH target IN ARRAY ARRAY(
          WITH RECURSIVE member (oid, depth) AS (
            SELECT to_regclass(table_name)::oid, 0
            UNION ALL SELECT inhrelid, depth + 1 FROM pg_inherits JOIN member ON oid = inhparent)
          SELECT 'ONLY ' || oid::regclass FROM member JOIN pg_class USING (oid)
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

UPDATE fencecache.installation SET format_version = 2;

-- The transactions that wrote so many rows that their triggers stopped recording. A visible row
-- changes its table's fingerprint, until an "every key" batch deletes it.
CREATE TABLE fencecache.bulk_write (
  transaction_id xid8,
  key_prefix text COLLATE "C",
  PRIMARY KEY (key_prefix, transaction_id)
);

UPDATE fencecache.installation SET format_version = 3;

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
       versions = ARRAY(SELECT unnest(versions) + version_base FROM fencecache.history);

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
   SET database_identity = database_identity || ':' || (SELECT oid FROM pg_database WHERE datname = current_database());

-- The ancestors of the history, newest first, each with the last position that it shares.
ALTER TABLE fencecache.history
  ADD ancestor_ids bigint[] NOT NULL DEFAULT '{}', ADD fork_positions bigint[] NOT NULL DEFAULT '{}';

-- Exceeds the number of every write in this batch or an earlier one.
ALTER TABLE fencecache.batch ADD next_write_number bigint;

-- From each of the ascending fork_numbers on, a write's version includes the parallel fork_offset.
ALTER TABLE fencecache.cached_table
  ADD fork_numbers bigint[] NOT NULL DEFAULT '{}', ADD fork_offsets bigint[] NOT NULL DEFAULT '{}';

UPDATE fencecache.installation SET format_version = 4;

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

-- Returns the version of the write with this number, or with 0 that of a row that has no write.
CREATE OR REPLACE FUNCTION fencecache.compute_version(cached fencecache.cached_table, write_number bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT cached.version_offset + write_number
         + coalesce(cached.fork_offsets[width_bucket(write_number, cached.fork_numbers)], 0)
$$;

CREATE OR REPLACE FUNCTION fencecache.get_clock_version() RETURNS bigint LANGUAGE sql AS $$
  SELECT (extract(epoch FROM clock_timestamp() - '2025-01-01Z') * 1e6)::bigint
$$;

-- A fingerprint lists the catalog's facts through which values can change without firing a trigger.
-- A fact is 'SUBJECT#STATE', or '!PROBLEM' if it means that changes can go unnoticed.

-- Returns the facts on which the text of a type's values depends. A change to a type locks no
-- table, so it can be made and undone during one read; xmin shows that.
CREATE OR REPLACE FUNCTION fencecache.describe_type(type_id oid, subject text) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
  first_user_oid CONSTANT oid := 16384;
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE used (id) AS (
      SELECT type_id
      UNION
      SELECT part.id FROM used JOIN pg_type t ON t.oid = used.id, LATERAL (
          VALUES (t.typelem), (t.typbasetype)
          UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
          UNION ALL SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid
          UNION ALL SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid) part (id)
       WHERE part.id <> 0)
    SELECT fact FROM used JOIN pg_type t ON t.oid = used.id, LATERAL (
      SELECT format('the type of %s#%s', subject, t.oid) WHERE t.oid >= first_user_oid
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
                  THEN format('the cast of %s to json#%s', subject, p.oid)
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

-- Returns the facts of one table: its columns, and the storage and trigger of each partition. A
-- trigger's xmin shows that it was disabled for a while.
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
     WHERE attrelid = (SELECT oid FROM pg_class WHERE relname = source.table_name AND relnamespace =
                         (SELECT oid FROM pg_namespace WHERE nspname = source.schema_name))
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
        CASE WHEN item.attnum || ':' || item.attname = ANY (source.trigger_columns)
             THEN 'the catalog row of column=%I of %s#%s' ELSE 'the renumbered column=%I of %s#%s' END,
        item.attname, subject, item.row_version);
    END IF;
    IF item.atttypid <> ALL ('{bool,int2,int4,int8,float4,float8,numeric,text,varchar,bpchar,bytea,
                               uuid,date,timestamp,timestamptz,json,jsonb}'::regtype[]) THEN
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
                              ELSE item.atttypid::regtype::text END) THEN
      facts := facts || format('!the key column=%I of %s has another type', item.attname, subject);
    ELSIF item.key_type = 'text' THEN
      facts := facts || ARRAY(
        SELECT format('!the key column=%I of %s has a nondeterministic collation', item.attname, subject)
          FROM pg_collation WHERE oid = item.attcollation AND NOT collisdeterministic);
    END IF;
  END LOOP;
  IF missing_columns <> '{}' THEN
    RETURN ARRAY[format('!%s or its column=%I does not exist', subject, missing_columns[1])];
  END IF;
  -- A key must have one row, or else rows in a total order.
  IF NOT EXISTS (
    SELECT FROM pg_index WHERE indrelid = table_ids[1] AND indisunique AND indisvalid
       AND (indimmediate OR NOT source.is_writable) AND (indpred IS NULL OR NOT source.had_primary_key)
       AND (indkey::int2[])[:indnkeyatts - 1] <@ key_numbers) THEN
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
                 || array_agg(coalesce(
             (SELECT format('the trigger of %s#%s:%s', subject, c.oid, t.xmin) FROM pg_trigger t
               WHERE t.tgrelid = c.oid AND t.tgname = 'fencecache_record_write' AND t.tgenabled = 'A'
                 -- AFTER INSERT OR UPDATE OR DELETE FOR EACH ROW, with no column list or condition.
                 AND t.tgtype = 29 AND t.tgattr[0] IS NULL AND t.tgqual IS NULL
                 AND (SELECT proname FROM pg_proc WHERE oid = t.tgfoid) = source.trigger_function),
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

-- Whether each visible change to these keys' values is in the outbox or in a batch.
CREATE OR REPLACE FUNCTION fencecache.is_tracked(cached fencecache.cached_table) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN fencecache.find_problem(cached.fingerprint) IS NULL
     AND cached.fingerprint = fencecache.list_facts(cached.key_prefix)
     AND NOT EXISTS (SELECT FROM fencecache.bulk_write WHERE key_prefix IN (cached.key_prefix, '')
                        AND transaction_id IS DISTINCT FROM pg_current_xact_id_if_assigned());
END $$;

CREATE OR REPLACE FUNCTION fencecache.is_empty_partition(table_id oid) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '5ms' AS $$
BEGIN
  RETURN pg_relation_size(table_id) IS NOT DISTINCT FROM 0;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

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
              WHERE has_renumbered_write OR NOT starts_with(fact, 'the catalog row ')
             UNION ALL
             SELECT fact FROM (SELECT unnest(new_facts) EXCEPT SELECT unnest(old_facts)) added (fact)
              WHERE CASE WHEN fact ~ '^the (storage|trigger) '
                         THEN NOT fencecache.is_empty_partition(substring(fact FROM '^.*#([0-9]+)')::oid)
                         ELSE fact !~ '^(enum label|the catalog row) ' END) changed (fact)))
$$;

-- A commit becomes visible before it invalidates the plans and catalog caches of other sessions, and
-- releases its locks afterwards. In between, those locks belong to the local transaction number 0.
CREATE OR REPLACE FUNCTION fencecache.await_catalog_invalidations() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  FOR attempt IN 1 .. 1000 LOOP
    IF NOT EXISTS (SELECT FROM pg_locks
                    WHERE virtualtransaction LIKE '%/0' AND pid IS NOT NULL
                      AND locktype IN ('relation', 'object')
                      AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')) THEN
      RETURN;
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RAISE lock_not_available USING MESSAGE = 'a migration has not finished its commit within timeout=1s';
END $$;

-- Stores the new fingerprints, and raises the versions of the key prefixes whose values may have
-- changed without outbox rows. The caller holds the log's lock, and takes its snapshot afterwards.
CREATE OR REPLACE FUNCTION fencecache.record_changes() RETURNS TABLE (prefix text, cause text)
LANGUAGE plpgsql AS $$
DECLARE
  old_facts text[];
  new_facts text[];
  has_renumbered_write boolean;
BEGIN
  FOR prefix IN SELECT key_prefix FROM fencecache.cached_table
                 WHERE fingerprint <> fencecache.list_facts(key_prefix)
                UNION SELECT key_prefix FROM fencecache.bulk_write WHERE key_prefix <> ''
                UNION SELECT key_prefix FROM fencecache.renumbered_write
  LOOP
    -- One snapshot shows both the facts and the writes that preceded them.
    WITH deleted AS (DELETE FROM fencecache.renumbered_write WHERE key_prefix = prefix RETURNING true)
    SELECT fingerprint, fencecache.list_facts(prefix), EXISTS (TABLE deleted)
      INTO old_facts, new_facts, has_renumbered_write
      FROM fencecache.cached_table WHERE key_prefix = prefix;
    cause := CASE WHEN NOT FOUND THEN 'uninstall' END;
    IF old_facts <> new_facts THEN
      cause := fencecache.describe_change(old_facts, new_facts, has_renumbered_write);
      -- A statement that is planned for the new fingerprint_id must not see an older catalog.
      PERFORM fencecache.await_catalog_invalidations();
    END IF;
    DELETE FROM fencecache.bulk_write WHERE key_prefix = prefix;
    cause := coalesce(cause, CASE WHEN FOUND THEN 'a transaction whose rows were not all recorded' END);
    -- Nothing has been served since an earlier problem was recorded.
    IF cause IS NULL OR fencecache.find_problem(old_facts) || fencecache.find_problem(new_facts) <> '' THEN
      UPDATE fencecache.cached_table SET fingerprint = new_facts, fingerprint_id = DEFAULT
       WHERE key_prefix = prefix AND fingerprint <> new_facts;
      CONTINUE;
    END IF;
    -- Each API commit that used the old offset is in the caller's snapshot, or will abort.
    PERFORM pg_advisory_xact_lock('fencecache.cached_table'::regclass::integer, 0);
    -- The new offset puts every version of the prefix above every earlier one.
    UPDATE fencecache.cached_table t
       SET fingerprint = new_facts, fingerprint_id = DEFAULT,
           sweep_after_key = '', fork_numbers = '{}', fork_offsets = '{}',
           version_offset = fencecache.compute_version(t, nextval('fencecache.write_number'))
     WHERE key_prefix = prefix;
    RETURN NEXT;
  END LOOP;
END $$;

-- The functions that triggers call. They run with the installer's rights.

-- Draws the first number above previous_number.
CREATE OR REPLACE FUNCTION fencecache.draw_write_number(previous_number bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  write_number bigint;
BEGIN
  LOOP
    write_number := pg_catalog.nextval('fencecache.write_number');
    EXIT WHEN pg_catalog.int8gt(write_number, previous_number);
  END LOOP;
  RETURN write_number;
END $$;

-- Returns the odd number between the last draw and the next. A schema-only copy has had no draw.
CREATE OR REPLACE FUNCTION fencecache.get_odd_number() RETURNS bigint LANGUAGE sql AS $$
  SELECT pg_catalog.int8inc(coalesce(pg_catalog.pg_sequence_last_value('fencecache.write_number'), 0))
$$;

-- Returns a number above all that were drawn, and above the key's previous_number unless this
-- transaction wrote that in plain SQL. It draws none, because nextval would replace the lastval() from
-- which an application or its trigger takes the id of the row that it inserted.
CREATE OR REPLACE FUNCTION fencecache.choose_write_number(previous_number bigint, previous_id xid8)
RETURNS bigint LANGUAGE sql AS $$
  SELECT greatest(
    fencecache.get_odd_number(),
    CASE WHEN pg_catalog.xid8eq(previous_id, pg_catalog.pg_current_xact_id())
          AND pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') IS NOT TRUE
         THEN previous_number
         ELSE pg_catalog.int8or(pg_catalog.int8inc(previous_number), 1) END)
$$;

-- Write numbers of one key rise in commit order, because each is chosen under the lock of the key's
-- row. A new row has no lock yet, so a tombstone can be collected after its number is chosen. The
-- sequence has then passed that number, and the second attempt chooses again under the lock.
CREATE OR REPLACE FUNCTION fencecache.record_write(written_key text, is_delete boolean) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  new_write_number bigint;
BEGIN
  IF octet_length(written_key) > 1024 THEN
    RETURN NULL;  -- No client can name this key.
  END IF;
  FOR attempt IN 1 .. 2 LOOP
    WITH recorded AS (
      INSERT INTO fencecache.key_version AS v
      VALUES (fencecache.choose_write_number(0, NULL), pg_current_xact_id(), is_delete, written_key)
      ON CONFLICT (key) DO UPDATE
         SET write_number = fencecache.choose_write_number(v.write_number, v.transaction_id),
             transaction_id = excluded.transaction_id, is_deleted = is_delete
      RETURNING *, fencecache.get_odd_number() AS odd_number)
    INSERT INTO fencecache.outbox
    SELECT transaction_id, write_number, key, false, write_number > odd_number
      FROM recorded WHERE write_number + 1 >= odd_number OR attempt = 2
    RETURNING write_number INTO new_write_number;
    EXIT WHEN FOUND;
  END LOOP;
  RETURN new_write_number;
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

-- Bounds the outbox while no cluster cleans it, at the price of a new history. One write in about
-- 1,000 calls this. A random range of blocks costs the same however many rows are dead.
CREATE OR REPLACE FUNCTION fencecache.trim_outbox() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  block_count CONSTANT integer := 64;
  outbox_bytes CONSTANT bigint := pg_relation_size('fencecache.outbox');
  first_block bigint;
  start_id tid;
  end_id tid;
BEGIN
  IF outbox_bytes <= fencecache.get_max_outbox_bytes() THEN
    RETURN;
  ELSIF (SELECT checkpoint_at < now() - interval '10 minutes' FROM fencecache.history) THEN
    first_block := abs(uuid_hash_extended(gen_random_uuid(), 0)
                       % (outbox_bytes / current_setting('block_size')::integer)) / block_count * block_count;
    start_id := format('(%s,0)', first_block);
    end_id := format('(%s,0)', first_block + block_count);
    DELETE FROM fencecache.outbox WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM fencecache.outbox
       WHERE ctid >= start_id AND ctid < end_id AND transaction_id <> pg_current_xact_id()
         -- The next round advances the sequence past this number.
         AND write_number IS DISTINCT FROM (SELECT max(write_number) FROM fencecache.outbox WHERE exceeds_sequence)
         FOR UPDATE SKIP LOCKED));
    PERFORM fencecache.record_bulk_write('{""}');
  END IF;
EXCEPTION WHEN serialization_failure THEN
  NULL;  -- Another writer has deleted these rows since this transaction's snapshot.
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
  after_id xid8 = '0', after_number bigint = 0, after_key text = '')
RETURNS SETOF fencecache.outbox LANGUAGE sql STABLE AS $$
  (SELECT * FROM fencecache.outbox
    WHERE transaction_id = after_id AND (write_number, key) > (after_number, after_key)
    ORDER BY transaction_id, write_number, key)
  UNION ALL
  (SELECT * FROM fencecache.outbox
    WHERE transaction_id = ANY (ARRAY(
            SELECT id FROM pg_snapshot_xip(from_snapshot) id
             WHERE id > after_id AND pg_visible_in_snapshot(id, to_snapshot)))
    ORDER BY transaction_id, write_number, key)
  UNION ALL
  (SELECT * FROM fencecache.outbox
    WHERE transaction_id >= pg_snapshot_xmax(from_snapshot) AND transaction_id > after_id
      AND transaction_id < pg_snapshot_xmax(to_snapshot)
      AND pg_visible_in_snapshot(transaction_id, to_snapshot)
    ORDER BY transaction_id, write_number, key)
  LIMIT fencecache.get_page_size()
$$;

-- Whether a visible row that transaction_id wrote belongs to the batch of batch_snapshot or an
-- earlier one. An id from the future was restored from another server's dump.
CREATE OR REPLACE FUNCTION fencecache.is_sequenced(transaction_id xid8, batch_snapshot pg_snapshot)
RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT pg_visible_in_snapshot(transaction_id, batch_snapshot)
      OR transaction_id >= pg_snapshot_xmax(pg_current_snapshot())
$$;

CREATE OR REPLACE FUNCTION fencecache.lock_log() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('fencecache.batch'::regclass::integer, 0);
END $$;

-- Gives a position to every visible write and returns the last batch. The commit flushes the WAL,
-- so those writes are durable even if their own commits were asynchronous. The parameters are those
-- of assign_history. Needs READ COMMITTED.
CREATE OR REPLACE FUNCTION fencecache.append_batch(
  node_id text, known_history_id bigint, known_position bigint, known_version_base bigint = 0)
RETURNS fencecache.batch LANGUAGE plpgsql SET enable_sort = off SET jit = off AS $$
DECLARE
  max_page_count CONSTANT integer := 400;
  max_check_count CONSTANT integer := 5;  -- Continuous migrations must not starve the log.
  changes record;
  head fencecache.batch;
  appended fencecache.batch;
  write_count integer;
BEGIN
  PERFORM fencecache.lock_log(), set_config('synchronous_commit', 'local', true);
  SELECT * INTO head FROM fencecache.batch ORDER BY position DESC LIMIT 1;
  PERFORM fencecache.record_schema_changes(head);
  SELECT coalesce(head.position, 0) + 1, head.history_id, false, pg_current_snapshot(), '{}', '{}'
    INTO appended.position, appended.history_id, appended.is_every_key, appended.snapshot,
         appended.changed_prefixes, appended.causes;
  -- The snapshot must follow each rise of versions. It also precedes a check that finds no change,
  -- so that no write gets an earlier position than a migration before it.
  FOR check_count IN 1 .. max_check_count LOOP
    SELECT array_agg(prefix) AS prefixes, array_agg(cause) AS causes INTO changes
      FROM fencecache.record_changes();
    EXIT WHEN changes.prefixes IS NULL;
    appended.changed_prefixes := appended.changed_prefixes || changes.prefixes;
    appended.causes := appended.causes || changes.causes;
    appended.snapshot := (SELECT pg_current_snapshot());
  END LOOP;
  -- The sequence passes each write's number before the write has a position.
  PERFORM fencecache.draw_write_number(write_number)
     FROM (SELECT write_number FROM fencecache.outbox
            WHERE exceeds_sequence AND write_number > (SELECT fencecache.get_odd_number())
            ORDER BY write_number DESC LIMIT 1) highest;
  appended := fencecache.assign_history(appended, head, node_id, known_history_id, known_position, known_version_base);

  IF NOT appended.is_every_key THEN
    write_count := (SELECT count(*) FROM fencecache.list_writes(head.snapshot, appended.snapshot));
    IF write_count = fencecache.get_page_size() THEN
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
  INSERT INTO fencecache.batch VALUES (appended.*);
  RETURN appended;
END $$;

-- Returns the pages that follow after_position, up to about two pages' worth of writes, or no row
-- if the log was truncated there or may have lost rows (see guard.sql).
-- A batch's last page has the batch's position, and its other pages
-- have the positions after the previous batch, which leaves a position for each changed prefix.
-- next_cursor is NULL on a last page, and otherwise is the after_cursor of the next call.
CREATE OR REPLACE FUNCTION fencecache.read_pages(after_position bigint, after_cursor text)
RETURNS TABLE (page_position bigint, keys text[], write_numbers bigint[], prefixes text[],
               causes text[], next_cursor text)
LANGUAGE plpgsql STABLE SET enable_sort = off SET jit = off AS $$
DECLARE
  last_write text[] := coalesce(nullif(after_cursor, ''), '{0,0,""}');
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
           coalesce(array_agg(write_number), '{}'),
           ARRAY[max(transaction_id)::text, (array_agg(write_number))[count(*)]::text,
                 (array_agg(key))[count(*)]]
      INTO keys, write_numbers, last_write
      FROM fencecache.list_writes(previous.snapshot, batch.snapshot,
                                  last_write[1]::xid8, last_write[2]::bigint, last_write[3])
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
      last_write := '{0,0,""}';
      previous := batch;
    END IF;
    RETURN NEXT;
  END LOOP;
END $$;

-- Only a physical copy of the whole server has the same identity.
CREATE OR REPLACE FUNCTION fencecache.get_database_identity() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN concat_ws(':', (pg_control_system()).system_identifier, 'fencecache.batch'::regclass::oid,
          (SELECT oid FROM pg_database WHERE datname = current_database()));
END $$;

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
  RETURN ('x0' || left(encode(sha256(concat_ws(':', (pg_control_system()).system_identifier, 'fencecache.batch'::regclass::oid,
          (SELECT oid FROM pg_database WHERE datname = current_database()))::bytea), 'hex'), 7)
      || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(64)::bigint;
END $$;

-- Whether this is a promoted physical copy that is not confirmed as the primary. A restart keeps the
-- timeline, and a restored dump or pg_upgrade changes the identity. A data-only restore sets back the
-- sequence, but cannot replace the row of history.
CREATE OR REPLACE FUNCTION fencecache.needs_confirmation() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF (pg_sequence_last_value('fencecache.confirmed_timeline') # ('x0' || left(encode(sha256(concat_ws(':', (pg_control_system()).system_identifier, 'fencecache.batch'::regclass::oid,
          (SELECT oid FROM pg_database WHERE datname = current_database()))::bytea), 'hex'), 7)
      || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(64)::bigint)
  BETWEEN 1 AND (1::bigint << 32) - 1 THEN
    RETURN NOT EXISTS (SELECT FROM fencecache.history WHERE confirmed_stamp = fencecache.get_timeline_stamp());
  END IF;
  RETURN false;
END $$;

-- States that the old primary answers no more, or that this copy does not replace it.
CREATE OR REPLACE FUNCTION fencecache.confirm_primary() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('synchronous_commit', 'local', true),
          setval('fencecache.confirmed_timeline', fencecache.get_timeline_stamp());
  UPDATE fencecache.history
     SET confirmed_stamp = fencecache.get_timeline_stamp(), is_detached = false,
         confirmation_micros = greatest(fencecache.get_clock_version(), observed_declaration_micros);
END $$;

-- Returns true once the server needs no confirmation. It is declared IMMUTABLE so that it runs only
-- when a trigger is planned: a session that can write never sees another timeline.
CREATE OR REPLACE FUNCTION fencecache.require_confirmation() RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  FOR attempt IN 1 .. 500 LOOP
    IF NOT fencecache.needs_confirmation() THEN
      RETURN true;
    END IF;
    PERFORM pg_sleep(0.02);
  END LOOP;
  RAISE read_only_sql_transaction USING MESSAGE =
  'this server was promoted, and fencecache may still serve the old primary''s rows; once the old primary is'
  ' stopped, or if this copy does not replace it, run "SELECT fencecache.confirm_primary()"';
END $$;

CREATE OR REPLACE FUNCTION fencecache.check_truncate() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fencecache.require_confirmation();
  RETURN NULL;
END $$;

-- Refuses DDL that can change a cached value on an unconfirmed server, and guards new partitions.
-- It runs in every role's session. If a superuser owns it, it calls no function and reads no table of
-- an ordinary role. It then cannot compare fingerprints, so all DDL waits for the confirmation.
DO $do$
BEGIN
  CREATE OR REPLACE FUNCTION fencecache.check_ddl() RETURNS event_trigger
  LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  DECLARE
    statement text;
  BEGIN
    IF current_setting('fencecache.is_own_write', true) = 'on' THEN
      RETURN;
    ELSIF TG_EVENT = 'ddl_command_start' THEN
      -- DETACH PARTITION CONCURRENTLY commits before its end. It can only be a top-level statement.
      IF current_query() !~* 'detach.*concurrently' THEN
        RETURN;
      ELSIF NOT EXISTS (SELECT FROM pg_trigger WHERE tgname = 'fencecache_record_write' AND tgparentid <> 0) THEN
        RETURN;
      END IF;
    END IF;
    IF (pg_sequence_last_value('fencecache.confirmed_timeline') # ('x0' || left(encode(sha256(concat_ws(':', (pg_control_system()).system_identifier, 'fencecache.batch'::regclass::oid,
          (SELECT oid FROM pg_database WHERE datname = current_database()))::bytea), 'hex'), 7)
      || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(64)::bigint)
  BETWEEN 1 AND (1::bigint << 32) - 1 THEN
      IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) AND EXISTS (
        SELECT FROM pg_roles WHERE NOT rolsuper AND oid IN (
          SELECT nspowner FROM pg_namespace WHERE nspname = 'fencecache'
          UNION SELECT proowner FROM pg_proc WHERE pronamespace = 'fencecache'::regnamespace
          UNION SELECT relowner FROM pg_class WHERE relnamespace = 'fencecache'::regnamespace
          UNION SELECT typowner FROM pg_type WHERE typnamespace = 'fencecache'::regnamespace)) THEN
        FOR attempt IN 0 .. 500 LOOP
          EXIT WHEN ((pg_sequence_last_value('fencecache.confirmed_timeline') # ('x0' || left(encode(sha256(concat_ws(':', (pg_control_system()).system_identifier, 'fencecache.batch'::regclass::oid,
          (SELECT oid FROM pg_database WHERE datname = current_database()))::bytea), 'hex'), 7)
      || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(64)::bigint)
  BETWEEN 1 AND (1::bigint << 32) - 1) IS NOT TRUE;
          IF attempt = 500 THEN
            RAISE read_only_sql_transaction USING MESSAGE =
  'this server was promoted, and fencecache may still serve the old primary''s rows; once the old primary is'
  ' stopped, or if this copy does not replace it, run "SELECT fencecache.confirm_primary()"';
          END IF;
          PERFORM pg_sleep(0.02);
        END LOOP;
      ELSIF TG_EVENT = 'ddl_command_start'
         OR EXISTS (SELECT FROM fencecache.cached_table WHERE fingerprint <> fencecache.list_facts(key_prefix)) THEN
        PERFORM fencecache.require_confirmation();
      END IF;
    END IF;
    IF TG_EVENT = 'ddl_command_start' THEN
      RETURN;
    ELSIF TG_TAG IN ('CREATE TABLE', 'ALTER TABLE', 'CREATE SCHEMA')
       AND current_setting('fencecache.is_updating_triggers', true) IS DISTINCT FROM 'on' AND EXISTS (
      SELECT FROM pg_event_trigger_ddl_commands()
       WHERE CASE WHEN object_type = 'table' THEN pg_partition_root(objid) IS NOT NULL END) THEN
      PERFORM set_config('fencecache.is_updating_triggers', 'on', true);
FOR statement IN WITH own_trigger AS MATERIALIZED (
  SELECT t.*, p.proname = 'check_truncate' AS is_check
    FROM pg_depend schema_link JOIN pg_proc p ON p.oid = schema_link.objid, LATERAL (
      SELECT objid FROM pg_depend
       WHERE refclassid = 'pg_proc'::regclass AND refobjid = p.oid AND classid = 'pg_trigger'::regclass OFFSET 0) d,
         LATERAL (SELECT tgrelid, tgname, tgparentid, tgenabled FROM pg_trigger WHERE oid = d.objid OFFSET 0) t
   WHERE schema_link.refclassid = 'pg_namespace'::regclass AND schema_link.refobjid = 'fencecache'::regnamespace
     AND schema_link.classid = 'pg_proc'::regclass AND p.prorettype = 'trigger'::regtype)
SELECT CASE WHEN recorded.tgname IS NOT NULL THEN format(
         'CREATE OR REPLACE TRIGGER %1$I BEFORE TRUNCATE ON %2$s EXECUTE FUNCTION fencecache.check_truncate();
          ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$I',
         coalesce(existing.tgname,
                  concat_ws('_', 'fencecache_check_truncate', CASE WHEN recorded.tgparentid <> 0 THEN tgrelid END)),
         tgrelid::regclass)
       ELSE format('DROP TRIGGER IF EXISTS %I ON %s', existing.tgname, tgrelid::regclass) END
  FROM (SELECT * FROM own_trigger
         WHERE tgname = 'fencecache_record_write' AND tgrelid <> 'fencecache.reserved_row'::regclass
           AND (tgparentid = 0 OR (SELECT count(DISTINCT evtevent) = 2 FROM pg_event_trigger
 WHERE evtfoid = to_regproc('fencecache.check_ddl')
   AND evtenabled = 'A' AND CASE evtevent WHEN 'ddl_command_end' THEN evttags IS NULL
                                          WHEN 'ddl_command_start' THEN 'ALTER TABLE' = ANY (evttags) END))
           AND (SELECT relkind FROM pg_class WHERE oid = tgrelid) <> 'f') recorded
  FULL JOIN (SELECT * FROM own_trigger WHERE is_check) existing USING (tgrelid)
 WHERE recorded.tgname IS NULL OR existing.tgenabled IS DISTINCT FROM 'A' LOOP
  EXECUTE statement;
END LOOP;
PERFORM set_config('fencecache.is_updating_triggers', '', true);
    END IF;
  EXCEPTION
    WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR object_in_use OR raise_exception THEN
      NULL;  -- A damaged installation, another role's partition or another event trigger must not block the DDL.
    WHEN internal_error THEN
      -- A sequence that was dropped while this waited for its lock gives this error.
      IF to_regclass('fencecache.confirmed_timeline') IS NOT NULL THEN
        RAISE;
      END IF;
  END $$;
EXCEPTION WHEN insufficient_privilege THEN
  NULL;  -- An ordinary role repairs the schema, and a superuser owns this function.
END $do$;

CREATE OR REPLACE FUNCTION fencecache.has_ddl_trigger() RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT count(DISTINCT evtevent) = 2 FROM pg_event_trigger
 WHERE evtfoid = to_regproc('fencecache.check_ddl')
   AND evtenabled = 'A' AND CASE evtevent WHEN 'ddl_command_end' THEN evttags IS NULL
                                          WHEN 'ddl_command_start' THEN 'ALTER TABLE' = ANY (evttags) END
$$;

-- The owner of check_ddl runs code in every role's DDL, so the schema's owner must itself have the
-- right to create the triggers, which managed services give to their administrator's role. A superuser
-- gives them to the bootstrap superuser, because any other can be demoted or have its objects reassigned.
CREATE OR REPLACE FUNCTION fencecache.create_ddl_trigger() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  bootstrap_role_id CONSTANT oid := 10;
  statement text;
BEGIN
  IF NOT fencecache.has_ddl_trigger() AND EXISTS (
    SELECT FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner
     WHERE nspname = 'fencecache' AND (rolsuper OR rolname = current_user)) THEN
    DROP EVENT TRIGGER IF EXISTS fencecache_check_ddl, fencecache_check_detach;
    CREATE EVENT TRIGGER fencecache_check_detach ON ddl_command_start WHEN TAG IN ('ALTER TABLE')
      EXECUTE FUNCTION fencecache.check_ddl();
    CREATE EVENT TRIGGER fencecache_check_ddl ON ddl_command_end EXECUTE FUNCTION fencecache.check_ddl();
    ALTER EVENT TRIGGER fencecache_check_ddl ENABLE ALWAYS;
    ALTER EVENT TRIGGER fencecache_check_detach ENABLE ALWAYS;
  END IF;
  FOR statement IN
    SELECT format('ALTER %s OWNER TO %s', object_name, bootstrap_role_id::regrole)
      FROM (SELECT 'FUNCTION fencecache.check_ddl', proowner FROM pg_proc WHERE oid = to_regproc('fencecache.check_ddl')
            UNION ALL SELECT format('EVENT TRIGGER %I', evtname), evtowner FROM pg_event_trigger
                       WHERE evtfoid = to_regproc('fencecache.check_ddl')) objects (object_name, owner_id)
     WHERE owner_id <> bootstrap_role_id AND (
       SELECT bool_and(rolsuper) FROM pg_roles
        WHERE rolname = current_user
           OR oid IN (bootstrap_role_id, owner_id, (SELECT nspowner FROM pg_namespace WHERE nspname = 'fencecache')))
  LOOP
    EXECUTE statement;
  END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
  NULL;  -- "postgres check" reports the consequence.
END $$;

-- Returns the statements that give check_truncate to exactly the user's tables whose writes are
-- recorded. A partition inherits no statement trigger and keeps its own when it is detached, so it
-- gets one only if check_ddl will remove it. That one's name differs from any in a restored dump.
CREATE OR REPLACE FUNCTION fencecache.plan_truncate_triggers() RETURNS SETOF text LANGUAGE sql STABLE AS $$
  WITH own_trigger AS MATERIALIZED (
  SELECT t.*, p.proname = 'check_truncate' AS is_check
    FROM pg_depend schema_link JOIN pg_proc p ON p.oid = schema_link.objid, LATERAL (
      SELECT objid FROM pg_depend
       WHERE refclassid = 'pg_proc'::regclass AND refobjid = p.oid AND classid = 'pg_trigger'::regclass OFFSET 0) d,
         LATERAL (SELECT tgrelid, tgname, tgparentid, tgenabled FROM pg_trigger WHERE oid = d.objid OFFSET 0) t
   WHERE schema_link.refclassid = 'pg_namespace'::regclass AND schema_link.refobjid = 'fencecache'::regnamespace
     AND schema_link.classid = 'pg_proc'::regclass AND p.prorettype = 'trigger'::regtype)
SELECT CASE WHEN recorded.tgname IS NOT NULL THEN format(
         'CREATE OR REPLACE TRIGGER %1$I BEFORE TRUNCATE ON %2$s EXECUTE FUNCTION fencecache.check_truncate();
          ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$I',
         coalesce(existing.tgname,
                  concat_ws('_', 'fencecache_check_truncate', CASE WHEN recorded.tgparentid <> 0 THEN tgrelid END)),
         tgrelid::regclass)
       ELSE format('DROP TRIGGER IF EXISTS %I ON %s', existing.tgname, tgrelid::regclass) END
  FROM (SELECT * FROM own_trigger
         WHERE tgname = 'fencecache_record_write' AND tgrelid <> 'fencecache.reserved_row'::regclass
           AND (tgparentid = 0 OR (SELECT count(DISTINCT evtevent) = 2 FROM pg_event_trigger
 WHERE evtfoid = to_regproc('fencecache.check_ddl')
   AND evtenabled = 'A' AND CASE evtevent WHEN 'ddl_command_end' THEN evttags IS NULL
                                          WHEN 'ddl_command_start' THEN 'ALTER TABLE' = ANY (evttags) END))
           AND (SELECT relkind FROM pg_class WHERE oid = tgrelid) <> 'f') recorded
  FULL JOIN (SELECT * FROM own_trigger WHERE is_check) existing USING (tgrelid)
 WHERE recorded.tgname IS NULL OR existing.tgenabled IS DISTINCT FROM 'A'
$$;

CREATE OR REPLACE FUNCTION fencecache.update_truncate_triggers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  PERFORM set_config('fencecache.is_updating_triggers', 'on', true);
FOR statement IN WITH own_trigger AS MATERIALIZED (
  SELECT t.*, p.proname = 'check_truncate' AS is_check
    FROM pg_depend schema_link JOIN pg_proc p ON p.oid = schema_link.objid, LATERAL (
      SELECT objid FROM pg_depend
       WHERE refclassid = 'pg_proc'::regclass AND refobjid = p.oid AND classid = 'pg_trigger'::regclass OFFSET 0) d,
         LATERAL (SELECT tgrelid, tgname, tgparentid, tgenabled FROM pg_trigger WHERE oid = d.objid OFFSET 0) t
   WHERE schema_link.refclassid = 'pg_namespace'::regclass AND schema_link.refobjid = 'fencecache'::regnamespace
     AND schema_link.classid = 'pg_proc'::regclass AND p.prorettype = 'trigger'::regtype)
SELECT CASE WHEN recorded.tgname IS NOT NULL THEN format(
         'CREATE OR REPLACE TRIGGER %1$I BEFORE TRUNCATE ON %2$s EXECUTE FUNCTION fencecache.check_truncate();
          ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$I',
         coalesce(existing.tgname,
                  concat_ws('_', 'fencecache_check_truncate', CASE WHEN recorded.tgparentid <> 0 THEN tgrelid END)),
         tgrelid::regclass)
       ELSE format('DROP TRIGGER IF EXISTS %I ON %s', existing.tgname, tgrelid::regclass) END
  FROM (SELECT * FROM own_trigger
         WHERE tgname = 'fencecache_record_write' AND tgrelid <> 'fencecache.reserved_row'::regclass
           AND (tgparentid = 0 OR (SELECT count(DISTINCT evtevent) = 2 FROM pg_event_trigger
 WHERE evtfoid = to_regproc('fencecache.check_ddl')
   AND evtenabled = 'A' AND CASE evtevent WHEN 'ddl_command_end' THEN evttags IS NULL
                                          WHEN 'ddl_command_start' THEN 'ALTER TABLE' = ANY (evttags) END))
           AND (SELECT relkind FROM pg_class WHERE oid = tgrelid) <> 'f') recorded
  FULL JOIN (SELECT * FROM own_trigger WHERE is_check) existing USING (tgrelid)
 WHERE recorded.tgname IS NULL OR existing.tgenabled IS DISTINCT FROM 'A' LOOP
  EXECUTE statement;
END LOOP;
PERFORM set_config('fencecache.is_updating_triggers', '', true);
END $$;

-- Whether a promoted copy changes no cached value before its confirmation. COMMIT PREPARED fires no
-- trigger of any kind.
CREATE OR REPLACE FUNCTION fencecache.guards_all_changes() RETURNS boolean
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN fencecache.has_ddl_trigger() AND current_setting('max_prepared_transactions') = '0'
     AND NOT EXISTS (SELECT FROM fencecache.cached_table WHERE fencecache.find_problem(fingerprint) IS NOT NULL)
     AND NOT EXISTS (SELECT FROM fencecache.plan_truncate_triggers());
END $$;

-- The stored node ids can be those of an earlier cluster or configuration.
CREATE OR REPLACE FUNCTION fencecache.store_roles(node_id text, configured_ids text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE fencecache.history SET primary_id = node_id, promotable_ids = configured_ids
   WHERE (primary_id, promotable_ids) IS DISTINCT FROM (node_id, configured_ids);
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
  INSERT INTO fencecache.outbox
  SELECT DISTINCT pg_current_xact_id(), head.next_write_number + 1, key, true
    FROM fencecache.outbox
   WHERE transaction_id >= pg_snapshot_xmin(head.snapshot)
     AND NOT pg_visible_in_snapshot(transaction_id, head.snapshot)
     AND is_view AND write_number < head.next_write_number;
  UPDATE fencecache.history
     SET ancestor_ids = (id || ancestor_ids)[:64], fork_positions = (head.position || fork_positions)[:64];
$$;

-- Starts a log that shares nothing with the previous one, and raises every version.
CREATE OR REPLACE FUNCTION fencecache.reset_history(first_position bigint, version_increase bigint)
RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.cached_table t
     SET version_offset =
           greatest(fencecache.compute_version(t, nextval('fencecache.write_number')) + version_increase,
                    fencecache.get_clock_version()),
         fork_numbers = '{}', fork_offsets = '{}';
  UPDATE fencecache.history
     SET ancestor_ids = '{}', fork_positions = '{}',
         checkpoint_position = first_position, checkpoint_at = now(), slot_counts = '{}';
  DELETE FROM fencecache.outbox WHERE transaction_id >= pg_snapshot_xmax(pg_current_snapshot());
$$;

-- Corrects the records that a restore or a new installation has replaced. snapshot is the calling
-- origin's CandidateSnapshot, and applies only to its own server. This adds candidates and removes none.
CREATE OR REPLACE FUNCTION fencecache.restore_candidates(snapshot jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM fencecache.history
                  WHERE snapshot ->> 'system_id' = split_part(database_identity, ':', 1)
                    AND (snapshot ->> 'timeline')::bigint = timeline_stamp::bit(32)::bigint) THEN
    RETURN;
  END IF;
  -- A standby may have stopped in the middle of the restore, so none is guarded.
  INSERT INTO fencecache.unlisted_standby (id, name, sender_ids, has_slot, timeline)
  SELECT id, name, sender_ids, has_slot, timeline
    FROM jsonb_populate_recordset(NULL::fencecache.unlisted_standby, snapshot -> 'standbys')
      ON CONFLICT DO NOTHING;
  DELETE FROM fencecache.reserved_row
   WHERE starts_with(name, 'unpromotable/') AND NOT snapshot -> 'unpromotable_rows' ? name;
  -- An operator's exclusion stays if it is later than the snapshot.
  DELETE FROM fencecache.reserved_row
   WHERE starts_with(name, 'excluded/') AND NOT EXISTS (
     SELECT FROM fencecache.history, substr(name, length('excluded/') + 1) node_id
      WHERE snapshot -> 'excluded_ids' ? node_id
         OR declaration_micros[node_id] > coalesce(snapshot['declaration_micros'][node_id], '0'));
  UPDATE fencecache.history
     SET former_primary_ids = ARRAY(SELECT node_id FROM unnest(former_primary_ids) node_id
                                     WHERE snapshot -> 'excluded_ids' ? node_id),
         declaration_micros = declaration_micros || (
           SELECT coalesce(jsonb_object_agg(key, greatest(value, declaration_micros[key])), '{}')
             FROM jsonb_each(snapshot -> 'declaration_micros'));
END $$;

-- Returns the batch appended with its history: that of head, or a new one if commits may have been
-- lost. known_history_id and known_position are the last batch that the calling origin has seen, and
-- known_version_base is that history's version_base. The caller holds the log's lock.
CREATE OR REPLACE FUNCTION fencecache.assign_history(
  INOUT appended fencecache.batch, head fencecache.batch,
  node_id text, known_history_id bigint, known_position bigint, known_version_base bigint)
LANGUAGE plpgsql AS $$
DECLARE
  max_fork_count CONSTANT integer := 1000;
  stamp CONSTANT bigint := fencecache.get_timeline_stamp();
  history record;
  version_increase bigint;
BEGIN
  IF EXISTS (SELECT FROM fencecache.history WHERE replaced_server_started_at = pg_postmaster_start_time()) THEN
    RAISE read_only_sql_transaction USING MESSAGE =
      'a promoted server has replaced this one; reconnect any pooler, or restart this server to return to it';
  ELSIF stamp IS DISTINCT FROM pg_sequence_last_value('fencecache.confirmed_timeline') THEN
    IF fencecache.needs_confirmation() THEN
      RAISE read_only_sql_transaction USING MESSAGE = 'this server was promoted and is not confirmed as the primary';
    END IF;
    PERFORM fencecache.confirm_primary();
  END IF;
  IF EXISTS (SELECT FROM fencecache.history WHERE is_detached) THEN
    RAISE read_only_sql_transaction USING MESSAGE =
      'this copy was confirmed while the primary ran; if it now replaces the primary, run "SELECT fencecache.confirm_primary()"';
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
         server_started_at = pg_postmaster_start_time(), primary_id = node_id,
         version_base = version_base + version_increase,
         timeline_stamp = stamp, ending_exclusions = array_remove(ending_exclusions, node_id || '/'),
         -- Only a promotion replaces a primary. After a restart, primary_id can be of an earlier cluster.
         former_primary_ids = array_remove(array_remove(
           former_primary_ids || CASE WHEN timeline_stamp <> stamp THEN primary_id END, node_id), NULL);
  DELETE FROM fencecache.crash_marker;
  INSERT INTO fencecache.crash_marker VALUES (appended.history_id);
  DELETE FROM fencecache.unlisted_standby WHERE NOT history.is_same_database;
  -- A dump can have an exclusion that has since ended. Without the server's start time, it ends once
  -- that server has caught up as a standby.
  UPDATE fencecache.reserved_row SET value = ''
   WHERE starts_with(name, 'excluded/') AND value <> '' AND history.id <> 0 AND NOT history.is_same_database;
  IF history.id = 0 OR NOT history.is_same_database THEN
    PERFORM fencecache.restore_candidates(nullif(current_setting('fencecache.candidate_snapshot', true), '')::jsonb);
  END IF;
END $$;

-- A copy that is taken before the first round needs a confirmation too.
SELECT setval('fencecache.confirmed_timeline', fencecache.get_timeline_stamp())
 WHERE NOT fencecache.needs_confirmation();

-- An upgrade keeps the history, which began without a timeline_stamp.
UPDATE fencecache.history
   SET timeline_stamp = stamp, confirmed_stamp = stamp, confirmation_micros = fencecache.get_clock_version()
  FROM pg_sequence_last_value('fencecache.confirmed_timeline') stamp
 WHERE timeline_stamp IS NULL;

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
-- evaluate, including those of domains.
CREATE OR REPLACE FUNCTION fencecache.list_expressions(table_id oid, key_columns name[]) RETURNS text[]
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
       AND (SELECT attname <> ALL (key_columns) FROM pg_attribute
             WHERE attrelid = table_id AND attnum = adnum));
END $$;

-- Returns 2 if the table's writes can tell that they share a transaction, as now() can; otherwise 1
-- if they depend on their order, as a sequence's numbers do; otherwise 0. It disregards the order that
-- foreign keys need.
CREATE OR REPLACE FUNCTION fencecache.get_isolation_level(table_id oid, key_columns name[])
RETURNS integer LANGUAGE plpgsql STABLE AS $$
BEGIN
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
      FROM unnest(fencecache.list_expressions(table_id, key_columns)) tree,
           -- A cast from text to a date or time type can parse 'now'.
           regexp_matches(tree, 'funcid ([0-9]+)|SQLVALUEFUNCTION'
             '|:resulttype (?:108[23]|1114|1184|1266) :resultcollid 0 :coerceformat', 'g') call
    UNION ALL
    SELECT 1 FROM pg_attribute
     WHERE attrelid = table_id AND attidentity <> '' AND attname <> ALL (key_columns)
    UNION ALL
    SELECT 1 FROM pg_index WHERE indrelid = table_id AND (indisunique OR indisexclusion)
    HAVING bool_and(indisprimary AND key_columns @> ARRAY(
             SELECT attname FROM pg_attribute
              WHERE attrelid = table_id AND attnum = ANY (indkey))) IS NOT TRUE) levels (level));
END $$;

-- Returns those of the prefixes whose commits need a transaction of their own, and whether writes with
-- these prefixes need one statement each, in their order.
CREATE OR REPLACE FUNCTION fencecache.classify_prefixes(
  key_prefixes text[], OUT exclusive_prefixes text[], OUT is_ordered boolean)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  table_ids oid[];
BEGIN
  SELECT array_agg(DISTINCT key_prefix) FILTER (WHERE level = 2), max(level) > 0, array_agg(table_id)
    INTO exclusive_prefixes, is_ordered, table_ids
    FROM fencecache.cached_table,
         unnest(fencecache.list_affected_tables(
           to_regclass(format('%I.%I', schema_name, table_name)))) table_id,
         fencecache.get_isolation_level(table_id, key_columns) level
   WHERE key_prefix = ANY (key_prefixes);
  is_ordered := is_ordered OR table_ids && ARRAY(
    SELECT tgconstrrelid FROM pg_trigger WHERE tgrelid = ANY (table_ids) AND tgconstrrelid <> 0);
END $$;

-- The functions that turn the writes of a commit into statements.

-- Returns the quoted key columns, each after qualifier.
CREATE OR REPLACE FUNCTION fencecache.list_key_columns(cached fencecache.cached_table, qualifier text)
RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN substr(format(repeat(',' || qualifier || '%I', cardinality(cached.key_columns)),
                       VARIADIC cached.key_columns), 2);
END $$;

-- Returns the SQL condition that the row t has the key w.primary_key.
CREATE OR REPLACE FUNCTION fencecache.match_key(cached fencecache.cached_table) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT format('(%s) = (%s)', fencecache.list_key_columns(cached, 't.'), cached.key_values)
$$;

-- Validates a JSON value and returns the names of its fields.
CREATE OR REPLACE FUNCTION fencecache.list_fields(
  key_columns name[], key_types text[], primary_key text, value bytea)
RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  document CONSTANT json := convert_from(value, 'UTF8')::json;
  part text := primary_key;
  field text;
BEGIN
  IF json_typeof(document) <> 'object' THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('the value must be a JSON object of columns, not a JSON %s', json_typeof(document));
  END IF;
  FOR index IN 1 .. cardinality(key_columns) LOOP
    field := document ->> key_columns[index];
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
RETURNS anyelement LANGUAGE plpgsql STABLE SET extra_float_digits = 1 AS $$
BEGIN
  IF coalesce(to_json(old_value)::text, 'null') = coalesce(to_json(new_value)::text, 'null') THEN
    RETURN old_value;
  END IF;
  RETURN new_value;
END $$;

-- Returns value as a read prints it, without rounding floating-point numbers.
CREATE OR REPLACE FUNCTION fencecache.format_json(value anyelement) RETURNS json
LANGUAGE sql STABLE SET extra_float_digits = 1 AS 'SELECT to_json(value)';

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
LANGUAGE plpgsql STABLE STRICT AS $$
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

-- Returns the type as which a column's JSON field is parsed into the row f, and the SQL for the
-- column's value in a new row and in the existing row t.
CREATE OR REPLACE FUNCTION fencecache.map_field(
  column_name name, type_id oid, type_modifier integer,
  OUT field_type text, OUT insert_value text, OUT update_value text) LANGUAGE plpgsql STABLE AS $$
DECLARE
  leaf_id CONSTANT oid := fencecache.get_base_type(type_id, true);
  is_array CONSTANT boolean := leaf_id <> fencecache.get_base_type(type_id, false);
  is_json CONSTANT boolean := leaf_id = ANY ('{json,jsonb}'::regtype[]);
BEGIN
  field_type := format_type(type_id, type_modifier);
  insert_value := format('f.%I', column_name);
  IF (is_array AND is_json) OR leaf_id = 'money'::regtype
     OR (SELECT typrelid <> 0 FROM pg_type WHERE oid = leaf_id)
     OR EXISTS (SELECT FROM pg_cast WHERE castsource = leaf_id AND casttarget = 'json'::regtype AND NOT is_json) THEN
    -- An explicit cast would truncate a value that is too long.
    insert_value := format(
      '(SELECT p.v FROM json_to_record(json_build_object(''v'', fencecache.format_literal(%s, %s::oid))) p (v %s))',
      insert_value, fencecache.get_base_type(type_id, false), field_type);
    -- A string is a literal, which can have what a read omits.
    update_value := format(
      $sql$CASE WHEN fencecache.format_json(t.%1$I)::%3$s::text = f.%1$I::%3$s::text THEN t.%1$I
                WHEN json_typeof(f.%1$I) = 'string' THEN %2$s
                ELSE fencecache.choose_value(t.%1$I, %2$s) END$sql$,
      column_name, insert_value, CASE leaf_id WHEN 'jsonb'::regtype THEN 'jsonb' ELSE 'json' END);
    field_type := 'json';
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
             ', json_to_record(convert_from(w.value, ''UTF8'')::json) AS f ('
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
    FOR stored_key IN EXECUTE format(
      statement, target, fencecache.list_key_columns(cached, ''), fencecache.match_key(cached),
      mapping.column_list, mapping.update_list, ', ' || mapping.column_list,
      -- Planning a join takes longer than writing one row.
      concat(CASE cardinality(primary_keys) WHEN 1 THEN '(SELECT $1[1], $2[1])' ELSE 'unnest($1, $2)' END,
             ' w (primary_key, value)', mapping.from_item),
      cached.key_expression, concat_ws(', ', cached.key_values, mapping.insert_list))
      USING primary_keys, row_values
    LOOP
      stored_keys := array_append(stored_keys, stored_key);
    END LOOP;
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
BEGIN
  EXECUTE format('SELECT FROM %I.%I t, (SELECT $1) w (primary_key) WHERE %s %s',
                 cached.schema_name, cached.table_name, fencecache.match_key(cached), locking_clause)
  USING primary_key;
  GET DIAGNOSTICS result_count = ROW_COUNT;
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

-- Returns the number of this transaction's write to the key after start_number, or NULL.
CREATE OR REPLACE FUNCTION fencecache.find_write_number(written_key text, start_number bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT write_number FROM fencecache.key_version
           WHERE key = written_key AND write_number > start_number
             AND transaction_id = pg_current_xact_id());
END $$;

-- Returns the number of this transaction's last write to the key, or 0.
CREATE OR REPLACE FUNCTION fencecache.get_own_write_number(written_key text) RETURNS bigint
LANGUAGE sql AS $$
  SELECT coalesce(CASE WHEN pg_current_xact_id_if_assigned() IS NOT NULL
                       THEN fencecache.find_write_number(written_key, 0) END, 0)
$$;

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
  is_present boolean, start_number bigint, stored_key text, written_row_count bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  has_values boolean;
BEGIN
  IF stored_key <> primary_key THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('table=%I stored a row under another primary key', cached.table_name);
  ELSIF written_row_count > 0 OR (row_value IS NULL AND NOT is_present) THEN
    RETURN;
  ELSIF fencecache.find_write_number(cached.key_prefix || primary_key, start_number) IS NOT NULL THEN
    RETURN;
  ELSIF NOT is_present AND fencecache.lock_row(cached, primary_key) THEN
    RAISE serialization_failure USING MESSAGE = 'a row was inserted concurrently';
  ELSIF NOT is_present AND EXISTS (SELECT FROM fencecache.key_version
                                    WHERE key = cached.key_prefix || primary_key AND write_number > start_number) THEN
    RAISE serialization_failure USING MESSAGE = 'a row was inserted and deleted concurrently';
  ELSIF is_present AND row_value IS NOT NULL THEN
    EXECUTE format('SELECT (SELECT ROW(%s)::text FROM (SELECT t.*) t) = ROW(%s)::text
                      FROM %I.%I t, (SELECT $1, $2) w (primary_key, value)%s WHERE %s',
                   mapping.column_list, mapping.update_list, cached.schema_name, cached.table_name,
                   mapping.from_item, fencecache.match_key(cached))
    INTO has_values USING primary_key, row_value;
  END IF;
  IF has_values IS NOT TRUE THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('a trigger or rule of table=%I suppressed the write', cached.table_name);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.write_row(
  cached fencecache.cached_table, mapping fencecache.field_mapping, primary_key text, row_value bytea,
  must_insert boolean, start_number bigint) RETURNS void LANGUAGE plpgsql AS $$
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
    EXECUTE formatted.statement INTO stored_key USING primary_key, row_value;
    GET DIAGNOSTICS written_row_count = ROW_COUNT;
    PERFORM fencecache.require_unique_key(cached, written_row_count);
  ELSE
    BEGIN
      EXECUTE formatted.statement USING primary_key, row_value;
      GET DIAGNOSTICS written_row_count = ROW_COUNT;
    EXCEPTION WHEN unique_violation THEN
      IF is_present OR NOT fencecache.lock_row(cached, primary_key) THEN
        RAISE;
      END IF;
    END;
  END IF;
  IF stored_key IS DISTINCT FROM primary_key THEN
    PERFORM fencecache.verify_write(
      cached, mapping, primary_key, row_value, is_present, start_number, stored_key, written_row_count);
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
  RETURN write.expected_version = fencecache.compute_version(cached, coalesce(
    (SELECT write_number FROM fencecache.key_version
      WHERE key = write.key_prefix || write.primary_key), 0));
END $$;

-- Records a write that changed nothing, since its receipt needs a version and a position. No trigger
-- has computed the keys of the views that show the row, or did until its recent deletion.
CREATE OR REPLACE FUNCTION fencecache.record_unchanged_row(
  cached fencecache.cached_table, primary_key text, is_delete boolean)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  write_number CONSTANT bigint :=
    fencecache.record_write(cached.key_prefix || primary_key, is_delete);
BEGIN
  IF is_delete AND fencecache.count_rows(cached, primary_key, '') > 0 THEN
    RAISE serialization_failure USING MESSAGE = 'a row was inserted concurrently';
  END IF;
  PERFORM set_config('fencecache.has_unknown_view_keys', 'on', true) FROM fencecache.source_table s
    WHERE (s.schema_name, s.table_name) = (cached.schema_name, cached.table_name)
      AND s.key_prefix <> cached.key_prefix;
  RETURN write_number;
END $$;

-- Applies the writes one by one if is_ordered, or else with as few statements as possible. Returns
-- their write numbers.
CREATE OR REPLACE FUNCTION fencecache.apply_writes(writes fencecache.api_write[], is_ordered boolean)
RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  mapping fencecache.field_mapping;
  mapped_names text[];  -- The key prefix and the fields of mapping.
  part record;
  recorded record;
  start_numbers bigint[];
  write_numbers bigint[] := array_fill(0::bigint, ARRAY[cardinality(writes)]);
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
    start_numbers := ARRAY(SELECT fencecache.get_own_write_number(cached.key_prefix || primary_key)
                             FROM unnest(part.primary_keys) primary_key);
    IF part.is_delete AND part.is_absent THEN
      NULL;
    ELSIF is_ordered THEN
      PERFORM fencecache.write_row(
        cached, mapping, part.primary_keys[1], part.row_values[1], part.is_absent, start_numbers[1]);
    ELSIF NOT part.is_delete THEN
      PERFORM fencecache.upsert_rows(cached, mapping, part.primary_keys, part.row_values, part.is_absent);
    ELSE
      EXECUTE format('DELETE FROM %I.%I t USING unnest($1) w (primary_key) WHERE %s',
                     cached.schema_name, cached.table_name, fencecache.match_key(cached))
      USING part.primary_keys;
    END IF;
    FOR recorded IN
      SELECT * FROM unnest(part.indexes, part.primary_keys, start_numbers) w (index, primary_key, start_number)
    LOOP
      write_numbers[recorded.index] := coalesce(
        fencecache.find_write_number(cached.key_prefix || recorded.primary_key, recorded.start_number),
        fencecache.record_unchanged_row(cached, recorded.primary_key, part.is_delete));
    END LOOP;
  END LOOP;
  RETURN write_numbers;
END $$;

-- Planning thousands of statements would outlast the caller's timeout. The next two functions generate a
-- DO block instead, in which PL/pgSQL plans each distinct statement once.

-- Returns the equivalent of write_row for the block's variable item.
CREATE OR REPLACE FUNCTION fencecache.format_write_branch(
  cached fencecache.cached_table, mapping fencecache.field_mapping, is_delete boolean)
RETURNS text LANGUAGE sql STABLE AS $$
  SELECT format(
    $sql$IF NOT item.is_absent THEN
      PERFORM %1$s FOR NO KEY UPDATE OF t;
      GET DIAGNOSTICS result_count = ROW_COUNT;
      is_present := result_count = 1;
      IF NOT is_present THEN
        is_present := CASE WHEN EXISTS (SELECT %1$s)
                           THEN fencecache.lock_row(tables[item.table_index], item.primary_key) ELSE false END;
      END IF;
    END IF;
    IF is_present THEN %2$s; ELSE %3$s; END IF;
    GET DIAGNOSTICS result_count = ROW_COUNT;
    IF stored_key IS DISTINCT FROM item.primary_key THEN
      PERFORM fencecache.verify_write(tables[item.table_index], %4$L, item.primary_key, item.value,
                                      is_present, start_number, stored_key, result_count);
    END IF;$sql$,
    format('FROM %I.%I t, (SELECT item.primary_key) w (primary_key) WHERE %s',
           cached.schema_name, cached.table_name, fencecache.match_key(cached)),
    min(code) FILTER (WHERE is_present), min(code) FILTER (WHERE NOT is_present), mapping)
    FROM unnest(ARRAY[true, false]) is_present,
         fencecache.format_write(cached, mapping, 'item.primary_key, item.value', is_delete, is_present),
         coalesce(statement || CASE WHEN has_rules THEN '' ELSE ' INTO stored_key' END, 'CONTINUE') code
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
      start_number bigint;
      stored_key text;
      result_count bigint;
    BEGIN
      LOOP
        FETCH item_cursor INTO item;
        EXIT WHEN NOT FOUND;
        is_present := false;
        stored_key := NULL;
        start_number := fencecache.get_own_write_number(item.key_prefix || item.primary_key);
        CASE %s
        ELSE
          cached := tables[item.table_index];
          PERFORM fencecache.write_row(
            cached, fencecache.map_fields(cached, CASE WHEN cached.value_column IS NULL THEN
              fencecache.list_fields(cached.key_columns, cached.key_types, item.primary_key, item.value) END),
            item.primary_key, item.value, item.is_absent, start_number);
        END CASE;
      END LOOP;
    END$sql$, item_cursor, key_prefixes, branches));
  CLOSE item_cursor;

  RETURN ARRAY(
    SELECT coalesce(fencecache.find_write_number(w.key_prefix || primary_key, 0),
                    (SELECT fencecache.record_unchanged_row(t, primary_key, value IS NULL)
                       FROM fencecache.cached_table t WHERE t.key_prefix = w.key_prefix))
      FROM unnest(writes) WITH ORDINALITY w ORDER BY ordinality);
END $$;

-- The functions that give each request id one outcome, and each attempt an end.

CREATE OR REPLACE FUNCTION fencecache.get_head_position() RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT position FROM fencecache.batch ORDER BY position DESC LIMIT 1);
END $$;

-- Returns the transactions that are superseded or past their deadline, or can have had an outcome
-- although their request ids were not found.
-- It must run after that search, so that it sees a deletion that the search has seen.
CREATE OR REPLACE FUNCTION fencecache.list_late_transactions(writes fencecache.api_write[])
RETURNS TABLE (index integer, outcome text) LANGUAGE plpgsql AS $$
DECLARE
  superseded_indexes CONSTANT integer[] := fencecache.list_superseded_transactions(writes);
  now_micros CONSTANT bigint := fencecache.get_clock_version();
  forgotten fencecache.forgotten_request;
BEGIN
  SELECT least(max_position, fencecache.get_head_position()), generated_seconds
    INTO STRICT forgotten FROM fencecache.forgotten_request;
  RETURN QUERY
    SELECT DISTINCT transaction_index,
           CASE WHEN generated_second <@ forgotten.generated_seconds THEN 'FORGOTTEN_ID'
                WHEN start_position < forgotten.max_position THEN 'EXPIRED'
                WHEN deadline_micros <= now_micros THEN 'LATE' ELSE 'SUPERSEDED' END
      FROM unnest(writes)
     WHERE generated_second <@ forgotten.generated_seconds OR start_position < forgotten.max_position
        OR deadline_micros <= now_micros OR transaction_index = ANY (superseded_indexes);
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

-- Whether this transaction may have written a row after another one that start_snapshot does not show.
-- start_position is the head of the log in that snapshot or an earlier one.
CREATE OR REPLACE FUNCTION fencecache.has_overwritten_later_write(
  start_position bigint, start_snapshot pg_snapshot) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    RETURN false;  -- The write to key_version would have had a serialization failure.
  END IF;
  RETURN (SELECT checkpoint_position > start_position FROM fencecache.history) OR EXISTS (
    SELECT key FROM fencecache.outbox WHERE transaction_id = pg_current_xact_id() AND NOT is_view
    INTERSECT
    SELECT key FROM fencecache.outbox
     WHERE transaction_id >= pg_snapshot_xmin(start_snapshot) AND transaction_id <> pg_current_xact_id()
       AND NOT pg_visible_in_snapshot(transaction_id, start_snapshot));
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
LANGUAGE sql AS $$
  WITH deleted AS (
    DELETE FROM fencecache.request WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM fencecache.request WHERE expires_at < now() LIMIT chunk_size))
    RETURNING coalesce(position, (SELECT fencecache.get_head_position())) AS position,
              fencecache.get_generated_second(id) AS second),
  summarized AS (
    UPDATE fencecache.forgotten_request
       SET max_position = greatest(max_position, (SELECT max(position) FROM deleted)),
           generated_seconds = fencecache.limit_ranges(generated_seconds + (
             SELECT coalesce(range_agg(int8range(second, second + 1)), '{}')
               FROM deleted WHERE second IS NOT NULL), 32)
     WHERE EXISTS (TABLE deleted))
  SELECT count(*) = chunk_size FROM deleted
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

CREATE OR REPLACE FUNCTION fencecache.restore_deferral() RETURNS trigger LANGUAGE plpgsql AS $$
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

-- Must precede the writes whose triggers run_deferred_triggers runs.
CREATE OR REPLACE FUNCTION fencecache.prepare_deferred_triggers(OUT has_triggers boolean)
LANGUAGE plpgsql AS $$
BEGIN
  has_triggers := EXISTS (SELECT FROM pg_trigger WHERE tgdeferrable AND NOT tgisinternal
                             AND tgrelid <> 'fencecache.deferral_marker'::regclass);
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
    EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', constraint_names);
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
BEGIN
  FOR target IN
    SELECT key_prefix, schema_name, table_name, attname, fencecache.match_key(t) AS key_condition
      FROM fencecache.cached_table t
      JOIN pg_attribute ON attrelid = to_regclass(format('%I.%I', schema_name, table_name))
     WHERE key_prefix IN (SELECT key_prefix FROM unnest(writes)) AND value_column IS NULL
       AND attidentity = 'a' AND NOT attisdropped AND attname <> ALL (key_columns)
       AND (column_names IS NULL OR attname = ANY (column_names))
  LOOP
    EXECUTE format(
      $sql$WITH w AS MATERIALIZED (
             SELECT primary_key, btrim(convert_from(value, 'UTF8')::json ->> $3) AS field
               FROM unnest($1) WHERE key_prefix = $2)
           SELECT EXISTS (SELECT FROM w WHERE field <> ''
                             AND field IS DISTINCT FROM (SELECT t.%I::text FROM %I.%I t WHERE %s))$sql$,
      target.attname, target.schema_name, target.table_name, target.key_condition)
    INTO has_ignored_value USING writes, target.key_prefix, target.attname::text;
    IF has_ignored_value THEN
      RAISE invalid_parameter_value USING MESSAGE = format(
        'column=%I of table=%I is GENERATED ALWAYS AS IDENTITY, so this value would be lost; '
          || 'omit the column, or alter it with SET GENERATED BY DEFAULT',
        target.attname, target.table_name);
    END IF;
  END LOOP;
END $$;

-- Applies the writes and checks all constraints, for a caller that will roll back. Afterwards each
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
  PERFORM fencecache.check_identity_fields(writes);
  PERFORM fencecache.apply_writes(
    writes, (fencecache.classify_prefixes(ARRAY(SELECT DISTINCT key_prefix FROM unnest(writes)))).is_ordered);
  IF has_deferred_triggers THEN
    PERFORM fencecache.run_deferred_triggers();
  END IF;
  SET CONSTRAINTS ALL IMMEDIATE;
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
CREATE OR REPLACE FUNCTION fencecache.list_inexact_transactions(writes fencecache.api_write[])
RETURNS integer[] LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  part record;
  inexact_indexes integer[] := '{}';
BEGIN
  FOR part IN
    SELECT key_prefix, w.value IS NOT NULL AND t.value_column IS NULL AS is_json,
           array_agg(DISTINCT w.transaction_index) AS indexes
      FROM unnest(writes) w JOIN fencecache.cached_table t USING (key_prefix) GROUP BY 1, 2
  LOOP
    IF NOT part.is_json THEN
      SELECT * INTO STRICT cached FROM fencecache.cached_table WHERE key_prefix = part.key_prefix;
      EXECUTE format(
        'SELECT array_agg(DISTINCT w.transaction_index) FROM unnest($1) w
          WHERE CASE WHEN w.key_prefix = $2 THEN w.value IS DISTINCT FROM (
                  SELECT coalesce(%s, ''''::bytea) FROM %I.%I t WHERE %s) END',
        coalesce('t.' || quote_ident(cached.value_column), 'NULL'),
        cached.schema_name, cached.table_name, fencecache.match_key(cached))
      INTO part.indexes USING writes, cached.key_prefix;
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
    SELECT CASE WHEN version < t.version_offset THEN version
                ELSE fencecache.compute_version(t, write_number) END
      FROM unnest(request.write_numbers, request.versions,
                  ARRAY(SELECT key_prefix FROM unnest(writes) WHERE request_id = request.id))
           WITH ORDINALITY w (write_number, version, key_prefix)
      JOIN fencecache.cached_table t USING (key_prefix) ORDER BY ordinality);
END $$;

-- Applies API transactions with distinct request ids. Only the outcome APPLIED changes a row, so
-- they need no savepoints. The results describe the rows as they will commit. has_same_values is
-- whether reads will yield exactly what the transaction wrote. If some need a transaction of their own,
-- all have the outcome NOT_SHAREABLE, and the detail of those is the key prefix that is the reason.
-- The detail of REFUSED is the rejection, or NULL for a conflict.
-- The SET clause restores the DateStyle on which the driver depends.
CREATE OR REPLACE FUNCTION fencecache.apply_transactions(writes fencecache.api_write[])
RETURNS TABLE (index integer, outcome text, write_numbers bigint[], versions bigint[],
               has_same_values boolean, detail text) LANGUAGE plpgsql SET DateStyle = ISO AS $$
DECLARE
  large_write_count CONSTANT integer := 64;
  key_prefixes CONSTANT text[] := ARRAY(SELECT DISTINCT key_prefix FROM unnest(writes));
  is_shared CONSTANT boolean := writes[cardinality(writes)].transaction_index > 0;
  head_position CONSTANT bigint := fencecache.get_head_position();
  start_snapshot CONSTANT pg_snapshot := (SELECT pg_current_snapshot());
  start_micros CONSTANT bigint := fencecache.get_clock_version();
  end_micros bigint;
  exclusive_prefixes text[];
  is_ordered boolean := true;
  has_deferred_triggers boolean := false;
  stage_writes fencecache.api_write[];
  refused_indexes integer[];
  skipped_indexes integer[] := '{}';
  inexact_indexes integer[];
  applied_writes fencecache.api_write[];
  applied_numbers bigint[];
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
  PERFORM fencecache.apply_role_settings();
  IF cardinality(writes) > 1 THEN
    SELECT * INTO exclusive_prefixes, is_ordered FROM fencecache.classify_prefixes(key_prefixes);
  END IF;
  IF is_shared AND exclusive_prefixes IS NOT NULL THEN
    RETURN QUERY
      SELECT transaction_index, 'NOT_SHAREABLE', '{}'::bigint[], '{}'::bigint[], false,
             min(key_prefix) FILTER (WHERE key_prefix = ANY (exclusive_prefixes))
        FROM unnest(writes) GROUP BY 1;
    RETURN;
  END IF;
  IF cardinality(writes) = 1 OR exclusive_prefixes IS NOT NULL THEN
    has_deferred_triggers := fencecache.prepare_deferred_triggers();
  END IF;
  FOR stage_writes IN
    SELECT array_agg(write ORDER BY write_index)
      FROM (SELECT *, -- If the order matters, each transaction with a condition starts a stage.
                   CASE WHEN is_ordered THEN count(*) FILTER (WHERE (write).expected_version >= 0)
                                               OVER (ORDER BY (write).transaction_index)
                        ELSE (write).stage END AS stage
              FROM (SELECT unnest(writes), generate_subscripts(writes, 1)) w (write, write_index)) w
     GROUP BY stage ORDER BY stage
  LOOP
    refused_indexes := ARRAY(
      SELECT w.transaction_index FROM unnest(stage_writes) w
       WHERE CASE WHEN w.rejection IS NOT NULL THEN true
                  WHEN w.expected_version >= 0 THEN NOT fencecache.meets_condition(w) END);
    -- After the row locks, so that a retry does not report its own first attempt as a conflict.
    -- That attempt is visible even if its wait for the synchronous standbys was interrupted.
    -- Locking its row writes WAL, so this transaction's commit waits for them instead.
    FOR index, outcome, write_numbers, versions, detail IN
      SELECT w.transaction_index,
             CASE WHEN r.digest <> w.request_digest THEN 'REUSED_ID'
                  WHEN r.write_numbers <> '{}' THEN 'REPEATED' ELSE 'REFUSED' END,
             r.write_numbers,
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
    FOR index, outcome, write_numbers, versions, detail IN
      SELECT late.*, '{}'::bigint[], '{}'::bigint[], NULL
        FROM fencecache.list_late_transactions(stage_writes) late
       WHERE late.index <> ALL (skipped_indexes)
    LOOP
      skipped_indexes := skipped_indexes || index;
      RETURN NEXT;
    END LOOP;
    IF skipped_indexes || refused_indexes <> '{}' THEN
      refused_writes := refused_writes || ARRAY(
        SELECT w FROM unnest(stage_writes) w
         WHERE transaction_index = ANY (refused_indexes) AND transaction_index <> ALL (skipped_indexes));
      stage_writes := ARRAY(SELECT w FROM unnest(stage_writes) w
                             WHERE transaction_index <> ALL (skipped_indexes || refused_indexes));
    END IF;
    applied_writes := applied_writes || stage_writes;
    applied_numbers := applied_numbers
      || CASE WHEN is_ordered AND NOT is_shared AND cardinality(stage_writes) >= large_write_count
              THEN fencecache.apply_large_transaction(stage_writes)
              ELSE fencecache.apply_writes(stage_writes, is_ordered) END;
  END LOOP;

  -- A migration can have committed since the classification. Now the written tables are locked.
  IF is_shared OR NOT is_ordered THEN
    PERFORM FROM fencecache.classify_prefixes(key_prefixes) c (prefixes, needs_order)
      WHERE (is_shared AND prefixes IS NOT NULL) OR (needs_order AND NOT is_ordered);
    IF FOUND THEN
      RAISE serialization_failure USING MESSAGE = 'a table was altered during the commit';
    END IF;
  END IF;
  IF has_deferred_triggers THEN
    PERFORM fencecache.run_deferred_triggers();
  END IF;
  SET CONSTRAINTS ALL IMMEDIATE;
  IF fencecache.has_rewritten_key(applied_writes) THEN
    IF is_shared THEN
      RAISE serialization_failure USING MESSAGE =
        'a cascade wrote a row of the group, possibly that of another transaction';
    END IF;
    applied_numbers := ARRAY(
      SELECT (SELECT write_number FROM fencecache.key_version WHERE key = key_prefix || primary_key)
        FROM unnest(applied_writes));
  END IF;
  -- After the last trigger, so that it sees each commit that a write has seen.
  IF fencecache.list_superseded_transactions(applied_writes) <> '{}' THEN
    RAISE SQLSTATE '40F01' USING MESSAGE = 'an attempt with a higher epoch was applied first';
  END IF;
  -- The caller can have made a later write since the deadline. Without one, a slow commit succeeds.
  -- After a backward step of the clock, the deadline can have passed too.
  end_micros := fencecache.get_clock_version();
  IF (SELECT min(deadline_micros) FROM unnest(applied_writes)) <= end_micros OR end_micros < start_micros THEN
    IF fencecache.has_overwritten_later_write(head_position, start_snapshot) THEN
      RAISE SQLSTATE '40F01' USING MESSAGE = 'the attempt would overwrite a later write after its deadline';
    END IF;
  END IF;
  inexact_indexes := fencecache.list_inexact_transactions(applied_writes);

  FOR index, outcome, write_numbers, versions, detail IN
    WITH decided AS (
      SELECT w.transaction_index, w.request_id, w.request_digest, w.request_retention, w.rejection,
             w.writer_id, w.writer_epoch,
             coalesce(array_agg(applied_numbers[ordinality] ORDER BY ordinality)
                      FILTER (WHERE ordinality <= cardinality(applied_writes)), '{}') AS write_numbers,
             coalesce(array_agg(fencecache.compute_version(t, applied_numbers[ordinality])
                                ORDER BY ordinality)
                      FILTER (WHERE ordinality <= cardinality(applied_writes)), '{}') AS versions
        FROM unnest(applied_writes || refused_writes) WITH ORDINALITY w
        LEFT JOIN fencecache.cached_table t USING (key_prefix)
       GROUP BY 1, 2, 3, 4, 5, 6, 7),
    inserted AS (
      INSERT INTO fencecache.request
      SELECT d.request_id, clock_timestamp() + d.request_retention, d.request_digest,
             d.write_numbers, d.versions, d.rejection, (SELECT fencecache.get_head_position() + 1),
             d.writer_id, d.writer_epoch FROM decided d
      ON CONFLICT DO NOTHING RETURNING id)
    SELECT d.transaction_index,
           CASE WHEN (SELECT count(*) FROM inserted) < count(*) OVER () THEN NULL
                WHEN d.write_numbers <> '{}' THEN 'APPLIED' ELSE 'REFUSED' END,
           d.write_numbers, d.versions, d.rejection
      FROM decided d
  LOOP
    IF outcome IS NULL THEN
      RAISE serialization_failure USING MESSAGE = 'a request id was committed concurrently';
    END IF;
    has_same_values := index <> ALL (inexact_indexes);
    RETURN NEXT;
  END LOOP;
END $$;

-- Aborts the transaction unless the versions of the tables with these prefixes can be trusted. The
-- setting fencecache.offset_sum holds the sum of the version offsets at the transaction's start.
CREATE OR REPLACE FUNCTION fencecache.require_current_tables(known_definition_id uuid, key_prefixes text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  changed_name name;
BEGIN
  IF known_definition_id <> (SELECT definition_id FROM fencecache.installation) THEN
    RAISE serialization_failure USING MESSAGE = 'the set of cached tables has changed';
  END IF;
  -- The offsets cannot rise between this lock and the commit.
  PERFORM pg_advisory_xact_lock_shared('fencecache.cached_table'::regclass::integer, 0);
  -- With one snapshot, only a row lock detects a later update. A checkpoint must be detected because it
  -- lets the cleanup delete the tombstone on which a write would have conflicted.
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
     <> (SELECT sum(version_offset) FROM fencecache.cached_table) THEN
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

-- Whether a receipt must cover keys that this transaction has not put into the outbox, as after a
-- trigger's TRUNCATE. The statistics spare most commits the comparison of every fingerprint.
CREATE OR REPLACE FUNCTION fencecache.has_unrecorded_keys() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('fencecache.has_unknown_view_keys', true) = 'on'
     OR EXISTS (SELECT FROM fencecache.bulk_write
                 WHERE transaction_id = pg_current_xact_id_if_assigned()) THEN
    RETURN true;
  ELSIF current_setting('track_counts')::boolean AND NOT EXISTS (
    SELECT FROM unnest('{pg_class,pg_attribute,pg_attrdef,pg_cast,pg_enum,pg_inherits,pg_namespace,
                         pg_trigger}'::regclass[]) catalog_id
     WHERE pg_stat_get_xact_tuples_inserted(catalog_id) + pg_stat_get_xact_tuples_updated(catalog_id)
           + pg_stat_get_xact_tuples_deleted(catalog_id) > 0) THEN
    RETURN false;
  END IF;
  RETURN EXISTS (SELECT FROM fencecache.cached_table
                  WHERE fingerprint <> fencecache.list_facts(key_prefix));
END $$;

-- Deletes a chunk of the log before the checkpoint. Returns whether more remains.
CREATE OR REPLACE FUNCTION fencecache.truncate_log(chunk_size integer)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  checkpoint fencecache.batch;
  outbox_row_count integer;
BEGIN
  SELECT * INTO checkpoint FROM fencecache.batch
   WHERE position = (SELECT checkpoint_position FROM fencecache.history);
  DELETE FROM fencecache.batch WHERE position < checkpoint.position;
  WITH deleted AS (
    DELETE FROM fencecache.outbox WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM fencecache.outbox
       WHERE transaction_id < pg_snapshot_xmax(checkpoint.snapshot)
         AND pg_visible_in_snapshot(transaction_id, checkpoint.snapshot) LIMIT chunk_size))
    RETURNING *),
  summed AS (
    INSERT INTO fencecache.view_version AS v (write_number, write_count, key)
    SELECT max(write_number), count(*), key FROM deleted
     WHERE is_view AND key ^@ ANY (ARRAY(SELECT key_prefix FROM fencecache.cached_table))
     GROUP BY key ORDER BY key
    ON CONFLICT (key) DO UPDATE
       SET write_number = greatest(v.write_number, excluded.write_number),
           write_count = v.write_count + excluded.write_count, absent_since = NULL)
  SELECT count(*) INTO outbox_row_count FROM deleted;
  RETURN outbox_row_count = chunk_size;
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

-- Visits the next chunk of a view's versions, and returns whether that found much to do. The version
-- of an absent key can go once every write that is not yet visible has a higher number. So one visit
-- advances the sequence past it, the next notes its own transaction id in absent_since, and a visit
-- after the end of all earlier transactions deletes it. An empty list is a value, and keeps its version.
CREATE OR REPLACE FUNCTION fencecache.collect_view_versions(cached fencecache.cached_table, chunk_size integer)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  -- Read before this transaction has an id, and before the rows are looked up.
  last_number CONSTANT bigint := pg_sequence_last_value('fencecache.write_number');
  oldest_open_id CONSTANT xid8 := (SELECT pg_snapshot_xmin(pg_current_snapshot()));
  swept_keys CONSTANT text[] := ARRAY(
    SELECT key FROM fencecache.view_version
     WHERE key >= cached.key_prefix AND key > coalesce(cached.sweep_after_key, '')
       AND key < cached.key_prefix || repeat(U&'\+10FFFF', 256) ORDER BY key LIMIT chunk_size);
  absent_keys CONSTANT text[] := fencecache.list_absent_keys(cached, swept_keys);
  deleted_row_count integer;
  marked_row_count integer;
BEGIN
  DELETE FROM fencecache.view_version v
   WHERE key = ANY (absent_keys) AND absent_since < oldest_open_id
     AND NOT EXISTS (SELECT FROM fencecache.outbox
                      WHERE is_view AND key COLLATE "POSIX" = v.key OFFSET 0);
  GET DIAGNOSTICS deleted_row_count = ROW_COUNT;
  UPDATE fencecache.view_version SET absent_since = pg_current_xact_id()
   WHERE key = ANY (absent_keys) AND absent_since IS NULL AND write_number + write_count <= last_number;
  GET DIAGNOSTICS marked_row_count = ROW_COUNT;
  PERFORM nextval('fencecache.write_number') FROM generate_series(last_number + 1, (
    SELECT max(write_number + write_count) FROM fencecache.view_version WHERE key = ANY (absent_keys)), 2);
  UPDATE fencecache.cached_table SET sweep_after_key = swept_keys[chunk_size]
   WHERE key_prefix = cached.key_prefix AND sweep_after_key IS DISTINCT FROM swept_keys[chunk_size];
  RETURN deleted_row_count + marked_row_count > chunk_size / 20;
END $$;

-- Ends the collection of keys that have returned. Until then they are not served, because deleting
-- their rows would lower their versions.
CREATE OR REPLACE FUNCTION fencecache.keep_view_versions(keys text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_is_in_recovery() THEN
    UPDATE fencecache.view_version SET absent_since = NULL WHERE key = ANY (ARRAY(
      SELECT key FROM fencecache.view_version WHERE key = ANY (keys) FOR UPDATE SKIP LOCKED));
  END IF;
END $$;

-- Deletes a chunk of the key_version rows whose table row is gone: tombstones, and after a
-- fingerprint change also rows that TRUNCATE or a dropped partition orphaned. Returns whether more
-- remains.
CREATE OR REPLACE FUNCTION fencecache.collect_versions(prefix text, chunk_size integer) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  end_key CONSTANT text := prefix || repeat(U&'\+10FFFF', 256);
  checkpoint_snapshot pg_snapshot;
  swept_keys text[];
  tombstone_keys text[];
  absent_keys text[];
  old_ids xid8[];
  cleared_row_count integer;
  deleted_row_count integer;
BEGIN
  SELECT * INTO cached FROM fencecache.cached_table t
   WHERE key_prefix = prefix AND fencecache.is_tracked(t);
  IF NOT FOUND OR cached.definition::json ->> 'list' = 'true' THEN
    RETURN false;
  ELSIF cached.definition::json ->> 'kind' = 'view' THEN
    RETURN fencecache.collect_view_versions(cached, chunk_size);
  END IF;
  swept_keys := ARRAY(SELECT key FROM fencecache.key_version
                       WHERE key >= prefix AND key > cached.sweep_after_key AND key < end_key
                       ORDER BY key LIMIT chunk_size);
  SELECT snapshot INTO checkpoint_snapshot FROM fencecache.batch
   WHERE position = (SELECT checkpoint_position FROM fencecache.history);
  tombstone_keys := ARRAY(SELECT key FROM fencecache.key_version
                           WHERE is_deleted AND key >= prefix AND key < end_key
                             AND fencecache.is_sequenced(transaction_id, checkpoint_snapshot)
                           LIMIT chunk_size);
  absent_keys := fencecache.list_absent_keys(cached, swept_keys || tombstone_keys);
  -- A key that is written after the lookup gets another transaction id than these.
  old_ids := ARRAY(SELECT DISTINCT transaction_id FROM fencecache.key_version
                    WHERE key = ANY (absent_keys || tombstone_keys)
                      AND fencecache.is_sequenced(transaction_id, checkpoint_snapshot));
  -- SKIP LOCKED prevents a deadlock with a writer of several of these keys.
  DELETE FROM fencecache.key_version WHERE key = ANY (ARRAY(
    SELECT key FROM fencecache.key_version
     WHERE key = ANY (absent_keys) AND transaction_id = ANY (old_ids) FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS deleted_row_count = ROW_COUNT;
  -- An unrecorded insert leaves a tombstone beside its row, which would fill every later chunk.
  UPDATE fencecache.key_version SET is_deleted = false WHERE key = ANY (ARRAY(
    SELECT key FROM fencecache.key_version
     WHERE key = ANY (ARRAY(SELECT unnest(tombstone_keys) EXCEPT SELECT unnest(absent_keys)))
       AND is_deleted AND transaction_id = ANY (old_ids) FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS cleared_row_count = ROW_COUNT;
  -- A row that has returned without a recorded write is served once a round has raised the offset,
  -- and must then keep its write number. No offset can rise between this lock and the commit.
  PERFORM pg_advisory_xact_lock_shared('fencecache.cached_table'::regclass::integer, 0);
  IF cached.version_offset <> (SELECT version_offset FROM fencecache.cached_table WHERE key_prefix = prefix) THEN
    RAISE serialization_failure;
  END IF;
  UPDATE fencecache.cached_table SET sweep_after_key = swept_keys[chunk_size]
   WHERE key_prefix = prefix AND sweep_after_key IS NOT NULL;
  RETURN cardinality(swept_keys) = chunk_size
      OR (cardinality(tombstone_keys) = chunk_size AND deleted_row_count + cleared_row_count > 0);
EXCEPTION WHEN lock_not_available OR serialization_failure THEN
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

-- Returns what recording depends on. A definition survives a dump; row_version also shows a change
-- that was undone.
CREATE OR REPLACE FUNCTION fencecache.list_schema_objects(function_names name[])
RETURNS TABLE (row_version text, definition text) LANGUAGE sql STABLE AS $$
  SELECT xmin::text, ROW(proname, prosrc, prosecdef, proconfig, provolatile, proisstrict)::text
    FROM pg_proc WHERE proname = ANY (function_names) AND pronamespace = 'fencecache'::regnamespace
  UNION ALL
  SELECT t.xmin || c.relpersistence::text || c.relrowsecurity,
         ROW(c.relname, c.relpersistence, c.relrowsecurity, t.tgname, t.tgtype, t.tgenabled)::text
    FROM pg_depend d, LATERAL (SELECT xmin, * FROM pg_trigger WHERE oid = d.objid OFFSET 0) t,
         LATERAL (SELECT * FROM pg_class WHERE oid = t.tgrelid OFFSET 0) c
   WHERE d.refclassid = 'pg_proc'::regclass AND d.refobjid = to_regproc('fencecache.guard_table')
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
LANGUAGE sql STABLE AS $$
  SELECT sha256(convert_to(string_agg(definition, '' ORDER BY definition COLLATE "C"), 'UTF8'))
    FROM fencecache.list_schema_objects(function_names)
$$;

-- Accepts the current objects as those of the installer.
CREATE OR REPLACE FUNCTION fencecache.store_schema_state() RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.schema_state
     SET row_version_hash = fencecache.hash_row_versions(function_names),
         definition_hash = fencecache.hash_definitions(function_names);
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
    UPDATE fencecache.source_table SET is_schema_altered = (SELECT fencecache.is_schema_altered());
    PERFORM fencecache.record_bulk_write('{""}');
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

-- Makes assign_history reset the history if the schema was changed. The caller holds the log's lock.
CREATE OR REPLACE FUNCTION fencecache.record_schema_changes(head fencecache.batch) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  last_number CONSTANT bigint := fencecache.get_odd_number() - 1;
BEGIN
  PERFORM fencecache.require_complete_restore(), set_config('fencecache.is_own_write', 'on', true);
  PERFORM fencecache.detect_schema_change();
  DELETE FROM fencecache.bulk_write WHERE key_prefix = '';
  IF FOUND OR last_number < head.next_write_number OR last_number % 2 <> 0 THEN
    -- As in record_changes.
    PERFORM pg_advisory_xact_lock('fencecache.cached_table'::regclass::integer, 0);
    PERFORM setval('fencecache.write_number', (highest + 1) & ~1)
       FROM greatest(head.next_write_number, last_number,
                     (SELECT max(write_number) FROM fencecache.outbox)) highest
      WHERE highest + 1 >= fencecache.get_odd_number();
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
        ('{outbox,batch,view_version,bulk_write,renumbered_write}'::text[],
         'guard', 'UPDATE OR DELETE OR TRUNCATE', '', 'record'),
        ('{key_version}', 'guard', 'DELETE OR TRUNCATE', '', 'record'),
        ('{key_version}', 'guard_update', 'UPDATE', 'WHEN (pg_trigger_depth() = 0)', 'record'),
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

-- Raises version_floor above every version of a key prefix. A transaction adds at most 2 to a key's
-- version beyond the sequence, but the write counts from a dump are those of another server's.
CREATE OR REPLACE FUNCTION fencecache.raise_version_floor(prefix text) RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.installation SET version_floor = greatest(version_floor, (
    SELECT fencecache.compute_version(t, nextval('fencecache.write_number'))
           + 2 * pg_snapshot_xmax(pg_current_snapshot())::text::bigint
           + (SELECT coalesce(max(write_count), 0) FROM fencecache.view_version
               WHERE key >= prefix AND key < prefix || repeat(U&'\+10FFFF', 256))
      FROM fencecache.cached_table t WHERE key_prefix = prefix))
$$;

-- Each new history moves the versions ahead of the clock. If they still are when the schema is
-- dropped, the name of an empty schema keeps their upper bound for the next installation.
CREATE OR REPLACE FUNCTION fencecache.save_version_floor() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  schema_name text;
BEGIN
  PERFORM fencecache.raise_version_floor(key_prefix) FROM fencecache.cached_table;
  SELECT 'fencecache_version_floor_' || version_floor INTO schema_name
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
       SET version_floor = greatest(version_floor, split_part(schema_name, '_', -1)::bigint);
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
  own_pattern CONSTANT text := '^fencecache[.](record_[0-9a-f]{32}|installation|cached_table|write_number|key_version|outbox|batch|history|crash_marker|request|reserved_row|api_write|bulk_write|source_table|renumbered_write|view_version|unlisted_standby|schema_state|field_mapping|forgotten_request|deferral_marker|confirmed_timeline|compute_version|get_clock_version|describe_type|describe_source|list_facts|find_problem|is_tracked|is_empty_partition|describe_change|await_catalog_invalidations|record_changes|draw_write_number|get_odd_number|choose_write_number|record_write|match_columns|record_renumbered_write|record_bulk_write|detect_bulk_write|get_max_outbox_bytes|trim_outbox|has_bulk_write|evaluate_keys|get_page_size|list_writes|is_sequenced|lock_log|append_batch|read_pages|get_database_identity|has_current_history|get_timeline_stamp|needs_confirmation|confirm_primary|require_confirmation|check_truncate|check_ddl|has_ddl_trigger|create_ddl_trigger|plan_truncate_triggers|update_truncate_triggers|guards_all_changes|store_roles|fork_history|reset_history|restore_candidates|assign_history|list_affected_tables|list_expressions|get_isolation_level|classify_prefixes|list_key_columns|match_key|list_fields|choose_value|format_json|get_base_type|quote_element|format_literal|map_field|map_fields|upsert_rows|require_unique_key|count_rows|lock_row|find_write_number|get_own_write_number|format_write|verify_write|write_row|meets_condition|record_unchanged_row|apply_writes|format_write_branch|apply_large_transaction|get_head_position|list_late_transactions|list_superseded_transactions|has_overwritten_later_write|get_generated_second|limit_ranges|delete_expired_requests|apply_role_settings|insert_deferral_marker|restore_deferral|prepare_deferred_triggers|run_deferred_triggers|check_identity_fields|validate_writes|has_rewritten_key|list_inexact_transactions|list_repeated_versions|apply_transactions|require_current_tables|has_unrecorded_keys|truncate_log|list_absent_keys|collect_view_versions|keep_view_versions|collect_versions|guard_table|list_schema_objects|hash_row_versions|hash_definitions|store_schema_state|is_schema_altered|detect_schema_change|require_complete_restore|record_schema_changes|restrict_trigger_function|choose_version_offset|raise_version_floor|save_version_floor|restore_version_floor|remove_prefix|require_no_problem|describe_shadowed_table|require_no_shadowed_table|require_unaltered_schema|register_objects|grant_statistics_access|compute_fingerprint|get_max_write_count|read_batches)([(]|$)';
  owner_name CONSTANT name := (SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'fencecache');
  statement text;
BEGIN
  FOR statement IN
    SELECT format('ALTER %s %s OWNER TO %I', o.type, o.identity, owner_name)
      FROM (SELECT tableoid, oid, relnamespace, relowner FROM pg_class WHERE relkind IN ('r', 'S', 'v')
            UNION ALL SELECT tableoid, oid, pronamespace, proowner FROM pg_proc
                       WHERE oid NOT IN (SELECT evtfoid FROM pg_event_trigger)  -- See create_ddl_trigger.
            UNION ALL SELECT 'pg_type'::regclass, reltype, relnamespace, relowner FROM pg_class WHERE relkind = 'c'
           ) objects (class_id, object_id, schema_id, owner_id), pg_identify_object(class_id, object_id, 0) o
     WHERE schema_id = 'fencecache'::regnamespace AND pg_get_userbyid(owner_id) <> owner_name
       AND pg_get_userbyid(owner_id) = current_user AND replace(o.identity, '"', '') ~ own_pattern
  LOOP
    EXECUTE statement;
  END LOOP;
  UPDATE fencecache.schema_state SET function_names = ARRAY(
    SELECT proname FROM pg_proc
     WHERE pronamespace = 'fencecache'::regnamespace AND 'fencecache.' || proname ~ own_pattern ORDER BY 1);
  PERFORM fencecache.store_schema_state();
END $$;

-- Origins need this role to see the acknowledgements of an unlisted standby.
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

SELECT fencecache.create_ddl_trigger();

CREATE OR REPLACE FUNCTION fencecache.record_9eff26c098503ccdb778824dfac9a955() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  keys pg_catalog.text[];
  view_key pg_catalog.text;
  matched_id pg_catalog.oid;
BEGIN
  IF fencecache.require_confirmation()
     AND pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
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
  IF (pg_catalog.oideq(matched_id, TG_RELID)
      OR pg_catalog.oideq(matched_id, pg_catalog.pg_partition_root(TG_RELID))) IS NOT TRUE THEN
    PERFORM fencecache.record_renumbered_write(ARRAY['product:', 'price:']);
  END IF;
  IF keys[1] IS NOT NULL THEN
    PERFORM fencecache.record_write(keys[1], true);
  END IF;
  IF pg_catalog.octet_length(keys[2]) OPERATOR(pg_catalog.<=) 1024 THEN
    WITH recorded AS (
      INSERT INTO fencecache.key_version AS v
      VALUES (fencecache.choose_write_number(0, NULL),
              pg_catalog.pg_current_xact_id(), false, keys[2])
      ON CONFLICT (key) DO UPDATE
         SET write_number = fencecache.choose_write_number(v.write_number, v.transaction_id),
             transaction_id = excluded.transaction_id, is_deleted = false
      RETURNING transaction_id, write_number, key, fencecache.get_odd_number() AS odd_number)
    INSERT INTO fencecache.outbox
    SELECT transaction_id, write_number, key, false, pg_catalog.int8gt(write_number, odd_number)
      FROM recorded WHERE pg_catalog.int8ge(pg_catalog.int8inc(write_number), odd_number);
    IF NOT FOUND THEN
      PERFORM fencecache.record_write(keys[2], false);
    END IF;
  END IF;
  FOREACH view_key IN ARRAY keys[3:] LOOP
    IF pg_catalog.octet_length(view_key) OPERATOR(pg_catalog.<=) 1024 THEN
      INSERT INTO fencecache.outbox
      VALUES (pg_catalog.pg_current_xact_id(), fencecache.get_odd_number(), view_key, true)
      ON CONFLICT DO NOTHING;
    END IF;
  END LOOP;
  IF pg_catalog.int4eq(pg_catalog.int4mod(pg_catalog.int4(
       pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())), 100003), 0) THEN
    PERFORM fencecache.detect_bulk_write(ARRAY['product:', 'price:'], 3000000);
  ELSIF pg_catalog.int4eq(pg_catalog.int4mod(pg_catalog.int4(
       pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())), 1009), 0) THEN
    PERFORM fencecache.trim_outbox();
  END IF;
  RETURN NULL;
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
  view_key pg_catalog.text;
  matched_id pg_catalog.oid;
BEGIN
  IF true
     AND pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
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
  IF (pg_catalog.oideq(matched_id, TG_RELID)
      OR pg_catalog.oideq(matched_id, pg_catalog.pg_partition_root(TG_RELID))) IS NOT TRUE THEN
    PERFORM fencecache.record_renumbered_write(ARRAY['__fencecache:']);
  END IF;
  IF keys[1] IS NOT NULL THEN
    PERFORM fencecache.record_write(keys[1], true);
  END IF;
  IF pg_catalog.octet_length(keys[2]) OPERATOR(pg_catalog.<=) 1024 THEN
    WITH recorded AS (
      INSERT INTO fencecache.key_version AS v
      VALUES (fencecache.choose_write_number(0, NULL),
              pg_catalog.pg_current_xact_id(), false, keys[2])
      ON CONFLICT (key) DO UPDATE
         SET write_number = fencecache.choose_write_number(v.write_number, v.transaction_id),
             transaction_id = excluded.transaction_id, is_deleted = false
      RETURNING transaction_id, write_number, key, fencecache.get_odd_number() AS odd_number)
    INSERT INTO fencecache.outbox
    SELECT transaction_id, write_number, key, false, pg_catalog.int8gt(write_number, odd_number)
      FROM recorded WHERE pg_catalog.int8ge(pg_catalog.int8inc(write_number), odd_number);
    IF NOT FOUND THEN
      PERFORM fencecache.record_write(keys[2], false);
    END IF;
  END IF;
  IF pg_catalog.int4eq(pg_catalog.int4mod(pg_catalog.int4(
       pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())), 100003), 0) THEN
    PERFORM fencecache.detect_bulk_write(ARRAY['__fencecache:'], 3000000);
  ELSIF pg_catalog.int4eq(pg_catalog.int4mod(pg_catalog.int4(
       pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())), 1009), 0) THEN
    PERFORM fencecache.trim_outbox();
  END IF;
  RETURN NULL;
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
       key_values = 'w.primary_key::text',
       key_expression = 'pg_catalog.concat('''', t."name")',
       definition = '{"kind":"table","keyPrefix":"__fencecache:","table":{"schema":"fencecache","name":"reserved_row"},"key":{"names":["name"],"types":["TEXT"]},"columnNames":["name","value"],"valueColumn":"value"}',
       fingerprint = ARRAY['the definition#']
 WHERE key_prefix = '__fencecache:';
DELETE FROM fencecache.source_table WHERE key_prefix = '__fencecache:';
INSERT INTO fencecache.source_table VALUES ('__fencecache:', 0, 'fencecache', 'reserved_row', 'record_712951c6ebbd3d099eb49ecb79b342c4', ARRAY['name'], ARRAY['text'], ARRAY['name', 'value'], false, DEFAULT,
  ARRAY[]::text[], '{"value":["bytea NOT NULL"]}', ARRAY['name'], ARRAY[]::name[], true,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"fencecache"."reserved_row"') AND indisprimary));

INSERT INTO fencecache.cached_table (key_prefix, schema_name, table_name, version_offset)
VALUES ('price:', 'public', 'product', fencecache.choose_version_offset()) ON CONFLICT DO NOTHING;
UPDATE fencecache.cached_table
   SET (schema_name, table_name, key_columns, key_types) = ('public', 'product', ARRAY['id'], ARRAY['bigint']),
       (column_names, value_column) = (NULL, NULL),
       key_values = 'w.primary_key::bigint',
       key_expression = 'pg_catalog.concat('''', t."id")',
       definition = '{"kind":"view","name":"price","table":{"schema":"public","name":"product"},"key":{"names":["id"],"types":["BIGINT"]},"list":false,"selection":{"columnNames":["price"],"filters":[],"sortKeys":[],"limit":null},"references":[],"embeds":[]}',
       fingerprint = ARRAY['the definition#']
 WHERE key_prefix = 'price:';
DELETE FROM fencecache.source_table WHERE key_prefix = 'price:';
INSERT INTO fencecache.source_table VALUES ('price:', 0, 'public', 'product', 'record_9eff26c098503ccdb778824dfac9a955', ARRAY['id'], ARRAY['bigint'], ARRAY['id', 'price'], false, DEFAULT,
  ARRAY[]::text[], '{}', ARRAY['id'], ARRAY[]::name[], false,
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
  ARRAY[]::text[], '{}', ARRAY['id'], ARRAY[]::name[], true,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"public"."product"') AND indisprimary));

UPDATE fencecache.installation SET definition_id = '06895cfb-ae1f-3676-9682-144c2516155d';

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
