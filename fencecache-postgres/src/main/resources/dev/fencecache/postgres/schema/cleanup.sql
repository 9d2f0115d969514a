-- Deletes a chunk of the log before the checkpoint. Returns whether more remains.
CREATE OR REPLACE FUNCTION fencecache.truncate_log(chunk_size integer)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  checkpoint fencecache.batch;
  outbox_row_count integer;
BEGIN
  SELECT * INTO checkpoint FROM fencecache.batch
   WHERE position = (SELECT checkpoint_position FROM fencecache.history);
  DELETE FROM fencecache.batch WHERE position < checkpoint.position;
  WITH deleted AS (
    DELETE FROM fencecache.outbox WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM fencecache.outbox
       WHERE transaction_id < pg_snapshot_xmax(checkpoint.snapshot)
         AND pg_visible_in_snapshot(transaction_id, checkpoint.snapshot) LIMIT chunk_size))
    RETURNING *),
  summed AS (
    INSERT INTO fencecache.view_version AS v (write_number, write_count, key)
    SELECT max(write_number), count(*), key FROM deleted
     WHERE is_view AND key ^@ ANY (ARRAY(SELECT key_prefix FROM fencecache.cached_table))
     GROUP BY key ORDER BY key
    ON CONFLICT (key) DO UPDATE
       SET write_number = greatest(v.write_number, excluded.write_number),
           write_count = v.write_count + excluded.write_count, absent_since = NULL)
  SELECT count(*) INTO outbox_row_count FROM deleted;
  RETURN outbox_row_count = chunk_size;
END $$;

-- Returns those of the keys for which the table, or a view's root table, has no row. A key from before
-- a change of the key's columns may not be a value of their types.
CREATE OR REPLACE FUNCTION fencecache.list_absent_keys(
  cached fencecache.cached_table, INOUT keys text[]) LANGUAGE plpgsql AS $$
BEGIN
  IF keys <> '{}' THEN
    EXECUTE format(
      'SELECT ARRAY(SELECT c.key FROM unnest($1) c (key), substr(c.key, $2) w (primary_key)
                     WHERE NOT EXISTS (SELECT FROM %I.%I t WHERE %s OFFSET 0))',
      cached.schema_name, cached.table_name, fencecache.match_key(cached))
    INTO keys USING keys, length(cached.key_prefix) + 1;
  END IF;
EXCEPTION WHEN data_exception THEN
  IF cardinality(keys) > 1 THEN
    keys := ARRAY(SELECT unnest(fencecache.list_absent_keys(cached, ARRAY[key])) FROM unnest(keys) key);
  END IF;
END $$;

-- Visits the next chunk of a view's versions, and returns whether that found much to do. The version
-- of an absent key can go once every write that is not yet visible has a higher number. So one visit
-- advances the sequence past it, the next notes its own transaction id in absent_since, and a visit
-- after the end of all earlier transactions deletes it. An empty list is a value, and keeps its version.
CREATE OR REPLACE FUNCTION fencecache.collect_view_versions(cached fencecache.cached_table, chunk_size integer)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  -- Read before this transaction has an id, and before the rows are looked up.
  last_number CONSTANT bigint := pg_sequence_last_value('fencecache.write_number');
  oldest_open_id CONSTANT xid8 := (SELECT pg_snapshot_xmin(pg_current_snapshot()));
  swept_keys CONSTANT text[] := ARRAY(
    SELECT key FROM fencecache.view_version
     WHERE key >= cached.key_prefix AND key > coalesce(cached.sweep_after_key, '')
       AND key < cached.key_prefix || repeat(U&'\+10FFFF', 256) ORDER BY key LIMIT chunk_size);
  absent_keys CONSTANT text[] := fencecache.list_absent_keys(cached, swept_keys);
  deleted_row_count integer;
  marked_row_count integer;
BEGIN
  DELETE FROM fencecache.view_version v
   WHERE key = ANY (absent_keys) AND absent_since < oldest_open_id
     AND NOT EXISTS (SELECT FROM fencecache.outbox
                      WHERE is_view AND key COLLATE "POSIX" = v.key OFFSET 0);
  GET DIAGNOSTICS deleted_row_count = ROW_COUNT;
  UPDATE fencecache.view_version SET absent_since = pg_current_xact_id()
   WHERE key = ANY (absent_keys) AND absent_since IS NULL AND write_number + write_count <= last_number;
  GET DIAGNOSTICS marked_row_count = ROW_COUNT;
  PERFORM nextval('fencecache.write_number') FROM generate_series(last_number + 1, (
    SELECT max(write_number + write_count) FROM fencecache.view_version WHERE key = ANY (absent_keys)), 2);
  UPDATE fencecache.cached_table SET sweep_after_key = swept_keys[chunk_size]
   WHERE key_prefix = cached.key_prefix AND sweep_after_key IS DISTINCT FROM swept_keys[chunk_size];
  RETURN deleted_row_count + marked_row_count > chunk_size / 20;
