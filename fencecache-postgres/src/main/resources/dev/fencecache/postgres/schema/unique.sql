-- A trigger can restore a deleted row under a new primary key, so unique indexes identify rows too. A row that
-- gives up its values in such an index records a released key. One that takes them, through a trigger of a write
-- with a permit, records a claimed key. Only claimed keys are compared, and only with released ones, so inserts
-- never supersede each other. Both are edit keys; see permit.sql.

CREATE OR REPLACE FUNCTION fencecache.format_unique_key(trigger_function text, key_hash bigint, is_claimed boolean)
RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT pg_catalog.textcat(fencecache.format_edit_key(trigger_function, key_hash),
                            CASE WHEN is_claimed THEN '+' ELSE '-' END)
$$;

-- Returns the key whose edit number a write of written_key must not precede, or NULL if there is none.
CREATE OR REPLACE FUNCTION fencecache.get_compared_key(written_key text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN NOT fencecache.is_edit_key(written_key) THEN written_key
              WHEN right(written_key, 1) <> '-' THEN replace(written_key, '+', '-') END
$$;

-- Tells the triggers that this transaction has a permit, and names keys with these prefixes.
CREATE OR REPLACE FUNCTION fencecache.set_permit_prefixes(key_prefixes text[]) RETURNS text LANGUAGE sql AS $$
  SELECT set_config('fencecache.permit_prefixes', concat(E'\n', array_to_string(key_prefixes, E'\n'), E'\n'), true)
$$;

-- Whether the row that fired the calling trigger is written under a permit, and the commit does not name it.
CREATE OR REPLACE FUNCTION fencecache.is_indirect_write(table_prefix text) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT pg_catalog.textne(pg_catalog.current_setting('fencecache.permit_prefixes', true), '')
     AND (table_prefix IS NULL OR pg_catalog.int4gt(pg_catalog.pg_trigger_depth(), 1)
          OR pg_catalog.int4eq(0, pg_catalog.strpos(pg_catalog.current_setting('fencecache.permit_prefixes', true),
                                                    pg_catalog.concat(E'\n', table_prefix, E'\n'))))
$$;

-- Whether the role has all rights of the current user.
CREATE OR REPLACE FUNCTION fencecache.is_trusted_role(role_id oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT pg_has_role(CASE role_id WHEN 'pg_database_owner'::regrole::oid THEN datdba ELSE role_id END, current_user, 'MEMBER')
    FROM pg_database WHERE datname = current_database()
$$;

-- Whether the index's expressions and predicate can be evaluated without running a user's code, which would get
-- the installer's rights. They are parsed again, so no other role may be able to replace an object that they name.
-- Built-in objects have no rows in pg_depend.
CREATE OR REPLACE FUNCTION fencecache.has_trusted_expressions(index_id oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN NOT EXISTS (
    SELECT FROM pg_depend, LATERAL (
        SELECT proowner, pronamespace, oid FROM pg_proc WHERE (tableoid, oid) = (refclassid, refobjid)
        UNION ALL
        SELECT oprowner, oprnamespace, oprcode::oid FROM pg_operator WHERE (tableoid, oid) = (refclassid, refobjid)
        UNION ALL
        SELECT typowner, typnamespace, NULL FROM pg_type WHERE (tableoid, oid) = (refclassid, refobjid)
      ) used (owner_id, namespace_id, function_id)
     WHERE classid = 'pg_class'::regclass AND objid = index_id
       AND NOT (fencecache.is_trusted_role(owner_id)
                AND fencecache.is_trusted_role((SELECT nspowner FROM pg_namespace WHERE oid = namespace_id))
                AND CASE WHEN function_id IS NOT NULL
                         THEN (SELECT lanname IN ('c', 'internal') FROM pg_proc p JOIN pg_language l ON l.oid = prolang
                                WHERE p.oid = function_id)
                         ELSE NOT EXISTS (SELECT FROM fencecache.list_used_types(refobjid) type_id
                                           WHERE (SELECT typtype = 'd' FROM pg_type WHERE oid = type_id)) END));
END $$;

CREATE OR REPLACE FUNCTION fencecache.find_column_name(table_id oid, column_number int2) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT attname FROM pg_attribute WHERE attrelid = table_id AND attnum = column_number);
END $$;

-- Returns the table with this row type, its columns, and its unique indexes and exclusion constraints. An
-- index that contains row_key_names identifies no more than those. A seed depends on no name and on no index's OID,
-- so it survives a renamed column, or a replaced or attached index. A null in column_names is the whole row.
CREATE OR REPLACE FUNCTION fencecache.read_unique_indexes(row_type_id oid, row_key_names text[]) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
  default_collation_id CONSTANT oid := 100;
  table_id CONSTANT oid := (SELECT typrelid FROM pg_type WHERE oid = row_type_id);
  item record;
  column_name text;
  collation_name text;
  key_names text[];
  column_names text[];
  parts jsonb;
  indexes jsonb := '[]';
BEGIN
  -- Each connection's first write plans these queries, so they are small.
  FOR item IN SELECT * FROM pg_index WHERE indrelid = table_id AND (indisunique OR indisexclusion) AND indisready LOOP
    key_names := '{}';
    column_names := '{}';
    parts := '[]';
    FOR number IN 1 .. item.indnkeyatts LOOP
      column_name := fencecache.find_column_name(table_id, item.indkey[number - 1]);
      collation_name := NULL;
      IF item.indcollation[number - 1] NOT IN (0, default_collation_id) THEN
        -- Under every deterministic collation, only equal bytes are equal.
        SELECT oid::regcollation INTO collation_name FROM pg_collation
         WHERE oid = item.indcollation[number - 1] AND NOT collisdeterministic AND NOT EXISTS (
           SELECT FROM pg_attribute WHERE attrelid = table_id AND attname = column_name::name AND attcollation = oid);
      END IF;
      key_names := key_names || CASE WHEN collation_name IS NULL THEN column_name END;
      column_names := column_names || array_remove(ARRAY[column_name], NULL);
      parts := parts || jsonb_build_object('name', column_name, 'sql', concat(
        coalesce(quote_ident(column_name), '(' || pg_get_indexdef(item.indexrelid, number, false) || ')'),
        ' COLLATE ' || collation_name));
    END LOOP;
    CONTINUE WHEN row_key_names <> '{}' AND row_key_names <@ key_names;
    IF item.indexprs IS NOT NULL OR item.indpred IS NOT NULL THEN
      column_names := column_names || ARRAY(
        SELECT DISTINCT fencecache.find_column_name(table_id, match[1]::int2)
          FROM regexp_matches(concat(item.indexprs, item.indpred), ':varattno ([0-9]+)', 'g') match);
    END IF;
    indexes := indexes || jsonb_build_object(
      'seed', hashtextextended(concat(table_id, (item.indkey::int2[])[:item.indnkeyatts - 1],
                                      ARRAY(SELECT (regexp_matches(item.indexprs, ':varattno ([0-9]+)', 'g'))[1])), 0),
      'column_names', column_names, 'parts', parts, 'predicate', pg_get_expr(item.indpred, table_id),
      'is_trusted', (item.indexprs IS NULL AND item.indpred IS NULL) OR fencecache.has_trusted_expressions(item.indexrelid),
      'has_distinct_nulls', NOT item.indnullsnotdistinct);
  END LOOP;
  RETURN jsonb_build_object('table_id', table_id, 'indexes', indexes, 'column_names', ARRAY(
    SELECT attname FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped));
END $$;

CREATE OR REPLACE FUNCTION fencecache.raise_unique_indexes() RETURNS trigger
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  arguments CONSTANT text[] := current_setting('fencecache.index_arguments');
BEGIN
  RAISE SQLSTATE 'FCOBJ' USING MESSAGE = fencecache.read_unique_indexes(arguments[1]::oid, arguments[2:]);
END $$;

CREATE OR REPLACE TRIGGER guard_indexes BEFORE UPDATE ON fencecache.snapshot_child
WHEN (current_setting('fencecache.index_arguments', true) <> '') EXECUTE FUNCTION fencecache.raise_unique_indexes();

-- Like read_unique_indexes, in the latest snapshot; see describe_latest_foreign_objects. If that cannot be had, the
-- result is NULL, and has_foreign_objects makes the write invalidate its prefixes.
CREATE OR REPLACE FUNCTION fencecache.read_latest_unique_indexes(row_type_id oid, row_key_names text[]) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
  message text;
BEGIN
  IF current_setting('transaction_isolation') IN ('read committed', 'read uncommitted') THEN
    RETURN fencecache.read_unique_indexes(row_type_id, row_key_names);
  END IF;
  PERFORM set_config('fencecache.index_arguments', (row_type_id::text || row_key_names)::text, true);
  message := fencecache.describe_latest_foreign_objects('{}');
  PERFORM set_config('fencecache.index_arguments', '', true);
  RETURN CASE WHEN starts_with(message, '{') THEN message END;
END $$;

-- Stands in for a value whose type has no hash function.
CREATE OR REPLACE FUNCTION fencecache.format_value(value anyelement) RETURNS text LANGUAGE plpgsql STABLE STRICT
SET DateStyle = ISO SET IntervalStyle = postgres SET TimeZone = UTC SET extra_float_digits = 3 SET bytea_output = hex
SET lc_monetary = 'C' AS $$
BEGIN
  RETURN concat(value);
END $$;

-- Returns SQL that hash_value accepts in place of the expression, or NULL if the current user cannot evaluate that.
CREATE OR REPLACE FUNCTION fencecache.find_hashable_sql(null_row anyelement, expression text) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  candidate text;
BEGIN
  FOREACH candidate IN ARRAY ARRAY[expression, format('fencecache.format_value(%s)', expression)] LOOP
    BEGIN
      EXECUTE format('SELECT fencecache.hash_value(%s, 0) FROM (SELECT ($1).* OFFSET 0) fencecache_row', candidate)
        USING null_row;
      RETURN candidate;
    EXCEPTION
      WHEN invalid_schema_name OR undefined_object THEN
        -- An object was renamed after the expression was printed. record_unique_keys then discards the plan.
        RETURN candidate;
      WHEN data_exception OR syntax_error_or_access_rule_violation OR feature_not_supported THEN
        NULL;
    END;
  END LOOP;
  RETURN NULL;
END $$;

-- Like read_unique_indexes, for the table of null_row. Each index has a key_query for the hash of the row $1, a
-- change_query that compares the rows $1 and $2, and an equality_query that compares their keys. It has plain_names if its hash is that of those columns. An
-- expression or predicate that cannot be evaluated is left out, so that more rows share a hash, and
-- is_complete is false.
--
-- It is declared IMMUTABLE so that it runs when a trigger is planned. A plan that contains the table_id is
-- invalidated by each new or dropped index.
CREATE OR REPLACE FUNCTION fencecache.describe_unique_indexes(null_row anyelement, row_key_names text[]) RETURNS jsonb
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on
SET array_nulls = on SET DateStyle = ISO SET IntervalStyle = iso_8601 SET extra_float_digits = 3 SET jit = off
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  description CONSTANT jsonb := fencecache.read_latest_unique_indexes(pg_typeof(null_row), row_key_names);
  item record;
  part record;
  expression text;
  expressions text[];
  key_hash text;
  is_plain boolean;
  indexes jsonb := '[]';
BEGIN
  IF description -> 'indexes' = '[]' THEN
    RETURN description;
  END IF;
  FOR item IN
    SELECT * FROM jsonb_to_recordset(description -> 'indexes')
      AS (seed bigint, column_names text[], parts jsonb, predicate text, is_trusted boolean, has_distinct_nulls boolean)
  LOOP
    is_plain := item.predicate IS NULL AND item.has_distinct_nulls;
    -- An expression can fail for the rows that the predicate excludes.
    IF item.is_trusted AND item.predicate IS NOT NULL THEN
      item.is_trusted := fencecache.find_hashable_sql(null_row, item.predicate) IS NOT NULL;
    END IF;
    expressions := '{}';
    key_hash := format('%L::int8', item.seed);
    FOR part IN SELECT * FROM jsonb_to_recordset(item.parts) AS (name text, sql text) LOOP
      expression := CASE WHEN item.is_trusted OR part.name IS NOT NULL THEN fencecache.find_hashable_sql(null_row, part.sql) END;
      is_plain := is_plain AND (expression = quote_ident(part.name)) IS TRUE;
      CONTINUE WHEN expression IS NULL;
      expressions := expressions || expression;
      key_hash := format('fencecache.hash_value(%s, %s)', expression, key_hash);
    END LOOP;
    IF item.has_distinct_nulls AND expressions <> '{}' THEN
      key_hash := format('CASE WHEN num_nulls(%s) = 0 THEN %s END', array_to_string(expressions, ', '), key_hash);
    END IF;
    IF item.is_trusted AND item.predicate IS NOT NULL THEN
      key_hash := format('CASE WHEN %s THEN %s END', item.predicate, key_hash);
    END IF;
    indexes := indexes || jsonb_build_object(
      'seed', item.seed, 'column_names', item.column_names,
      'is_complete', item.is_trusted AND cardinality(expressions) = jsonb_array_length(item.parts),
      'plain_names', CASE WHEN is_plain THEN jsonb_path_query_array(item.parts, '$[*].name') END,
      'key_query', format('SELECT %s FROM (SELECT ($1).*) fencecache_row', key_hash),
      'equality_query', format(
        'SELECT record_image_eq((SELECT ROW(%1$s) FROM (SELECT ($1).*) fencecache_row),'
        ' (SELECT ROW(%1$s) FROM (SELECT ($2).*) fencecache_row))', array_to_string(expressions, ', ')),
      'change_query', (
        SELECT CASE WHEN count(name) < count(*) THEN 'SELECT record_image_ne($1, $2)' ELSE format(
                 'SELECT record_image_ne(ROW(%s), ROW(%s))',
                 string_agg('($1).' || quote_ident(name), ', '), string_agg('($2).' || quote_ident(name), ', ')) END
          FROM unnest(item.column_names) name));
  END LOOP;
  RETURN jsonb_set(description, '{indexes}', indexes);
END $$;

-- The next three functions take a result of describe_unique_indexes, so they too run when a trigger is planned.

-- Returns the table's id if it has column_names and each index reads some of those and no others, or else NULL.
CREATE OR REPLACE FUNCTION fencecache.match_index_columns(description jsonb, column_names jsonb) RETURNS oid
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN jsonb_path_query_array(description, '$.indexes[*].column_names[*]') <@ column_names
               AND NOT description @? '$.indexes[*] ? (@.column_names.size() == 0)'
               AND column_names <@ (description -> 'column_names') THEN description ->> 'table_id' END;
END $$;

-- Returns the seed of the index with these plain_names, or NULL if there is none.
CREATE OR REPLACE FUNCTION fencecache.find_index_seed(description jsonb, plain_names jsonb) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT index -> 'seed' FROM jsonb_array_elements(description -> 'indexes') index
           WHERE index -> 'plain_names' = plain_names LIMIT 1);
END $$;

-- Whether an index has none of the plain_name_lists.
CREATE OR REPLACE FUNCTION fencecache.has_other_index(description jsonb, plain_name_lists jsonb) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT index -> 'plain_names' FROM jsonb_array_elements(description -> 'indexes') index
                 EXCEPT SELECT jsonb_array_elements(plain_name_lists));
