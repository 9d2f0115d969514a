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

CREATE OR REPLACE FUNCTION fencecache.get_clock_version() RETURNS bigint LANGUAGE sql AS $$
  SELECT (extract(epoch FROM clock_timestamp() - '2025-01-01Z') * 1e6)::bigint
$$;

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

-- Origins need this role to see the acknowledgements of an unlisted standby.
CREATE OR REPLACE FUNCTION fencecache.grant_statistics_access() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_has_role('pg_read_all_stats', 'USAGE') THEN
    GRANT pg_read_all_stats TO CURRENT_USER;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  NULL;  -- "postgres check" names the statement for an administrator.
END $$;
