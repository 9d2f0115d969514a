-- Checks a JSON value against the cached columns. Returns the columns that it sets, quoted, and a
-- query that takes their values from parameter $2; both NULL if it sets none.
CREATE FUNCTION fencecache.parse_row(
  cached fencecache.cached_table, primary_key text, value bytea,
  OUT column_list text, OUT source_query text) LANGUAGE plpgsql AS $$
DECLARE
  document CONSTANT json := convert_from(value, 'UTF8')::json;
  unknown_field text;
BEGIN
  IF json_typeof(document) <> 'object' THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('the value must be a JSON object of columns, not a JSON %s', json_typeof(document));
  END IF;
  IF document ->> cached.key_column <> primary_key THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('field=%I must equal the primary key in the key', cached.key_column);
  END IF;
  SELECT min(field) FILTER (WHERE attname IS NULL),
         string_agg(quote_ident(attname), ', ') FILTER (WHERE is_writable),
         'SELECT * FROM json_to_record(convert_from($2, ''UTF8'')::json) AS fields ('
           || string_agg(quote_ident(attname) || ' ' || format_type(atttypid, atttypmod), ', ')
              FILTER (WHERE is_writable) || ')'
    INTO unknown_field, column_list, source_query
    FROM (SELECT DISTINCT json_object_keys(document)) fields (field)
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

-- Updates or inserts one row. Returns whether a read of the row yields exactly the bytes of value.
CREATE FUNCTION fencecache.upsert_row(
  cached fencecache.cached_table, primary_key text, value bytea, must_insert boolean)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  target CONSTANT text := format('%I.%I AS t', cached.schema_name, cached.table_name);
  key_condition CONSTANT text := format('t.%I = $1::%s', cached.key_column, cached.key_type);
  column_list text := quote_ident(cached.value_column);
  source_query text := 'SELECT $2';
  result_list CONSTANT text :=
    key_condition || ', ' || coalesce('t.' || column_list || ' IS NOT DISTINCT FROM $2', 'false');
  has_same_key boolean;
  has_same_value boolean;
BEGIN
  IF cached.value_column IS NULL THEN
    SELECT * INTO column_list, source_query FROM fencecache.parse_row(cached, primary_key, value);
  END IF;
  IF NOT must_insert THEN
    EXECUTE CASE WHEN column_list IS NULL
      THEN format('SELECT %s FROM %s WHERE %s FOR NO KEY UPDATE', result_list, target, key_condition)
      ELSE format('UPDATE %s SET (%s) = (%s) WHERE %s RETURNING %s',
                  target, column_list, source_query, key_condition, result_list) END
    INTO has_same_key, has_same_value USING primary_key, value;
  END IF;
  IF has_same_key IS NULL THEN
    EXECUTE format(
      'INSERT INTO %s (%s) SELECT $1::%s, source.* FROM (%s) source
       ON CONFLICT (%I) DO NOTHING RETURNING %s',
      target, concat_ws(', ', quote_ident(cached.key_column), column_list), cached.key_type,
      coalesce(source_query, 'SELECT'), cached.key_column, result_list)
    INTO has_same_key, has_same_value USING primary_key, value;
  END IF;
  IF has_same_key IS NULL THEN
    RAISE serialization_failure USING MESSAGE =
      'the row was inserted concurrently, or a trigger suppressed the write';
  ELSIF NOT has_same_key THEN
    RAISE invalid_parameter_value USING MESSAGE =
      format('table=%I stored the row under another primary key', cached.table_name);
  END IF;
  RETURN has_same_value;
END $$;

