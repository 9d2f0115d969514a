-- A fingerprint lists the catalog's facts through which values can change without firing a trigger.
-- A fact is 'SUBJECT#STATE', or '!PROBLEM' if it means that changes can go unnoticed.
-- digest.sql must cover every catalog row that a fact reads.

-- Whether the text of the type's values depends on nothing in the catalog.
CREATE OR REPLACE FUNCTION fencecache.is_basic_type(type_id oid) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT type_id = ANY ('{bool,int2,int4,int8,float4,float8,numeric,text,varchar,bpchar,bytea,
                          uuid,date,timestamp,timestamptz,json,jsonb}'::regtype[])
$$;

-- Returns the type, and those of which its values consist.
CREATE OR REPLACE FUNCTION fencecache.list_used_types(type_id oid) RETURNS SETOF oid
LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
  RETURN QUERY
    WITH RECURSIVE used (id) AS (
      SELECT type_id
      UNION
      SELECT part.id FROM used JOIN pg_type t ON t.oid = used.id, LATERAL (
          VALUES (t.typelem), (t.typbasetype)
          UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
          UNION ALL SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid
          UNION ALL SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid) part (id)
       WHERE part.id <> 0)
    TABLE used;
END $$;

-- Returns the facts on which the text of a type's values depends. A change to a type locks no
-- table, so it can be made and undone during one read; xmin shows that.
CREATE OR REPLACE FUNCTION fencecache.describe_type(type_id oid, subject text) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
  first_user_oid CONSTANT oid := 16384;
BEGIN
  RETURN ARRAY(
    SELECT fact FROM fencecache.list_used_types(type_id) used (id) JOIN pg_type t ON t.oid = used.id, LATERAL (
      SELECT format('the type of %s#%s', subject, t.oid) WHERE t.oid >= first_user_oid
      UNION ALL
      SELECT format('the output function of %s#%s:%s', subject, oid, xmin)
        FROM pg_proc WHERE oid = t.typoutput::oid AND oid >= first_user_oid
      UNION ALL
      SELECT format('enum label %L of %s#%s:%s', enumlabel, subject, oid, xmin)
        FROM pg_enum WHERE enumtypid = t.oid
      UNION ALL
      SELECT format('field %I of %s#%s:%s:%s', attname, subject, t.oid, attnum, xmin)
        FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
      UNION ALL
      SELECT 'lc_monetary#' || current_setting('lc_monetary') WHERE t.oid = 'money'::regtype
      UNION ALL
      SELECT CASE WHEN l.lanname IN ('c', 'internal')
                  THEN format('the cast of %s to json#%s:%s', subject, p.oid, p.xmin)
                  ELSE format('!%s uses type=%I, whose cast to json can change without a write',
                              subject, t.typname) END
        FROM pg_cast c JOIN pg_proc p ON p.oid = c.castfunc JOIN pg_language l ON l.oid = p.prolang
       WHERE c.castsource = t.oid AND c.casttarget = 'json'::regtype
      UNION ALL
      SELECT format('!%s uses type=%I, whose text can change without a write', subject, t.typname)
       WHERE CASE WHEN t.oid < first_user_oid THEN t.typname LIKE 'reg%' OR t.typname = 'aclitem'
                  ELSE t.typoutput::oid >= first_user_oid
                   AND (SELECT provolatile <> 'i' FROM pg_proc WHERE oid = t.typoutput) END
    ) facts (fact));
END $$;

-- Returns a collation's provider, locale, rules and recorded version, whose columns differ between
-- PostgreSQL versions. includes_library adds the version of the library that this server has loaded.
CREATE OR REPLACE FUNCTION fencecache.describe_collation(collation_id oid, includes_library boolean)
RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  default_collation_id CONSTANT oid := 100;
  properties jsonb;
  library_version text;
