-- A digest is a hash of the xmin of the catalog rows on which a fingerprint depends. No xmin returns
-- after a change, so while the digest matches, the fingerprint need not be computed. A digest that is
-- missing or differs costs only time. Digests are stored and deleted under the log's lock.

-- After VACUUM FULL of a catalog, a ctid can denote another row with the same xmin.
CREATE OR REPLACE FUNCTION fencecache.hash_catalog_files() RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT hash_array_extended(ARRAY[
    pg_relation_filenode('pg_namespace'), pg_relation_filenode('pg_class'), pg_relation_filenode('pg_trigger'),
    pg_relation_filenode('pg_attribute')], 0)
$$;

-- A new column rewrites the pg_class row, and a new trigger is no fact, so apart from indexes this needs
-- only the rows that existed. It finds them by ctid, which is cheaper than an index.
CREATE OR REPLACE FUNCTION fencecache.hash_relations(d fencecache.catalog_digest) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN hash_array_extended(ARRAY(
    SELECT xmin FROM pg_namespace WHERE ctid = ANY (d.namespace_row_ids)
    UNION ALL SELECT xmin FROM pg_class WHERE ctid = ANY (d.class_row_ids)
    UNION ALL SELECT xmin FROM pg_trigger WHERE ctid = ANY (d.trigger_row_ids)
    UNION ALL SELECT xmin FROM pg_attribute WHERE ctid = ANY (d.attribute_row_ids)
    UNION ALL (SELECT xmin FROM pg_index
                WHERE indrelid = ANY (d.member_ids) AND (indisunique OR indisexclusion) AND d.scope <> 'schema'
                ORDER BY indexrelid)),
    fencecache.hash_catalog_files());
END $$;

-- A table's first child rewrites its pg_class row, so only parent_ids can get one unnoticed.
CREATE OR REPLACE FUNCTION fencecache.hash_children(d fencecache.catalog_digest) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN hash_array_extended(ARRAY(SELECT xmin FROM pg_inherits WHERE inhparent = ANY (d.parent_ids)), 0);
END $$;

-- Covers describe_collation.
CREATE OR REPLACE FUNCTION fencecache.hash_collations(d fencecache.catalog_digest) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  default_collation_id CONSTANT oid := 100;
BEGIN
  RETURN ARRAY(
    SELECT concat(xmin, CASE WHEN oid = ANY (d.sort_collation_ids) THEN pg_collation_actual_version(oid) END)
      FROM pg_collation WHERE oid = ANY (d.collation_ids) AND oid <> default_collation_id
    UNION ALL
    SELECT concat(xmin, CASE WHEN default_collation_id = ANY (d.sort_collation_ids)
                             THEN pg_database_collation_actual_version(oid) END)
      FROM pg_database WHERE datname = current_database())::text;
END $$;

-- Covers describe_type.
CREATE OR REPLACE FUNCTION fencecache.hash_types(d fencecache.catalog_digest) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN concat(current_setting('lc_monetary'), ':', hash_array_extended(ARRAY(
    SELECT xmin FROM pg_type WHERE oid = ANY (d.type_ids)
    UNION ALL (SELECT xmin FROM pg_enum WHERE enumtypid = ANY (d.type_ids) ORDER BY enumtypid, enumsortorder)
    UNION ALL SELECT xmin FROM pg_cast WHERE castsource = ANY (d.type_ids) AND casttarget = 'json'::regtype
    UNION ALL (SELECT xmin FROM pg_attribute WHERE attrelid = ANY (d.composite_ids) AND attnum > 0
                ORDER BY attrelid, attnum)
    UNION ALL SELECT xmin FROM pg_proc WHERE ctid = ANY (d.function_row_ids)), pg_relation_filenode('pg_proc')::bigint));
END $$;

