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
  SELECT * INTO write FROM fencecache.outbox WHERE key = written_key AND NOT is_view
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
