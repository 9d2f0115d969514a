-- A listing is a view whose keys or values do not follow from the written row alone, as with a join.
-- Its items are stored in an entry table, and each entry belongs to one root: a row of the view's own
-- table. Triggers append to listing_change. A step recomputes the affected roots and records a write
-- of each changed page, as any writer of a view does. No round runs a step or waits for one. Probes
-- do, unless the listing is behind. See ListingMaintainer.java and model/listings.pml.
--
--   Behind, and left by steps:
--   catching_up -> pruning      its tables have unrecorded changes, or one change is too large or slow;
--                               removes the roots that are gone
--   catching_up -> clearing     its entries can have been altered too; removes all of them
--   pruning, clearing -> scanning -> catching_up    recomputes every root, and stores what differs
--   catching_up -> awaited      few changes remain
--
--   Awaited by probes:
--   awaited -> ready            a step has applied every change, and so all that probes did not await
--   ready   -> current          by a round
--   any     -> catching_up      by a round, after a request or when it invalidates the view
--
-- Only the entries of a current listing are served, and otherwise see begin_bypass. A round that enters
-- or leaves that state invalidates every key.

-- Returns the changes that are visible now and were not in previous_snapshot. A segment's changes precede
-- its header, so a caller that deletes the first rows leaves none without a header. See renew_change_segment.
CREATE OR REPLACE FUNCTION fencecache.list_listing_changes(prefix text, previous_snapshot pg_snapshot)
RETURNS SETOF tid LANGUAGE sql STABLE AS $$
  SELECT change.ctid FROM fencecache.list_ended_ranges(previous_snapshot, pg_current_snapshot()),
         LATERAL (SELECT ctid, transaction_id, CASE source_index WHEN -1 THEN key::bigint END AS opened_id
                    FROM fencecache.listing_change
                   WHERE key_prefix = prefix AND segment_id IS NULL AND transaction_id BETWEEN first_id AND last_id
                  OFFSET 0) direct,
         LATERAL (SELECT ctid FROM fencecache.listing_change
                   WHERE key_prefix = prefix AND segment_id = opened_id AND transaction_id = direct.transaction_id
                  UNION ALL SELECT direct.ctid OFFSET 0) change
$$;

CREATE OR REPLACE FUNCTION fencecache.is_awaited(state text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT state IN ('awaited', 'ready', 'current')
$$;

CREATE OR REPLACE FUNCTION fencecache.list_listing_requests(prefix text) RETURNS SETOF text LANGUAGE sql STABLE AS $$
  SELECT key FROM fencecache.listing_change WHERE key_prefix = prefix AND segment_id IS NULL AND transaction_id = '0'
$$;

-- Returns the listings that need a step. A probe's round calls it before it takes its snapshot, which
-- then has the steps that the other listings needed, or else invalidates them.
CREATE OR REPLACE FUNCTION fencecache.list_outdated_listings(OUT pending_prefixes text[], OUT behind_prefixes text[])
LANGUAGE plpgsql STABLE AS $$
BEGIN
  -- Every round calls this, and the query below is expensive to start.
  IF NOT EXISTS (TABLE fencecache.listing) THEN
    pending_prefixes := '{}';
    behind_prefixes := '{}';
    RETURN;
  END IF;
  SELECT coalesce(array_agg(key_prefix) FILTER (WHERE NOT is_behind), '{}'),
         coalesce(array_agg(key_prefix) FILTER (WHERE is_behind), '{}')
    INTO pending_prefixes, behind_prefixes
    FROM (SELECT key_prefix, state, NOT fencecache.is_awaited(state) OR EXISTS (
                   SELECT FROM fencecache.list_listing_requests(key_prefix) OFFSET 0) AS is_behind
            FROM fencecache.listing OFFSET 0) l
   WHERE is_behind OR state = 'awaited' OR (
           SELECT clock_timestamp() < stable_from OR clock_timestamp() >= stable_until
                  OR EXISTS (SELECT FROM fencecache.list_listing_changes(l.key_prefix, snapshot) OFFSET 0)
             FROM fencecache.listing_progress WHERE key_prefix = l.key_prefix ORDER BY step_number DESC LIMIT 1);
END $$;

-- Whether a round is needed although nothing has committed.
CREATE OR REPLACE FUNCTION fencecache.has_due_listing() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fencecache.listing
                  WHERE state = 'ready' OR (SELECT (fencecache.list_outdated_listings()).pending_prefixes <> '{}'));
