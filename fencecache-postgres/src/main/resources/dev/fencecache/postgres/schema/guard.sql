-- Guards this schema against other programs. A change that can have lost a write's record or a
-- version is a row of bulk_write with the empty prefix. While one is visible nothing is served, and
-- the next round starts a history that shares nothing with the previous one.

-- Our own transactions set fencecache.is_own_write, and API commits fencecache.offset_sum.
CREATE OR REPLACE FUNCTION fencecache.guard_table() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('fencecache.is_own_write', true) = 'on'
     OR (TG_NAME IN ('guard_update', 'guard_insert') AND current_setting('fencecache.offset_sum', true) <> '') THEN
    RETURN NULL;
  ELSIF NOT EXISTS (TABLE fencecache.installation) THEN
    RETURN NULL;  -- A schema-only copy has nothing to protect.
  ELSIF TG_OP = 'INSERT' AND NOT EXISTS (
    SELECT FROM fencecache.history WHERE database_identity = fencecache.get_database_identity()) THEN
    RETURN NULL;  -- A copy is being loaded, and its first round starts a new history.
  ELSIF TG_ARGV[0] = 'refuse' THEN
    RAISE insufficient_privilege USING MESSAGE = format(
      'only fencecache may %s table=fencecache.%I; "fencecache postgres uninstall" removes it',
      TG_OP, TG_TABLE_NAME);
  END IF;
  PERFORM fencecache.record_bulk_write('{""}');
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION fencecache.list_guarded_tables() RETURNS oid[] LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT DISTINCT (SELECT tgrelid FROM pg_trigger WHERE oid = objid) FROM pg_depend
                WHERE refclassid = 'pg_proc'::regclass AND refobjid = to_regproc('fencecache.guard_table'))
$$;

-- Returns other programs' objects that can discard, change or hide the rows of our tables.
CREATE OR REPLACE FUNCTION fencecache.list_foreign_objects(table_ids oid[]) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('rule %I on %s', rulename, ev_class::regclass) FROM pg_rewrite WHERE ev_class = ANY (table_ids)
  UNION ALL
  -- BEFORE and FOR EACH ROW.
  SELECT format('trigger %I on %s', tgname, tgrelid::regclass) FROM pg_trigger
   WHERE tgrelid = ANY (table_ids) AND tgtype::integer & 3 = 3
  UNION ALL
  SELECT format('the inheritance of %s from %s', inhrelid::regclass, inhparent::regclass)
    FROM (SELECT * FROM pg_inherits WHERE inhparent = ANY (table_ids)
          UNION SELECT * FROM pg_inherits WHERE inhrelid = ANY (table_ids)) links
  UNION ALL
  -- Writers insert into these with ON CONFLICT DO NOTHING. REINDEX CONCURRENTLY appends to a name.
  SELECT format('index %s', indexrelid::regclass) FROM pg_index
   WHERE indrelid = ANY ('{fencecache.outbox,fencecache.bulk_write,fencecache.renumbered_write}'::regclass[]::oid[])
     AND (indisunique OR indisexclusion)
     AND (SELECT relname FROM pg_class WHERE oid = indexrelid) !~ '^(outbox_view_keys|(bulk|renumbered)_write_pkey)'
$$;

CREATE OR REPLACE FUNCTION fencecache.describe_foreign_objects(table_ids oid[]) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT pg_catalog.string_agg(description, ', ') FROM fencecache.list_foreign_objects(table_ids) description);
END $$;

-- A STABLE function has the snapshot of the statement that fires it.
CREATE OR REPLACE FUNCTION fencecache.raise_foreign_objects() RETURNS trigger
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE SQLSTATE 'FCOBJ' USING MESSAGE = coalesce((
    SELECT string_agg(description, ', ')
      FROM fencecache.list_foreign_objects(current_setting('fencecache.checked_table_ids')::oid[]) description), '');
END $$;

CREATE OR REPLACE TRIGGER guard_objects BEFORE UPDATE ON fencecache.snapshot_child
EXECUTE FUNCTION fencecache.raise_foreign_objects();

