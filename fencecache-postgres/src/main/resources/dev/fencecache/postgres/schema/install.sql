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