END $$;

-- An insert waits for no step that holds the listing's row.
CREATE OR REPLACE FUNCTION fencecache.request_rebuild(prefix text, first_state text) RETURNS void LANGUAGE sql AS $$
  INSERT INTO fencecache.listing_change VALUES ('0', 0, prefix, first_state);
  UPDATE fencecache.listing SET state = 'catching_up' WHERE key_prefix = prefix AND fencecache.is_awaited(state);
$$;

-- The most roots that a probe waits for.
CREATE OR REPLACE FUNCTION fencecache.get_max_awaited_row_count() RETURNS integer
LANGUAGE sql IMMUTABLE AS 'SELECT 4000';

-- The number of roots at which one change is replaced by a rebuild.
CREATE OR REPLACE FUNCTION fencecache.get_max_root_count() RETURNS integer
LANGUAGE sql IMMUTABLE AS 'SELECT 1000000';

CREATE OR REPLACE FUNCTION fencecache.reject_large_change() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE program_limit_exceeded USING MESSAGE = format(
    'more than row_count=%s rows changed', fencecache.get_max_awaited_row_count());
END $$;

-- Returns the digest of each page, given the 16-byte digests of the items in order.
CREATE OR REPLACE FUNCTION fencecache.digest_pages(item_digests bytea, page_size integer) RETURNS bytea[]
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  digests bytea[] := '{}';
BEGIN
  FOR start IN 1 .. coalesce(length(item_digests), 0) BY 16 * page_size LOOP
    digests := digests || substr(sha256(substr(item_digests, start, 16 * page_size)), 1, 16);
  END LOOP;
  RETURN digests;
END $$;

CREATE OR REPLACE FUNCTION fencecache.hash_item(digest bytea) RETURNS integer LANGUAGE sql IMMUTABLE AS $$
  SELECT (get_byte(digest, 0) << 24) | (get_byte(digest, 1) << 16) | (get_byte(digest, 2) << 8) | get_byte(digest, 3)
$$;

-- Applies changes to the hashes of a window, and returns the pages whose items differ. Both results are
-- NULL if the list must be scanned instead. Each array of digests is in the list's order. A predecessor
-- is the last old item before an added one, or NULL. Every such item is in the window, so a hash that
-- occurs once gives its index. Only indexes decide which pages change, so a collision only costs a scan.
CREATE OR REPLACE FUNCTION fencecache.shift_window(
  hashes integer[], is_whole_list boolean, removed_digests bytea[], added_digests bytea[], predecessor_digests bytea[],
  page_size integer, page_count integer, OUT item_hashes integer[], OUT changed_pages integer[])
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  max_spare_count CONSTANT integer := 32;
  old_count CONSTANT integer := cardinality(hashes);
  new_count CONSTANT integer := old_count + cardinality(added_digests) - cardinality(removed_digests);
  old_indexes integer[] := '{}';  -- Of the removed items.
  new_indexes integer[] := '{}';  -- Of the added items.
  matches integer[];
  start_index integer;
