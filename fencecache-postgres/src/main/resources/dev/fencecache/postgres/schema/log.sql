-- The most writes at one position.
CREATE OR REPLACE FUNCTION fencecache.get_page_size() RETURNS integer
LANGUAGE sql IMMUTABLE AS 'SELECT 12000';

-- The most pages and changed prefixes of one batch. append_batch adds less than their sum to the position.
CREATE OR REPLACE FUNCTION fencecache.get_max_page_count() RETURNS integer
LANGUAGE sql IMMUTABLE AS 'SELECT 400';

CREATE OR REPLACE FUNCTION fencecache.get_max_prefix_count() RETURNS integer
LANGUAGE sql IMMUTABLE AS 'SELECT 256';

-- Returns a page of the outbox rows that are visible in to_snapshot and not in from_snapshot: those
-- that follow the given one in the order of the index outbox_order.
CREATE OR REPLACE FUNCTION fencecache.list_writes(
  from_snapshot pg_snapshot, to_snapshot pg_snapshot,
  after_id xid8 = '0', after_write_id bigint = 0, page_size integer = fencecache.get_page_size())
RETURNS TABLE (row_id tid, transaction_id xid8, write_id bigint, key text) LANGUAGE sql STABLE AS $$
  (SELECT ctid, transaction_id, write_id, key FROM fencecache.outbox
    WHERE transaction_id = after_id AND write_id > after_write_id
    ORDER BY transaction_id, write_id)
  UNION ALL
  SELECT written.* FROM fencecache.list_ended_ranges(from_snapshot, to_snapshot), LATERAL (
    SELECT ctid, transaction_id, write_id, key FROM fencecache.outbox
     WHERE transaction_id BETWEEN first_id AND last_id AND transaction_id > after_id
     ORDER BY transaction_id, write_id) written
  LIMIT page_size
$$;

CREATE OR REPLACE FUNCTION fencecache.lock_log() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('fencecache.batch'::regclass::integer, 0);
END $$;

-- Returns a text that changes when a transaction ends, or NULL if a round can have work without that.
-- After a round that found nothing, none is needed while the text from before that round is returned.
-- That round has verified the history and the timeline, which change only with these values.
CREATE OR REPLACE FUNCTION fencecache.get_idle_state() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT concat_ws(' ', pg_current_snapshot(), history_id, extract(epoch FROM pg_postmaster_start_time()),
                     left(pg_walfile_name(pg_current_wal_lsn()), 8), current_database(), current_setting('lc_monetary'))
      FROM fencecache.crash_marker
     WHERE NOT EXISTS (TABLE fencecache.bulk_write) AND NOT fencecache.has_due_listing()
       -- A tracked writer can end without a transaction id.
       AND EXISTS (SELECT FROM fencecache.catalog_digest WHERE scope = 'tables' AND NOT EXISTS (
                     SELECT FROM fencecache.cached_table
                      WHERE key_prefix = ANY (omitted_prefixes) AND unrecorded_writers <> '{}')));
END $$;

-- Whether a round would find no migration or bulk write, because the last batch had none and every
-- transaction that has ended between its snapshot and this one is its round or in harmless_ids.
CREATE OR REPLACE FUNCTION fencecache.has_only_harmless_commits(later_snapshot pg_snapshot, harmless_ids xid8[])
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM (SELECT xmin AS round_id, snapshot, changed_prefixes, is_every_key,
                        pg_snapshot_xmax(snapshot)::text::bigint AS first_id,
                        pg_snapshot_xmax(later_snapshot)::text::bigint AS end_id
                   FROM fencecache.batch ORDER BY position DESC LIMIT 1) head
     WHERE changed_prefixes = '{}' AND NOT is_every_key AND NOT EXISTS (TABLE fencecache.bulk_write)
       AND CASE WHEN end_id - first_id BETWEEN 0 AND cardinality(harmless_ids) + 1 THEN
             NOT EXISTS (
               SELECT FROM (SELECT pg_snapshot_xip(snapshot)
                            UNION ALL SELECT generate_series(first_id, end_id - 1)::text::xid8) candidates (id)
                WHERE pg_visible_in_snapshot(id, later_snapshot) AND id <> ALL (harmless_ids) AND id::xid <> round_id)
             AND fencecache.has_current_history() END);
