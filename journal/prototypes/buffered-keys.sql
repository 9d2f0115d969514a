-- A prototype in which the row trigger collects a statement's keys in a setting, and the last row inserts them.
-- It applies to an installed table item (id bigint PRIMARY KEY, ...) with the prefix "product:", and shows only the
-- cost. It leaves out nested statements, changed keys, migrations, the size limits, inserts and deletes.
CREATE FUNCTION fencecache.record_row() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  keys text;
BEGIN
  IF oideq(fencecache.match_columns('public.item', '{1}', ARRAY['id']), TG_RELID) AND fencecache.require_confirmation() THEN
    keys := CASE WHEN 'public.item'::regclass IS NOT NULL AND NEW.id = OLD.id
                      AND texteq(current_setting('fencecache.has_bulk_write', true), 'on') IS NOT TRUE
                 THEN concat(current_setting('fencecache.keys', true), 'product:', NEW.id) END;
    IF current_setting('fencecache.last_row') <> NEW.ctid::text THEN
      keys := set_config('fencecache.keys', keys || ',', true);
      RETURN NULL;
    END IF;
    IF strpos(keys, ',') = 0 THEN
      INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
      VALUES (pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), keys, false);
    ELSE
      INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
      SELECT pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(),
             string_to_table(keys, ','), false;
      keys := set_config('fencecache.keys', '', true);
    END IF;
    RETURN CASE WHEN fencecache.has_foreign_objects('fencecache.outbox')
                THEN fencecache.record_unverified_write('{product:}', 'fencecache.outbox') END;
  END IF;
  RAISE 'this prototype has no general path';
END $$;

-- The condition runs when a row's event is queued, so before the first event fires it has noted the last row.
CREATE OR REPLACE TRIGGER fencecache_record_write AFTER UPDATE ON item FOR EACH ROW
WHEN (set_config('fencecache.last_row', NEW.ctid::text, true) IS NOT NULL) EXECUTE FUNCTION fencecache.record_row();