-- Covers what list_schema_objects reads beyond hash_relations, other than a new overload.
CREATE OR REPLACE FUNCTION fencecache.hash_own_objects(d fencecache.catalog_digest) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN hash_array_extended(ARRAY(
    SELECT xmin FROM pg_proc WHERE ctid = ANY (d.function_row_ids)
    UNION ALL SELECT xmin FROM pg_trigger WHERE tgrelid = ANY (d.member_ids)
    UNION ALL SELECT xmin FROM pg_rewrite WHERE ev_class = ANY (d.member_ids)
    UNION ALL SELECT xmin FROM pg_index WHERE indrelid = ANY (d.member_ids)
    UNION ALL SELECT xmin FROM pg_inherits WHERE inhrelid = ANY (d.member_ids)
    UNION ALL SELECT xmin FROM pg_sequence WHERE seqrelid = 'fencecache.write_number'::regclass),
    pg_relation_filenode('pg_proc')::bigint);
END $$;

CREATE OR REPLACE FUNCTION fencecache.compute_digest(d fencecache.catalog_digest) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT concat_ws('/', fencecache.hash_relations(d),
                   CASE WHEN d.parent_ids <> '{}' THEN fencecache.hash_children(d) END,
                   CASE WHEN d.collation_ids <> '{}' THEN fencecache.hash_collations(d) END,
                   CASE WHEN d.type_ids <> '{}' THEN fencecache.hash_types(d) END,
                   CASE WHEN d.scope = 'schema' THEN fencecache.hash_own_objects(d) END)
$$;

CREATE OR REPLACE FUNCTION fencecache.has_current_digest(digest_scope text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fencecache.catalog_digest d
                  WHERE scope = digest_scope AND digest = fencecache.compute_digest(d));
END $$;

-- Returns the digest of tables and their partitions. It includes the types and collations that the
-- sources use.
CREATE OR REPLACE FUNCTION fencecache.create_digest(
  scope text, table_ids oid[], sources fencecache.source_table[], OUT d fencecache.catalog_digest)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  d.scope := scope;
  d.member_ids := ARRAY(
    WITH RECURSIVE member (id) AS (
      SELECT unnest(table_ids)
      UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id)) FROM member)
    SELECT id FROM member ORDER BY id);
  d.namespace_row_ids := ARRAY(
    SELECT ctid FROM pg_namespace WHERE oid = ANY (ARRAY(SELECT relnamespace FROM pg_class WHERE oid = ANY (table_ids))));
  d.class_row_ids := ARRAY(SELECT ctid FROM pg_class WHERE oid = ANY (d.member_ids) ORDER BY 1);
  d.trigger_row_ids := ARRAY(
    SELECT ctid FROM pg_trigger WHERE tgrelid = ANY (d.member_ids) AND tgname = 'fencecache_record_write' ORDER BY 1);
  d.attribute_row_ids := ARRAY(SELECT ctid FROM pg_attribute WHERE attrelid = ANY (table_ids) AND attnum > 0 ORDER BY 1);
  d.parent_ids := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (d.member_ids) AND relhassubclass);
  WITH used AS MATERIALIZED (
    SELECT atttypid, nullif(attcollation, 0) AS collation_id, attname = ANY (s.fixed_columns) AS is_fixed,
           attname = ANY (s.sort_columns) AS is_sorted
      FROM unnest(sources) s, LATERAL (
             SELECT * FROM pg_attribute WHERE attrelid = fencecache.find_source_id(s) AND attnum > 0 OFFSET 0) a
     WHERE NOT attisdropped AND (s.has_all_columns OR attname = ANY (s.column_names)))
  SELECT ARRAY(SELECT DISTINCT collation_id FROM used WHERE collation_id IS NOT NULL AND (is_fixed OR is_sorted)),
         ARRAY(SELECT DISTINCT collation_id FROM used WHERE collation_id IS NOT NULL AND is_sorted),
         ARRAY(SELECT DISTINCT fencecache.list_used_types(atttypid)
                 FROM (SELECT DISTINCT atttypid FROM used WHERE NOT fencecache.is_basic_type(atttypid)) types)
    INTO d.collation_ids, d.sort_collation_ids, d.type_ids;
  d.composite_ids := ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (d.type_ids) AND typrelid <> 0);
  d.function_row_ids := ARRAY(
    SELECT ctid FROM pg_proc WHERE oid = ANY (ARRAY(
      SELECT typoutput::oid FROM pg_type WHERE oid = ANY (d.type_ids)
      UNION SELECT castfunc FROM pg_cast WHERE castsource = ANY (d.type_ids) AND casttarget = 'json'::regtype))
    UNION ALL
    SELECT ctid FROM pg_proc WHERE scope = 'schema' AND pronamespace = 'fencecache'::regnamespace
       AND proname = ANY ((SELECT function_names FROM fencecache.schema_state)::name[])
     ORDER BY 1);
  d.digest := fencecache.compute_digest(d);
