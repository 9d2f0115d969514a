-- The most outbox rows that one transaction of the cleanup deletes. PostgreSQL prunes a page of write_summary
-- for each transaction that updates it, which costs as much as an update, so larger transactions cost less per row.
-- A read of a listing that is behind waits for its summary's lock; see begin_bypass.
CREATE OR REPLACE FUNCTION fencecache.get_cleanup_page_size() RETURNS integer LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN EXISTS (SELECT FROM fencecache.listing WHERE state <> 'current') THEN 10000 ELSE 160000 END
$$;

-- Deletes outbox rows and adds them to the summaries. is_complete means that row_ids has exactly the
-- remaining rows of one snapshot. A key's remaining locked writes then have at least the number of its last
-- deleted one, so its reads need not visit the dead rows.
CREATE OR REPLACE FUNCTION fencecache.summarize_rows(row_ids tid[], is_complete boolean) RETURNS void
LANGUAGE plpgsql SET enable_tidscan = on SET enable_hashjoin = off SET enable_mergejoin = off SET work_mem = '32MB' AS $$
DECLARE
  prefixes CONSTANT text[] := ARRAY(SELECT key_prefix FROM fencecache.cached_table ORDER BY 1);
BEGIN
  WITH deleted AS (
    DELETE FROM fencecache.outbox WHERE ctid = ANY (row_ids)
    RETURNING key, write_number, coalesce(permit_number, write_number) AS edit_number,
              CASE WHEN NOT is_view AND NOT fencecache.is_edit_key(key) THEN write_number END AS locked_number)
  MERGE INTO fencecache.write_summary s
  USING (SELECT key, max(write_number), max(edit_number), array_agg(locked_number),
                CASE WHEN is_complete THEN max(locked_number) END
           FROM (SELECT * FROM deleted WHERE write_number >= 0 ORDER BY key) sorted GROUP BY key)
          d (key, write_number, edit_number, locked_numbers, folded_number)
     ON s.key = d.key
   WHEN MATCHED AND (s.folded_number > ALL (locked_numbers)) IS NOT TRUE THEN UPDATE
    SET write_number = greatest(s.write_number, d.write_number), edit_number = greatest(s.edit_number, d.edit_number),
        write_count = s.write_count + cardinality(locked_numbers) - CASE WHEN s.folded_number > ANY (locked_numbers)
          THEN (SELECT count(*) FROM unnest(locked_numbers) number WHERE number < s.folded_number) ELSE 0 END,
        folded_number = greatest(s.folded_number, d.folded_number), absent_since = NULL
   -- No prefix starts with another.
   WHEN NOT MATCHED AND starts_with(d.key, prefixes[width_bucket(d.key, prefixes)]) THEN
   INSERT (write_number, write_count, edit_number, folded_number, key)
   VALUES (d.write_number, cardinality(locked_numbers), d.edit_number, coalesce(d.folded_number, 0), d.key);
  PERFORM fencecache.verify_own_writes();
END $$;

-- Every transaction that adds writes to write_summary holds this lock.
CREATE OR REPLACE FUNCTION fencecache.lock_summaries() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('fencecache.write_summary'::regclass::integer, 0);
END $$;

-- Deletes a chunk of the log before the checkpoint. With cleanup_cursor, no origin scans the dead rows that
-- an old snapshot keeps from being vacuumed. A chunk has as many whole batches as fit into chunk_size rows.
CREATE OR REPLACE FUNCTION fencecache.truncate_log(chunk_size integer, OUT has_more boolean)
LANGUAGE plpgsql SET enable_sort = off SET enable_tidscan = on AS $$
DECLARE
  -- A chunk visits the dead rows of the transactions that began and aborted within it.
  chunk_batch_count CONSTANT integer := 4096;
  max_lock_row_count CONSTANT integer := least(chunk_size, 10000);  -- Inserts of these keys wait for the commit.
  history record;
  progress fencecache.cleanup_cursor;
  from_batch fencecache.batch;
  to_batch fencecache.batch;
  row_ids tid[];
  last_write text[];
  end_position bigint;
  lock_row_count integer;
