-- What `postgres install --dry-run --table product` printed in the release with format_version=2.
BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL lock_timeout = '2s';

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
  fingerprint text,          -- compute_fingerprint() as of the last batch.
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

-- Describes what the JSON form of a user-defined type depends on: enum labels and field names.
CREATE OR REPLACE FUNCTION fencecache.describe_type(type_id oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT concat_ws(' ',
      (SELECT string_agg(e.xmin::text, ',' ORDER BY e.oid) FROM pg_enum e WHERE e.enumtypid = t.oid),
      (SELECT string_agg(concat(a.xmin, fencecache.describe_type(a.atttypid)), ',' ORDER BY a.attnum)
         FROM pg_attribute a WHERE a.attrelid = t.typrelid AND a.attnum > 0),
      fencecache.describe_type(greatest(t.typelem, t.typbasetype)))
    FROM pg_type t WHERE t.oid = type_id);
END $$;

-- Hashes the catalog rows through which a table's values can change without firing its trigger:
-- TRUNCATE, ALTER TABLE, partition changes, and the trigger itself being disabled for a while.
-- It also covers the committed bulk writes that are in no batch yet.
-- Returns NULL while writes are not being recorded. It takes no lock on the table.
CREATE OR REPLACE FUNCTION fencecache.compute_fingerprint(cached fencecache.cached_table) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  first_user_oid CONSTANT oid := 16384;
  table_ids oid[];
  description text;
BEGIN
  SELECT ARRAY[c.oid],
         (SELECT string_agg(
                   concat(a.xmin, CASE WHEN a.atttypid >= first_user_oid
                                       THEN fencecache.describe_type(a.atttypid) END),
                   ',' ORDER BY a.attnum)
            FROM pg_attribute a
           WHERE a.attrelid = c.oid AND a.attnum > 0
             AND (cached.column_names IS NULL OR a.attname = ANY (cached.column_names))
          HAVING count(*) >= coalesce(cardinality(cached.column_names), 0)
             AND bool_or(a.attname = cached.key_column
                   AND a.atttypid = ANY ('{int2,int4,int8,text,varchar,uuid}'::regtype[])
                   AND (a.attcollation = 0 OR (SELECT l.collisdeterministic FROM pg_collation l
                                                WHERE l.oid = a.attcollation))))
    INTO table_ids, description
    FROM pg_class c
   WHERE c.relname = cached.table_name
     AND c.relnamespace = (SELECT n.oid FROM pg_namespace n WHERE n.nspname = cached.schema_name);

  -- One iteration per level of partitioning.
  WHILE description IS NOT NULL AND table_ids <> '{}' LOOP
    SELECT description || ';' || string_agg(member.state, ',' ORDER BY member.id),
           ARRAY(SELECT i.inhrelid FROM pg_inherits i WHERE i.inhparent = ANY (table_ids))
      INTO description, table_ids
      FROM (SELECT c.oid,
                   concat_ws(':', c.oid, c.relfilenode,
                             ARRAY(SELECT i.xmin FROM pg_inherits i WHERE i.inhrelid = c.oid))
                   || (SELECT t.xmin || ':' || (SELECT p.xmin FROM pg_proc p WHERE p.oid = t.tgfoid
                                                   AND p.proname = cached.trigger_function)
                         FROM pg_trigger t
                        WHERE t.tgrelid = c.oid AND t.tgname = 'fencecache_record_write'
                          AND t.tgenabled = 'A' AND c.relkind IN ('r', 'p')
                          AND c.relpersistence = 'p' AND NOT c.relrowsecurity)
              FROM pg_class c WHERE c.oid = ANY (table_ids) OFFSET 0) member (id, state)
    HAVING count(*) = count(member.state);
  END LOOP;
  description := description || (
    SELECT coalesce(string_agg(';' || transaction_id, '' ORDER BY transaction_id), '')
      FROM fencecache.bulk_write
     WHERE key_prefix = cached.key_prefix
       AND transaction_id IS DISTINCT FROM pg_current_xact_id_if_assigned());
  RETURN encode(sha256(convert_to(description, 'UTF8')), 'base64');