-- Like describe_foreign_objects, but also sees the objects that are newer than the transaction's snapshot.
-- At every isolation level, a foreign key's cascade runs in the latest snapshot. Its trigger returns the result
-- in an error, which undoes the writes. No statement scans snapshot_parent or writes a row of snapshot_child,
-- so serializable callers do not conflict.
CREATE OR REPLACE FUNCTION fencecache.describe_latest_foreign_objects(table_ids oid[]) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') IN ('read committed', 'read uncommitted') THEN
    RETURN fencecache.describe_foreign_objects(table_ids);
  END IF;
  BEGIN
    PERFORM set_config('fencecache.checked_table_ids', table_ids::text, true);
    FOR step IN 1 .. 2 LOOP
      INSERT INTO fencecache.snapshot_parent VALUES (pg_backend_pid()) ON CONFLICT (id) DO UPDATE SET id = -excluded.id;
    END LOOP;
    RAISE SQLSTATE 'FCOBJ' USING MESSAGE = 'unknown, because the foreign key of fencecache.snapshot_child is not enforced';
  EXCEPTION WHEN SQLSTATE 'FCOBJ' THEN
    RETURN nullif(SQLERRM, '');
  END;
END $$;

-- An object that is dropped before the next round leaves no trace, so each writer checks the tables into which
-- it has inserted. This is declared IMMUTABLE so that it runs when a trigger is planned, and the regclass
-- constants make a new object invalidate that plan.
CREATE OR REPLACE FUNCTION fencecache.has_foreign_objects(VARIADIC table_ids regclass[]) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN fencecache.describe_latest_foreign_objects(table_ids::oid[]) IS NOT NULL;
END $$;