END $$;

-- Whether, without a renumbered write, record_schema_changes, record_changes and assign_history would have
-- nothing to do in the caller's snapshot. Starting their queries costs more than running them, so this has only one.
CREATE OR REPLACE FUNCTION fencecache.has_only_recorded_changes(head fencecache.batch)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN fencecache.has_valid_sequence(head) AND fencecache.has_accepted_timeline()
     AND head.history_id = (SELECT id FROM fencecache.history) AND fencecache.has_current_history()
     AND NOT EXISTS (TABLE fencecache.bulk_write)
     AND 2 = (SELECT count(*) FROM fencecache.catalog_digest d
               WHERE scope IN ('schema', 'tables') AND coalesce(omitted_prefixes, '{}') = '{}'
                 AND digest = fencecache.compute_digest(d));
END $$;

-- Replaces prefixes and their parallel causes by fewer, shorter prefixes that cover them. Those cover no other
-- installed prefix, unless there would be more than max_count. The invalidation of an unchanged key is harmless.
CREATE OR REPLACE FUNCTION fencecache.merge_prefixes(INOUT prefixes text[], INOUT causes text[], max_count integer)
LANGUAGE plpgsql SET enable_sort = on AS $$
DECLARE
  covers text[];
  max_length integer;
BEGIN
  SELECT array_agg(prefix), array_agg(cause), array_agg(left(prefix, cover_length)), max(cover_length)
    INTO prefixes, causes, covers, max_length
    FROM (SELECT prefix, cause, coalesce(min(length) FILTER (WHERE covers_only_changes), length(prefix)) AS cover_length
            FROM (SELECT prefix, cause, length, every(cause IS NOT NULL) OVER (PARTITION BY left(prefix, length))
                    FROM (SELECT prefix COLLATE "C", min(cause)
                            FROM (SELECT prefix, coalesce(cause, '') FROM unnest(prefixes, causes) given (prefix, cause)
                                  UNION ALL SELECT key_prefix, NULL FROM fencecache.cached_table) listed (prefix, cause)
                           GROUP BY 1) known (prefix, cause),
                         generate_series(0, length(prefix)) length) heads (prefix, cause, length, covers_only_changes)
           WHERE cause IS NOT NULL GROUP BY prefix, cause) changed;
  WHILE (SELECT count(DISTINCT left(cover, max_length)) FROM unnest(covers) cover) > max_count LOOP
    max_length := max_length - 1;
  END LOOP;
  SELECT array_agg(cover ORDER BY cover), array_agg(cause ORDER BY cover) INTO prefixes, causes
    FROM (SELECT left(cover, max_length) COLLATE "C",
                 format('prefix_count=%s changed, such as keys=%s', count(*), min(prefix || '*: ' || cause))
            FROM unnest(prefixes, causes, covers) changed (prefix, cause, cover) GROUP BY 1) merged (cover, cause);
END $$;

-- Gives a position to every visible write and returns the last batch. The commit flushes the WAL,
-- so those writes are durable even if their own commits were asynchronous. The parameters are those
-- of assign_history and has_only_harmless_commits. Needs READ COMMITTED.
CREATE OR REPLACE FUNCTION fencecache.append_batch(
  known_history_id bigint, known_position bigint, known_version_base bigint = 0, harmless_ids xid8[] = '{}')