END $$;

-- Records the released keys of old_row and, with has_claims, the claimed keys of new_row. This plans a query for
-- each, so a trigger computes the released keys of the plain indexes that it knows by itself. table_id is only there
-- to be in the caller's plan. If a query no longer fits the catalog, every key with the prefixes counts as written.
-- Returns NULL.
CREATE OR REPLACE FUNCTION fencecache.record_unique_keys(
  old_row anyelement, new_row anyelement, has_claims boolean, description jsonb, table_id oid,
  trigger_function text, prefixes text[]) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET array_nulls = on AS $$
DECLARE
  item jsonb;
  has_changed boolean := true;
  has_equal_keys boolean;
  old_hash bigint;
  new_hash bigint;
  keys text[];
  written_key text;
BEGIN
  BEGIN
    FOR index_number IN 0 .. coalesce(jsonb_array_length(description -> 'indexes'), 0) - 1 LOOP
      item := description -> 'indexes' -> index_number;
      IF num_nulls(old_row, new_row) = 0 THEN
        EXECUTE item ->> 'change_query' INTO has_changed USING old_row, new_row;
      END IF;
      CONTINUE WHEN NOT has_changed;
      IF num_nulls(old_row) = 0 THEN
        EXECUTE item ->> 'key_query' INTO old_hash USING old_row;
      END IF;
      IF (has_claims OR old_hash IS NOT NULL) AND num_nulls(new_row) = 0 THEN
        EXECUTE item ->> 'key_query' INTO new_hash USING new_row;
      END IF;
      -- The row may keep its entry in the index. Hashes do not prove that, since 5 and -5 share one.
      IF old_hash = new_hash AND item -> 'is_complete' = 'true' THEN
        EXECUTE item ->> 'equality_query' INTO has_equal_keys USING old_row, new_row;
        CONTINUE WHEN has_equal_keys;
      END IF;
      keys := keys || ARRAY[fencecache.format_unique_key(trigger_function, old_hash, is_claimed => false),
                            CASE WHEN has_claims THEN
                              fencecache.format_unique_key(trigger_function, new_hash, is_claimed => true) END];
    END LOOP;
  EXCEPTION WHEN data_exception OR syntax_error_or_access_rule_violation OR invalid_schema_name THEN
    -- A renamed type, label or function invalidates no plan of the table.
    DISCARD PLANS;
    PERFORM fencecache.record_bulk_write(prefixes);
  END;
  FOREACH written_key IN ARRAY coalesce(array_remove(keys, NULL), '{}') LOOP
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
    VALUES (pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), written_key, false);
  END LOOP;
  RETURN NULL;
END $$;