END $$;

-- Write numbers of one key rise in commit order, because each is drawn under the key's row lock.
CREATE OR REPLACE FUNCTION fencecache.record_write(written_key text, is_delete boolean) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  new_write_number bigint;
BEGIN
  IF octet_length(written_key) > 1024 THEN
    RETURN NULL;  -- No client can name this key.
  END IF;
  WITH recorded AS (
    INSERT INTO fencecache.key_version
    VALUES (nextval('fencecache.write_number'), pg_current_xact_id(), is_delete, written_key)
    ON CONFLICT (key) DO UPDATE
       SET write_number = nextval('fencecache.write_number'),
           transaction_id = excluded.transaction_id, is_deleted = is_delete
    RETURNING transaction_id, write_number, key)
  INSERT INTO fencecache.outbox TABLE recorded RETURNING write_number INTO new_write_number;
  RETURN new_write_number;
END $$;

-- A batch with more writes invalidates every key.
CREATE OR REPLACE FUNCTION fencecache.get_max_write_count() RETURNS integer
LANGUAGE sql IMMUTABLE AS 'SELECT 50000';

-- Ends the recording of this transaction's writes to a table, if its batch is already oversized.
CREATE OR REPLACE FUNCTION fencecache.detect_bulk_write(prefix text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF EXISTS (SELECT FROM fencecache.outbox WHERE transaction_id = pg_current_xact_id()
             OFFSET fencecache.get_max_write_count()) THEN
    INSERT INTO fencecache.bulk_write VALUES (pg_current_xact_id(), prefix) ON CONFLICT DO NOTHING;
    PERFORM set_config('fencecache.has_bulk_write', 'on', true);
  END IF;
END $$;

-- The outbox rows that are visible in to_snapshot and not in from_snapshot.
CREATE OR REPLACE FUNCTION fencecache.list_writes(from_snapshot pg_snapshot, to_snapshot pg_snapshot)
RETURNS SETOF fencecache.outbox LANGUAGE sql STABLE AS $$
  SELECT * FROM fencecache.outbox
   WHERE transaction_id = ANY (ARRAY(SELECT pg_snapshot_xip(from_snapshot)
                                     EXCEPT SELECT pg_snapshot_xip(to_snapshot)))
  UNION ALL
  SELECT * FROM fencecache.outbox
   WHERE transaction_id >= pg_snapshot_xmax(from_snapshot)
     AND transaction_id < pg_snapshot_xmax(to_snapshot)
     AND pg_visible_in_snapshot(transaction_id, to_snapshot)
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
RETURNS fencecache.batch LANGUAGE plpgsql AS $$
DECLARE
  history record;
  head fencecache.batch;
  appended fencecache.batch;
  changed_prefixes text[];
  version_increase bigint;
  current_identity CONSTANT text :=
    (pg_control_system()).system_identifier || ':' || 'fencecache.batch'::regclass::oid;
BEGIN
  PERFORM fencecache.lock_log(), set_config('synchronous_commit', 'local', true);
  SELECT * INTO head FROM fencecache.batch ORDER BY position DESC LIMIT 1;
  appended := ROW(coalesce(head.position, 0) + 1, head.history_id, false,
                  (SELECT pg_current_snapshot()));

  changed_prefixes := ARRAY(SELECT key_prefix FROM fencecache.cached_table t
                             WHERE fingerprint IS DISTINCT FROM fencecache.compute_fingerprint(t));
  IF changed_prefixes <> '{}' THEN
    -- Each API commit that used the old offsets is in this batch's snapshot, or will abort.
    PERFORM pg_advisory_xact_lock('fencecache.cached_table'::regclass::integer, 0);
    DELETE FROM fencecache.bulk_write WHERE key_prefix = ANY (changed_prefixes);
    -- The new offset puts every version of the table above every earlier one.
    UPDATE fencecache.cached_table t
       SET fingerprint = fencecache.compute_fingerprint(t), sweep_after_key = '',
           version_offset = version_offset + nextval('fencecache.write_number')
     WHERE key_prefix = ANY (changed_prefixes);
    appended.snapshot := (SELECT pg_current_snapshot());
    appended.is_every_key := true;
  END IF;

  -- A restored copy of a cleanly stopped server looks like a restart. Only an origin that saw the
  -- log before the restart can tell them apart.
  SELECT id, database_identity, version_base,
         server_started_at = pg_postmaster_start_time() AS is_same_start,
         id IN (SELECT history_id FROM fencecache.crash_marker) AS has_marker
    INTO history FROM fencecache.history;
  IF (history.has_marker AND history.id = head.history_id
      AND history.database_identity = current_identity
      AND CASE WHEN known_history_id = history.id THEN known_position <= head.position
               ELSE history.is_same_start END) IS NOT TRUE THEN
    appended.history_id := (uuid_hash_extended(gen_random_uuid(), 0) & ~(1::bigint << 63)) | 1;
    appended.is_every_key := true;
    -- No version may equal one of a lost commit, or a conditional write could match another value.
    -- The elapsed microseconds separate two histories that start from the same copy.
    SELECT CASE WHEN history.id = 0 THEN 0 ELSE greatest(
             1::bigint << 32,
             extract(epoch FROM now() - installed_at) * 1e6 + (1::bigint << 32) - history.version_base)
           END INTO version_increase FROM fencecache.installation;
    UPDATE fencecache.cached_table SET version_offset = version_offset + version_increase;
    UPDATE fencecache.history
       SET id = appended.history_id, database_identity = current_identity,
           server_started_at = pg_postmaster_start_time(), primary_id = node_id,
           version_base = version_base + version_increase,
           former_primary_ids =
             array_remove(array_remove(former_primary_ids || primary_id, node_id), NULL),
           checkpoint_position = appended.position, checkpoint_at = now(), slot_counts = '{}';
    DELETE FROM fencecache.crash_marker;
    INSERT INTO fencecache.crash_marker VALUES (appended.history_id);
    DELETE FROM fencecache.outbox WHERE transaction_id >= pg_snapshot_xmax(pg_current_snapshot());
  ELSIF NOT history.is_same_start THEN
    UPDATE fencecache.history SET server_started_at = pg_postmaster_start_time();
  END IF;

  -- An idle database gets no batch. A newly seen open transaction gets one, so that later calls
  -- do not scan its outbox rows again.
  IF NOT appended.is_every_key
     AND NOT EXISTS (SELECT FROM pg_snapshot_xip(appended.snapshot) open_id
                      WHERE open_id >= pg_snapshot_xmax(head.snapshot))
     AND NOT EXISTS (SELECT FROM fencecache.list_writes(head.snapshot, appended.snapshot)) THEN
    RETURN head;
  END IF;
  INSERT INTO fencecache.batch VALUES (appended.*);
  RETURN appended;
END $$;

-- Returns the batches that follow after_position, or no row if that batch was truncated. Writes are
-- in write_number order. keys is NULL for "every key", which also replaces an oversized batch.
CREATE OR REPLACE FUNCTION fencecache.read_batches(after_position bigint)
RETURNS TABLE (keys text[], write_numbers bigint[]) LANGUAGE plpgsql STABLE AS $$
DECLARE
  max_write_count CONSTANT integer := fencecache.get_max_write_count();
  max_key_bytes CONSTANT integer := 4 * 1024 * 1024;
  previous_snapshot pg_snapshot;
  batch fencecache.batch;
  key_bytes bigint;
BEGIN
  FOR batch IN SELECT * FROM fencecache.batch WHERE position >= after_position ORDER BY position LOOP
    IF batch.position > after_position THEN
      EXIT WHEN previous_snapshot IS NULL;
      SELECT coalesce(array_agg(key), '{}'), coalesce(array_agg(write_number), '{}'),
             sum(octet_length(key))
        INTO keys, write_numbers, key_bytes
        FROM (SELECT * FROM (SELECT * FROM fencecache.list_writes(previous_snapshot, batch.snapshot)
                              LIMIT max_write_count + 1) limited ORDER BY write_number) ordered;
      IF batch.is_every_key OR cardinality(keys) > max_write_count OR key_bytes > max_key_bytes THEN
        keys := NULL;
        write_numbers := '{}';
      END IF;
      RETURN NEXT;
    END IF;
    previous_snapshot := batch.snapshot;
  END LOOP;
END $$;

-- Validates a JSON value and returns the names of its fields.
CREATE OR REPLACE FUNCTION fencecache.list_fields(key_column name, primary_key text, value bytea)
RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  document CONSTANT json := convert_from(value, 'UTF8')::json;
BEGIN
  IF json_typeof(document) <> 'object' THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('the value must be a JSON object of columns, not a JSON %s', json_typeof(document));
  ELSIF document ->> key_column <> primary_key THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('field=%I must equal the primary key in the key', key_column);
  END IF;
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
                      attname <> cached.key_column AND attgenerated = '' AND attidentity <> 'a'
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

-- Updates or inserts rows. Returns whether reads will yield exactly the bytes of row_values.
-- INSERT ON CONFLICT DO UPDATE would reject a value that omits a NOT NULL column of an existing row.
CREATE OR REPLACE FUNCTION fencecache.upsert_rows(
  cached fencecache.cached_table, field_names text[], primary_keys text[], row_values bytea[],
  must_insert boolean) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  target CONSTANT text := format('%I.%I AS t', cached.schema_name, cached.table_name);
  column_list text := quote_ident(cached.value_column);
  source_query text := 'SELECT w.value';
  value_expression CONSTANT text := coalesce('t.' || column_list, 'NULL::bytea');
  statement text;
  stored_key text;
  stored_value bytea;
  stored_keys text[];
  stored_values bytea[];
  has_other_key boolean;
  has_same_values boolean := true;
BEGIN
  IF cached.value_column IS NULL THEN
    SELECT * INTO column_list, source_query FROM fencecache.map_fields(cached, field_names);
  END IF;
  FOREACH statement IN ARRAY ARRAY[
    CASE WHEN must_insert THEN NULL
         WHEN column_list IS NULL
           THEN 'SELECT w.primary_key, NULL::bytea FROM %1$s, %8$s
                  WHERE t.%2$I = w.primary_key::%3$s FOR NO KEY UPDATE OF t'
         ELSE 'UPDATE %1$s SET (%4$s) = (%5$s) FROM %8$s
                WHERE t.%2$I = w.primary_key::%3$s RETURNING t.%2$I::text, %6$s' END,
    'INSERT INTO %1$s (%2$I%7$s) SELECT w.primary_key::%3$s, source.*
     FROM %8$s, LATERAL (%5$s) source ON CONFLICT (%2$I) DO NOTHING RETURNING t.%2$I::text, %6$s'
  ] LOOP
    CONTINUE WHEN statement IS NULL;
    stored_keys := '{}';
    stored_values := '{}';
    FOR stored_key, stored_value IN EXECUTE format(
      statement, target, cached.key_column, cached.key_type, column_list,
      coalesce(source_query, 'SELECT'), value_expression, ', ' || column_list,
      -- Planning a join takes longer than writing one row.
      CASE cardinality(primary_keys) WHEN 1 THEN '(SELECT $1[1], $2[1])' ELSE 'unnest($1, $2)' END
        || ' w (primary_key, value)') USING primary_keys, row_values
    LOOP
      stored_keys := array_append(stored_keys, stored_key);
      stored_values := array_append(stored_values, stored_value);
    END LOOP;
    IF stored_keys = primary_keys THEN
      RETURN has_same_values AND stored_values = row_values;
    END IF;

    SELECT array_agg(key ORDER BY w.index) FILTER (WHERE stored.key IS NULL),
           array_agg(w.value ORDER BY w.index) FILTER (WHERE stored.key IS NULL),
           bool_or(w.key IS NULL),
           has_same_values AND bool_and(stored.key IS NULL OR (stored.value = w.value) IS TRUE)
      INTO primary_keys, row_values, has_other_key, has_same_values
      FROM unnest(primary_keys, row_values) WITH ORDINALITY w (key, value, index)
      FULL JOIN unnest(stored_keys, stored_values) stored (key, value) USING (key);
    IF has_other_key THEN
      RAISE invalid_parameter_value USING MESSAGE =
        format('table=%I stored a row under another primary key', cached.table_name);
    ELSIF primary_keys IS NULL THEN
      RETURN has_same_values;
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
  EXECUTE format('SELECT true FROM %I.%I t WHERE t.%I = $1::%s FOR NO KEY UPDATE',
                 cached.schema_name, cached.table_name, cached.key_column, cached.key_type)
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
  RETURN write.expected_version = cached.version_offset + coalesce(
    (SELECT write_number FROM fencecache.key_version
      WHERE key = write.key_prefix || write.primary_key), 0);
END $$;

-- Records a write that changed nothing, since its receipt needs a version and a position.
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
  RETURN write_number;
END $$;

-- Applies the writes with as few statements as possible. The results are parallel to writes.
CREATE OR REPLACE FUNCTION fencecache.apply_writes(
  writes fencecache.api_write[],
  OUT write_numbers bigint[], OUT versions bigint[], OUT has_same_values boolean)
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  part record;
  recorded record;
  start_number bigint;
BEGIN
  write_numbers := array_fill(0::bigint, ARRAY[cardinality(writes)]);
  versions := write_numbers;
  has_same_values := true;
  FOR part IN
    SELECT w.step, key_prefix, w.value IS NULL AS is_delete, w.expected_version = 0 AS is_absent,
           CASE WHEN t.value_column IS NULL
                THEN fencecache.list_fields(t.key_column, w.primary_key, w.value) END AS field_names,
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
      IF NOT fencecache.upsert_rows(
               cached, part.field_names, part.primary_keys, part.row_values, part.is_absent) THEN
        has_same_values := false;
      END IF;
    ELSIF NOT part.is_absent THEN
      EXECUTE format('DELETE FROM %I.%I t WHERE t.%I = ANY ($1::%s[])',
                     cached.schema_name, cached.table_name, cached.key_column, cached.key_type)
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
      versions[recorded.index] := write_numbers[recorded.index] + cached.version_offset;
    END LOOP;
  END LOOP;
END $$;

-- Applies API transactions, none of whose conditions depends on another's writes. Only the outcome
-- APPLIED changes anything, so they need no savepoints. has_same_values is as for upsert_rows.
CREATE OR REPLACE FUNCTION fencecache.apply_transactions(writes fencecache.api_write[])
RETURNS TABLE (index integer, outcome text, write_numbers bigint[], versions bigint[],
               has_same_values boolean) LANGUAGE plpgsql AS $$
DECLARE
  conflict_indexes CONSTANT integer[] := ARRAY(
    SELECT w.transaction_index FROM unnest(writes) w
     WHERE CASE WHEN w.expected_version >= 0 THEN NOT fencecache.meets_condition(w) END);
  version_base CONSTANT bigint := (SELECT h.version_base FROM fencecache.history h);
  skipped_indexes integer[];
  result record;
BEGIN
  -- After the row locks, so that a retry does not report its own first attempt as a conflict.
  FOR index, outcome, write_numbers, versions IN
    SELECT w.transaction_index,
           CASE WHEN r.id IS NULL THEN 'CONFLICT'
                WHEN r.digest = w.request_digest THEN 'REPEATED' ELSE 'REUSED_ID' END,
           coalesce(r.write_numbers, '{}'), ARRAY(SELECT unnest(r.versions) + version_base)
      FROM (SELECT DISTINCT transaction_index, request_id, request_digest FROM unnest(writes)) w
      LEFT JOIN LATERAL (SELECT * FROM fencecache.request WHERE id = w.request_id LIMIT 1) r ON true
     WHERE r.id IS NOT NULL OR w.transaction_index = ANY (conflict_indexes)
  LOOP
    skipped_indexes := skipped_indexes || index;
    RETURN NEXT;
  END LOOP;
  IF skipped_indexes IS NOT NULL THEN
    writes := ARRAY(SELECT w FROM unnest(writes) w WHERE transaction_index <> ALL (skipped_indexes));
  END IF;

  result := fencecache.apply_writes(writes);
  has_same_values := result.has_same_values;

  FOR index, outcome, write_numbers, versions IN
    WITH applied AS (
      SELECT w.transaction_index, w.request_id, w.request_digest,
             array_agg(result.write_numbers[ordinality] ORDER BY ordinality) AS write_numbers,
             array_agg(result.versions[ordinality] ORDER BY ordinality) AS versions
        FROM unnest(writes) WITH ORDINALITY w
       GROUP BY 1, 2, 3),
    inserted AS (
      INSERT INTO fencecache.request
      SELECT a.request_id, now(), a.request_digest, a.write_numbers,
             ARRAY(SELECT unnest(a.versions) - version_base) FROM applied a
      ON CONFLICT DO NOTHING RETURNING id)
    SELECT a.transaction_index,
           CASE WHEN (SELECT count(*) FROM inserted) = count(*) OVER () THEN 'APPLIED' END,
           a.write_numbers, a.versions
      FROM applied a
  LOOP
    IF outcome IS NULL THEN
      RAISE serialization_failure USING MESSAGE = 'a request id was committed concurrently';
    END IF;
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
     AND (fingerprint = fencecache.compute_fingerprint(t)) IS NOT TRUE;
  IF FOUND THEN
    RAISE serialization_failure USING MESSAGE = format(
      'table=%I was altered or its trigger is not enabled; run "fencecache postgres check"',
      changed_name);
  END IF;
END $$;

-- Deletes a chunk of the log before the checkpoint, and of the expired request ids. Returns whether
-- more remains.
CREATE OR REPLACE FUNCTION fencecache.truncate_log(chunk_size integer, request_retention interval)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  checkpoint fencecache.batch;
  outbox_row_count integer;
  request_row_count integer;
BEGIN
  SELECT * INTO checkpoint FROM fencecache.batch
   WHERE position = (SELECT checkpoint_position FROM fencecache.history);
  DELETE FROM fencecache.batch WHERE position < checkpoint.position;
  DELETE FROM fencecache.outbox WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM fencecache.outbox
     WHERE transaction_id < pg_snapshot_xmax(checkpoint.snapshot)
       AND pg_visible_in_snapshot(transaction_id, checkpoint.snapshot) LIMIT chunk_size));
  GET DIAGNOSTICS outbox_row_count = ROW_COUNT;
  DELETE FROM fencecache.request WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM fencecache.request
     WHERE committed_at < now() - request_retention LIMIT chunk_size));
  GET DIAGNOSTICS request_row_count = ROW_COUNT;
  RETURN chunk_size IN (outbox_row_count, request_row_count);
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
  cleared_row_count integer;
  deleted_row_count integer;