RETURNS fencecache.batch LANGUAGE plpgsql SET enable_sort = off SET jit = off AS $$
DECLARE
  -- A larger batch takes a position for every page that it could have, so that its rows are read only once.
  max_counted_write_count CONSTANT integer := least(32, fencecache.get_page_size());
  -- Each prefix is a record in every slot, which precedes the later writes of all tables.
  max_unmerged_prefix_count CONSTANT integer := 32;
  max_check_count CONSTANT integer := 5;  -- Continuous migrations must not starve the log.
  changes record;
  head fencecache.batch;
  appended fencecache.batch;
  write_count integer;
  needs_check boolean := true;
  has_renumbered_write boolean := false;
BEGIN
  PERFORM fencecache.lock_log(), set_config('synchronous_commit', 'local', true),
          set_config('fencecache.is_own_write', 'on', true);
  -- REINDEX would deadlock with a later upgrade of the read lock.
  LOCK fencecache.batch IN ROW EXCLUSIVE MODE;
  SELECT * INTO head FROM fencecache.batch ORDER BY position DESC LIMIT 1;
  IF (known_history_id, known_position) = (head.history_id, head.position) THEN
    SELECT pg_current_snapshot(),
           ((harmless_ids <> '{}' AND fencecache.has_only_harmless_commits(pg_current_snapshot(), harmless_ids))
            OR fencecache.has_only_recorded_changes(head)) IS NOT TRUE,
           fencecache.has_renumbered_write(head.snapshot)
      INTO appended.snapshot, needs_check, has_renumbered_write;
    needs_check := needs_check OR has_renumbered_write;
  END IF;
  IF needs_check THEN
    PERFORM fencecache.record_schema_changes(head);
    appended.snapshot := (SELECT pg_current_snapshot());
  END IF;
  appended.position := coalesce(head.position, 0) + 1;
  appended.history_id := head.history_id;
  appended.is_every_key := false;
  appended.changed_prefixes := '{}';
  appended.causes := '{}';
  -- The snapshot must follow each rise of versions. It also precedes the last check, so that no write gets an
  -- earlier position than a migration before it. That check therefore leaves any rise to the next round.
  FOR check_count IN 1 .. max_check_count LOOP
    EXIT WHEN NOT needs_check;
    SELECT array_agg(prefix) AS prefixes, array_agg(cause) AS causes INTO changes
      FROM fencecache.record_changes(check_count = max_check_count);
    EXIT WHEN changes.prefixes IS NULL;
    appended.changed_prefixes := appended.changed_prefixes || changes.prefixes;
    appended.causes := appended.causes || changes.causes;
    EXIT WHEN check_count = max_check_count;
    appended.snapshot := (SELECT pg_current_snapshot());
  END LOOP;
  IF appended.changed_prefixes <> '{}' THEN
    -- Their unrecorded writes have no edit numbers.
    UPDATE fencecache.cached_table SET permit_floor = fencecache.get_next_write_number()
     WHERE key_prefix = ANY (appended.changed_prefixes);
  END IF;
  IF needs_check THEN
    appended := fencecache.assign_history(appended, head, known_history_id, known_position, known_version_base);
  END IF;
  appended := fencecache.maintain_listings(appended);
  -- A foreign object that has met this round's writes can be dropped before the next round.
  IF needs_check OR appended.changed_prefixes <> '{}' THEN
    PERFORM fencecache.detect_schema_change() WHERE NOT fencecache.has_current_digest('schema');
  END IF;
  IF cardinality(appended.changed_prefixes) > max_unmerged_prefix_count THEN
    SELECT * INTO appended.changed_prefixes, appended.causes
      FROM fencecache.merge_prefixes(appended.changed_prefixes, appended.causes, fencecache.get_max_prefix_count());
  END IF;

  IF appended.is_every_key THEN
    -- A restored dump's rows have another server's transaction ids, which no round would visit.
    DELETE FROM fencecache.renumbered_write WHERE fencecache.is_sequenced(transaction_id, appended.snapshot);
  ELSE
    write_count := (SELECT count(*) FROM fencecache.list_writes(
                      head.snapshot, appended.snapshot, page_size => max_counted_write_count));
    IF write_count = max_counted_write_count THEN
      appended.position := head.position + fencecache.get_max_page_count();
    -- An idle database gets no batch. A renumbered write gets one, so that no later round visits its dead row.
    ELSIF write_count = 0 AND appended.changed_prefixes = '{}' AND appended.history_id = head.history_id
          AND NOT has_renumbered_write THEN
      RETURN head;
    END IF;
    -- A prefix is a record in every slot, and a position's records must fit into one message.
    appended.position := appended.position + cardinality(appended.changed_prefixes[2:]);
  END IF;
  appended.next_write_number := nextval('fencecache.write_number');
  -- If another program's rule or trigger discards the batch, no probe may succeed.
  INSERT INTO fencecache.batch VALUES (appended.*) RETURNING * INTO STRICT appended;
  RETURN appended;