-- Invalidates the prefixes if a foreign object can have discarded or changed this write's rows. Returns NULL.
CREATE OR REPLACE FUNCTION fencecache.record_unverified_write(prefixes text[], VARIADIC table_ids regclass[])
RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  foreign_objects CONSTANT text := fencecache.describe_latest_foreign_objects(table_ids::oid[]);
BEGIN
  IF foreign_objects IS NOT NULL THEN
    -- A statement that a rule has rewritten to nothing depends on no table, so its plan would outlive the rule.
    DISCARD PLANS;
    PERFORM fencecache.record_bulk_write(prefixes);
    IF NOT fencecache.has_bulk_write(prefixes) THEN
      RAISE 'objects=[%] keep fencecache from recording this write; remove them', foreign_objects;
    END IF;
    -- Otherwise each further row would plan the trigger again.
    PERFORM set_config('fencecache.has_bulk_write', 'on', true);
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION fencecache.reject_foreign_objects(VARIADIC table_ids regclass[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  foreign_objects CONSTANT text := fencecache.describe_latest_foreign_objects(table_ids::oid[]);
BEGIN
  IF foreign_objects IS NOT NULL THEN
    DISCARD PLANS;  -- As in record_unverified_write.
    RAISE transaction_rollback USING MESSAGE = format(
      'objects=[%s] can discard or change the rows of fencecache''s tables; remove them', foreign_objects);
  END IF;
END $$;

-- Follows the writes of a commit, a listing's step or the cleanup, and aborts it beside a foreign object.
CREATE OR REPLACE FUNCTION fencecache.verify_own_writes() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF fencecache.has_foreign_objects(
       'fencecache.outbox', 'fencecache.key_lock', 'fencecache.write_summary', 'fencecache.request',
       'fencecache.forgotten_request', 'fencecache.listing', 'fencecache.listing_change',
       'fencecache.listing_progress', 'fencecache.listing_summary') THEN
    PERFORM fencecache.reject_foreign_objects(VARIADIC fencecache.list_guarded_tables()::regclass[]);
  END IF;
END $$;

-- Returns what recording depends on. A definition survives a dump; row_version also shows a change
-- that was undone. relhasrules stays set after a rule is dropped. Only applications call read_values,
-- so it can be granted to them.
CREATE OR REPLACE FUNCTION fencecache.list_schema_objects(function_names name[])
RETURNS TABLE (row_version text, definition text) LANGUAGE sql STABLE AS $$
  WITH guarded (ids) AS MATERIALIZED (SELECT fencecache.list_guarded_tables())
  SELECT CASE proname WHEN 'read_values' THEN prosrc ELSE xmin::text END,
         ROW(proname, prosrc, prosecdef, proconfig, provolatile, proisstrict)::text
    FROM pg_proc WHERE proname = ANY (function_names) AND pronamespace = 'fencecache'::regnamespace
  UNION ALL
  SELECT concat(relpersistence, relrowsecurity, relhastriggers, relhasrules, relhassubclass, relname),
         ROW(relname, relpersistence, relrowsecurity, relhastriggers)::text
    FROM pg_class WHERE oid = ANY ((TABLE guarded)::oid[])
  UNION ALL
  SELECT xmin::text, ROW(tgrelid::regclass, tgname, tgtype, tgenabled)::text
    FROM pg_trigger WHERE tgrelid = ANY ((TABLE guarded)::oid[]) AND tgfoid = to_regproc('fencecache.guard_table')
  UNION ALL
  SELECT xmin::text,
         ROW(attrelid::regclass, attname, atttypid::regtype, attcollation::regcollation, atthasdef, attgenerated)::text
    FROM pg_attribute WHERE attrelid = ANY ((TABLE guarded)::oid[]) AND attnum > 0 AND NOT attisdropped
  UNION ALL
  SELECT description, description FROM guarded, fencecache.list_foreign_objects(ids) description
  UNION ALL
  SELECT xmin::text, ROW(seqincrement, seqcache, seqcycle)::text
    FROM pg_sequence WHERE seqrelid = 'fencecache.write_number'::regclass
$$;

CREATE OR REPLACE FUNCTION fencecache.hash_row_versions(function_names name[]) RETURNS numeric
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT sum(hashtextextended(row_version, 0)) FROM fencecache.list_schema_objects(function_names));
END $$;

CREATE OR REPLACE FUNCTION fencecache.hash_definitions(function_names name[]) RETURNS bytea
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT sha256(convert_to(string_agg(definition, '' ORDER BY definition COLLATE "C"), 'UTF8'))
    FROM fencecache.list_schema_objects(function_names)
$$;

-- Accepts the current objects as those of the installer.
CREATE OR REPLACE FUNCTION fencecache.store_schema_state() RETURNS void LANGUAGE sql AS $$
  SELECT fencecache.delete_digests();
  UPDATE fencecache.schema_state
     SET row_version_hash = fencecache.hash_row_versions(function_names),
         definition_hash = fencecache.hash_definitions(function_names)
   WHERE true;
  UPDATE fencecache.source_table SET is_schema_altered = false WHERE is_schema_altered;
$$;

CREATE OR REPLACE FUNCTION fencecache.is_schema_altered() RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT definition_hash <> fencecache.hash_definitions(function_names) FROM fencecache.schema_state
$$;

CREATE OR REPLACE FUNCTION fencecache.detect_schema_change() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE fencecache.schema_state SET row_version_hash = fencecache.hash_row_versions(function_names)
   WHERE row_version_hash <> fencecache.hash_row_versions(function_names);
  IF FOUND THEN
    PERFORM fencecache.delete_digests();
    UPDATE fencecache.source_table SET is_schema_altered = (SELECT fencecache.is_schema_altered()) WHERE true;
    PERFORM fencecache.record_bulk_write('{""}');
    PERFORM fencecache.await_catalog_invalidations();
    PERFORM fencecache.track_open_writers(key_prefix, fingerprint) FROM fencecache.cached_table;
  END IF;
END $$;

-- A copy's first history needs all of its data. A restore sets the sequence after it has loaded the
-- tables, or with several jobs at least creates each table's triggers after loading it. Commits also need the
-- user's constraints and triggers, which precede restore_marker. A data-only restore never refreshes that, but
-- loads history after its trigger exists.
CREATE OR REPLACE FUNCTION fencecache.require_complete_restore() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM fencecache.history WHERE database_identity = fencecache.get_database_identity()) THEN
    RETURN;
  ELSIF fencecache.is_schema_altered() IS NOT FALSE THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'schema fencecache is partly restored or was altered; if no restore is running, run "fencecache postgres install"';
  ELSIF pg_sequence_last_value('fencecache.write_number') IS NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'schema fencecache is partly restored; if no restore is running, run "SELECT nextval(''fencecache.write_number'')"';
  ELSIF NOT EXISTS (SELECT FROM pg_class WHERE oid = to_regclass('fencecache.restore_marker') AND NOT relispopulated) THEN
    RETURN;
  ELSIF EXISTS (SELECT FROM fencecache.history h, pg_trigger t
                 WHERE tgrelid = 'fencecache.history'::regclass AND age(h.xmin) > age(t.xmin)) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'the database is partly restored; if no restore is running, run "REFRESH MATERIALIZED VIEW fencecache.restore_marker"';
  ELSIF (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = to_regclass('fencecache.restore_marker')) THEN
    -- A dump of this database would otherwise have no refresh, and its restore would never count as complete.
    REFRESH MATERIALIZED VIEW fencecache.restore_marker;
  END IF;
END $$;

-- Whether the sequence draws even numbers, and has not been set back since head.
CREATE OR REPLACE FUNCTION fencecache.has_valid_sequence(head fencecache.batch) RETURNS boolean LANGUAGE sql AS $$
  SELECT fencecache.get_next_write_number() % 2 = 1
     AND (fencecache.get_next_write_number() <= head.next_write_number) IS NOT TRUE
$$;