BEGIN
  IF collation_id <> default_collation_id THEN
    SELECT to_jsonb(c) - '{collname,collnamespace,collowner}'::text[],
           CASE WHEN includes_library THEN pg_collation_actual_version(oid) END
      INTO properties, library_version FROM pg_collation c WHERE oid = collation_id;
  ELSE
    SELECT jsonb_object_agg(key, value) INTO properties FROM pg_database d, jsonb_each(to_jsonb(d))
     WHERE datname = current_database() AND key ~ '^dat(coll|ctype|loc|icu)';
    SELECT pg_database_collation_actual_version(oid) INTO library_version
      FROM pg_database WHERE datname = current_database() AND includes_library;
  END IF;
  RETURN concat(jsonb_hash_extended(properties, 0), ':', library_version);
END $$;

-- Unlike to_regclass, this uses the statement's snapshot.
CREATE OR REPLACE FUNCTION fencecache.find_source_id(source fencecache.source_table) RETURNS oid
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT oid FROM pg_class WHERE relname = source.table_name
             AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = source.schema_name));
END $$;

-- Changes with the values that the keys of unique.sql hash. It depends on no name and on no index's OID, so
-- REINDEX or an equal index keeps it. An expression has the types and collations of its columns. A connection can miss
-- an index until it is valid. A default partition's rows can return in a new sibling, whose seed differs.
CREATE OR REPLACE FUNCTION fencecache.hash_unique_indexes(table_id oid) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN hash_array_extended(ARRAY(
    SELECT concat(definition, bool_or(indisvalid)) COLLATE "C" FROM (
      SELECT indisvalid, concat_ws('/', key_numbers, indcollation, indnullsnotdistinct,
             regexp_replace(concat(indexprs, '/', indpred), ':(location|list_start|list_end) -?[0-9]+', '', 'g'),
             ARRAY(SELECT concat(atttypid, ':', attcollation) FROM pg_attribute
                    WHERE attrelid = table_id AND attnum = ANY (key_numbers) ORDER BY attnum)) AS definition
        FROM pg_index, LATERAL (SELECT (indkey::int2[])[:indnkeyatts - 1]) keys (key_numbers)
       WHERE indrelid = table_id AND (indisunique OR indisexclusion) AND indisready) unique_index
     GROUP BY definition
    UNION ALL
    SELECT inhrelid::text FROM pg_partitioned_table JOIN pg_inherits ON inhparent = partrelid
     WHERE partdefid <> 0 AND partdefid IN (SELECT relid FROM pg_partition_ancestors(table_id))
     ORDER BY 1), 0);
END $$;

-- Returns the facts of one table: its columns, and the storage, unique indexes and trigger of each partition. A
-- trigger's xmin shows that it was disabled for a while. So can the xmin of a pg_class row, since
-- nothing else remains of an update that turned relhastriggers off and on again.
CREATE OR REPLACE FUNCTION fencecache.describe_source(source fencecache.source_table) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
  subject CONSTANT text := format('table=%I.%I', source.schema_name, source.table_name);
  table_ids oid[];
  facts text[] := '{}';
  missing_columns name[] := source.column_names;
  key_numbers int2[] := '{}';
  item record;