BEGIN
  FOR index IN 1 .. cardinality(removed_digests) LOOP
    matches := array_positions(hashes, fencecache.hash_item(removed_digests[index]));
    IF cardinality(matches) <> 1 OR (matches[1] = old_count AND NOT is_whole_list) THEN
      RETURN;
    END IF;
    old_indexes := old_indexes || matches;
  END LOOP;
  FOR index IN 1 .. cardinality(added_digests) LOOP
    matches := CASE WHEN predecessor_digests[index] IS NULL THEN '{0}'
                    ELSE array_positions(hashes, fencecache.hash_item(predecessor_digests[index])) END;
    IF cardinality(matches) <> 1 THEN
      RETURN;
    END IF;
    new_indexes := new_indexes || (matches[1] + index - width_bucket(matches[1], old_indexes));
  END LOOP;
  IF new_count > page_size * page_count + max_spare_count
     OR (new_count < page_size * page_count AND NOT is_whole_list) THEN
    RETURN;
  END IF;
  item_hashes := hashes;
  changed_pages := '{}';
  IF old_indexes = new_indexes AND removed_digests = added_digests THEN
    RETURN;
  END IF;
  FOR index IN REVERSE cardinality(old_indexes) .. 1 LOOP
    item_hashes := item_hashes[:old_indexes[index] - 1] || item_hashes[old_indexes[index] + 1:];
  END LOOP;
  FOR index IN 1 .. cardinality(new_indexes) LOOP
    item_hashes := item_hashes[:new_indexes[index] - 1] || fencecache.hash_item(added_digests[index])
                   || item_hashes[new_indexes[index]:];
  END LOOP;
  -- A page is as it was if equally many items were removed and added before it, and none on it.
  FOR page IN (least(old_indexes[1], new_indexes[1]) - 1) / page_size + 1
              .. least(page_count, (greatest(old_count, new_count) - 1) / page_size + 1) LOOP
    start_index := (page - 1) * page_size;
    IF least(width_bucket(start_index, old_indexes), width_bucket(start_index, new_indexes)) < greatest(
         width_bucket(start_index + page_size, old_indexes), width_bucket(start_index + page_size, new_indexes)) THEN
      changed_pages := changed_pages || page;
    END IF;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION fencecache.require_tracked_listing(prefix text, planned_id uuid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
BEGIN
  SELECT * INTO cached FROM fencecache.cached_table WHERE key_prefix = prefix;
  IF (cached.fingerprint_id = planned_id AND fencecache.is_tracked(cached)) IS NOT TRUE THEN
    RAISE object_in_use USING MESSAGE =
      coalesce(fencecache.find_problem(cached.fingerprint), 'one of its tables is being altered');
  END IF;
END $$;

-- Runs statement, which calls a listing's generated function with step. Returns its result.
CREATE OR REPLACE FUNCTION fencecache.call_listing_function(statement text, INOUT step fencecache.listing_step)
LANGUAGE plpgsql AS $$
DECLARE
  setting_name CONSTANT text := 'fencecache.' || step.refresh_function;
  planned_id CONSTANT uuid := (SELECT fingerprint_id FROM fencecache.cached_table WHERE key_prefix = step.key_prefix);
BEGIN
  -- A plan holds the ids of enum labels, and no change to an enum invalidates it. An error undoes the
  -- setting, so a retry repeats this block.
  IF current_setting(setting_name, true) IS DISTINCT FROM planned_id::text THEN
    PERFORM fencecache.require_tracked_listing(step.key_prefix, planned_id);
    DISCARD PLANS;
    PERFORM set_config(setting_name, planned_id::text, false);
  END IF;
  BEGIN
    EXECUTE format(statement, step.refresh_function) INTO step USING step;
  EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
    PERFORM fencecache.load_indexes(step.key_prefix);
    EXECUTE format(statement, step.refresh_function) INTO step USING step;
  END;
  -- The call holds its tables' locks, so a migration that it has seen cannot have been undone.
  PERFORM fencecache.require_tracked_listing(step.key_prefix, planned_id);
  PERFORM fencecache.verify_own_writes(),
          fencecache.reject_foreign_objects(format('fencecache.%I', step.refresh_function)::regclass);
END $$;

-- Waits for the running helpers of a listing, and keeps others from starting until the transaction ends.
CREATE OR REPLACE FUNCTION fencecache.exclude_listing_helpers(prefix text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('fencecache.listing_summary'::regclass::integer, hashtext(prefix));
END $$;

-- Excludes other steps of a listing until the transaction ends. Another origin's step delays an awaited
-- listing as the caller's own would, so this waits for it. Returns false if that origin is already
-- catching up with the listing.
CREATE OR REPLACE FUNCTION fencecache.lock_listing_step(prefix text) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
DECLARE
  lock_class CONSTANT integer := 'fencecache.listing_progress'::regclass;
BEGIN
  IF pg_try_advisory_xact_lock(lock_class, hashtext(prefix)) THEN
    RETURN true;
  END IF;
  PERFORM pg_advisory_xact_lock(lock_class, hashtext(prefix))
     FROM fencecache.listing WHERE key_prefix = prefix AND fencecache.is_awaited(state);
  RETURN FOUND;
END $$;

-- Takes a listing's next changes or roots, at most about chunk_size while it is behind. The same
-- transaction then has each share applied, and calls end_listing_step. Returns no row if no step can run.
CREATE OR REPLACE FUNCTION fencecache.begin_listing_step(prefix text, chunk_size integer)
RETURNS SETOF fencecache.listing_step LANGUAGE plpgsql AS $$
DECLARE
  min_share_row_count CONSTANT integer := 50;
  step fencecache.listing_step;
  first_states text[];
BEGIN
  IF NOT fencecache.lock_listing_step(prefix) THEN
    RETURN;
  END IF;
  -- A helper of a failed step can still be running. The rollback releases the lock.
  BEGIN
    PERFORM fencecache.exclude_listing_helpers(prefix);
    RAISE transaction_rollback;
  EXCEPTION WHEN transaction_rollback THEN
    NULL;
  END;
  SELECT key_prefix, refresh_function, state, root_cursor, (SELECT id FROM fencecache.history)
    INTO step.key_prefix, step.refresh_function, step.state, step.root_cursor, step.history_id
    FROM fencecache.listing WHERE key_prefix = prefix AND fencecache.has_current_history();
  IF NOT FOUND THEN
    RETURN;
  ELSIF fencecache.is_awaited(step.state) THEN
    SELECT snapshot, fencecache.get_max_awaited_row_count() + 1 INTO step.snapshot, step.chunk_size
      FROM fencecache.listing_progress WHERE key_prefix = prefix ORDER BY step_number DESC LIMIT 1;
  ELSE
    PERFORM FROM fencecache.listing WHERE key_prefix = prefix AND state = step.state FOR UPDATE SKIP LOCKED;
    IF NOT FOUND THEN
      RETURN;
    END IF;
    WITH request AS (
      DELETE FROM fencecache.listing_change
       WHERE key_prefix = prefix AND segment_id IS NULL AND transaction_id = '0' RETURNING *)
    SELECT array_agg(key) INTO first_states FROM request WHERE source_index = 0;
    IF first_states IS NOT NULL THEN
      step.state := CASE WHEN 'clearing' = ANY (first_states || step.state) THEN 'clearing' ELSE 'pruning' END;
      step.root_cursor := NULL;
    END IF;
    step.chunk_size := chunk_size;
  END IF;
  step.transaction_id := pg_current_xact_id();
  step := fencecache.call_listing_function('SELECT * FROM fencecache.%s_begin($1)', step);
  step.share_count := least(1 + cardinality(step.roots) / min_share_row_count,
                            1 + current_setting('max_parallel_maintenance_workers')::integer);
  RETURN NEXT step;
END $$;

-- Updates the lists of one share. A helper commits that before the step's own transaction does. The
-- changes remain if that one fails, and applying them again is harmless.
CREATE OR REPLACE FUNCTION fencecache.apply_listing_share(step fencecache.listing_step, share_index integer)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF step.transaction_id IS DISTINCT FROM pg_current_xact_id_if_assigned() THEN
    PERFORM pg_advisory_xact_lock_shared('fencecache.listing_summary'::regclass::integer, hashtext(step.key_prefix));
    IF NOT (fencecache.has_current_history() AND step.history_id = (SELECT id FROM fencecache.history)
            AND pg_xact_status(step.transaction_id) = 'in progress') THEN
      RAISE transaction_rollback USING MESSAGE = 'the step has ended before its helper started';
    END IF;
  END IF;
  step.share_index := share_index;
  PERFORM fencecache.call_listing_function('SELECT * FROM fencecache.%s($1)', step) WHERE step.roots <> '{}';
END $$;

CREATE OR REPLACE FUNCTION fencecache.end_listing_step(step fencecache.listing_step) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  progress fencecache.listing_progress;
BEGIN
  IF fencecache.is_awaited(step.state) THEN
    SELECT * INTO progress FROM fencecache.listing_progress
     WHERE key_prefix = step.key_prefix ORDER BY step_number DESC LIMIT 1;
    DELETE FROM fencecache.listing_progress WHERE key_prefix = step.key_prefix AND step_number = progress.step_number;
    EXECUTE format('SELECT max(stable_from), min(stable_until) FROM fencecache.%I', step.refresh_function)
       INTO progress.stable_from, progress.stable_until;
    INSERT INTO fencecache.listing_progress VALUES (
      progress.step_number + 1, progress.stable_from, progress.stable_until, step.key_prefix, coalesce(step.snapshot, '1:1:'));
  END IF;
  IF step.snapshot IS NULL THEN
    UPDATE fencecache.listing SET (state, root_cursor, problem) = (step.state, step.root_cursor, NULL)
     WHERE key_prefix = step.key_prefix;
  ELSIF step.state = 'awaited' THEN
    UPDATE fencecache.listing SET state = 'ready' WHERE key_prefix = step.key_prefix AND state = 'awaited';
  END IF;
  PERFORM fencecache.verify_own_writes();
END $$;

-- Returns the batch appended with the listings that enter or leave the state current. The caller holds
-- the log's lock.
CREATE OR REPLACE FUNCTION fencecache.maintain_listings(INOUT appended fencecache.batch) LANGUAGE plpgsql AS $$
DECLARE
  listing record;
  cause text;
BEGIN
  FOR listing IN
    SELECT * FROM (SELECT key_prefix, state, appended.is_every_key OR key_prefix = ANY (appended.changed_prefixes) AS is_changed,
                          (SELECT min(key) FROM fencecache.list_listing_requests(key_prefix) key) AS request
                     FROM fencecache.listing OFFSET 0) l
     WHERE is_changed OR state = 'ready' OR (request IS NOT NULL AND fencecache.is_awaited(state))
  LOOP
    cause := NULL;
    IF listing.is_changed THEN
      PERFORM fencecache.request_rebuild(
        listing.key_prefix, CASE WHEN appended.is_every_key THEN 'clearing' ELSE 'pruning' END);
    ELSIF listing.request IS NOT NULL THEN
      UPDATE fencecache.listing l SET state = 'catching_up' WHERE key_prefix = listing.key_prefix;
      cause := CASE listing.state WHEN 'current' THEN 'the view is behind: ' || listing.request END;
    ELSIF fencecache.try_lock_version_offset(listing.key_prefix, true) THEN
      UPDATE fencecache.listing l SET state = 'current' WHERE key_prefix = listing.key_prefix;
      -- A failover that loses this round must also lose the values that are read after it.
      cause := 'the view is up to date again';
    END IF;
    IF cause IS NOT NULL THEN
      UPDATE fencecache.cached_table t
         SET version_offset = fencecache.compute_version(t, nextval('fencecache.write_number')),
             fork_numbers = '{}', fork_offsets = '{}'
       WHERE key_prefix = listing.key_prefix;
      appended.changed_prefixes := appended.changed_prefixes || listing.key_prefix;
      appended.causes := appended.causes || cause;
    END IF;
  END LOOP;
END $$;

-- Deletes a chunk of a listing's changes, and returns whether more remain.
CREATE OR REPLACE FUNCTION fencecache.discard_listing_changes(prefix text, chunk_size integer) RETURNS boolean
LANGUAGE sql AS $$
  WITH deleted AS (
    DELETE FROM fencecache.listing_change WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM fencecache.listing_change WHERE key_prefix = prefix AND transaction_id > '0' LIMIT chunk_size))
    RETURNING true)
  SELECT count(*) = chunk_size FROM deleted