BEGIN
  SELECT * INTO cached FROM fencecache.cached_table t
   WHERE key_prefix = prefix AND fingerprint = fencecache.compute_fingerprint(t);
  IF NOT FOUND THEN
    RETURN false;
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
  IF swept_keys || tombstone_keys <> '{}' THEN
    -- SKIP LOCKED prevents a deadlock with a writer of several of these keys.
    EXECUTE format(
      'DELETE FROM fencecache.key_version WHERE key = ANY (ARRAY(
         SELECT key FROM fencecache.key_version
          WHERE key = ANY (ARRAY(
                  SELECT c.key FROM unnest($1) c (key) WHERE NOT EXISTS (
                    SELECT FROM %I.%I t WHERE t.%I = substr(c.key, $2)::%s OFFSET 0)))
            AND fencecache.is_sequenced(transaction_id, $3) FOR UPDATE SKIP LOCKED))',
      cached.schema_name, cached.table_name, cached.key_column, cached.key_type)
    USING swept_keys || tombstone_keys, length(prefix) + 1, checkpoint_snapshot;
    GET DIAGNOSTICS deleted_row_count = ROW_COUNT;
    -- An unrecorded insert leaves a tombstone beside its row, which would fill every later chunk.
    EXECUTE format(
      'UPDATE fencecache.key_version SET is_deleted = false WHERE key = ANY (ARRAY(
         SELECT key FROM fencecache.key_version v
          WHERE key = ANY ($1) AND is_deleted AND fencecache.is_sequenced(transaction_id, $3)
            AND EXISTS (SELECT FROM %I.%I t WHERE t.%I = substr(v.key, $2)::%s OFFSET 0)
            FOR UPDATE SKIP LOCKED))',
      cached.schema_name, cached.table_name, cached.key_column, cached.key_type)
    USING tombstone_keys, length(prefix) + 1, checkpoint_snapshot;
    GET DIAGNOSTICS cleared_row_count = ROW_COUNT;
  END IF;
  UPDATE fencecache.cached_table SET sweep_after_key = swept_keys[chunk_size]
   WHERE key_prefix = prefix AND sweep_after_key IS NOT NULL
     AND version_offset = cached.version_offset;
  RETURN cardinality(swept_keys) = chunk_size
      OR (cardinality(tombstone_keys) = chunk_size AND deleted_row_count + cleared_row_count > 0);