BEGIN
  IF source.is_schema_altered THEN
    RETURN ARRAY['!an object of schema fencecache was altered'];
  END IF;
  FOR item IN
    SELECT attrelid, attname, attnum, atttypid, attcollation, attgenerated, attnotnull, xmin AS row_version,
           source.key_types[array_position(source.key_columns, attname)] AS key_type
      FROM pg_attribute
     WHERE attrelid = fencecache.find_source_id(source)
       AND attnum > 0 AND NOT attisdropped
       AND (source.has_all_columns OR attname = ANY (source.column_names))
  LOOP
    table_ids := ARRAY[item.attrelid];
    missing_columns := array_remove(missing_columns, item.attname);
    facts := facts || format('column=%I of %s#%s:%s:%s',
                             item.attname, subject, item.attnum, item.atttypid, item.attcollation);
    -- The trigger reads these columns by name. See describe_change.
    IF item.attname = ANY (source.column_names) THEN
      facts := facts || format(
        CASE WHEN concat(item.attnum, ':', item.attname) = ANY (source.trigger_columns)
             THEN 'the catalog row of column=%I of %s#%s' ELSE 'the renumbered column=%I of %s#%s' END,
        item.attname, subject, item.row_version);
    END IF;
    -- A collation decides the order of a list, and which rows an index on a key finds.
    IF item.attcollation <> 0 AND item.attname = ANY (source.fixed_columns || source.sort_columns) THEN
      facts := facts || format('the collation of column=%I of %s#%s', item.attname, subject,
        fencecache.describe_collation(item.attcollation, item.attname = ANY (source.sort_columns)));
    END IF;
    IF NOT fencecache.is_basic_type(item.atttypid) THEN
      facts := facts || fencecache.describe_type(
        item.atttypid, format('column=%I of %s', item.attname, subject));
    END IF;
    IF source.has_all_columns AND item.attname = ANY (source.field_names) THEN
      facts := facts || format('!column=%I of %s has the name of a reference or embed', item.attname, subject);
    END IF;
    IF item.attgenerated = 'v' THEN
      facts := facts || (
        SELECT CASE WHEN item.attname = ANY (source.column_names)
                    THEN format('!column=%I of %s is virtual', item.attname, subject)
                    ELSE format('column=%I of %s#%s', item.attname, subject, oid) END
          FROM pg_attrdef WHERE adrelid = item.attrelid AND adnum = item.attnum);
    END IF;
    IF source.allowed_types ? item.attname THEN
      facts := facts || ARRAY(
        SELECT format('!column=%I of %s must have one of types=%s',
                      item.attname, subject, source.allowed_types -> item.attname)
          FROM pg_type t JOIN pg_type base ON base.oid = coalesce(nullif(t.typbasetype, 0), t.oid),
               concat(CASE base.typtype WHEN 'e' THEN 'anyenum' ELSE format_type(base.oid, -1) END) type_name
         WHERE t.oid = item.atttypid AND NOT source.allowed_types -> item.attname
                 ?| ARRAY[type_name, CASE WHEN item.attnotnull THEN type_name || ' NOT NULL' END]);
    END IF;
    IF item.attname = ANY (source.fixed_columns)
       OR (item.attnotnull AND item.attname = ANY (source.sort_columns)) THEN
      key_numbers := key_numbers || item.attnum;
    END IF;
    IF item.key_type <> (CASE WHEN item.atttypid = ANY ('{int2,int4,int8}'::regtype[]) THEN 'bigint'
                              WHEN item.atttypid = 'varchar'::regtype THEN 'text'
                              WHEN item.atttypid = 'timestamptz'::regtype THEN 'timestamptz'
                              WHEN item.atttypid = 'bool'::regtype THEN 'bool'
                              WHEN item.atttypid = 'bpchar'::regtype THEN 'bpchar'
                              WHEN item.key_type IN ('enum', 'citext') THEN (
                                SELECT CASE typtype WHEN 'e' THEN 'enum' ELSE typname END FROM pg_type
                                 WHERE oid = item.atttypid)
                              ELSE item.atttypid::regtype::text END) THEN
      facts := facts || format('!the key column=%I of %s has another type', item.attname, subject);
    ELSIF item.key_type IN ('text', 'bpchar') THEN
      facts := facts || ARRAY(
        SELECT format('!the key column=%I of %s has a nondeterministic collation', item.attname, subject)
          FROM pg_collation WHERE oid = item.attcollation AND NOT collisdeterministic);
    END IF;
  END LOOP;
  IF missing_columns <> '{}' THEN
    RETURN ARRAY[format('!%s or its column=%I does not exist', subject, missing_columns[1])];
  END IF;
  -- No value depends on these columns, so a change only expires permits. See record_changes.
  IF NOT source.edit_key_columns <@ source.column_names THEN
    facts := facts || ARRAY(
      SELECT format('the edit key column=%I of %s#%s:%s', attname, subject, attnum, xmin) FROM pg_attribute
       WHERE attrelid = table_ids[1] AND attname = ANY (source.edit_key_columns) AND attname <> ALL (source.column_names));
  END IF;
  -- A key must have one row, or else rows in a total order. A listing orders its entries itself.
  IF source.fixed_columns <> '{}' AND NOT EXISTS (
    SELECT FROM pg_index WHERE indrelid = table_ids[1] AND indisunique AND indisvalid
       AND (indimmediate OR NOT source.is_writable) AND (indpred IS NULL OR NOT source.had_primary_key)
       AND (indkey::int2[])[:indnkeyatts - 1] OPERATOR(pg_catalog.<@) key_numbers) THEN
    facts := facts || format('!%s has no unique index on columns=%s', subject,
                             source.fixed_columns || source.sort_columns);
  END IF;

  -- One iteration per level of partitioning.
  WHILE table_ids <> '{}' LOOP
    SELECT facts || array_agg(
             CASE WHEN c.relrowsecurity THEN format('!%s has row-level security', subject)
                  WHEN c.relkind NOT IN ('r', 'p') OR c.relpersistence <> 'p'
                    THEN format('!%s or a partition is not a logged table', subject)
                  ELSE format('the storage of %s (TRUNCATE, a rewrite or a partition)#%s:%s:%s',
                              subject, c.oid, c.relfilenode, CASE WHEN c.relispartition THEN
                                (SELECT i.xmin FROM pg_inherits i WHERE i.inhrelid = c.oid) END) END)
                 || array_agg(format('the pg_class row of %s (see fencecache.trust_catalog)#%s:%s',
                                     subject, c.oid, c.xmin))
                      FILTER (WHERE c.relkind = 'r')
                 || array_agg(format('the edit key indexes of %s#%s:%s', subject, c.oid, fencecache.hash_unique_indexes(c.oid)))
                      FILTER (WHERE c.relkind = 'r')
                 || array_agg(coalesce(
             (SELECT format('the trigger of %s#%s:%s', subject, c.oid, t.xmin) FROM pg_trigger t
               WHERE t.tgrelid = c.oid AND t.tgname = 'fencecache_record_write' AND t.tgenabled = 'A'
                 AND c.relhastriggers
                 -- AFTER INSERT OR UPDATE OR DELETE FOR EACH ROW, with no column list or condition.
                 AND t.tgtype = 29 AND t.tgattr[0] IS NULL AND t.tgqual IS NULL
                 AND (SELECT proname FROM pg_proc WHERE oid = t.tgfoid
                         AND pronamespace = 'fencecache'::regnamespace::oid) = source.trigger_function),
             format('!%s or a partition lacks the trigger fencecache_record_write in state ENABLE ALWAYS',
                    subject))),
           ARRAY(SELECT i.inhrelid FROM pg_inherits i WHERE i.inhparent = ANY (table_ids))
      INTO facts, table_ids FROM pg_class c WHERE c.oid = ANY (table_ids);
  END LOOP;
  RETURN facts;
