-- A listing is a view whose keys or values do not follow from the written row alone, as with a join.
-- Its items are stored in an entry table, and each entry belongs to one root: a row of the view's own
-- table. Triggers append to listing_change, and a round recomputes the affected roots in the
-- transaction of its batch. See listing-template.sql and model/listings.pml.
--
--   current     -> catching_up  a round cannot apply the changes, or invalidates the view
--   catching_up -> ready        few changes remain
--   ready       -> current      a round has applied all of them; or else back to catching_up
--   catching_up -> pruning      its tables have unrecorded changes; removes the roots that are gone
--   catching_up -> clearing     its entries can have been altered too; removes all of them
--   pruning, clearing -> scanning -> catching_up    recomputes every root, and stores what differs
--
-- Only the entries of a current listing are served, and otherwise see begin_bypass. A round that enters
-- or leaves that state invalidates every key.

-- Returns the changes that are visible now and were not in previous_snapshot.
CREATE OR REPLACE FUNCTION fencecache.list_listing_changes(prefix text, previous_snapshot pg_snapshot)
RETURNS SETOF tid LANGUAGE sql STABLE AS $$
  SELECT ctid FROM fencecache.listing_change
   WHERE key_prefix = prefix AND transaction_id = ANY (ARRAY(
           SELECT id FROM pg_snapshot_xip(previous_snapshot) id
            WHERE pg_visible_in_snapshot(id, pg_current_snapshot())))
  UNION ALL
  SELECT ctid FROM fencecache.listing_change
   WHERE key_prefix = prefix AND transaction_id >= pg_snapshot_xmax(previous_snapshot)
$$;

CREATE OR REPLACE FUNCTION fencecache.is_due(listing fencecache.listing) RETURNS boolean LANGUAGE sql AS $$
  SELECT listing.state = 'ready' OR (listing.state = 'current' AND coalesce(
    clock_timestamp() < listing.stable_from OR clock_timestamp() >= listing.stable_until, false))
$$;

-- Whether a round is needed although nothing has committed.
CREATE OR REPLACE FUNCTION fencecache.has_due_listing() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fencecache.listing l WHERE fencecache.is_due(l));
END $$;

CREATE OR REPLACE FUNCTION fencecache.has_rebuild_request(prefix text) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM fencecache.listing_change WHERE key_prefix = prefix AND transaction_id = '0')
$$;

-- An insert waits for no step that holds the listing's row.
CREATE OR REPLACE FUNCTION fencecache.request_rebuild(prefix text, first_state text) RETURNS void LANGUAGE sql AS $$
  INSERT INTO fencecache.listing_change VALUES ('0', 0, prefix, first_state);
  UPDATE fencecache.listing SET state = 'catching_up' WHERE key_prefix = prefix AND state IN ('ready', 'current');
$$;

-- Ends a refresh that the row limit does not bound, as after an index was dropped.
CREATE OR REPLACE FUNCTION fencecache.check_deadline(deadline timestamptz) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF clock_timestamp() > deadline THEN
    RAISE program_limit_exceeded USING MESSAGE = 'its update exceeded the timeout of a round';
  END IF;
  RETURN true;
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

-- Runs one step of the listing's state, and stores the next state.
CREATE OR REPLACE FUNCTION fencecache.refresh_listing(
  listing fencecache.listing, previous_snapshot pg_snapshot, max_row_count integer, deadline timestamptz)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement CONSTANT text := format('SELECT * FROM fencecache.%I($1, $2, $3, $4)', listing.refresh_function);
  setting_name CONSTANT text := 'fencecache.' || listing.refresh_function;
  planned_id CONSTANT uuid := (
    SELECT fingerprint_id FROM fencecache.cached_table WHERE key_prefix = listing.key_prefix);
  refreshed fencecache.listing;