BEGIN
  PERFORM fencecache.lock_summaries();
  SELECT id, ancestor_ids, checkpoint_position INTO history FROM fencecache.history;
  SELECT * INTO progress FROM fencecache.cleanup_cursor WHERE history_id = ANY (history.id || history.ancestor_ids);
  IF NOT FOUND THEN
    progress := ROW(true, history.id, 0, history.checkpoint_position, '{0,0}'::text[]);
  END IF;
  SELECT * INTO from_batch FROM fencecache.batch WHERE position = progress.from_position;
  SELECT * INTO to_batch FROM fencecache.batch WHERE position = coalesce(progress.to_position, least(
    history.checkpoint_position,
    (SELECT position FROM fencecache.batch WHERE position > from_batch.position
      ORDER BY position OFFSET chunk_batch_count - 1 LIMIT 1)));
  IF NOT FOUND THEN
    has_more := false;
    RETURN;
  END IF;
  LOOP
    row_ids := ARRAY(SELECT row_id FROM fencecache.list_writes(
      coalesce(from_batch.snapshot, '1:1:'), to_batch.snapshot,
      progress.last_write[1]::xid8, progress.last_write[2]::bigint, chunk_size));
    last_write := (SELECT ARRAY[transaction_id::text, write_id::text] FROM fencecache.outbox WHERE ctid = row_ids[chunk_size]);
    EXIT WHEN cardinality(row_ids) < chunk_size OR progress.to_position IS NOT NULL;
    -- The batches before the start of last_write's transaction fit, and those before its commit may.
    -- Only the first batch is split.
    SELECT coalesce(max(position) FILTER (WHERE pg_snapshot_xmax(snapshot) <= last_write[1]::xid8),
                    max(position) FILTER (WHERE NOT pg_visible_in_snapshot(last_write[1]::xid8, snapshot)), min(position))
      INTO end_position FROM fencecache.batch WHERE position > progress.from_position AND position < to_batch.position;
    EXIT WHEN end_position IS NULL;
    SELECT * INTO STRICT to_batch FROM fencecache.batch WHERE position = end_position;
  END LOOP;
  PERFORM fencecache.summarize_rows(row_ids, cardinality(row_ids) < chunk_size);
  IF cardinality(row_ids) = chunk_size THEN
    progress := ROW(true, history.id, progress.from_position, to_batch.position, last_write);
  ELSE
    DELETE FROM fencecache.batch WHERE position >= progress.from_position AND position < to_batch.position;
    progress := ROW(true, history.id, to_batch.position, NULL::bigint, '{0,0}'::text[]);
  END IF;
  INSERT INTO fencecache.cleanup_cursor AS c VALUES (progress.*) ON CONFLICT (id) DO UPDATE
     SET (history_id, from_position, to_position, last_write) =
         (excluded.history_id, excluded.from_position, excluded.to_position, excluded.last_write)
   WHERE c IS DISTINCT FROM excluded;
  has_more := progress.from_position < history.checkpoint_position;
  IF NOT has_more THEN
    -- SKIP LOCKED prevents a deadlock with a writer of several of these keys.
    DELETE FROM fencecache.key_lock WHERE key = ANY (ARRAY(
      SELECT key FROM fencecache.key_lock WHERE fencecache.is_sequenced(transaction_id, to_batch.snapshot)
       LIMIT max_lock_row_count FOR UPDATE SKIP LOCKED));
    GET DIAGNOSTICS lock_row_count = ROW_COUNT;
    has_more := lock_row_count = max_lock_row_count;
  END IF;
END $$;

