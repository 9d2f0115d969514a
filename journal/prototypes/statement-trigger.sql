-- A prototype that records a table's updates once per statement. It applies to an installed table
-- item (id bigint PRIMARY KEY, ...) with the prefix "product:". It is unsound, because an update
-- that SPI_execute stops at its row limit fires no statement trigger. It leaves out fingerprints, migrations and the size limits.

-- Whether every update of the table fires its statement trigger with complete transition tables.
CREATE FUNCTION fencecache.has_complete_transition_tables(table_id regclass) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  server_version CONSTANT integer := current_setting('server_version_num');
BEGIN
  -- Earlier minor releases omit the rows of a MERGE that shares its statement with another write.
  RETURN server_version >= CASE server_version / 10000 WHEN 15 THEN 150016 WHEN 16 THEN 160012 WHEN 17 THEN 170008 ELSE 180002 END
     AND NOT EXISTS (SELECT FROM pg_inherits WHERE table_id IN (inhrelid, inhparent));
END $$;

-- IMMUTABLE, so that a trigger's condition calls it once per statement. Logical replication fires no statement trigger.
CREATE FUNCTION fencecache.needs_row_trigger() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN NOT fencecache.has_complete_transition_tables('public.item')
      OR pg_catalog.texteq(pg_catalog.current_setting('session_replication_role'), 'replica');
END $$;

CREATE FUNCTION fencecache.record_updates() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  IF NOT (fencecache.require_confirmation() AND fencecache.has_complete_transition_tables('public.item')) THEN
    RETURN NULL;
  END IF;
  INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
  SELECT pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(),
         pg_catalog.concat('product:', id), false
    FROM new_rows
   WHERE pg_catalog.array_eq(ARRAY(SELECT id FROM old_rows), ARRAY(SELECT id FROM new_rows));
  IF NOT FOUND THEN
    PERFORM fencecache.lock_key(pg_catalog.concat('product:', id))
       FROM (SELECT id FROM new_rows EXCEPT SELECT id FROM old_rows) added;
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
    SELECT pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(),
           pg_catalog.concat('product:', id), false
      FROM (SELECT id FROM old_rows UNION SELECT id FROM new_rows) written;
  END IF;
  RETURN CASE WHEN fencecache.has_foreign_objects('fencecache.outbox', 'fencecache.key_lock')
              THEN fencecache.record_unverified_write('{product:}', 'fencecache.outbox', 'fencecache.key_lock') END;
END $$;

DO $$
BEGIN
  EXECUTE format('
    CREATE OR REPLACE TRIGGER fencecache_record_write AFTER INSERT OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION %1$s();
    CREATE TRIGGER fencecache_record_update AFTER UPDATE ON item FOR EACH ROW
    WHEN (fencecache.needs_row_trigger()) EXECUTE FUNCTION %1$s()',
    (SELECT tgfoid::regproc FROM pg_trigger WHERE tgrelid = 'item'::regclass AND tgname = 'fencecache_record_write'));
END $$;
CREATE TRIGGER fencecache_record_updates AFTER UPDATE ON item REFERENCING OLD TABLE old_rows NEW TABLE new_rows
EXECUTE FUNCTION fencecache.record_updates();
ALTER TABLE item ENABLE ALWAYS TRIGGER fencecache_record_write, ENABLE ALWAYS TRIGGER fencecache_record_update,
  ENABLE ALWAYS TRIGGER fencecache_record_updates;