END $$;

-- Returns the facts of all source tables, sorted. It takes no lock on them.
CREATE OR REPLACE FUNCTION fencecache.list_facts(prefix text) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT fact FROM fencecache.source_table s, unnest(fencecache.describe_source(s)) fact
                WHERE s.key_prefix = prefix ORDER BY fact COLLATE "C");
END $$;

-- Returns why changes can go unnoticed, or NULL. Problems sort first.
CREATE OR REPLACE FUNCTION fencecache.find_problem(facts text[]) RETURNS text
LANGUAGE sql IMMUTABLE AS $$ SELECT CASE WHEN starts_with(facts[1], '!') THEN substr(facts[1], 2) END $$;

-- Returns the locks that can block a statement in this database. A predicate lock blocks nothing, and
-- keeps its transaction's ids after that has committed.
CREATE OR REPLACE FUNCTION fencecache.list_locks() RETURNS TABLE (
  locktype text, relation oid, transactionid xid, virtualtransaction text, pid integer, mode text, granted boolean)
LANGUAGE sql AS $$
  SELECT locktype, relation, transactionid, virtualtransaction, pid, mode, granted FROM pg_locks
   WHERE mode <> 'SIReadLock'
     AND coalesce(database, 0) IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
$$;

-- Returns those of the virtual transaction ids that are open. An id survives PREPARE TRANSACTION, but
-- not a restart or promotion.
CREATE OR REPLACE FUNCTION fencecache.list_open_writers(writer_ids text[]) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
  IF pg_is_in_recovery() THEN
    RETURN '{}';
  END IF;
  RETURN ARRAY(SELECT id FROM unnest(writer_ids) id
                WHERE id IN (SELECT virtualtransaction FROM fencecache.list_locks())
                  AND (SELECT fencecache.has_current_history()));