END $$;

CREATE OR REPLACE FUNCTION fencecache.record_712951c6ebbd3d099eb49ecb79b342c4() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  old_key pg_catalog.text;
  new_key pg_catalog.text;
  is_changed boolean;
  new_write_number bigint;
BEGIN
  IF pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
    IF EXISTS (SELECT FROM fencecache.bulk_write WHERE key_prefix OPERATOR(pg_catalog.=) '__fencecache:'
                  AND transaction_id OPERATOR(pg_catalog.=) pg_catalog.pg_current_xact_id()) THEN
      RETURN NULL;
    END IF;
  END IF;
  BEGIN
    old_key := pg_catalog.textcat('__fencecache:', OLD."name"::pg_catalog.text);
    new_key := pg_catalog.textcat('__fencecache:', NEW."name"::pg_catalog.text);
    is_changed := pg_catalog.record_image_ne(ROW(OLD."name", OLD."value"), ROW(NEW."name", NEW."value"));
  EXCEPTION WHEN datatype_mismatch OR undefined_column THEN
    BEGIN
      EXECUTE 'SELECT pg_catalog.textcat(''__fencecache:'', ($1)."name"::pg_catalog.text), pg_catalog.textcat(''__fencecache:'', ($2)."name"::pg_catalog.text), pg_catalog.record_image_ne(ROW(($1)."name", ($1)."value"), ROW(($2)."name", ($2)."value"))'
      INTO old_key, new_key, is_changed USING OLD, NEW;
    EXCEPTION WHEN undefined_column THEN
      RETURN NULL;
    END;
  END;
  IF new_key IS NULL OR pg_catalog.textne(old_key, new_key) THEN
    new_write_number := fencecache.record_write(old_key, true);
  END IF;
  IF is_changed AND pg_catalog.octet_length(new_key) OPERATOR(pg_catalog.<=) 1024 THEN
    WITH recorded AS (
      INSERT INTO fencecache.key_version
      VALUES (pg_catalog.nextval('fencecache.write_number'), pg_catalog.pg_current_xact_id(),
              false, new_key)
      ON CONFLICT (key) DO UPDATE
         SET write_number = pg_catalog.nextval('fencecache.write_number'),
             transaction_id = excluded.transaction_id, is_deleted = false
      RETURNING transaction_id, write_number, key)
    INSERT INTO fencecache.outbox TABLE recorded RETURNING write_number INTO new_write_number;
  END IF;
  IF pg_catalog.int8mod(new_write_number, 4099) OPERATOR(pg_catalog.=) 0 THEN
    PERFORM fencecache.detect_bulk_write('__fencecache:');
  END IF;
  RETURN NULL;
