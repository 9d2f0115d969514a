-- What `postgres install --dry-run --table product --views FILE` printed in the release with format_version=3.
BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL lock_timeout = '2s';

DO $$
BEGIN
  FOR attempt IN 1 .. 10 LOOP
    BEGIN
      SET LOCAL lock_timeout = 500;
      LOCK TABLE "public"."product" IN SHARE ROW EXCLUSIVE MODE;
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

-- Returns the version of the write with this number, or with 0 that of a row that has no write.
CREATE OR REPLACE FUNCTION fencecache.compute_version(cached fencecache.cached_table, write_number bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT cached.version_offset + write_number
         + coalesce(cached.fork_offsets[width_bucket(write_number, cached.fork_numbers)], 0)
$$;

-- A fingerprint lists the catalog's facts through which values can change without firing a trigger.
-- A fact is 'SUBJECT#STATE', or '!PROBLEM' if it means that changes can go unnoticed.

-- Returns the facts on which the text of a type's values depends.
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
      SELECT format('enum label %L of %s#%s', enumlabel, subject, oid)
        FROM pg_enum WHERE enumtypid = t.oid
      UNION ALL
      SELECT format('field %I of %s#%s:%s:%s', attname, subject, t.oid, attnum, atttypid)
        FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped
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
  item record;
BEGIN
  FOR item IN
    SELECT attrelid, attname, attnum, atttypid, attcollation, attgenerated, xmin AS row_version,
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
    IF item.attgenerated = 'v' THEN
      facts := facts || (
        SELECT CASE WHEN item.attname = ANY (source.column_names)
                    THEN format('!column=%I of %s is virtual', item.attname, subject)
                    ELSE format('column=%I of %s#%s', item.attname, subject, oid) END
          FROM pg_attrdef WHERE adrelid = item.attrelid AND adnum = item.attnum);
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
     AND NOT EXISTS (SELECT FROM fencecache.bulk_write WHERE key_prefix = cached.key_prefix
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
                UNION SELECT key_prefix FROM fencecache.bulk_write
                UNION SELECT key_prefix FROM fencecache.renumbered_write
  LOOP
    -- One snapshot shows both the facts and the writes that preceded them.
    WITH deleted AS (DELETE FROM fencecache.renumbered_write WHERE key_prefix = prefix RETURNING true)
    SELECT fingerprint, fencecache.list_facts(prefix), EXISTS (TABLE deleted)
      INTO old_facts, new_facts, has_renumbered_write
      FROM fencecache.cached_table WHERE key_prefix = prefix;
    cause := CASE WHEN NOT FOUND THEN 'uninstall'
                  WHEN old_facts <> new_facts
                    THEN fencecache.describe_change(old_facts, new_facts, has_renumbered_write) END;
    DELETE FROM fencecache.bulk_write WHERE key_prefix = prefix;
    cause := coalesce(cause, CASE WHEN FOUND THEN 'a transaction whose rows were not all recorded' END);
    -- Nothing has been served since an earlier problem was recorded.
    IF cause IS NULL OR fencecache.find_problem(old_facts) || fencecache.find_problem(new_facts) <> '' THEN
      UPDATE fencecache.cached_table SET fingerprint = new_facts
       WHERE key_prefix = prefix AND fingerprint <> new_facts;
      CONTINUE;
    END IF;
    -- Each API commit that used the old offset is in the caller's snapshot, or will abort.
    PERFORM pg_advisory_xact_lock('fencecache.cached_table'::regclass::integer, 0);
    -- The new offset puts every version of the prefix above every earlier one.
    UPDATE fencecache.cached_table t
       SET fingerprint = new_facts, sweep_after_key = '', fork_numbers = '{}', fork_offsets = '{}',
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

-- Returns the odd number between the last draw and the next.
CREATE OR REPLACE FUNCTION fencecache.get_odd_number() RETURNS bigint LANGUAGE sql AS $$
  SELECT pg_catalog.int8inc(pg_catalog.pg_sequence_last_value('fencecache.write_number'))
$$;

-- Returns a number above all that were drawn, and above the key's previous_number unless this
-- transaction wrote that. Only an API commit draws it, because nextval would replace the lastval()
-- from which an application takes the id of the row that it inserted. Others take an odd number.
CREATE OR REPLACE FUNCTION fencecache.choose_write_number(previous_number bigint, previous_id xid8)
RETURNS bigint LANGUAGE sql AS $$
  SELECT CASE WHEN pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '')
              THEN fencecache.draw_write_number(previous_number)
              ELSE greatest(fencecache.get_odd_number(),
                            CASE WHEN pg_catalog.xid8eq(previous_id, pg_catalog.pg_current_xact_id())
                                 THEN previous_number
                                 ELSE pg_catalog.int8or(pg_catalog.int8inc(previous_number), 1) END) END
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
-- so those writes are durable even if their own commits were asynchronous. known_history_id and
-- known_position are the last batch that the calling origin has seen. Needs READ COMMITTED.
CREATE OR REPLACE FUNCTION fencecache.append_batch(node_id text, known_history_id bigint, known_position bigint)
RETURNS fencecache.batch LANGUAGE plpgsql SET enable_sort = off SET jit = off AS $$
DECLARE
  max_page_count CONSTANT integer := 400;
  head fencecache.batch;
  appended fencecache.batch;
  write_count integer;
BEGIN
  PERFORM fencecache.lock_log(), set_config('synchronous_commit', 'local', true);
  SELECT * INTO head FROM fencecache.batch ORDER BY position DESC LIMIT 1;
  SELECT coalesce(head.position, 0) + 1, head.history_id, false,
         coalesce(array_agg(prefix), '{}'), coalesce(array_agg(cause), '{}')
    INTO appended.position, appended.history_id, appended.is_every_key,
         appended.changed_prefixes, appended.causes
    FROM fencecache.record_changes();
  appended.snapshot := (SELECT pg_current_snapshot());
  -- The sequence passes each write's number before the write has a position.
  PERFORM fencecache.draw_write_number(write_number)
     FROM (SELECT write_number FROM fencecache.outbox
            WHERE exceeds_sequence AND write_number > (SELECT fencecache.get_odd_number())
            ORDER BY write_number DESC LIMIT 1) highest;
  appended := fencecache.assign_history(appended, head, node_id, known_history_id, known_position);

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
  END IF;
  appended.next_write_number := nextval('fencecache.write_number');
  INSERT INTO fencecache.batch VALUES (appended.*);
  RETURN appended;
END $$;

-- Returns the pages that follow after_position, up to about two pages' worth of writes, or no row
-- if the log was truncated there. A batch's last page has the batch's position, and its other pages
-- have the positions after the previous batch. next_cursor is NULL on a last page, and otherwise is
-- the after_cursor of the next call.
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
    IF cardinality(keys) < fencecache.get_page_size() OR page_position = batch.position THEN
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
           fencecache.compute_version(t, nextval('fencecache.write_number')) + version_increase,
         fork_numbers = '{}', fork_offsets = '{}';
  UPDATE fencecache.history
     SET ancestor_ids = '{}', fork_positions = '{}',
         checkpoint_position = first_position, checkpoint_at = now(), slot_counts = '{}';
  DELETE FROM fencecache.outbox WHERE transaction_id >= pg_snapshot_xmax(pg_current_snapshot());
$$;

-- Returns the batch appended with its history: that of head, or a new one if commits may have been
-- lost. known_history_id and known_position are the last batch that the calling origin has seen.
-- The caller holds the log's lock.
CREATE OR REPLACE FUNCTION fencecache.assign_history(
  INOUT appended fencecache.batch, head fencecache.batch,
  node_id text, known_history_id bigint, known_position bigint)
LANGUAGE plpgsql AS $$
DECLARE
  max_fork_count CONSTANT integer := 1000;
  history record;
  version_increase bigint;
BEGIN
  IF head.history_id = (SELECT id FROM fencecache.history) AND fencecache.has_current_history()
     AND (known_history_id <> head.history_id OR known_position <= head.position) THEN
    RETURN;
  END IF;
  -- Only a physical copy has a prefix of the log, with the same transaction ids.
  SELECT id, server_started_at, database_identity = fencecache.get_database_identity() AS is_same_database
    INTO history FROM fencecache.history;

  appended.history_id := (uuid_hash_extended(gen_random_uuid(), 0) & ~(1::bigint << 63)) | 1;
  -- No version may equal one of a lost commit, or a conditional write could match another value.
  -- The elapsed microseconds separate two histories that start from the same copy.
  version_increase := CASE WHEN history.id = 0 THEN 0 ELSE
    (1::bigint << 32) + abs(extract(epoch FROM now() - history.server_started_at) * 1e6) END;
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
         former_primary_ids =
           array_remove(array_remove(former_primary_ids || primary_id, node_id), NULL);
  DELETE FROM fencecache.crash_marker;
  INSERT INTO fencecache.crash_marker VALUES (appended.history_id);
  DELETE FROM fencecache.unlisted_standby WHERE NOT history.is_same_database;
END $$;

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

-- Returns the quoted columns that JSON values with these fields set, and a query that takes the
-- columns from w.value; both NULL if they set none.
CREATE OR REPLACE FUNCTION fencecache.map_fields(
  cached fencecache.cached_table, field_names text[], OUT column_list text, OUT source_query text)
LANGUAGE plpgsql AS $$
DECLARE
  unknown_field text;
BEGIN
  SELECT min(field) FILTER (WHERE attname IS NULL),
         string_agg(quote_ident(attname), ', ') FILTER (WHERE is_writable),
         'SELECT * FROM json_to_record(convert_from(w.value, ''UTF8'')::json) AS fields ('
           || string_agg(quote_ident(attname) || ' ' || format_type(atttypid, atttypmod), ', ')
              FILTER (WHERE is_writable) || ')'
    INTO unknown_field, column_list, source_query
    FROM (SELECT DISTINCT unnest(field_names)) fields (field)
    LEFT JOIN (SELECT attname, atttypid, atttypmod,
                      attname <> ALL (cached.key_columns) AND attgenerated = '' AND attidentity <> 'a'
                 FROM pg_attribute
                WHERE attrelid = format('%I.%I', cached.schema_name, cached.table_name)::regclass
                  AND attnum > 0 AND NOT attisdropped
                  AND (cached.column_names IS NULL OR attname = ANY (cached.column_names))
              ) columns (attname, atttypid, atttypmod, is_writable) ON attname::text = field;
  IF unknown_field IS NOT NULL THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('field=%s is not a cached column of table=%I',
             to_json(left(unknown_field, 64)), cached.table_name);
  END IF;
END $$;

-- Updates or inserts rows.
-- INSERT ON CONFLICT DO UPDATE would reject a value that omits a NOT NULL column of an existing row.
CREATE OR REPLACE FUNCTION fencecache.upsert_rows(
  cached fencecache.cached_table, field_names text[], primary_keys text[], row_values bytea[],
  must_insert boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  target CONSTANT text := format('%I.%I AS t', cached.schema_name, cached.table_name);
  column_list text := quote_ident(cached.value_column);
  source_query text := 'SELECT w.value';
  statement text;
  stored_key text;
  stored_keys text[];
  has_other_key boolean;
BEGIN
  IF cached.value_column IS NULL THEN
    SELECT * INTO column_list, source_query FROM fencecache.map_fields(cached, field_names);
  END IF;
  FOREACH statement IN ARRAY ARRAY[
    CASE WHEN must_insert THEN NULL
         WHEN column_list IS NULL
           THEN 'SELECT w.primary_key FROM %1$s, %7$s WHERE %3$s FOR NO KEY UPDATE OF t'
         ELSE 'UPDATE %1$s SET (%4$s) = (%5$s) FROM %7$s WHERE %3$s RETURNING %8$s' END,
    'INSERT INTO %1$s (%2$s%6$s) SELECT %9$s, source.*
     FROM %7$s, LATERAL (%5$s) source ON CONFLICT (%2$s) DO NOTHING RETURNING %8$s'
  ] LOOP
    CONTINUE WHEN statement IS NULL;
    stored_keys := '{}';
    FOR stored_key IN EXECUTE format(
      statement, target, fencecache.list_key_columns(cached, ''), fencecache.match_key(cached),
      column_list, coalesce(source_query, 'SELECT'), ', ' || column_list,
      -- Planning a join takes longer than writing one row.
      CASE cardinality(primary_keys) WHEN 1 THEN '(SELECT $1[1], $2[1])' ELSE 'unnest($1, $2)' END
        || ' w (primary_key, value)',
      cached.key_expression, cached.key_values) USING primary_keys, row_values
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
  RAISE serialization_failure USING MESSAGE =
    'a row was inserted concurrently, or a trigger suppressed the write';
END $$;

-- Locks one row against writers and returns whether it exists.
CREATE OR REPLACE FUNCTION fencecache.lock_row(cached fencecache.cached_table, primary_key text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  is_present boolean;
BEGIN
  EXECUTE format('SELECT true FROM %I.%I t, (SELECT $1) w (primary_key) WHERE %s FOR NO KEY UPDATE OF t',
                 cached.schema_name, cached.table_name, fencecache.match_key(cached))
  INTO is_present USING primary_key;
  RETURN is_present IS TRUE;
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
  IF is_delete AND fencecache.lock_row(cached, primary_key) THEN
    RAISE serialization_failure USING MESSAGE =
      'a row was inserted concurrently, or a trigger suppressed the delete';
  END IF;
  PERFORM set_config('fencecache.has_unknown_view_keys', 'on', true) FROM fencecache.source_table s
    WHERE (s.schema_name, s.table_name) = (cached.schema_name, cached.table_name)
      AND s.key_prefix <> cached.key_prefix;
  RETURN write_number;
END $$;

-- Applies the writes with as few statements as possible, and returns their write numbers.
CREATE OR REPLACE FUNCTION fencecache.apply_writes(writes fencecache.api_write[]) RETURNS bigint[]
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  part record;
  recorded record;
  start_number bigint;
  write_numbers bigint[] := array_fill(0::bigint, ARRAY[cardinality(writes)]);
BEGIN
  FOR part IN
    SELECT w.step, key_prefix, w.value IS NULL AS is_delete, w.expected_version = 0 AS is_absent,
           CASE WHEN t.value_column IS NULL
                THEN fencecache.list_fields(t.key_columns, t.key_types, w.primary_key, w.value)
           END AS field_names,
           array_agg(w.primary_key) AS primary_keys, array_agg(w.value) AS row_values,
           array_agg(ordinality) AS indexes
      FROM unnest(writes) WITH ORDINALITY w JOIN fencecache.cached_table t USING (key_prefix)
     GROUP BY 1, 2, 3, 4, 5 ORDER BY 1, min(ordinality)
  LOOP
    IF cached.key_prefix IS DISTINCT FROM part.key_prefix THEN
      SELECT * INTO STRICT cached FROM fencecache.cached_table WHERE key_prefix = part.key_prefix;
    END IF;
    start_number := nextval('fencecache.write_number');
    IF NOT part.is_delete THEN
      PERFORM fencecache.upsert_rows(
        cached, part.field_names, part.primary_keys, part.row_values, part.is_absent);
    ELSIF NOT part.is_absent THEN
      EXECUTE format('DELETE FROM %I.%I t USING unnest($1) w (primary_key) WHERE %s',
                     cached.schema_name, cached.table_name, fencecache.match_key(cached))
      USING part.primary_keys;
    END IF;
    FOR recorded IN
      SELECT w.*, (SELECT write_number FROM fencecache.key_version
                    WHERE key = cached.key_prefix || w.primary_key AND write_number > start_number
                      AND transaction_id = pg_current_xact_id())
        FROM unnest(part.indexes, part.primary_keys) w (index, primary_key)
    LOOP
      write_numbers[recorded.index] := coalesce(
        recorded.write_number,
        fencecache.record_unchanged_row(cached, recorded.primary_key, part.is_delete));
    END LOOP;
  END LOOP;
  RETURN write_numbers;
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

-- Applies API transactions with distinct request ids. Only the outcome APPLIED changes anything, so
-- they need no savepoints. The results describe the rows as they will commit. has_same_values is
-- whether reads will yield exactly what the transaction wrote.
CREATE OR REPLACE FUNCTION fencecache.apply_transactions(writes fencecache.api_write[])
RETURNS TABLE (index integer, outcome text, write_numbers bigint[], versions bigint[],
               has_same_values boolean) LANGUAGE plpgsql AS $$
DECLARE
  stage_writes fencecache.api_write[];
  conflict_indexes integer[];
  skipped_indexes integer[];
  inexact_indexes integer[];
  applied_writes fencecache.api_write[];
  applied_numbers bigint[];
BEGIN
  -- Until a round has raised the versions, a condition from a lost commit could match a new write.
  IF NOT fencecache.has_current_history() THEN
    RAISE serialization_failure USING MESSAGE = 'the restarted or promoted server has no history yet';
  END IF;
  FOR current_stage IN 0 .. (SELECT max(stage) FROM unnest(writes)) LOOP
    stage_writes := ARRAY(SELECT w FROM unnest(writes) w WHERE stage = current_stage);
    conflict_indexes := ARRAY(
      SELECT w.transaction_index FROM unnest(stage_writes) w
       WHERE CASE WHEN w.expected_version >= 0 THEN NOT fencecache.meets_condition(w) END);
    -- After the row locks, so that a retry does not report its own first attempt as a conflict.
    -- That attempt is visible even if its wait for the synchronous standbys was interrupted.
    -- Locking its row writes WAL, so this transaction's commit waits for them instead.
    FOR index, outcome, write_numbers, versions IN
      SELECT w.transaction_index,
             CASE WHEN r.id IS NULL THEN 'CONFLICT'
                  WHEN r.digest = w.request_digest THEN 'REPEATED' ELSE 'REUSED_ID' END,
             coalesce(r.write_numbers, '{}'),
             CASE WHEN r.digest = w.request_digest
                  THEN fencecache.list_repeated_versions(r, stage_writes) ELSE '{}' END
        FROM (SELECT DISTINCT transaction_index, request_id, request_digest
                FROM unnest(stage_writes)) w
        LEFT JOIN LATERAL (SELECT * FROM fencecache.request WHERE id = w.request_id
                              FOR KEY SHARE) r ON true
       WHERE r.id IS NOT NULL OR w.transaction_index = ANY (conflict_indexes)
    LOOP
      skipped_indexes := skipped_indexes || index;
      RETURN NEXT;
    END LOOP;
    IF skipped_indexes IS NOT NULL THEN
      stage_writes := ARRAY(SELECT w FROM unnest(stage_writes) w
                             WHERE transaction_index <> ALL (skipped_indexes));
    END IF;
    applied_writes := applied_writes || stage_writes;
    applied_numbers := applied_numbers || fencecache.apply_writes(stage_writes);
  END LOOP;

  SET CONSTRAINTS ALL IMMEDIATE;  -- Runs the deferred triggers.
  IF fencecache.has_rewritten_key(applied_writes) THEN
    IF EXISTS (SELECT FROM unnest(writes) WHERE transaction_index > 0) THEN
      RAISE serialization_failure USING MESSAGE =
        'a trigger wrote a row of the group, possibly that of another transaction';
    END IF;
    applied_numbers := ARRAY(
      SELECT (SELECT write_number FROM fencecache.key_version WHERE key = key_prefix || primary_key)
        FROM unnest(applied_writes));
  END IF;
  inexact_indexes := fencecache.list_inexact_transactions(applied_writes);

  FOR index, outcome, write_numbers, versions IN
    WITH applied AS (
      SELECT w.transaction_index, w.request_id, w.request_digest, w.request_retention,
             array_agg(applied_numbers[ordinality] ORDER BY ordinality) AS write_numbers,
             array_agg(fencecache.compute_version(t, applied_numbers[ordinality])
                       ORDER BY ordinality) AS versions
        FROM unnest(applied_writes) WITH ORDINALITY w
        JOIN fencecache.cached_table t USING (key_prefix)
       GROUP BY 1, 2, 3, 4),
    inserted AS (
      INSERT INTO fencecache.request
      SELECT a.request_id, clock_timestamp() + a.request_retention, a.request_digest,
             a.write_numbers, a.versions FROM applied a
      ON CONFLICT DO NOTHING RETURNING id)
    SELECT a.transaction_index,
           CASE WHEN (SELECT count(*) FROM inserted) = count(*) OVER () THEN 'APPLIED' END,
           a.write_numbers, a.versions
      FROM applied a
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

-- Deletes a chunk of the expired request ids. Returns whether more remain.
CREATE OR REPLACE FUNCTION fencecache.delete_expired_requests(chunk_size integer) RETURNS boolean
LANGUAGE sql AS $$
  WITH deleted AS (
    DELETE FROM fencecache.request WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM fencecache.request WHERE expires_at < now() LIMIT chunk_size))
    RETURNING id)
  SELECT count(*) = chunk_size FROM deleted
$$;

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

-- Returns those of the keys for which the table, or a view's root table, has no row.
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
  UPDATE fencecache.cached_table SET sweep_after_key = swept_keys[chunk_size]
   WHERE key_prefix = prefix AND sweep_after_key IS NOT NULL
     AND version_offset = cached.version_offset;
  RETURN cardinality(swept_keys) = chunk_size
      OR (cardinality(tombstone_keys) = chunk_size AND deleted_row_count + cleared_row_count > 0);
EXCEPTION WHEN lock_not_available THEN
  RETURN false;  -- A migration of this table must not stop the cleanup of the others.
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
-- installation, of which nothing remains in the database, so versions start at the clock.
CREATE OR REPLACE FUNCTION fencecache.choose_version_offset() RETURNS bigint LANGUAGE sql AS $$
  SELECT greatest(version_floor,
                  version_base + (extract(epoch FROM clock_timestamp() - '2025-01-01Z') * 1e6)::bigint)
    FROM fencecache.installation, fencecache.history
$$;

-- Removes a key prefix whose writes are no longer recorded, and invalidates its keys.
CREATE OR REPLACE FUNCTION fencecache.remove_prefix(prefix text) RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.installation SET version_floor = greatest(version_floor, (
    -- The margin exceeds the write count of any view's key.
    SELECT fencecache.compute_version(t, nextval('fencecache.write_number')) + (1::bigint << 34)
      FROM fencecache.cached_table t WHERE key_prefix = prefix));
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

-- Origins need this role to see the acknowledgements of an unlisted standby.
CREATE OR REPLACE FUNCTION fencecache.grant_statistics_access() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_has_role('pg_read_all_stats', 'USAGE') THEN
    GRANT pg_read_all_stats TO CURRENT_USER;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  NULL;  -- "postgres check" names the statement for an administrator.
END $$;

SELECT fencecache.grant_statistics_access();

CREATE OR REPLACE FUNCTION fencecache.record_9eff26c098503ccdb778824dfac9a955() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  keys pg_catalog.text[];
  view_key pg_catalog.text;
  matched_id pg_catalog.oid;
BEGIN
  IF pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
    IF fencecache.has_bulk_write(ARRAY['product:', 'price:']) THEN
      RETURN NULL;
    END IF;
  END IF;
  BEGIN
    matched_id := fencecache.match_columns('"public"."product"', '{1,2}', ARRAY['id', 'price']);
    keys := ARRAY[
      CASE WHEN OLD."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."id"), ROW(NEW."id")) THEN pg_catalog.concat('product:', OLD."id") END,
      CASE WHEN NEW."id" IS NOT NULL AND true THEN pg_catalog.concat('product:', NEW."id") END,
      CASE WHEN OLD."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."id"), ROW(NEW."id")) THEN pg_catalog.concat('price:', OLD."id") END,
      CASE WHEN NEW."id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(OLD."id", OLD."price"), ROW(NEW."id", NEW."price")) OR pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') AND pg_catalog.record_image_eq(OLD, NEW)) THEN pg_catalog.concat('price:', NEW."id") END];
  EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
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
  IF pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
    IF fencecache.has_bulk_write(ARRAY['__fencecache:']) THEN
      RETURN NULL;
    END IF;
  END IF;
  BEGIN
    matched_id := fencecache.match_columns('"fencecache"."reserved_row"', '{1,2}', ARRAY['name', 'value']);
    keys := ARRAY[
      CASE WHEN OLD."name" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."name"), ROW(NEW."name")) THEN pg_catalog.concat('__fencecache:', OLD."name") END,
      CASE WHEN NEW."name" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."name", OLD."value"), ROW(NEW."name", NEW."value")) THEN pg_catalog.concat('__fencecache:', NEW."name") END];
  EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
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
  END IF;
  RETURN NULL;
