-- The functions that triggers call. They run with the installer's rights.

-- Returns a number above all that were drawn before. nextval would replace the lastval() from which
-- an application takes the id of the row that it inserted. A plain SQL insert therefore takes the
-- odd number between two draws, which also exceeds the drawn number of the key's last delete.
CREATE OR REPLACE FUNCTION fencecache.choose_write_number(is_insert boolean) RETURNS bigint
LANGUAGE sql AS $$
  SELECT CASE WHEN is_insert AND pg_catalog.textne(
                     pg_catalog.current_setting('fencecache.offset_sum', true), '') IS NOT TRUE
              THEN pg_catalog.int8inc(pg_catalog.pg_sequence_last_value('fencecache.write_number'))
              ELSE pg_catalog.nextval('fencecache.write_number') END
$$;

-- Write numbers of one key rise in commit order, because each is drawn under the key's row lock.
CREATE OR REPLACE FUNCTION fencecache.record_write(written_key text, is_delete boolean) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  new_write_number bigint;
BEGIN
  IF octet_length(written_key) > 1024 THEN
    RETURN NULL;  -- No client can name this key.
  END IF;
  WITH recorded AS (
    INSERT INTO fencecache.key_version
    VALUES (nextval('fencecache.write_number'), pg_current_xact_id(), is_delete, written_key)
    ON CONFLICT (key) DO UPDATE
       SET write_number = nextval('fencecache.write_number'),
           transaction_id = excluded.transaction_id, is_deleted = is_delete
    RETURNING transaction_id, write_number, key)
  INSERT INTO fencecache.outbox TABLE recorded RETURNING write_number INTO new_write_number;
  RETURN new_write_number;
END $$;

-- Makes this transaction's commit invalidate every key with one of the prefixes.
CREATE OR REPLACE FUNCTION fencecache.record_bulk_write(prefixes text[]) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO fencecache.bulk_write SELECT pg_current_xact_id(), unnest(prefixes) ON CONFLICT DO NOTHING
$$;

-- Ends the recording of this transaction's writes to the prefixes, if it has made too many.
CREATE OR REPLACE FUNCTION fencecache.detect_bulk_write(prefixes text[], max_write_count integer)
RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF EXISTS (SELECT FROM fencecache.outbox WHERE transaction_id = pg_current_xact_id()
             OFFSET max_write_count) THEN
    PERFORM fencecache.record_bulk_write(prefixes), set_config('fencecache.has_bulk_write', 'on', true);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.has_bulk_write(prefixes text[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN prefixes <@ ARRAY(SELECT key_prefix FROM fencecache.bulk_write
                            WHERE transaction_id = pg_current_xact_id());
END $$;

-- Computes a trigger's keys after a migration, which must not make the user's writes fail. Each
-- query yields two keys of its prefix. If it no longer fits the table, every key counts as written.
CREATE OR REPLACE FUNCTION fencecache.evaluate_keys(
  old_row anyelement, new_row anyelement, prefixes text[], queries text[]) RETURNS text[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  keys text[];
  pair text[];
BEGIN
  FOR index IN 1 .. cardinality(queries) LOOP
    BEGIN
      EXECUTE queries[index] INTO pair USING old_row, new_row;
    EXCEPTION WHEN undefined_column OR undefined_function THEN
      pair := ARRAY[NULL, NULL];
      PERFORM fencecache.record_bulk_write(prefixes[index:index]);
    END;
    keys := keys || pair;
  END LOOP;
  RETURN keys;
END $$;