$$;

-- Deletes a chunk of a listing's summaries, and returns whether more remain.
CREATE OR REPLACE FUNCTION fencecache.discard_listing_summaries(prefix text, chunk_size integer) RETURNS boolean
LANGUAGE sql AS $$
  WITH deleted AS (
    DELETE FROM fencecache.listing_summary WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM fencecache.listing_summary
       WHERE key >= prefix AND key < prefix || repeat(E'\U0010FFFF', 256) LIMIT chunk_size))
    RETURNING true)
  SELECT count(*) = chunk_size FROM deleted
$$;

-- Whether the committed changes of all listings exceed the limit, and those of this one exceed an equal share
-- of it. Both are estimated from a few blocks. The file never shrinks, so its size only bounds them.
CREATE OR REPLACE FUNCTION fencecache.exceeds_listing_change_limit(prefix text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  sample_bytes CONSTANT float8 := 4 * 1024 * 1024;
  scale CONSTANT float8 := greatest(1, pg_relation_size('fencecache.listing_change') / sample_bytes);
BEGIN
  RETURN (SELECT scale * least(total_bytes, own_bytes * (SELECT count(*) FROM fencecache.listing))
                 > fencecache.get_max_outbox_bytes()
            FROM (SELECT coalesce(sum(pg_column_size(c.*)), 0) AS total_bytes,
                         coalesce(sum(pg_column_size(c.*)) FILTER (WHERE key_prefix = prefix), 0) AS own_bytes
                    FROM fencecache.listing_change c TABLESAMPLE SYSTEM (100 / scale)) sample);
END $$;

-- Makes the next round treat an awaited listing as behind.
CREATE OR REPLACE FUNCTION fencecache.suspend_listing(prefix text, cause text) RETURNS void LANGUAGE sql AS $$
  INSERT INTO fencecache.listing_change
  SELECT '0', 1, prefix, cause FROM fencecache.listing WHERE key_prefix = prefix AND fencecache.is_awaited(state)
$$;

-- Stores why a listing that is behind does not catch up. A rebuild replaces its changes if they exceed
-- the limit, since they would otherwise fill the disk. It also replaces them if is_indivisible
-- says that a step with a single change has timed out.
CREATE OR REPLACE FUNCTION fencecache.record_listing_problem(prefix text, message text, is_indivisible boolean = false)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  is_catching_up boolean;
BEGIN
  SELECT state = 'catching_up' INTO is_catching_up FROM fencecache.listing
    WHERE key_prefix = prefix AND NOT fencecache.is_awaited(state) FOR UPDATE SKIP LOCKED;
  IF FOUND THEN
    UPDATE fencecache.listing SET problem = message WHERE key_prefix = prefix AND problem IS DISTINCT FROM message;
    IF (is_indivisible AND is_catching_up) OR fencecache.exceeds_listing_change_limit(prefix) THEN
      PERFORM fencecache.discard_listing_changes(prefix, 100000), fencecache.request_rebuild(prefix, 'pruning');
    END IF;
  END IF;
END $$;

-- Without raises_version, the row only invalidates its key. It then lacks is_view and precedes every
-- folded_number, so it counts in no version, and summarize_rows leaves it out.
CREATE OR REPLACE FUNCTION fencecache.record_view_write(written_key text, raises_version boolean = false)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
  VALUES (pg_current_xact_id(), CASE WHEN raises_version THEN fencecache.get_next_write_number() ELSE -1 END,
          fencecache.get_next_write_id(), written_key, raises_version);
  PERFORM fencecache.verify_own_writes();
END $$;

-- Records a write of a key of a listing that is not current, and returns the version that it gives the
-- key, with a batch that precedes it. The caller then reads the join; see ListingBypass.java.
-- Readers choose the keys, and a list's summary is permanent. So a key without writes gets none, and
-- takes a drawn number as its version. Later writes, later draws and the next offset all exceed that.
CREATE OR REPLACE FUNCTION fencecache.begin_bypass(prefix text, planned_definition_id uuid, read_key text)
RETURNS TABLE (version bigint, history_id bigint, last_position bigint, fingerprint_id uuid)
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  has_writes boolean;
BEGIN
  IF pg_is_in_recovery() THEN
    RETURN;
  END IF;
  -- Until the commit, no other origin takes a version of this key, and the listing does not become current.
  PERFORM pg_advisory_xact_lock('fencecache.listing'::regclass::integer, hashtext(read_key));
  PERFORM fencecache.pin_version_offsets(ARRAY[prefix]);
  SELECT t.* INTO cached FROM fencecache.cached_table t JOIN fencecache.listing l USING (key_prefix)
   WHERE key_prefix = prefix AND l.state <> 'current' AND fencecache.has_current_history()
     AND planned_definition_id = (SELECT definition_id FROM fencecache.installation);
  IF FOUND THEN
    PERFORM fencecache.require_tracked_listing(prefix, cached.fingerprint_id);
    has_writes := (SELECT write_count > 0 FROM fencecache.summarize_writes(read_key));
    PERFORM fencecache.record_view_write(read_key, has_writes);
    -- The cleanup takes a key without entries for absent, and must keep its version.
    PERFORM FROM fencecache.write_summary WHERE key = read_key FOR UPDATE;
    UPDATE fencecache.write_summary SET absent_since = NULL WHERE key = read_key AND absent_since IS NOT NULL;
    RETURN QUERY
      SELECT CASE WHEN has_writes THEN fencecache.get_version(cached, read_key)
                  ELSE fencecache.compute_version(cached, nextval('fencecache.write_number')) END,
             head.history_id, head.position, cached.fingerprint_id
        FROM (SELECT * FROM fencecache.batch ORDER BY position DESC LIMIT 1) head;
  END IF;
END $$;

-- Returns why a listing's entries are not served, or NULL.
CREATE OR REPLACE FUNCTION fencecache.describe_listing_delay(listing fencecache.listing) RETURNS text
LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN listing.state IN ('clearing', 'pruning', 'scanning') THEN 'is being built'
              WHEN listing.state <> 'current' THEN 'is catching up with its tables' END
         || coalesce(': ' || listing.problem, '')
$$;

-- action is the argument of guard_table.
CREATE OR REPLACE FUNCTION fencecache.guard_listing_table(table_id regclass, events text, action text)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('CREATE OR REPLACE TRIGGER guard %2$s ON %1$s EXECUTE FUNCTION fencecache.guard_table(%3$L);
                  ALTER TABLE %1$s ENABLE ALWAYS TRIGGER guard, SET LOGGED, DISABLE ROW LEVEL SECURITY',
                 table_id, events, action);
END $$;

SELECT fencecache.guard_listing_table('fencecache.listing', 'BEFORE UPDATE OR DELETE OR TRUNCATE', 'refuse'),
       fencecache.guard_listing_table('fencecache.listing_change', 'AFTER UPDATE OR DELETE OR TRUNCATE', 'record'),
       fencecache.guard_listing_table('fencecache.listing_progress', 'BEFORE UPDATE OR DELETE OR TRUNCATE', 'refuse'),
       fencecache.guard_listing_table('fencecache.listing_summary', 'AFTER UPDATE OR DELETE OR TRUNCATE', 'record');