END
$$;

CREATE OR REPLACE TRIGGER fencecache_record_write AFTER INSERT OR UPDATE OR DELETE ON "fencecache"."reserved_row"
FOR EACH ROW EXECUTE FUNCTION fencecache.record_712951c6ebbd3d099eb49ecb79b342c4();
ALTER TABLE "fencecache"."reserved_row" ENABLE ALWAYS TRIGGER fencecache_record_write;

SELECT fencecache.restrict_trigger_function('fencecache.record_712951c6ebbd3d099eb49ecb79b342c4', to_regclass('"fencecache"."reserved_row"'));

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
INSERT INTO fencecache.source_table VALUES ('__fencecache:', 0, 'fencecache', 'reserved_row', 'record_712951c6ebbd3d099eb49ecb79b342c4', ARRAY['name'], ARRAY['text'], ARRAY['name', 'value'], false);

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
INSERT INTO fencecache.source_table VALUES ('price:', 0, 'public', 'product', 'record_9eff26c098503ccdb778824dfac9a955', ARRAY['id'], ARRAY['bigint'], ARRAY['id', 'price'], false);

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
INSERT INTO fencecache.source_table VALUES ('product:', 0, 'public', 'product', 'record_9eff26c098503ccdb778824dfac9a955', ARRAY['id'], ARRAY['bigint'], ARRAY['id'], true);

UPDATE fencecache.installation SET definition_id = '06895cfb-ae1f-3676-9682-144c2516155d';

UPDATE fencecache.source_table
   SET trigger_columns = ARRAY(SELECT number || ':' || name FROM unnest(ARRAY['1', '2'], ARRAY['id', 'price']) c (number, name))
 WHERE (schema_name, table_name) = ('public', 'product');

UPDATE fencecache.source_table
   SET trigger_columns = ARRAY(SELECT number || ':' || name FROM unnest(ARRAY['1', '2'], ARRAY['name', 'value']) c (number, name))
 WHERE (schema_name, table_name) = ('fencecache', 'reserved_row');

SELECT fencecache.require_no_problem('product:');

SELECT fencecache.require_no_problem('price:');
COMMIT;
