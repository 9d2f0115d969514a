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

-- Returns how many transactions that lock these tables and their indexes fit into half of the lock
-- table, and at least 1.
CREATE OR REPLACE FUNCTION fencecache.count_lock_slots(table_ids oid[]) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN greatest(1,
    current_setting('max_locks_per_transaction')::bigint * current_setting('max_connections')::bigint / 2
      / greatest(1, cardinality(table_ids) + (SELECT count(*) FROM pg_index WHERE indrelid = ANY (table_ids))));
END $$;

-- Takes a slot, until the end of the transaction, for locking all partitions of the prefixes' tables.
-- Returns the prefixes that have no free slot, or NULL.
CREATE OR REPLACE FUNCTION fencecache.reserve_lock_slots(key_prefixes text[]) RETURNS text[]
LANGUAGE plpgsql AS $$
DECLARE
  -- That of an origin's connections for commits.
  max_slot_count CONSTANT integer := 24;
  prefix text;
  slot_count bigint;
  refused_prefixes text[];
BEGIN
  FOR prefix, slot_count IN
    SELECT key_prefix, fencecache.count_lock_slots(fencecache.list_affected_tables(table_id))
      FROM fencecache.cached_table, to_regclass(format('%I.%I', schema_name, table_name)) table_id
     WHERE key_prefix = ANY (key_prefixes) AND (SELECT relkind = 'p' FROM pg_class WHERE oid = table_id)
  LOOP
    CONTINUE WHEN slot_count >= max_slot_count;
    PERFORM FROM generate_series(1, slot_count::integer) slot_number
      WHERE pg_try_advisory_xact_lock('fencecache.request'::regclass::integer, slot_number) LIMIT 1;
    IF NOT FOUND THEN
      refused_prefixes := refused_prefixes || prefix;
    END IF;
  END LOOP;
  RETURN refused_prefixes;
END $$;

-- Whether a lock on a partition of the prefixes' tables would block a write to it.
CREATE OR REPLACE FUNCTION fencecache.has_locked_partition(key_prefixes text[]) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM fencecache.list_locks()
     WHERE mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
       AND relation IN (SELECT unnest(fencecache.list_affected_tables(to_regclass(format('%I.%I', schema_name, table_name))))
                          FROM fencecache.cached_table WHERE key_prefix = ANY (key_prefixes))
       AND (SELECT relispartition FROM pg_class WHERE oid = relation));
END $$;

-- Returns the parse trees of the defaults and check constraints that a write to the table can
-- evaluate, including those of domains. It omits the column defaults of filled_columns.
CREATE OR REPLACE FUNCTION fencecache.list_expressions(table_id oid, filled_columns name[]) RETURNS text[]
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
       AND (SELECT attname <> ALL (filled_columns) FROM pg_attribute
             WHERE attrelid = table_id AND attnum = adnum));
END $$;

-- Returns 2 if the table's writes can tell that they share a transaction, as now() can; otherwise 1
-- if they depend on their order, as a sequence's numbers do; otherwise 0. It disregards the order that
-- foreign keys need. Updates evaluate no default, unless a foreign key sets one, or changes the key of
-- a row that a later write then inserts.
CREATE OR REPLACE FUNCTION fencecache.get_isolation_level(table_id oid, key_columns name[], has_only_updates boolean)
RETURNS integer LANGUAGE plpgsql STABLE AS $$
DECLARE
  filled_columns name[] := key_columns;
BEGIN
  IF has_only_updates AND NOT EXISTS (
    SELECT FROM pg_constraint WHERE conrelid = table_id AND contype = 'f' AND confupdtype NOT IN ('a', 'r')) THEN
    filled_columns := ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = table_id AND attnum > 0);
  END IF;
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
      FROM unnest(fencecache.list_expressions(table_id, filled_columns)) tree,
           -- A cast from text to a date or time type can parse 'now'.
           regexp_matches(tree, 'funcid ([0-9]+)|SQLVALUEFUNCTION'
             '|:resulttype (?:108[23]|1114|1184|1266) :resultcollid 0 :coerceformat', 'g') call
    UNION ALL
    SELECT 1 FROM pg_attribute
     WHERE attrelid = table_id AND attidentity <> '' AND attname <> ALL (filled_columns)
    UNION ALL
    SELECT 1 FROM pg_index WHERE indrelid = table_id AND (indisunique OR indisexclusion)
    HAVING bool_and(indisprimary AND key_columns @> ARRAY(
             SELECT attname FROM pg_attribute
              WHERE attrelid = table_id AND attnum = ANY (indkey))) IS NOT TRUE) levels (level));
END $$;

-- Returns those of the prefixes whose commits need a transaction of their own, and whether writes with
-- these prefixes need one statement each, in their order.
CREATE OR REPLACE FUNCTION fencecache.classify_prefixes(
  key_prefixes text[], has_only_updates boolean = false, OUT exclusive_prefixes text[], OUT is_ordered boolean)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  table_ids oid[];
BEGIN
  SELECT array_agg(DISTINCT key_prefix) FILTER (WHERE level = 2), max(level) > 0, array_agg(table_id)
    INTO exclusive_prefixes, is_ordered, table_ids
    FROM fencecache.cached_table,
         unnest(fencecache.list_affected_tables(
           to_regclass(format('%I.%I', schema_name, table_name)))) table_id,
         fencecache.get_isolation_level(table_id, key_columns, has_only_updates) level
   WHERE key_prefix = ANY (key_prefixes);
  is_ordered := is_ordered OR table_ids && ARRAY(
    SELECT tgconstrrelid FROM pg_trigger WHERE tgrelid = ANY (table_ids) AND tgconstrrelid <> 0);
END $$;

-- Locks the existing rows that the writes update. Returns the transactions that insert or delete a row.
CREATE OR REPLACE FUNCTION fencecache.lock_updated_rows(writes fencecache.api_write[], OUT other_indexes integer[])
LANGUAGE plpgsql AS $$
DECLARE
  part record;
  locked_keys text[];
BEGIN
  writes := ARRAY(SELECT w FROM unnest(writes) w WHERE rejection IS NULL AND refusal IS NULL);
  other_indexes := ARRAY(SELECT transaction_index FROM unnest(writes) WHERE value IS NULL);
  FOR part IN
    SELECT key_prefix, primary_keys, format(
             'SELECT ARRAY(SELECT %s FROM %I.%I t, pg_catalog.unnest($1) w (primary_key) WHERE %s FOR NO KEY UPDATE OF t)',
             key_expression, schema_name, table_name, fencecache.match_key(t)) AS statement
      FROM (SELECT key_prefix, array_agg(primary_key) AS primary_keys FROM unnest(writes)
             WHERE value IS NOT NULL GROUP BY 1) w
      JOIN fencecache.cached_table t USING (key_prefix)
  LOOP
    PERFORM fencecache.use_role_settings();
    EXECUTE part.statement INTO locked_keys USING part.primary_keys;
    PERFORM fencecache.use_own_settings();
    other_indexes := other_indexes || ARRAY(
      SELECT transaction_index FROM unnest(writes) WHERE key_prefix = part.key_prefix AND primary_key <> ALL (locked_keys));
  END LOOP;
  other_indexes := ARRAY(SELECT DISTINCT unnest(other_indexes));
END $$;
