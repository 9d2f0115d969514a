-- A commit must have the effect of its writes as single statements, in their order, in a transaction
-- of their own. These functions find out from the catalog where a cheaper way has the same effect.

-- Returns the table, its partitions, and the tables that its foreign key actions write.
CREATE OR REPLACE FUNCTION fencecache.list_affected_tables(table_id oid) RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE affected (id) AS (
      SELECT table_id
      UNION
      SELECT dependent.id FROM affected, LATERAL (
        SELECT inhrelid FROM pg_inherits WHERE inhparent = affected.id
        UNION ALL
        SELECT tgconstrrelid FROM pg_trigger
         WHERE tgrelid = affected.id
           AND (SELECT confrelid = tgrelid AND NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}'
                  FROM pg_constraint c WHERE c.oid = tgconstraint)) dependent (id))
    TABLE affected);
END $$;

-- Returns the parse trees of the defaults and check constraints that a write to the table can
-- evaluate, including those of domains.
CREATE OR REPLACE FUNCTION fencecache.list_expressions(table_id oid, key_columns name[]) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
  first_user_oid CONSTANT oid := 16384;
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE used (id) AS (
      SELECT atttypid FROM pg_attribute WHERE attrelid = table_id AND atttypid >= first_user_oid
      UNION
      SELECT unnest((SELECT ARRAY[typelem, typbasetype]
                            || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
                       FROM pg_type WHERE oid = used.id))
        FROM used WHERE used.id >= first_user_oid)
    SELECT unnest(ARRAY(SELECT conbin::text FROM pg_constraint WHERE contypid = used.id)
                  || (SELECT typdefaultbin::text FROM pg_type WHERE oid = used.id))
      FROM used WHERE used.id >= first_user_oid
    UNION ALL
    SELECT conbin::text FROM pg_constraint WHERE conrelid = table_id AND contype = 'c'
    UNION ALL
    SELECT adbin::text FROM pg_attrdef
     WHERE adrelid = table_id
       AND (SELECT attname <> ALL (key_columns) FROM pg_attribute
             WHERE attrelid = table_id AND attnum = adnum));
END $$;

-- Returns 2 if the table's writes can tell that they share a transaction, as now() can; otherwise 1
-- if they depend on their order, as a sequence's numbers do; otherwise 0. It disregards the order that
-- foreign keys need.
CREATE OR REPLACE FUNCTION fencecache.get_isolation_level(table_id oid, key_columns name[])
RETURNS integer LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(max(level), 0) FROM (
    SELECT 2 FROM pg_trigger
     WHERE tgrelid = table_id
       AND (tgdeferrable OR NOT (tgisinternal OR tgname ~ '^fencecache_(record_write|check_truncate[_0-9]*)$'))
    UNION ALL
    SELECT 2 FROM pg_rewrite WHERE ev_class = table_id
    UNION ALL
    SELECT CASE WHEN call[1] IS NULL THEN 2 ELSE (
             SELECT CASE WHEN provolatile = 'i' THEN 0
                         WHEN pronamespace = 'pg_catalog'::regnamespace
                          AND proname IN ('nextval', 'clock_timestamp', 'gen_random_uuid') THEN 1
                         ELSE 2 END
               FROM pg_proc WHERE oid = call[1]::oid) END
      FROM unnest(fencecache.list_expressions(table_id, key_columns)) tree,
           -- A cast from text to a date or time type can parse 'now'.
           regexp_matches(tree, 'funcid ([0-9]+)|SQLVALUEFUNCTION'
             '|:resulttype (?:108[23]|1114|1184|1266) :resultcollid 0 :coerceformat', 'g') call
    UNION ALL
    SELECT 1 FROM pg_attribute
     WHERE attrelid = table_id AND attidentity <> '' AND attname <> ALL (key_columns)
    UNION ALL
    SELECT 1 FROM pg_index WHERE indrelid = table_id AND (indisunique OR indisexclusion)
    HAVING bool_and(indisprimary AND key_columns @> ARRAY(
             SELECT attname FROM pg_attribute
              WHERE attrelid = table_id AND attnum = ANY (indkey))) IS NOT TRUE) levels (level));
END $$;

-- Returns those of the prefixes whose commits need a transaction of their own, and whether writes with
-- these prefixes need one statement each, in their order.
CREATE OR REPLACE FUNCTION fencecache.classify_prefixes(
  key_prefixes text[], OUT exclusive_prefixes text[], OUT is_ordered boolean)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  table_ids oid[];
BEGIN
  SELECT array_agg(DISTINCT key_prefix) FILTER (WHERE level = 2), max(level) > 0, array_agg(table_id)
    INTO exclusive_prefixes, is_ordered, table_ids
    FROM fencecache.cached_table,
         unnest(fencecache.list_affected_tables(
           to_regclass(format('%I.%I', schema_name, table_name)))) table_id,
         fencecache.get_isolation_level(table_id, key_columns) level
   WHERE key_prefix = ANY (key_prefixes);
  is_ordered := is_ordered OR table_ids && ARRAY(
    SELECT tgconstrrelid FROM pg_trigger WHERE tgrelid = ANY (table_ids) AND tgconstrrelid <> 0);
END $$;
