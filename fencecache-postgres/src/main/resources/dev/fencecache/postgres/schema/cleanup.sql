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
  DELETE FROM fencecache.outbox WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM fencecache.outbox
     WHERE transaction_id < pg_snapshot_xmax(checkpoint.snapshot)
       AND pg_visible_in_snapshot(transaction_id, checkpoint.snapshot) LIMIT chunk_size));
  GET DIAGNOSTICS outbox_row_count = ROW_COUNT;
  RETURN outbox_row_count = chunk_size;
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
  cleared_row_count integer;
  deleted_row_count integer;
BEGIN
  SELECT * INTO cached FROM fencecache.cached_table t
   WHERE key_prefix = prefix AND fingerprint = fencecache.compute_fingerprint(t);
  IF NOT FOUND THEN
    RETURN false;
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
  IF swept_keys || tombstone_keys <> '{}' THEN
    -- SKIP LOCKED prevents a deadlock with a writer of several of these keys.
    EXECUTE format(
      'DELETE FROM fencecache.key_version WHERE key = ANY (ARRAY(
         SELECT key FROM fencecache.key_version
          WHERE key = ANY (ARRAY(
                  SELECT c.key FROM unnest($1) c (key) WHERE NOT EXISTS (
                    SELECT FROM %I.%I t WHERE t.%I = substr(c.key, $2)::%s OFFSET 0)))
            AND fencecache.is_sequenced(transaction_id, $3) FOR UPDATE SKIP LOCKED))',
      cached.schema_name, cached.table_name, cached.key_column, cached.key_type)
    USING swept_keys || tombstone_keys, length(prefix) + 1, checkpoint_snapshot;
    GET DIAGNOSTICS deleted_row_count = ROW_COUNT;
    -- An unrecorded insert leaves a tombstone beside its row, which would fill every later chunk.
    EXECUTE format(
      'UPDATE fencecache.key_version SET is_deleted = false WHERE key = ANY (ARRAY(
         SELECT key FROM fencecache.key_version v
          WHERE key = ANY ($1) AND is_deleted AND fencecache.is_sequenced(transaction_id, $3)
            AND EXISTS (SELECT FROM %I.%I t WHERE t.%I = substr(v.key, $2)::%s OFFSET 0)
            FOR UPDATE SKIP LOCKED))',
      cached.schema_name, cached.table_name, cached.key_column, cached.key_type)
    USING tombstone_keys, length(prefix) + 1, checkpoint_snapshot;
    GET DIAGNOSTICS cleared_row_count = ROW_COUNT;
  END IF;
  UPDATE fencecache.cached_table SET sweep_after_key = swept_keys[chunk_size]
   WHERE key_prefix = prefix AND sweep_after_key IS NOT NULL
     AND version_offset = cached.version_offset;
  RETURN cardinality(swept_keys) = chunk_size
      OR (cardinality(tombstone_keys) = chunk_size AND deleted_row_count + cleared_row_count > 0);
END $$;