END $$;

-- Whether the stored fingerprint describes the catalog, and no tracked writer has ended.
CREATE OR REPLACE FUNCTION fencecache.has_current_fingerprint(prefix text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM fencecache.cached_table
     WHERE key_prefix = prefix AND fencecache.find_problem(fingerprint) IS NULL
       AND fingerprint = fencecache.list_facts(prefix)
       AND (unrecorded_writers = '{}' OR unrecorded_writers = fencecache.list_open_writers(unrecorded_writers)));
END $$;

-- Whether each visible change to the values of the prefix's keys is in the outbox or in a batch.
CREATE OR REPLACE FUNCTION fencecache.is_prefix_tracked(prefix text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN NOT EXISTS (SELECT FROM fencecache.bulk_write WHERE key_prefix IN (prefix, '')
                        AND transaction_id IS DISTINCT FROM pg_current_xact_id_if_assigned())
     AND coalesce((SELECT true FROM fencecache.catalog_digest d
                    WHERE scope = 'prefix=' || prefix AND digest = fencecache.compute_digest(d)),
                  fencecache.has_current_fingerprint(prefix));
END $$;

CREATE OR REPLACE FUNCTION fencecache.is_tracked(cached fencecache.cached_table) RETURNS boolean
LANGUAGE sql STABLE AS 'SELECT fencecache.is_prefix_tracked(cached.key_prefix)';

CREATE OR REPLACE FUNCTION fencecache.is_empty_partition(table_id oid) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '5ms' AS $$
BEGIN
  RETURN pg_relation_size(table_id) IS NOT DISTINCT FROM 0;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

-- Records the operator's statement that no program updates pg_class directly. A new version of a table's row
-- there then invalidates nothing by itself.
CREATE OR REPLACE FUNCTION fencecache.trust_catalog(is_trusted boolean = true) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  UPDATE fencecache.installation SET is_catalog_trusted = is_trusted WHERE true
$$;

-- Returns the table or partition that a fact about its storage, trigger or pg_class row concerns.
CREATE OR REPLACE FUNCTION fencecache.parse_table_id(fact text) RETURNS oid LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN fact ~ '^the (storage|trigger|pg_class row) ' THEN split_part(split_part(fact, '#', -1), ':', 1)::oid END
$$;

-- Returns the new facts of the triggers and pg_class rows that were rewritten. Writes can have gone
-- unrecorded in between.
CREATE OR REPLACE FUNCTION fencecache.list_rewritten_facts(old_facts text[], new_facts text[])
RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY
  SELECT fact FROM (SELECT unnest(new_facts) EXCEPT SELECT unnest(old_facts)) added (fact)
   WHERE fact ~ '^the (trigger|pg_class row) '
     AND fencecache.parse_table_id(fact) IN (SELECT fencecache.parse_table_id(unnest(old_facts)))
     AND NOT (starts_with(fact, 'the pg_class row ') AND (SELECT is_catalog_trusted FROM fencecache.installation));
END $$;

-- Returns the differences that can have changed a value, or NULL. A new enum label is in no cached
-- value. A new partition that is empty now adds no row, whatever it held when it was attached.
-- A column whose catalog row changed can have been renamed and renamed back. A trigger that read
-- another column under its name meanwhile has made a renumbered write, unless that other column is
-- the one in trigger_columns. A change to a renumbered column's row therefore always counts.
CREATE OR REPLACE FUNCTION fencecache.describe_change(
  old_facts text[], new_facts text[], has_renumbered_write boolean) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
  RETURN coalesce(
    fencecache.find_problem(new_facts),
    CASE WHEN fencecache.find_problem(old_facts) IS NOT NULL THEN 'its writes are recorded again'
         WHEN cardinality(old_facts) = 1 THEN 'a change to ' || rtrim(old_facts[1], '#') END,
    (SELECT left('a change to ' || string_agg(DISTINCT substring(fact FROM '^(.*)#'), ', '), 500)
       FROM (SELECT fact FROM (SELECT unnest(old_facts) EXCEPT SELECT unnest(new_facts)) removed (fact)
              WHERE fact !~ '^the (pg_class row|edit key) '
                AND (has_renumbered_write OR NOT starts_with(fact, 'the catalog row '))
             UNION ALL
             SELECT fencecache.list_rewritten_facts(old_facts, new_facts)
             UNION ALL
             SELECT fact FROM (SELECT unnest(new_facts) EXCEPT SELECT unnest(old_facts)) added (fact)
              WHERE CASE WHEN fact ~ '^the (storage|trigger) '
                         THEN NOT fencecache.is_empty_partition(fencecache.parse_table_id(fact))
                         ELSE fact !~ '^(enum label|the catalog row|the pg_class row|the edit key) ' END) changed (fact)));
END $$;

-- Whether earlier edits can be under other edit keys. A new partition only adds a fact, and has no such edits.
CREATE OR REPLACE FUNCTION fencecache.has_edit_key_change(old_facts text[], new_facts text[]) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN EXISTS (SELECT fact FROM unnest(old_facts) fact WHERE starts_with(fact, 'the edit key ')
                 EXCEPT SELECT unnest(new_facts))
      OR EXISTS (SELECT fact FROM unnest(new_facts) fact WHERE starts_with(fact, 'the edit key column=')
                 EXCEPT SELECT unnest(old_facts));
END $$;

-- A commit becomes visible before it invalidates the plans and catalog caches of other sessions, and
-- releases its locks afterwards. In between, those locks belong to the local transaction number 0, or
-- to a prepared transaction that is no longer listed.
CREATE OR REPLACE FUNCTION fencecache.await_catalog_invalidations() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  FOR attempt IN 1 .. 1000 LOOP
    IF NOT EXISTS (WITH held AS MATERIALIZED (SELECT * FROM fencecache.list_locks())
                   SELECT FROM held
                    WHERE locktype IN ('relation', 'object')
                      AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
                      AND CASE WHEN pid IS NOT NULL THEN virtualtransaction LIKE '%/0'
                               ELSE virtualtransaction NOT IN (
                                 SELECT virtualtransaction FROM held JOIN pg_prepared_xacts ON transaction = transactionid
                                  WHERE pid IS NULL) END) THEN
      RETURN;
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RAISE lock_not_available USING MESSAGE = 'a migration has not finished its commit within timeout=1s';
END $$;

-- A direct update of a catalog, or a replaced function, does not wait for the writers that have skipped
-- the trigger. This notes the open writers of the tables that facts concern, so that the end of each
-- counts as a further change.
CREATE OR REPLACE FUNCTION fencecache.track_open_writers(prefix text, facts text[], is_prepared_only boolean = false)
RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.cached_table SET unrecorded_writers = unrecorded_writers || writer_ids
    FROM (SELECT array_agg(DISTINCT virtualtransaction) FROM fencecache.list_locks()
           WHERE relation IN (SELECT fencecache.parse_table_id(unnest(facts))) AND mode = 'RowExclusiveLock' AND granted
             AND (pid IS NULL OR (pid <> pg_backend_pid() AND NOT is_prepared_only))) writers (writer_ids)
   WHERE key_prefix = prefix AND writer_ids IS NOT NULL
$$;

-- Keeps the prefixes' version offsets from rising until this transaction ends. The lock with the key 0
-- covers every prefix.
CREATE OR REPLACE FUNCTION fencecache.pin_version_offsets(key_prefixes text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock_shared('fencecache.cached_table'::regclass::integer, lock_key)
     FROM (SELECT 0 UNION ALL SELECT hashtext(unnest(key_prefixes))) keys (lock_key);
END $$;

-- Returns false if a transaction still pins the offset, as a commit does while it waits for a standby.
CREATE OR REPLACE FUNCTION fencecache.try_lock_version_offset(prefix text, may_wait boolean) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('fencecache.cached_table'::regclass::integer, hashtext(prefix)) WHERE may_wait;
  RETURN pg_try_advisory_xact_lock('fencecache.cached_table'::regclass::integer, hashtext(prefix));
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  RETURN false;
END $$;

-- Returns the rows that have become visible since head_snapshot. A round deletes all earlier ones, which a
-- long snapshot keeps in the table, so this must not visit them.
CREATE OR REPLACE FUNCTION fencecache.list_renumbered_writes(head_snapshot pg_snapshot)
RETURNS TABLE (row_id tid, written_prefix text) LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN QUERY
    SELECT w.* FROM fencecache.list_ended_ranges(coalesce(head_snapshot, '1:1:'), pg_current_snapshot()), LATERAL (
      SELECT ctid, key_prefix FROM fencecache.renumbered_write WHERE transaction_id BETWEEN first_id AND last_id OFFSET 0) w;
END $$;

-- The table's file is empty unless columns have been renumbered, and its size costs no query.
CREATE OR REPLACE FUNCTION fencecache.has_renumbered_write(head_snapshot pg_snapshot) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF pg_relation_size('fencecache.renumbered_write') = 0 THEN
    RETURN false;
  END IF;
  RETURN EXISTS (SELECT FROM fencecache.list_renumbered_writes(head_snapshot));
END $$;

CREATE OR REPLACE FUNCTION fencecache.delete_renumbered_writes(row_ids tid[]) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
BEGIN
  DELETE FROM fencecache.renumbered_write WHERE ctid = ANY (row_ids);
END $$;

-- Stores the new fingerprints, and raises the versions of the key prefixes whose values may have
-- changed without outbox rows. The caller holds the log's lock, and takes its snapshot afterwards.
-- A prefix with a pinned offset is returned at once, and again when its versions have risen. In between,
-- its row of bulk_write with deferral_id keeps it from being served. With must_defer that holds for every
-- changed prefix, and the caller needs no later snapshot.
CREATE OR REPLACE FUNCTION fencecache.record_changes(must_defer boolean) RETURNS TABLE (prefix text, cause text)
LANGUAGE plpgsql AS $$
DECLARE
  deferral_id CONSTANT xid8 := '0';
  is_deferred boolean;
  old_facts text[];
  new_facts text[];
  head_snapshot CONSTANT pg_snapshot := (SELECT snapshot FROM fencecache.batch ORDER BY position DESC LIMIT 1);
  renumbered_ids tid[];
  writer_ids text[];
  open_ids text[];
  has_new_facts boolean := false;
  -- Parallel arrays of the facts about tables whose open writers can have skipped the trigger.
  tracked_prefixes text[] := '{}';
  tracked_facts text[] := '{}';
  unverified CONSTANT record := fencecache.list_unverified_prefixes();
BEGIN
  FOR prefix IN SELECT key_prefix FROM fencecache.cached_table
                 WHERE key_prefix = ANY (unverified.prefixes) AND CASE WHEN key_prefix = ANY (unverified.prefixes)
                   THEN fingerprint <> fencecache.list_facts(key_prefix) OR unrecorded_writers <> '{}' END
                UNION SELECT key_prefix FROM fencecache.bulk_write WHERE key_prefix <> ''
                UNION SELECT written_prefix COLLATE "C" FROM fencecache.list_renumbered_writes(head_snapshot)
  LOOP
    -- One snapshot shows both the facts and the writes that preceded them.
    SELECT fingerprint, CASE WHEN key_prefix IS NOT NULL THEN fencecache.list_facts(prefix) END, unrecorded_writers,
           ARRAY(SELECT row_id FROM fencecache.list_renumbered_writes(head_snapshot) WHERE written_prefix = prefix),
           CASE WHEN key_prefix IS NULL THEN 'uninstall' END
      INTO old_facts, new_facts, writer_ids, renumbered_ids, cause
      FROM (SELECT) one_row LEFT JOIN fencecache.cached_table ON key_prefix = prefix;
    PERFORM fencecache.delete_renumbered_writes(renumbered_ids) WHERE renumbered_ids <> '{}';
    IF writer_ids <> '{}' THEN
      open_ids := fencecache.list_open_writers(writer_ids);
      IF open_ids <> writer_ids THEN
        cause := 'the end of a transaction that can have skipped the trigger';
        UPDATE fencecache.cached_table SET unrecorded_writers = open_ids WHERE key_prefix = prefix;
        -- Those that were prepared have other ids now.
        PERFORM fencecache.track_open_writers(prefix, new_facts, true) WHERE NOT fencecache.has_current_history();
      END IF;
    END IF;
    IF old_facts <> new_facts THEN
      DELETE FROM fencecache.catalog_digest WHERE scope IN ('tables', 'prefix=' || prefix);
      cause := coalesce(fencecache.describe_change(old_facts, new_facts, renumbered_ids <> '{}'), cause);
      has_new_facts := true;
      tracked_facts := tracked_facts || CASE WHEN fencecache.find_problem(old_facts) IS NOT NULL THEN new_facts
                                             ELSE ARRAY(SELECT fencecache.list_rewritten_facts(old_facts, new_facts)) END;
      tracked_prefixes := tracked_prefixes || array_fill(prefix, ARRAY[cardinality(tracked_facts) - cardinality(tracked_prefixes)]);
    END IF;
    DELETE FROM fencecache.bulk_write WHERE key_prefix = prefix AND transaction_id <> deferral_id;
    cause := coalesce(cause, CASE WHEN FOUND THEN 'a transaction whose rows were not all recorded' END);
    is_deferred := EXISTS (SELECT FROM fencecache.bulk_write WHERE key_prefix = prefix AND transaction_id = deferral_id);
    UPDATE fencecache.cached_table
       SET fingerprint = new_facts, fingerprint_id = DEFAULT,
           permit_floor = CASE WHEN fencecache.has_edit_key_change(old_facts, new_facts)
                               THEN fencecache.get_next_write_number() ELSE permit_floor END
     WHERE key_prefix = prefix AND fingerprint <> new_facts;
    -- Nothing has been served since an earlier problem was recorded.
    CONTINUE WHEN (cause IS NULL AND NOT is_deferred)
               OR fencecache.find_problem(old_facts) || fencecache.find_problem(new_facts) <> '';
    -- Each API commit that used the old offset is in the caller's snapshot, or will abort.
    IF must_defer OR NOT fencecache.try_lock_version_offset(prefix, may_wait => NOT is_deferred) THEN
      INSERT INTO fencecache.bulk_write VALUES (deferral_id, prefix) ON CONFLICT DO NOTHING;
      IF cause IS NOT NULL THEN
        RETURN NEXT;
      END IF;
      CONTINUE;
    END IF;
    DELETE FROM fencecache.bulk_write WHERE key_prefix = prefix AND transaction_id = deferral_id;
    cause := coalesce(cause, 'the end of a commit that was running during the previous change');
    -- The new offset puts every version of the prefix above every earlier one.
    UPDATE fencecache.cached_table t
       SET fingerprint_id = DEFAULT, sweep_after_key = '', fork_numbers = '{}', fork_offsets = '{}',
           version_offset = fencecache.compute_version(t, nextval('fencecache.write_number'))
     WHERE key_prefix = prefix;
    RETURN NEXT;
  END LOOP;
  -- Reading pg_locks costs as much as all other work for a prefix, so the prefixes share that.
  IF has_new_facts THEN
    -- A statement that is planned for a new fingerprint_id must not see an older catalog.
    PERFORM fencecache.await_catalog_invalidations();
    PERFORM fencecache.track_open_writers(tracked_prefix, array_agg(fact))
       FROM unnest(tracked_prefixes, tracked_facts) tracked (tracked_prefix, fact)
      WHERE fencecache.parse_table_id(fact) = ANY (ARRAY(
              SELECT relation FROM fencecache.list_locks() WHERE mode = 'RowExclusiveLock'))
      GROUP BY tracked_prefix;
  END IF;
  IF unverified.prefixes <> '{}' OR NOT unverified.has_table_digest THEN
    PERFORM fencecache.store_digests(unverified.prefixes, unverified.has_table_digest);
  END IF;
END $$;
