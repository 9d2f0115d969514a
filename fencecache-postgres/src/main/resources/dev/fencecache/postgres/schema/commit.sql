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