END $$;

-- Returns the pages that follow after_position, up to about two pages' worth of writes, or no row
-- if that position precedes the checkpoint or the log may have lost rows (see guard.sql). The cleanup
-- commits a checkpoint before it deletes a write, and deletes a batch only after all of its writes.
-- A batch's last page has the batch's position, and its other pages
-- have the positions after the previous batch, which leaves a position for each changed prefix.
-- next_cursor is NULL on a last page, and otherwise is the after_cursor of the next call.
CREATE OR REPLACE FUNCTION fencecache.read_pages(after_position bigint, after_cursor text)
RETURNS TABLE (page_position bigint, keys text[], write_ids bigint[], prefixes text[],
               causes text[], next_cursor text)
LANGUAGE plpgsql STABLE SET enable_sort = off SET jit = off AS $$
DECLARE
  last_write text[] := coalesce(nullif(after_cursor, ''), '{0,0}');
  previous fencecache.batch;
  batch fencecache.batch;
  row_count integer;
  write_count integer := 0;
BEGIN
  SELECT * INTO previous FROM fencecache.batch WHERE position <= after_position
     AND after_position >= (SELECT checkpoint_position FROM fencecache.history)
     AND NOT EXISTS (SELECT FROM fencecache.bulk_write WHERE key_prefix = '')
   ORDER BY position DESC LIMIT 1;
  page_position := after_position;
  WHILE previous.position IS NOT NULL AND write_count < 2 * fencecache.get_page_size() LOOP
    SELECT * INTO batch FROM fencecache.batch WHERE position > page_position ORDER BY position LIMIT 1;
    EXIT WHEN NOT FOUND;
    page_position := page_position + 1;
    SELECT coalesce(array_agg(key) FILTER (WHERE NOT fencecache.is_edit_key(key)), '{}'),
           coalesce(array_agg(write_id) FILTER (WHERE NOT fencecache.is_edit_key(key)), '{}'),
           ARRAY[max(transaction_id)::text, (array_agg(write_id))[count(*)]::text], count(*)
      INTO keys, write_ids, last_write, row_count
      FROM fencecache.list_writes(previous.snapshot, batch.snapshot, last_write[1]::xid8, last_write[2]::bigint)
     WHERE NOT batch.is_every_key;
    write_count := write_count + row_count;
    prefixes := '{}';
    causes := '{}';
    next_cursor := last_write;
    IF row_count < fencecache.get_page_size()
       OR page_position >= batch.position - cardinality(batch.changed_prefixes[2:]) THEN
      prefixes := batch.changed_prefixes;
      causes := batch.causes;
      IF batch.is_every_key OR row_count = fencecache.get_page_size() THEN
        prefixes := prefixes || ''::text;
        causes := causes || 'more writes than one batch can list'::text;
      END IF;
      page_position := batch.position;
      next_cursor := NULL;
      last_write := '{0,0}';
      previous := batch;
    END IF;
    RETURN NEXT;
  END LOOP;
END $$;