-- Adds the earlier outbox rows of frequently written table keys to their summaries, so that reads skip
-- them. The numbers of a key's locked writes never fall, so none can follow that is below a visible one.
CREATE OR REPLACE FUNCTION fencecache.fold_writes(keys text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fencecache.lock_summaries();
  INSERT INTO fencecache.write_summary AS s (write_number, write_count, edit_number, folded_number, key)
  SELECT earlier.*, last.write_number, keys.key
    FROM (SELECT DISTINCT unnest(keys)) keys (key),
         (SELECT snapshot FROM fencecache.batch ORDER BY position DESC LIMIT 1) head,
         LATERAL (SELECT write_number FROM fencecache.outbox
                   WHERE key = keys.key AND NOT is_view AND pg_visible_in_snapshot(transaction_id, head.snapshot)
                   ORDER BY write_number DESC LIMIT 1) last,
         LATERAL (SELECT max(write_number), count(*), max(coalesce(permit_number, write_number))
                    FROM fencecache.outbox
                   WHERE key = keys.key AND NOT is_view AND write_number < last.write_number AND write_number >= coalesce(
                           (SELECT folded_number FROM fencecache.write_summary WHERE key = keys.key), 0)
                  HAVING count(*) > 0) earlier
   WHERE keys.key ^@ ANY (ARRAY(SELECT key_prefix FROM fencecache.source_table WHERE is_writable))
  ON CONFLICT (key) DO UPDATE
     SET write_number = greatest(s.write_number, excluded.write_number),
         write_count = s.write_count + excluded.write_count,
         edit_number = greatest(s.edit_number, excluded.edit_number), folded_number = excluded.folded_number;
  PERFORM fencecache.verify_own_writes();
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

-- Deletes the summaries of a table's absent rows, and returns their number. An insert takes its write
-- number under the key's lock, so it precedes this or exceeds the deleted version.
CREATE OR REPLACE FUNCTION fencecache.collect_table_summaries(
  cached fencecache.cached_table, absent_keys text[], last_number bigint, OUT changed_row_count integer)
LANGUAGE plpgsql SET lock_timeout = '5ms' AS $$
BEGIN
  WITH locked AS (
    INSERT INTO fencecache.key_lock SELECT pg_current_xact_id(), unnest(absent_keys)
    ON CONFLICT DO NOTHING RETURNING key)
  SELECT ARRAY(TABLE locked) INTO absent_keys;
  -- The locks last until the commit. Rows that remained would conflict with an insert's older snapshot.
  DELETE FROM fencecache.key_lock WHERE key = ANY (absent_keys);
  absent_keys := fencecache.list_absent_keys(cached, absent_keys);
  DELETE FROM fencecache.write_summary s
   WHERE key = ANY (absent_keys) AND write_number + write_count <= last_number
     AND edit_number <= (SELECT permit_floor FROM fencecache.forgotten_request)
     AND NOT EXISTS (SELECT FROM fencecache.outbox WHERE key = s.key OFFSET 0);
  GET DIAGNOSTICS changed_row_count = ROW_COUNT;
  -- A row that has returned without a recorded write is served once a round has raised the offset,
  -- and must then keep its summary. No offset can rise between this lock and the commit.
  PERFORM fencecache.pin_version_offsets(ARRAY[cached.key_prefix]);
  IF cached.version_offset <> (SELECT version_offset FROM fencecache.cached_table
                                WHERE key_prefix = cached.key_prefix) THEN
    RAISE serialization_failure;
  END IF;
EXCEPTION WHEN lock_not_available OR serialization_failure THEN
  changed_row_count := 0;  -- The next sweep visits these keys again.
END $$;

-- Does the same for a view, whose writers take no lock. One visit notes its own transaction id in
-- absent_since, and a visit after the end of all earlier transactions deletes the summary. Returns the
-- number of rows of both kinds.
CREATE OR REPLACE FUNCTION fencecache.collect_view_summaries(
  absent_keys text[], last_number bigint, oldest_open_id xid8) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  deleted_row_count integer;
  marked_row_count integer;
BEGIN
  DELETE FROM fencecache.write_summary s
   WHERE key = ANY (absent_keys) AND absent_since < oldest_open_id
     AND NOT EXISTS (SELECT FROM fencecache.outbox WHERE key = s.key OFFSET 0);
  GET DIAGNOSTICS deleted_row_count = ROW_COUNT;
  UPDATE fencecache.write_summary SET absent_since = pg_current_xact_id()
   WHERE key = ANY (absent_keys) AND absent_since IS NULL AND write_number + write_count <= last_number;
  GET DIAGNOSTICS marked_row_count = ROW_COUNT;
  RETURN deleted_row_count + marked_row_count;
END $$;

-- Ends the collection of a view's keys that have returned. Until then they are not served, because
-- deleting their summaries would lower their versions.
CREATE OR REPLACE FUNCTION fencecache.keep_view_versions(keys text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF NOT pg_is_in_recovery() THEN
    UPDATE fencecache.write_summary SET absent_since = NULL WHERE key = ANY (ARRAY(
      SELECT key FROM fencecache.write_summary WHERE key = ANY (keys) FOR UPDATE SKIP LOCKED));
  END IF;
END $$;

-- Visits the next chunk of a prefix's summaries, and returns whether that found much to do. The summary
-- of an absent key can go once no permit precedes its edit, and every write to come has a number above
-- its version. An empty list is a value, and keeps its version.
CREATE OR REPLACE FUNCTION fencecache.collect_versions(prefix text, chunk_size integer) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  max_draw_count CONSTANT integer := 100000;
  -- Read before this transaction has an id, and before the rows are looked up.
  last_number CONSTANT bigint := pg_sequence_last_value('fencecache.write_number');
  oldest_open_id CONSTANT xid8 := (SELECT pg_snapshot_xmin(pg_current_snapshot()));
  cached fencecache.cached_table;
  is_view boolean;
  swept_keys text[];
  absent_keys text[];
  changed_row_count integer := 0;
BEGIN
  IF NOT EXISTS (SELECT FROM fencecache.write_summary
                  WHERE key >= prefix AND key < prefix || repeat(E'\U0010FFFF', 256)) THEN
    RETURN false;
  END IF;
  SELECT * INTO cached FROM fencecache.cached_table t
   WHERE key_prefix = prefix AND fencecache.is_tracked(t);
  IF NOT FOUND OR cached.definition::json ->> 'list' = 'true' THEN
    RETURN false;
  END IF;
  is_view := cached.definition::json ->> 'kind' = 'view';
  SELECT array_agg(key ORDER BY key),
         coalesce(array_agg(key) FILTER (
           WHERE is_view OR edit_number <= (SELECT permit_floor FROM fencecache.forgotten_request)), '{}')
    INTO swept_keys, absent_keys
    FROM (SELECT * FROM fencecache.write_summary
           WHERE key >= prefix AND key > coalesce(cached.sweep_after_key, '')
             AND key < prefix || repeat(E'\U0010FFFF', 256) ORDER BY key LIMIT chunk_size) swept;
  PERFORM fencecache.load_indexes(prefix) WHERE absent_keys <> '{}';
  absent_keys := fencecache.list_absent_keys(cached, absent_keys);
  IF absent_keys <> '{}' THEN
    changed_row_count := CASE
      WHEN is_view THEN fencecache.collect_view_summaries(absent_keys, last_number, oldest_open_id)
      ELSE fencecache.collect_table_summaries(cached, absent_keys, last_number) END;
    PERFORM nextval('fencecache.write_number')
       FROM (SELECT max(write_number + write_count) FROM fencecache.write_summary
              WHERE key = ANY (absent_keys)) kept (highest),
            generate_series(last_number + 1, least(coalesce(highest, 0), last_number + 2 * max_draw_count), 2);
  END IF;
  -- After a deletion, this also aborts a commit whose one snapshot still shows the summary.
  UPDATE fencecache.cached_table SET sweep_after_key = swept_keys[chunk_size]
   WHERE key_prefix = prefix AND (changed_row_count > 0 OR sweep_after_key IS DISTINCT FROM swept_keys[chunk_size]);
  RETURN changed_row_count > chunk_size / 20;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;  -- A migration of this table must not stop the cleanup of the others.
END $$;