-- Makes assign_history reset the history if the schema was changed. The caller holds the log's lock.
CREATE OR REPLACE FUNCTION fencecache.record_schema_changes(head fencecache.batch) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  last_number CONSTANT bigint := fencecache.get_next_write_number() - 1;
BEGIN
  PERFORM fencecache.require_complete_restore();
  IF NOT fencecache.has_current_digest('schema') THEN
    PERFORM fencecache.detect_schema_change();
    PERFORM fencecache.store_schema_digest();
  END IF;
  DELETE FROM fencecache.bulk_write WHERE key_prefix = '';
  IF FOUND OR NOT fencecache.has_valid_sequence(head) THEN
    -- As in record_changes.
    PERFORM pg_advisory_xact_lock('fencecache.cached_table'::regclass::integer, 0);
    PERFORM setval('fencecache.write_number', (highest + 1) & ~1)
       FROM greatest(head.next_write_number, last_number,
                     (SELECT max(write_number) FROM fencecache.outbox),
                     -- A draw appends no batch, and a new permit must exceed every present or future floor.
                     (SELECT greatest(permit_floor, next_permit_floor) FROM fencecache.forgotten_request),
                     (SELECT max(permit_number) FROM fencecache.request)) highest
      WHERE highest + 1 >= fencecache.get_next_write_number();
    UPDATE fencecache.history SET database_identity = NULL
     WHERE database_identity = fencecache.get_database_identity();
  END IF;
END $$;

DO $$
DECLARE
  guard record;
BEGIN
  PERFORM fencecache.lock_log();
  ALTER SEQUENCE fencecache.write_number INCREMENT BY 2 CACHE 1 NO CYCLE;
  FOR guard IN
    SELECT trigger_name, firing, action,
           CASE WHEN action = 'refuse' AND firing = '' THEN 'BEFORE ' ELSE 'AFTER ' END || events AS events,
           c.oid::regclass AS table_id,
           c.relpersistence <> 'p' OR c.relrowsecurity AS is_altered
      FROM (VALUES
        ('{batch,write_summary,bulk_write,renumbered_write}'::text[],
         'guard', 'UPDATE OR DELETE OR TRUNCATE', '', 'record'),
        ('{outbox,key_lock}', 'guard', 'DELETE OR TRUNCATE', '', 'record'),
        ('{outbox}', 'guard_update', 'UPDATE', '', 'record'),
        -- A trigger for inserts into the outbox would slow every write. A restore loads request after it.
        ('{batch,request}', 'guard_insert', 'INSERT', '', 'record'),
        ('{write_summary}', 'guard_insert', 'INSERT', '', 'refuse'),
        ('{cached_table,source_table,schema_state}', 'guard', 'UPDATE OR DELETE OR TRUNCATE', '', 'refuse'),
        ('{installation,history,forgotten_request}', 'guard', 'DELETE OR TRUNCATE', '', 'refuse'),
        ('{request}', 'guard', 'TRUNCATE', '', 'refuse'),
        ('{request}', 'guard_delete', 'DELETE',
         'FOR EACH ROW WHEN (OLD.expires_at > greatest(now(), clock_timestamp()))', 'refuse')
      ) guards (table_names, trigger_name, events, firing, action), unnest(table_names) table_name
      JOIN pg_class c ON c.oid = ('fencecache.' || table_name)::regclass
  LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER %1$s %2$s ON %3$s %4$s EXECUTE FUNCTION fencecache.guard_table(%5$L);
                    ALTER TABLE %3$s ENABLE ALWAYS TRIGGER %1$s',
                   guard.trigger_name, guard.events, guard.table_id, guard.firing, guard.action);
    IF guard.is_altered THEN
      EXECUTE format('ALTER TABLE %s SET LOGGED, DISABLE ROW LEVEL SECURITY', guard.table_id);
    END IF;
  END LOOP;
END $$;

-- The first rewrite of a table updates the catalog row of each column that was added with a default, which
-- list_schema_objects would report after VACUUM FULL. Unlike ALTER TABLE, CLUSTER keeps the rows for older snapshots.
DO $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT DISTINCT ON (indrelid)
           format('CLUSTER %1$s USING %2$I; ALTER TABLE %1$s SET WITHOUT CLUSTER', indrelid::regclass, relname)
      FROM pg_index JOIN pg_class ON oid = indexrelid
     WHERE indrelid IN (SELECT attrelid FROM pg_attribute
                         WHERE attrelid = ANY (fencecache.list_guarded_tables()) AND atthasmissing)
       AND indisvalid AND indpred IS NULL
     ORDER BY indrelid, indexrelid
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;