END $$;

-- Ends the collection of keys that have returned. Until then they are not served, because deleting
-- their rows would lower their versions.
CREATE OR REPLACE FUNCTION fencecache.keep_view_versions(keys text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_is_in_recovery() THEN
    UPDATE fencecache.view_version SET absent_since = NULL WHERE key = ANY (ARRAY(
      SELECT key FROM fencecache.view_version WHERE key = ANY (keys) FOR UPDATE SKIP LOCKED));
  END IF;
END $$;

-- Deletes a chunk of the key_version rows whose table row is gone: tombstones, and after a
-- fingerprint change also rows that TRUNCATE or a dropped partition orphaned. Returns whether more
-- remains.
CREATE OR REPLACE FUNCTION fencecache.collect_versions(prefix text, chunk_size integer) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  end_key CONSTANT text := prefix || repeat(U&'\+10FFFF', 256);
  checkpoint_snapshot pg_snapshot;
  swept_keys text[];
  tombstone_keys text[];
  absent_keys text[];
  old_ids xid8[];
  cleared_row_count integer;
  deleted_row_count integer;
BEGIN
  SELECT * INTO cached FROM fencecache.cached_table t
   WHERE key_prefix = prefix AND fencecache.is_tracked(t);
  IF NOT FOUND OR cached.definition::json ->> 'list' = 'true' THEN
    RETURN false;
  ELSIF cached.definition::json ->> 'kind' = 'view' THEN
    RETURN fencecache.collect_view_versions(cached, chunk_size);
  END IF;
  swept_keys := ARRAY(SELECT key FROM fencecache.key_version
                       WHERE key >= prefix AND key > cached.sweep_after_key AND key < end_key
                       ORDER BY key LIMIT chunk_size);
  SELECT snapshot INTO checkpoint_snapshot FROM fencecache.batch
   WHERE position = (SELECT checkpoint_position FROM fencecache.history);
  tombstone_keys := ARRAY(SELECT key FROM fencecache.key_version
                           WHERE is_deleted AND key >= prefix AND key < end_key
                             AND fencecache.is_sequenced(transaction_id, checkpoint_snapshot)
                           LIMIT chunk_size);
  absent_keys := fencecache.list_absent_keys(cached, swept_keys || tombstone_keys);
  -- A key that is written after the lookup gets another transaction id than these.
  old_ids := ARRAY(SELECT DISTINCT transaction_id FROM fencecache.key_version
                    WHERE key = ANY (absent_keys || tombstone_keys)
                      AND fencecache.is_sequenced(transaction_id, checkpoint_snapshot));
  -- SKIP LOCKED prevents a deadlock with a writer of several of these keys.
  DELETE FROM fencecache.key_version WHERE key = ANY (ARRAY(
    SELECT key FROM fencecache.key_version
     WHERE key = ANY (absent_keys) AND transaction_id = ANY (old_ids) FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS deleted_row_count = ROW_COUNT;
  -- An unrecorded insert leaves a tombstone beside its row, which would fill every later chunk.
  UPDATE fencecache.key_version SET is_deleted = false WHERE key = ANY (ARRAY(
    SELECT key FROM fencecache.key_version
     WHERE key = ANY (ARRAY(SELECT unnest(tombstone_keys) EXCEPT SELECT unnest(absent_keys)))
       AND is_deleted AND transaction_id = ANY (old_ids) FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS cleared_row_count = ROW_COUNT;
  -- A row that has returned without a recorded write is served once a round has raised the offset,
  -- and must then keep its write number. No offset can rise between this lock and the commit.
  PERFORM pg_advisory_xact_lock_shared('fencecache.cached_table'::regclass::integer, 0);
  IF cached.version_offset <> (SELECT version_offset FROM fencecache.cached_table WHERE key_prefix = prefix) THEN
    RAISE serialization_failure;
  END IF;
  UPDATE fencecache.cached_table SET sweep_after_key = swept_keys[chunk_size]
   WHERE key_prefix = prefix AND sweep_after_key IS NOT NULL;
  RETURN cardinality(swept_keys) = chunk_size
      OR (cardinality(tombstone_keys) = chunk_size AND deleted_row_count + cleared_row_count > 0);
EXCEPTION WHEN lock_not_available OR serialization_failure THEN
  RETURN false;  -- A migration of this table must not stop the cleanup of the others.
END $$;
