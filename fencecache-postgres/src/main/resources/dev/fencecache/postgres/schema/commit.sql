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