-- Locks one row against writers and returns whether it exists.
CREATE FUNCTION fencecache.lock_row(cached fencecache.cached_table, primary_key text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  is_present boolean;
BEGIN
  EXECUTE format('SELECT true FROM %I.%I t WHERE t.%I = $1::%s FOR NO KEY UPDATE',
                 cached.schema_name, cached.table_name, cached.key_column, cached.key_type)
  INTO is_present USING primary_key;
  RETURN is_present IS TRUE;
END $$;

-- Applies one API transaction. The arrays are parallel: a NULL value deletes the row, and an
-- expected version is -1 for any and 0 for absent. Only the outcome APPLIED changes anything, so
-- several calls can share a database transaction without savepoints.
CREATE FUNCTION fencecache.apply_transaction(
  request_id uuid, request_digest bytea, key_prefixes text[], primary_keys text[],
  row_values bytea[], expected_versions bigint[],
  OUT outcome text, OUT write_numbers bigint[], OUT versions bigint[], OUT has_same_values boolean)
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  write record;
  has_conflict boolean := false;
  start_number bigint;
  last_number bigint;
BEGIN
  IF -1 <> ANY (expected_versions) THEN
    FOR write IN SELECT * FROM unnest(key_prefixes, primary_keys, expected_versions)
                   AS w (key_prefix, primary_key, expected_version) WHERE expected_version >= 0 LOOP
      SELECT * INTO STRICT cached FROM fencecache.cached_table WHERE key_prefix = write.key_prefix;
      IF fencecache.lock_row(cached, write.primary_key) THEN
        SELECT write.expected_version <> cached.version_offset + coalesce(max(write_number), 0)
          INTO has_conflict
          FROM fencecache.key_version WHERE key = write.key_prefix || write.primary_key;
      ELSE
        has_conflict := write.expected_version <> 0;
      END IF;
      EXIT WHEN has_conflict;
    END LOOP;
  END IF;

  -- After the row locks, so that a retry does not report its own first attempt as a conflict.
  SELECT CASE WHEN r.digest = request_digest THEN 'REPEATED' ELSE 'REUSED_ID' END,
         r.write_numbers, r.versions
    INTO outcome, write_numbers, versions FROM fencecache.request r WHERE r.id = request_id;
  IF FOUND OR has_conflict THEN
    outcome := coalesce(outcome, 'CONFLICT');
    RETURN;
  END IF;

  has_same_values := true;
  start_number := nextval('fencecache.write_number');
  FOR write IN SELECT * FROM unnest(key_prefixes, primary_keys, row_values, expected_versions)
                 AS w (key_prefix, primary_key, value, expected_version) LOOP
    IF cached.key_prefix IS DISTINCT FROM write.key_prefix THEN
      SELECT * INTO STRICT cached FROM fencecache.cached_table WHERE key_prefix = write.key_prefix;
    END IF;
    IF write.value IS NOT NULL THEN
      IF NOT fencecache.upsert_row(cached, write.primary_key, write.value,
                                   write.expected_version = 0) THEN
        has_same_values := false;
      END IF;
    ELSIF write.expected_version <> 0 THEN
      EXECUTE format('DELETE FROM %I.%I t WHERE t.%I = $1::%s',
                     cached.schema_name, cached.table_name, cached.key_column, cached.key_type)
      USING write.primary_key;
    END IF;

    SELECT write_number INTO last_number FROM fencecache.key_version
     WHERE key = write.key_prefix || write.primary_key
       AND transaction_id = pg_current_xact_id() AND write_number > start_number;
    IF NOT FOUND THEN
      -- The write changed nothing, but its receipt needs a version and a position.
      last_number :=
        fencecache.record_write(write.key_prefix || write.primary_key, write.value IS NULL);
      IF write.value IS NULL AND fencecache.lock_row(cached, write.primary_key) THEN
        RAISE serialization_failure USING MESSAGE =
          'the row was inserted concurrently, or a trigger suppressed the delete';
      END IF;
    END IF;
    write_numbers := array_append(write_numbers, last_number);
    versions := array_append(versions, cached.version_offset + last_number);
  END LOOP;

  INSERT INTO fencecache.request VALUES (request_id, now(), request_digest, write_numbers, versions)
  ON CONFLICT DO NOTHING;
  IF NOT FOUND THEN
    RAISE serialization_failure USING MESSAGE = 'the request id was committed concurrently';
  END IF;
  outcome := 'APPLIED';
END $$;

-- Aborts the transaction unless the versions of the tables with these prefixes can be trusted.
CREATE FUNCTION fencecache.require_current_tables(known_definition_id uuid, key_prefixes text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  changed_name name;
BEGIN
  SELECT table_name INTO changed_name FROM fencecache.cached_table t
   WHERE key_prefix = ANY (key_prefixes)
     AND (fingerprint = fencecache.compute_fingerprint(t)
          AND known_definition_id = (SELECT definition_id FROM fencecache.installation)) IS NOT TRUE;
  IF FOUND THEN
    RAISE serialization_failure USING MESSAGE = format(
      'table=%I was altered or its trigger is not enabled; run "fencecache postgres check"',
      changed_name);
  END IF;
END $$;