BEGIN
  -- A plan holds the ids of enum labels, and no change to an enum invalidates it. An error undoes the
  -- setting, so a retry repeats this block.
  IF current_setting(setting_name, true) IS DISTINCT FROM planned_id::text THEN
    PERFORM fencecache.require_tracked_listing(listing.key_prefix, planned_id);
    DISCARD PLANS;
    PERFORM set_config(setting_name, planned_id::text, false);
  END IF;
  BEGIN
    EXECUTE statement INTO refreshed USING listing, previous_snapshot, max_row_count, deadline;
  EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
    PERFORM fencecache.load_indexes(listing.key_prefix);
    EXECUTE statement INTO refreshed USING listing, previous_snapshot, max_row_count, deadline;
  END;
  -- The step holds its tables' locks, so a migration that it has seen cannot have been undone.
  PERFORM fencecache.require_tracked_listing(listing.key_prefix, planned_id);
  UPDATE fencecache.listing l
     SET (state, root_cursor, problem, stable_from, stable_until) =
         (refreshed.state, refreshed.root_cursor, NULL, refreshed.stable_from, refreshed.stable_until)
   WHERE key_prefix = listing.key_prefix AND (l IS DISTINCT FROM refreshed OR problem IS NOT NULL);
END $$;

-- Returns the snapshot with this transaction as committed, so that its outbox rows are in the batch.
CREATE OR REPLACE FUNCTION fencecache.include_own_writes(snapshot pg_snapshot) RETURNS pg_snapshot
LANGUAGE sql AS $$
  SELECT CASE WHEN own_id < end_id THEN snapshot ELSE concat(
           pg_snapshot_xmin(snapshot), ':', own_id + 1, ':', array_to_string(ARRAY(
             SELECT pg_snapshot_xip(snapshot)::text::bigint
             UNION ALL SELECT generate_series(end_id, own_id - 1) ORDER BY 1), ','))::pg_snapshot END
    FROM (SELECT pg_current_xact_id()::text::bigint, pg_snapshot_xmax(snapshot)::text::bigint) ids (own_id, end_id)
$$;

-- Returns the batch appended with the invalidations of the listings. Afterwards each current listing
-- reflects one snapshot that includes appended.snapshot. The caller holds the log's lock.
CREATE OR REPLACE FUNCTION fencecache.maintain_listings(
  INOUT appended fencecache.batch, previous_snapshot pg_snapshot) LANGUAGE plpgsql AS $$
DECLARE
  max_row_count CONSTANT integer := 4000;
  deadline CONSTANT timestamptz := clock_timestamp() + '1 s';
  listing fencecache.listing;
  cause text;
BEGIN
  FOR listing IN SELECT * FROM fencecache.listing l
                  WHERE appended.is_every_key OR key_prefix = ANY (appended.changed_prefixes) OR fencecache.is_due(l)
                     OR (state = 'current' AND EXISTS (
                           SELECT FROM fencecache.list_listing_changes(key_prefix, previous_snapshot) OFFSET 0))
  LOOP
    IF appended.is_every_key OR listing.key_prefix = ANY (appended.changed_prefixes)
       OR (listing.state = 'ready' AND fencecache.has_rebuild_request(listing.key_prefix)) THEN
      PERFORM fencecache.request_rebuild(
        listing.key_prefix, CASE WHEN appended.is_every_key THEN 'clearing' ELSE 'pruning' END);
      CONTINUE;
    END IF;
    BEGIN
      IF listing.state = 'ready' AND NOT fencecache.try_lock_version_offset(listing.key_prefix, true) THEN
        CONTINUE;
      END IF;
      PERFORM fencecache.refresh_listing(
        listing, CASE listing.state WHEN 'current' THEN previous_snapshot ELSE '1:1:' END, max_row_count, deadline);
      appended.snapshot := fencecache.include_own_writes(appended.snapshot);
      -- A failover that loses this round must also lose the values that are read after it.
      cause := CASE listing.state WHEN 'ready' THEN 'the view is up to date again' END;
    EXCEPTION WHEN OTHERS THEN
      UPDATE fencecache.listing l SET state = 'catching_up' WHERE key_prefix = listing.key_prefix;
      cause := CASE listing.state WHEN 'current' THEN 'the view is behind: ' || SQLERRM END;
    END;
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

