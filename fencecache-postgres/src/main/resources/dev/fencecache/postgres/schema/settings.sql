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
