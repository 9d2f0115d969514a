-- The functions that triggers call. They run with the installer's rights.

-- Draws the first number above previous_number.
CREATE OR REPLACE FUNCTION fencecache.draw_write_number(previous_number bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  write_number bigint;
BEGIN
  LOOP
    write_number := pg_catalog.nextval('fencecache.write_number');
    EXIT WHEN pg_catalog.int8gt(write_number, previous_number);
  END LOOP;
  RETURN write_number;
END $$;

-- Returns the odd number between the last draw and the next. A schema-only copy has had no draw.
CREATE OR REPLACE FUNCTION fencecache.get_odd_number() RETURNS bigint LANGUAGE sql AS $$
  SELECT pg_catalog.int8inc(coalesce(pg_catalog.pg_sequence_last_value('fencecache.write_number'), 0))
$$;

-- Returns a number above all that were drawn, and above the key's previous_number unless this
-- transaction wrote that in plain SQL. It draws none, because nextval would replace the lastval() from
-- which an application or its trigger takes the id of the row that it inserted.
CREATE OR REPLACE FUNCTION fencecache.choose_write_number(previous_number bigint, previous_id xid8)
RETURNS bigint LANGUAGE sql AS $$
  SELECT greatest(
    fencecache.get_odd_number(),
    CASE WHEN pg_catalog.xid8eq(previous_id, pg_catalog.pg_current_xact_id())
          AND pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') IS NOT TRUE
         THEN previous_number
         ELSE pg_catalog.int8or(pg_catalog.int8inc(previous_number), 1) END)
$$;

-- Write numbers of one key rise in commit order, because each is chosen under the lock of the key's
-- row. A new row has no lock yet, so a tombstone can be collected after its number is chosen. The
-- sequence has then passed that number, and the second attempt chooses again under the lock.
CREATE OR REPLACE FUNCTION fencecache.record_write(written_key text, is_delete boolean) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  new_write_number bigint;
BEGIN
  IF octet_length(written_key) > 1024 THEN
    RETURN NULL;  -- No client can name this key.
  END IF;
  FOR attempt IN 1 .. 2 LOOP
    WITH recorded AS (
      INSERT INTO fencecache.key_version AS v
      VALUES (fencecache.choose_write_number(0, NULL), pg_current_xact_id(), is_delete, written_key)
      ON CONFLICT (key) DO UPDATE
         SET write_number = fencecache.choose_write_number(v.write_number, v.transaction_id),
             transaction_id = excluded.transaction_id, is_deleted = is_delete
      RETURNING *, fencecache.get_odd_number() AS odd_number)
    INSERT INTO fencecache.outbox
    SELECT transaction_id, write_number, key, false, write_number > odd_number
      FROM recorded WHERE write_number + 1 >= odd_number OR attempt = 2
    RETURNING write_number INTO new_write_number;
    EXIT WHEN FOUND;
  END LOOP;
  RETURN new_write_number;
END $$;

-- Returns table_id if each of its column_numbers has the parallel one of column_names, or else NULL.
-- It is declared IMMUTABLE so that it runs when a trigger is planned. The regclass constant makes
-- every ALTER TABLE invalidate that plan. The lookup does not depend on the writer's snapshot.
CREATE OR REPLACE FUNCTION fencecache.match_columns(
  table_id regclass, column_numbers integer[], column_names text[]) RETURNS oid
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN column_names = ARRAY(
    SELECT (pg_identify_object_as_address('pg_class'::regclass, table_id, column_number)).object_names[3]
      FROM unnest(column_numbers) column_number) THEN table_id END;
END $$;

CREATE OR REPLACE FUNCTION fencecache.record_renumbered_write(prefixes text[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO fencecache.renumbered_write SELECT pg_current_xact_id(), unnest(prefixes)
  ON CONFLICT DO NOTHING;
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

CREATE OR REPLACE FUNCTION fencecache.get_max_outbox_bytes() RETURNS bigint
LANGUAGE sql IMMUTABLE AS 'SELECT 1073741824';

-- Bounds the outbox while no cluster cleans it, at the price of a new history. One write in about
-- 1,000 calls this. A random range of blocks costs the same however many rows are dead.
CREATE OR REPLACE FUNCTION fencecache.trim_outbox() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  block_count CONSTANT integer := 64;
  outbox_bytes CONSTANT bigint := pg_relation_size('fencecache.outbox');
  first_block bigint;
  start_id tid;
  end_id tid;
BEGIN
  IF outbox_bytes <= fencecache.get_max_outbox_bytes() THEN
    RETURN;
  ELSIF (SELECT checkpoint_at < now() - interval '10 minutes' FROM fencecache.history) THEN
    first_block := abs(uuid_hash_extended(gen_random_uuid(), 0)
                       % (outbox_bytes / current_setting('block_size')::integer)) / block_count * block_count;
    start_id := format('(%s,0)', first_block);
    end_id := format('(%s,0)', first_block + block_count);
    DELETE FROM fencecache.outbox WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM fencecache.outbox
       WHERE ctid >= start_id AND ctid < end_id AND transaction_id <> pg_current_xact_id()
         -- The next round advances the sequence past this number.
         AND write_number IS DISTINCT FROM (SELECT max(write_number) FROM fencecache.outbox WHERE exceeds_sequence)
         FOR UPDATE SKIP LOCKED));
    PERFORM fencecache.record_bulk_write('{""}');
  END IF;
EXCEPTION WHEN serialization_failure THEN
  NULL;  -- Another writer has deleted these rows since this transaction's snapshot.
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
