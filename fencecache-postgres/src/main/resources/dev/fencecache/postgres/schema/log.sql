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

-- A batch with more writes invalidates every key.
CREATE OR REPLACE FUNCTION fencecache.get_max_write_count() RETURNS integer
LANGUAGE sql IMMUTABLE AS 'SELECT 50000';

-- Ends the recording of this transaction's writes to a table, if its batch is already oversized.
CREATE OR REPLACE FUNCTION fencecache.detect_bulk_write(prefix text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF EXISTS (SELECT FROM fencecache.outbox WHERE transaction_id = pg_current_xact_id()
             OFFSET fencecache.get_max_write_count()) THEN
    INSERT INTO fencecache.bulk_write VALUES (pg_current_xact_id(), prefix) ON CONFLICT DO NOTHING;
    PERFORM set_config('fencecache.has_bulk_write', 'on', true);
  END IF;
END $$;

-- The outbox rows that are visible in to_snapshot and not in from_snapshot.
CREATE OR REPLACE FUNCTION fencecache.list_writes(from_snapshot pg_snapshot, to_snapshot pg_snapshot)
RETURNS SETOF fencecache.outbox LANGUAGE sql STABLE AS $$
  SELECT * FROM fencecache.outbox
   WHERE transaction_id = ANY (ARRAY(SELECT pg_snapshot_xip(from_snapshot)
                                     EXCEPT SELECT pg_snapshot_xip(to_snapshot)))
  UNION ALL
  SELECT * FROM fencecache.outbox
   WHERE transaction_id >= pg_snapshot_xmax(from_snapshot)
     AND transaction_id < pg_snapshot_xmax(to_snapshot)
     AND pg_visible_in_snapshot(transaction_id, to_snapshot)
$$;

-- Whether a visible row that transaction_id wrote belongs to the batch of batch_snapshot or an
-- earlier one. An id from the future was restored from another server's dump.
CREATE OR REPLACE FUNCTION fencecache.is_sequenced(transaction_id xid8, batch_snapshot pg_snapshot)
RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT pg_visible_in_snapshot(transaction_id, batch_snapshot)
      OR transaction_id >= pg_snapshot_xmax(pg_current_snapshot())
$$;

CREATE OR REPLACE FUNCTION fencecache.lock_log() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('fencecache.batch'::regclass::integer, 0);
END $$;

-- Gives a position to every visible write and returns the last batch. The commit flushes the WAL,
-- so those writes are durable even if their own commits were asynchronous. known_history_id and
-- known_position are the last batch that the calling origin has seen. Needs READ COMMITTED.
CREATE OR REPLACE FUNCTION fencecache.append_batch(node_id text, known_history_id bigint, known_position bigint)
RETURNS fencecache.batch LANGUAGE plpgsql AS $$
DECLARE
  head fencecache.batch;
  appended fencecache.batch;
  changed_prefixes text[];
BEGIN
  PERFORM fencecache.lock_log(), set_config('synchronous_commit', 'local', true);
  SELECT * INTO head FROM fencecache.batch ORDER BY position DESC LIMIT 1;
  appended := ROW(coalesce(head.position, 0) + 1, head.history_id, false,
                  (SELECT pg_current_snapshot()));

  changed_prefixes := ARRAY(SELECT key_prefix FROM fencecache.cached_table t
                             WHERE fingerprint IS DISTINCT FROM fencecache.compute_fingerprint(t));
  IF changed_prefixes <> '{}' THEN
    -- Each API commit that used the old offsets is in this batch's snapshot, or will abort.
    PERFORM pg_advisory_xact_lock('fencecache.cached_table'::regclass::integer, 0);
    DELETE FROM fencecache.bulk_write WHERE key_prefix = ANY (changed_prefixes);
    -- The new offset puts every version of the table above every earlier one.
    UPDATE fencecache.cached_table t
       SET fingerprint = fencecache.compute_fingerprint(t), sweep_after_key = '',
           version_offset = version_offset + nextval('fencecache.write_number')
     WHERE key_prefix = ANY (changed_prefixes);
    appended.snapshot := (SELECT pg_current_snapshot());
    appended.is_every_key := true;
  END IF;

  appended := fencecache.assign_history(appended, head, node_id, known_history_id, known_position);

  -- An idle database gets no batch. A newly seen open transaction gets one, so that later calls
  -- do not scan its outbox rows again.
  IF NOT appended.is_every_key
     AND NOT EXISTS (SELECT FROM pg_snapshot_xip(appended.snapshot) open_id
                      WHERE open_id >= pg_snapshot_xmax(head.snapshot))
     AND NOT EXISTS (SELECT FROM fencecache.list_writes(head.snapshot, appended.snapshot)) THEN
    RETURN head;
  END IF;
  INSERT INTO fencecache.batch VALUES (appended.*);
  RETURN appended;
END $$;

-- Returns the batches that follow after_position, or no row if that batch was truncated. Writes are
-- in write_number order. keys is NULL for "every key", which also replaces an oversized batch.
CREATE OR REPLACE FUNCTION fencecache.read_batches(after_position bigint)
RETURNS TABLE (keys text[], write_numbers bigint[]) LANGUAGE plpgsql STABLE AS $$
DECLARE
  max_write_count CONSTANT integer := fencecache.get_max_write_count();
  max_key_bytes CONSTANT integer := 4 * 1024 * 1024;
  previous_snapshot pg_snapshot;
  batch fencecache.batch;
  key_bytes bigint;
BEGIN
  FOR batch IN SELECT * FROM fencecache.batch WHERE position >= after_position ORDER BY position LOOP
    IF batch.position > after_position THEN
      EXIT WHEN previous_snapshot IS NULL;
      SELECT coalesce(array_agg(key), '{}'), coalesce(array_agg(write_number), '{}'),
             sum(octet_length(key))
        INTO keys, write_numbers, key_bytes
        FROM (SELECT * FROM (SELECT * FROM fencecache.list_writes(previous_snapshot, batch.snapshot)
                              LIMIT max_write_count + 1) limited ORDER BY write_number) ordered;
      IF batch.is_every_key OR cardinality(keys) > max_write_count OR key_bytes > max_key_bytes THEN
        keys := NULL;
        write_numbers := '{}';
      END IF;
      RETURN NEXT;
    END IF;
    previous_snapshot := batch.snapshot;
  END LOOP;
END $$;