END
$$;
CREATE OR REPLACE TRIGGER fencecache_record_write AFTER INSERT OR UPDATE OR DELETE ON "fencecache"."reserved_row"
FOR EACH ROW EXECUTE FUNCTION fencecache.record_712951c6ebbd3d099eb49ecb79b342c4();
ALTER TABLE "fencecache"."reserved_row" ENABLE ALWAYS TRIGGER fencecache_record_write;
INSERT INTO fencecache.cached_table VALUES ('__fencecache:', 'fencecache', 'reserved_row', 'name', 'text', ARRAY['name', 'value'], 'value', 'record_712951c6ebbd3d099eb49ecb79b342c4',
NULL, (SELECT version_base FROM fencecache.history))
ON CONFLICT (key_prefix) DO UPDATE
SET key_column = excluded.key_column, key_type = excluded.key_type,
    column_names = excluded.column_names, value_column = excluded.value_column;

CREATE OR REPLACE FUNCTION fencecache.record_9eff26c098503ccdb778824dfac9a955() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  old_key pg_catalog.text;
  new_key pg_catalog.text;
  is_changed boolean;
  new_write_number bigint;
BEGIN
  IF pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
    IF EXISTS (SELECT FROM fencecache.bulk_write WHERE key_prefix OPERATOR(pg_catalog.=) 'product:'
                  AND transaction_id OPERATOR(pg_catalog.=) pg_catalog.pg_current_xact_id()) THEN
      RETURN NULL;
    END IF;
  END IF;
  BEGIN
    old_key := pg_catalog.textcat('product:', OLD."id"::pg_catalog.text);
    new_key := pg_catalog.textcat('product:', NEW."id"::pg_catalog.text);
    is_changed := true;
  EXCEPTION WHEN datatype_mismatch OR undefined_column THEN
    BEGIN
      EXECUTE 'SELECT pg_catalog.textcat(''product:'', ($1)."id"::pg_catalog.text), pg_catalog.textcat(''product:'', ($2)."id"::pg_catalog.text), true'
      INTO old_key, new_key, is_changed USING OLD, NEW;
    EXCEPTION WHEN undefined_column THEN
      RETURN NULL;
    END;
  END;
  IF new_key IS NULL OR pg_catalog.textne(old_key, new_key) THEN
    new_write_number := fencecache.record_write(old_key, true);
  END IF;
  IF is_changed AND pg_catalog.octet_length(new_key) OPERATOR(pg_catalog.<=) 1024 THEN
    WITH recorded AS (
      INSERT INTO fencecache.key_version
      VALUES (pg_catalog.nextval('fencecache.write_number'), pg_catalog.pg_current_xact_id(),
              false, new_key)
      ON CONFLICT (key) DO UPDATE
         SET write_number = pg_catalog.nextval('fencecache.write_number'),
             transaction_id = excluded.transaction_id, is_deleted = false
      RETURNING transaction_id, write_number, key)
    INSERT INTO fencecache.outbox TABLE recorded RETURNING write_number INTO new_write_number;
  END IF;
  IF pg_catalog.int8mod(new_write_number, 4099) OPERATOR(pg_catalog.=) 0 THEN
    PERFORM fencecache.detect_bulk_write('product:');
  END IF;
  RETURN NULL;
END
$$;
CREATE OR REPLACE TRIGGER fencecache_record_write AFTER INSERT OR UPDATE OR DELETE ON "public"."product"
FOR EACH ROW EXECUTE FUNCTION fencecache.record_9eff26c098503ccdb778824dfac9a955();
ALTER TABLE "public"."product" ENABLE ALWAYS TRIGGER fencecache_record_write;
INSERT INTO fencecache.cached_table VALUES ('product:', 'public', 'product', 'id', 'bigint', NULL, NULL, 'record_9eff26c098503ccdb778824dfac9a955',
NULL, (SELECT version_base FROM fencecache.history))
ON CONFLICT (key_prefix) DO UPDATE
SET key_column = excluded.key_column, key_type = excluded.key_type,
    column_names = excluded.column_names, value_column = excluded.value_column;

UPDATE fencecache.installation SET definition_id = gen_random_uuid();
COMMIT;
