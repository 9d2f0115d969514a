-- Returns the batch appended with its history: that of head, or a new one if commits may have been
-- lost. known_history_id and known_position are the last batch that the calling origin has seen.
-- The caller holds the log's lock.
CREATE OR REPLACE FUNCTION fencecache.assign_history(
  INOUT appended fencecache.batch, head fencecache.batch,
  node_id text, known_history_id bigint, known_position bigint)
LANGUAGE plpgsql AS $$
DECLARE
  history record;
  version_increase bigint;
  current_identity CONSTANT text :=
    (pg_control_system()).system_identifier || ':' || 'fencecache.batch'::regclass::oid;
BEGIN
  -- A restored copy of a cleanly stopped server looks like a restart. Only an origin that saw the
  -- log before the restart can tell them apart.
  SELECT id, database_identity, version_base,
         server_started_at = pg_postmaster_start_time() AS is_same_start,
         id IN (SELECT history_id FROM fencecache.crash_marker) AS has_marker
    INTO history FROM fencecache.history;
  IF (history.has_marker AND history.id = head.history_id
      AND history.database_identity = current_identity
      AND CASE WHEN known_history_id = history.id THEN known_position <= head.position
               ELSE history.is_same_start END) IS NOT TRUE THEN
    appended.history_id := (uuid_hash_extended(gen_random_uuid(), 0) & ~(1::bigint << 63)) | 1;
    appended.is_every_key := true;
    -- No version may equal one of a lost commit, or a conditional write could match another value.
    -- The elapsed microseconds separate two histories that start from the same copy.
    SELECT CASE WHEN history.id = 0 THEN 0 ELSE greatest(
             1::bigint << 32,
             extract(epoch FROM now() - installed_at) * 1e6 + (1::bigint << 32) - history.version_base)
           END INTO version_increase FROM fencecache.installation;
    UPDATE fencecache.cached_table SET version_offset = version_offset + version_increase;
    UPDATE fencecache.history
       SET id = appended.history_id, database_identity = current_identity,
           server_started_at = pg_postmaster_start_time(), primary_id = node_id,
           version_base = version_base + version_increase,
           former_primary_ids =
             array_remove(array_remove(former_primary_ids || primary_id, node_id), NULL),
           checkpoint_position = appended.position, checkpoint_at = now(), slot_counts = '{}';
    DELETE FROM fencecache.crash_marker;
    INSERT INTO fencecache.crash_marker VALUES (appended.history_id);
    DELETE FROM fencecache.outbox WHERE transaction_id >= pg_snapshot_xmax(pg_current_snapshot());
  ELSIF NOT history.is_same_start THEN
    UPDATE fencecache.history SET server_started_at = pg_postmaster_start_time();
  END IF;
END $$;
