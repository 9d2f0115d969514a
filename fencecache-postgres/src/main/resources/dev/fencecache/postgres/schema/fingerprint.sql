-- Describes what the JSON form of a user-defined type depends on: enum labels and field names.
CREATE OR REPLACE FUNCTION fencecache.describe_type(type_id oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT concat_ws(' ',
      (SELECT string_agg(e.xmin::text, ',' ORDER BY e.oid) FROM pg_enum e WHERE e.enumtypid = t.oid),
      (SELECT string_agg(concat(a.xmin, fencecache.describe_type(a.atttypid)), ',' ORDER BY a.attnum)
         FROM pg_attribute a WHERE a.attrelid = t.typrelid AND a.attnum > 0),
      fencecache.describe_type(greatest(t.typelem, t.typbasetype)))
    FROM pg_type t WHERE t.oid = type_id);
END $$;

-- Hashes the catalog rows through which a table's values can change without firing its trigger:
-- TRUNCATE, ALTER TABLE, partition changes, and the trigger itself being disabled for a while.
-- It also covers the committed bulk writes that are in no batch yet.
-- Returns NULL while writes are not being recorded. It takes no lock on the table.
CREATE OR REPLACE FUNCTION fencecache.compute_fingerprint(cached fencecache.cached_table) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  first_user_oid CONSTANT oid := 16384;
  table_ids oid[];
  description text;
BEGIN
  SELECT ARRAY[c.oid],
         (SELECT string_agg(
                   concat(a.xmin, CASE WHEN a.atttypid >= first_user_oid
                                       THEN fencecache.describe_type(a.atttypid) END),
                   ',' ORDER BY a.attnum)
            FROM pg_attribute a
           WHERE a.attrelid = c.oid AND a.attnum > 0
             AND (cached.column_names IS NULL OR a.attname = ANY (cached.column_names))
          HAVING count(*) >= coalesce(cardinality(cached.column_names), 0)
             AND bool_or(a.attname = cached.key_column
                   AND a.atttypid = ANY ('{int2,int4,int8,text,varchar,uuid}'::regtype[])
                   AND (a.attcollation = 0 OR (SELECT l.collisdeterministic FROM pg_collation l
                                                WHERE l.oid = a.attcollation))))
    INTO table_ids, description
    FROM pg_class c
   WHERE c.relname = cached.table_name
     AND c.relnamespace = (SELECT n.oid FROM pg_namespace n WHERE n.nspname = cached.schema_name);

  -- One iteration per level of partitioning.
  WHILE description IS NOT NULL AND table_ids <> '{}' LOOP
    SELECT description || ';' || string_agg(member.state, ',' ORDER BY member.id),
           ARRAY(SELECT i.inhrelid FROM pg_inherits i WHERE i.inhparent = ANY (table_ids))
      INTO description, table_ids
      FROM (SELECT c.oid,
                   concat_ws(':', c.oid, c.relfilenode,
                             ARRAY(SELECT i.xmin FROM pg_inherits i WHERE i.inhrelid = c.oid))
                   || (SELECT t.xmin || ':' || (SELECT p.xmin FROM pg_proc p WHERE p.oid = t.tgfoid
                                                   AND p.proname = cached.trigger_function)
                         FROM pg_trigger t
                        WHERE t.tgrelid = c.oid AND t.tgname = 'fencecache_record_write'
                          AND t.tgenabled = 'A' AND c.relkind IN ('r', 'p')
                          AND c.relpersistence = 'p' AND NOT c.relrowsecurity)
              FROM pg_class c WHERE c.oid = ANY (table_ids) OFFSET 0) member (id, state)
    HAVING count(*) = count(member.state);
  END LOOP;
  description := description || (
    SELECT coalesce(string_agg(';' || transaction_id, '' ORDER BY transaction_id), '')
      FROM fencecache.bulk_write
     WHERE key_prefix = cached.key_prefix
       AND transaction_id IS DISTINCT FROM pg_current_xact_id_if_assigned());
  RETURN encode(sha256(convert_to(description, 'UTF8')), 'base64');
END $$;
