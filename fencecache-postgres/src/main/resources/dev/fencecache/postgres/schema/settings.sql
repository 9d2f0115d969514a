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