END $$;

CREATE OR REPLACE FUNCTION fencecache.create_source_digest(
  scope text, prefixes text[], omitted_prefixes text[], OUT d fencecache.catalog_digest)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  d := (SELECT fencecache.create_digest(
                 scope, coalesce(array_agg(DISTINCT fencecache.find_source_id(s)), '{}'), array_agg(s))
          FROM fencecache.source_table s WHERE key_prefix = ANY (prefixes) AND key_prefix <> ALL (omitted_prefixes));
  d.omitted_prefixes := omitted_prefixes;
END $$;

-- Returns the prefixes whose fingerprints no digest shows to be current.
CREATE OR REPLACE FUNCTION fencecache.list_unverified_prefixes(OUT prefixes text[], OUT has_table_digest boolean)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  SELECT omitted_prefixes INTO prefixes FROM fencecache.catalog_digest d
   WHERE scope = 'tables' AND digest = fencecache.compute_digest(d);
  has_table_digest := FOUND;
  IF NOT has_table_digest THEN
    prefixes := ARRAY(SELECT key_prefix FROM fencecache.cached_table
                       WHERE NOT fencecache.has_current_digest('prefix=' || key_prefix));
  END IF;
END $$;

-- Replaces the digests of the prefixes. One that has a problem or tracked writers gets none. Each
-- INSERT has one snapshot for a digest and for what it stands for.
CREATE OR REPLACE FUNCTION fencecache.store_digests(prefixes text[], has_table_digest boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM fencecache.catalog_digest WHERE scope = ANY (ARRAY(SELECT 'prefix=' || unnest(prefixes)));
  INSERT INTO fencecache.catalog_digest
  SELECT d.* FROM (SELECT key_prefix FROM fencecache.cached_table
                    WHERE CASE WHEN key_prefix = ANY (prefixes) AND unrecorded_writers = '{}'
                                AND fencecache.find_problem(fingerprint) IS NULL
                               THEN fingerprint = fencecache.list_facts(key_prefix) END OFFSET 0) verified,
                  fencecache.create_source_digest('prefix=' || key_prefix, ARRAY[key_prefix], '{}') d;
  IF FOUND OR NOT has_table_digest THEN
    DELETE FROM fencecache.catalog_digest WHERE scope = 'tables';
    INSERT INTO fencecache.catalog_digest
    SELECT * FROM fencecache.create_source_digest('tables', ARRAY(SELECT key_prefix FROM fencecache.cached_table),
                                                  (fencecache.list_unverified_prefixes()).prefixes);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.store_schema_digest() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM fencecache.catalog_digest WHERE scope = 'schema';
  INSERT INTO fencecache.catalog_digest
  SELECT d.* FROM fencecache.schema_state, fencecache.create_digest('schema', fencecache.list_guarded_tables(), '{}') d
   WHERE row_version_hash = fencecache.hash_row_versions(function_names) AND NOT fencecache.is_schema_altered();
END $$;

-- Must follow each change to the definitions, or to the stored state of our own objects.
CREATE OR REPLACE FUNCTION fencecache.delete_digests() RETURNS void LANGUAGE sql AS $$
  SELECT fencecache.lock_log();
  DELETE FROM fencecache.catalog_digest WHERE true;
$$;