-- Runs one step of a listing that is behind, without the log's lock. Returns whether it did.
CREATE OR REPLACE FUNCTION fencecache.advance_listing(prefix text, max_row_count integer) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  listing fencecache.listing;
  first_states text[];
BEGIN
  SELECT * INTO listing FROM fencecache.listing l
   WHERE key_prefix = prefix AND state NOT IN ('ready', 'current') FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  WITH request AS (
    DELETE FROM fencecache.listing_change WHERE key_prefix = prefix AND transaction_id = '0' RETURNING key)
  SELECT array_agg(key) INTO first_states FROM request;
  IF first_states IS NOT NULL THEN
    listing.state := CASE WHEN 'clearing' = ANY (first_states || listing.state) THEN 'clearing' ELSE 'pruning' END;
    listing.root_cursor := NULL;
  END IF;
  PERFORM fencecache.refresh_listing(listing, '1:1:', max_row_count, 'infinity');
  RETURN true;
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

-- Stores why a step failed. A rebuild replaces the changes if they would otherwise fill the disk.
CREATE OR REPLACE FUNCTION fencecache.record_listing_problem(prefix text, message text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM fencecache.listing
    WHERE key_prefix = prefix AND state NOT IN ('ready', 'current') FOR UPDATE SKIP LOCKED;
  IF FOUND THEN
    UPDATE fencecache.listing SET problem = message WHERE key_prefix = prefix AND problem IS DISTINCT FROM message;
    IF pg_relation_size('fencecache.listing_change') > fencecache.get_max_outbox_bytes() THEN
      PERFORM fencecache.discard_listing_changes(prefix, 100000), fencecache.request_rebuild(prefix, 'pruning');
    END IF;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.record_view_writes(keys text[]) RETURNS void LANGUAGE sql AS $$
  INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
  SELECT pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), key, true
    FROM unnest(keys) key ON CONFLICT DO NOTHING
$$;

-- Records a write of each key of a listing that is behind, and returns the version that it gives the
-- key, with a batch that precedes it. The caller then reads the join; see ListingBypass.java.
CREATE OR REPLACE FUNCTION fencecache.begin_bypass(prefix text, planned_definition_id uuid, primary_keys text[])
RETURNS TABLE (primary_key text, version bigint, history_id bigint, last_position bigint, fingerprint_id uuid)
LANGUAGE plpgsql AS $$
DECLARE
  keys CONSTANT text[] := ARRAY(SELECT prefix || unnest(primary_keys));
  cached fencecache.cached_table;
BEGIN
  IF pg_is_in_recovery() THEN
    RETURN;
  END IF;
  -- Until the commit, no other origin writes these keys, and the listing does not become current.
  PERFORM pg_advisory_xact_lock('fencecache.listing'::regclass::integer, hashtext(prefix));
  PERFORM fencecache.pin_version_offsets(ARRAY[prefix]);
  SELECT t.* INTO cached FROM fencecache.cached_table t JOIN fencecache.listing l USING (key_prefix)
   WHERE key_prefix = prefix AND l.state <> 'current' AND fencecache.has_current_history()
     AND planned_definition_id = (SELECT definition_id FROM fencecache.installation);
  IF FOUND THEN
    PERFORM fencecache.require_tracked_listing(prefix, cached.fingerprint_id), fencecache.record_view_writes(keys);
    -- The cleanup takes a key without entries for absent, and must keep its version.
    PERFORM FROM fencecache.write_summary WHERE key = ANY (keys) ORDER BY key FOR UPDATE;
    UPDATE fencecache.write_summary SET absent_since = NULL WHERE key = ANY (keys) AND absent_since IS NOT NULL;
    RETURN QUERY
      SELECT k, fencecache.get_version(cached, prefix || k), head.history_id, head.position, cached.fingerprint_id
        FROM unnest(primary_keys) k, (SELECT * FROM fencecache.batch ORDER BY position DESC LIMIT 1) head;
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
       fencecache.guard_listing_table('fencecache.listing_summary', 'AFTER UPDATE OR DELETE OR TRUNCATE', 'record');
