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
-- installation, of which nothing may remain in the database, so versions start at the clock.
CREATE OR REPLACE FUNCTION fencecache.choose_version_offset() RETURNS bigint LANGUAGE sql AS $$
  SELECT greatest(version_floor, version_base + fencecache.get_clock_version())
    FROM fencecache.installation, fencecache.history
$$;

-- Raises version_floor above every version of a key prefix.
CREATE OR REPLACE FUNCTION fencecache.raise_version_floor(prefix text) RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.installation SET version_floor = greatest(version_floor, (
    SELECT fencecache.compute_version(t, nextval('fencecache.write_number'))
           + (SELECT count(*) FROM fencecache.outbox
               WHERE key >= prefix AND key < prefix || repeat(E'\U0010FFFF', 256))
           + (SELECT coalesce(max(write_count), 0) FROM fencecache.write_summary
               WHERE key >= prefix AND key < prefix || repeat(E'\U0010FFFF', 256))
      FROM fencecache.cached_table t WHERE key_prefix = prefix))
   WHERE true
$$;

-- Each new history moves the versions ahead of the clock. If they still are when the schema is
-- dropped, the name of an empty schema keeps their upper bound for the next installation.
CREATE OR REPLACE FUNCTION fencecache.save_version_floor() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  schema_name text;
BEGIN
  PERFORM fencecache.raise_version_floor(key_prefix) FROM fencecache.cached_table;
  SELECT concat('fencecache_version_floor_', version_floor) INTO schema_name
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
       SET version_floor = greatest(version_floor, split_part(schema_name, '_', -1)::bigint) WHERE true;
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

-- For a role named fencecache, "$user" in the default search_path puts this schema before its own.
CREATE OR REPLACE FUNCTION fencecache.describe_shadowed_table() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  role_id CONSTANT oid := to_regrole('fencecache');
  role_search_path CONSTANT text := (
    SELECT setting FROM pg_db_role_setting, unnest(setconfig) setting
     WHERE starts_with(setting, 'search_path=') AND setrole IN (0, role_id)
       AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
     ORDER BY setrole DESC, setdatabase DESC LIMIT 1);
  shadowed_name CONSTANT text := (
    SELECT min(format('%s.%I', other.relnamespace::regnamespace, relname))
      FROM pg_class own JOIN pg_class other USING (relname)
     WHERE own.relnamespace = 'fencecache'::regnamespace AND other.relnamespace <> own.relnamespace
       AND other.relkind <> 'i' AND other.relpersistence <> 't');
BEGIN
  IF role_id IS NOT NULL AND shadowed_name IS NOT NULL AND coalesce(role_search_path, '$user') LIKE '%$user%' THEN
    RETURN format('schema fencecache hides table=%s from role=fencecache; run "ALTER ROLE fencecache SET search_path = public" and reconnect its sessions',
                  shadowed_name);
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION fencecache.require_no_shadowed_table() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  problem CONSTANT text := fencecache.describe_shadowed_table();
BEGIN
  IF problem IS NOT NULL THEN
    RAISE USING MESSAGE = problem;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.require_unaltered_schema() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF fencecache.is_schema_altered() THEN
    RAISE 'schema fencecache has been altered since this script was planned; run the command again';
  END IF;
END $$;

-- Drops the generated objects that no definition owns. The restore of an older dump leaves those that
-- were installed after it.
CREATE OR REPLACE FUNCTION fencecache.drop_orphaned_objects() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT format('DROP FUNCTION %s CASCADE', oid::regprocedure) FROM pg_proc
     WHERE pronamespace = 'fencecache'::regnamespace AND proname ~ '^(record|listing)_[0-9a-f]{32}(_begin)?$'
       AND replace(proname, '_begin', '') NOT IN (
             SELECT trigger_function::text FROM fencecache.source_table
             UNION ALL SELECT refresh_function::text FROM fencecache.listing)
    UNION ALL
    SELECT format('DROP TABLE %s', oid::regclass) FROM pg_class
     WHERE relnamespace = 'fencecache'::regnamespace AND relname ~ '^listing_[0-9a-f]{32}$'
       AND relname NOT IN (SELECT refresh_function FROM fencecache.listing)
  LOOP
    EXECUTE statement;
  END LOOP;
  IF FOUND THEN
    PERFORM fencecache.update_truncate_triggers();
    DELETE FROM fencecache.listing_change WHERE key_prefix NOT IN (SELECT key_prefix FROM fencecache.listing);
  END IF;
END $$;

-- Gives our objects to the schema's owner, whichever role runs the script, and stores their state.
CREATE OR REPLACE FUNCTION fencecache.register_objects() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  own_pattern CONSTANT text := 'OWN_IDENTITY_PATTERN';
  owner_name CONSTANT name := (SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'fencecache');
  foreign_objects CONSTANT text := fencecache.describe_foreign_objects(fencecache.list_guarded_tables());
  statement text;
BEGIN
  IF foreign_objects IS NOT NULL THEN
    RAISE 'objects=[%] can discard or change the rows of fencecache''s tables; remove them, and run the command again',
          foreign_objects;
  END IF;
  FOR statement IN
    SELECT format('ALTER %s %s OWNER TO %I', o.type, o.identity, owner_name)
      FROM (SELECT tableoid, oid, relnamespace, relowner FROM pg_class WHERE relkind IN ('r', 'S', 'v', 'm')
            UNION ALL SELECT tableoid, oid, pronamespace, proowner FROM pg_proc
            UNION ALL SELECT 'pg_type'::regclass, reltype, relnamespace, relowner FROM pg_class WHERE relkind = 'c'
           ) objects (class_id, object_id, schema_id, owner_id), pg_identify_object(class_id, object_id, 0) o
     WHERE schema_id = 'fencecache'::regnamespace AND pg_get_userbyid(owner_id) <> owner_name
       AND pg_get_userbyid(owner_id) = current_user AND replace(o.identity, '"', '') ~ own_pattern
  LOOP
    EXECUTE statement;
  END LOOP;
  UPDATE fencecache.schema_state SET function_names = ARRAY(
    SELECT proname FROM pg_proc
     WHERE pronamespace = 'fencecache'::regnamespace AND 'fencecache.' || proname ~ own_pattern ORDER BY 1)
   WHERE true;
  PERFORM fencecache.store_schema_state();
END $$;

-- Origins need this role to see what the standbys have flushed.
CREATE OR REPLACE FUNCTION fencecache.grant_statistics_access() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_has_role('pg_read_all_stats', 'USAGE') THEN
    GRANT pg_read_all_stats TO CURRENT_USER;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  NULL;  -- "postgres check" names the statement for an administrator.
END $$;
