-- This reads a file. It is declared IMMUTABLE so that it runs only when its caller is planned.
CREATE OR REPLACE FUNCTION fencecache.get_system_id() RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN (pg_control_system()).system_identifier;
END $$;

-- The directory of a database's files is named after its OID, so this needs no query.
CREATE OR REPLACE FUNCTION fencecache.get_database_id() RETURNS oid LANGUAGE sql STABLE AS $$
  SELECT split_part(pg_relation_filepath('pg_class'), '/', -2)::oid
$$;

-- Only a physical copy of the whole server has the same identity.
CREATE OR REPLACE FUNCTION fencecache.get_database_identity() RETURNS text LANGUAGE sql STABLE AS $$
  SELECT concat_ws(':', fencecache.get_system_id(), 'fencecache.batch'::regclass::oid, fencecache.get_database_id())
$$;

-- Whether the current history began on this run of this server. A restored copy of a cleanly stopped
-- server looks like a restart, so every restart ends a history.
CREATE OR REPLACE FUNCTION fencecache.has_current_history() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fencecache.history JOIN fencecache.crash_marker ON history_id = id
                  WHERE server_started_at = pg_postmaster_start_time()
                    AND database_identity = fencecache.get_database_identity());
END $$;

-- The high half is a hash of the database's identity, and the low half is the timeline. Triggers
-- call this and the next function under require_confirmation's search_path.
CREATE OR REPLACE FUNCTION fencecache.get_timeline_stamp() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN ('x0' || left(encode(sha256(fencecache.get_database_identity()::bytea), 'hex'), 7)
               || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(64)::bigint;
END $$;

CREATE OR REPLACE FUNCTION fencecache.has_accepted_timeline() RETURNS boolean LANGUAGE sql AS $$
  SELECT fencecache.get_timeline_stamp() IS NOT DISTINCT FROM pg_sequence_last_value('fencecache.confirmed_timeline')
$$;

-- Whether this is a promoted physical copy that must wait for an operator. A restart keeps the
-- timeline, and a restored dump or pg_upgrade changes the identity. A data-only restore sets back the
-- sequence, but cannot replace the row of history.
CREATE OR REPLACE FUNCTION fencecache.needs_confirmation() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  stamp CONSTANT bigint := fencecache.get_timeline_stamp();
BEGIN
  IF (pg_sequence_last_value('fencecache.confirmed_timeline') # stamp) BETWEEN 1 AND (1::bigint << 32) - 1 THEN
    RETURN NOT EXISTS (SELECT FROM fencecache.history WHERE confirmed_stamp = stamp OR failover_mode = 'fenced');
  END IF;
  RETURN false;
END $$;

-- Raises this server's term above those of the servers that it was copied from, and above successor_term.
-- The minimum increase exceeds a difference of timelines, and the clock separates the numbers of unrelated
-- terms, so that known_term does not cover those.
CREATE OR REPLACE FUNCTION fencecache.start_term() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  min_increase CONSTANT bigint := 1000;
  clock_micros CONSTANT bigint := fencecache.get_clock_version();
BEGIN
  UPDATE fencecache.history
     SET known_term = greatest(term_base + fencecache.get_timeline_stamp() % (1::bigint << 32), successor_term),
         term_base = greatest(term_base + min_increase, successor_term, clock_micros),
         term_start_micros = clock_micros
   WHERE id IS NOT NULL;
END $$;

-- Makes this timeline the one from which a later promotion differs. A server that has restarted since its
-- promotion starts no term, because another one can have replaced it meanwhile. Its timeline still orders it
-- after its source, and before its copies.
CREATE OR REPLACE FUNCTION fencecache.accept_timeline() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stamp CONSTANT bigint := fencecache.get_timeline_stamp();
  is_same_database CONSTANT boolean := (SELECT confirmed_stamp >> 32 = stamp >> 32 FROM fencecache.history);
BEGIN
  PERFORM setval('fencecache.confirmed_timeline', stamp);
  UPDATE fencecache.history SET confirmed_stamp = stamp WHERE confirmed_stamp IS DISTINCT FROM stamp;
  -- Only a standby or an archive recovery sets these two values, and a restart clears them.
  IF FOUND AND (is_same_database IS NOT TRUE
                OR pg_last_wal_receive_lsn() IS NOT NULL OR pg_last_xact_replay_timestamp() IS NOT NULL) THEN
    PERFORM fencecache.start_term();
  END IF;
END $$;

-- An operator's statement that the old primary accepts no more changes, or that this copy does not
-- replace it. It must not wait for standbys, which may not follow this server yet.
CREATE OR REPLACE FUNCTION fencecache.confirm_primary() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config('synchronous_commit', 'local', true);
  -- With confirmed_stamp set, accept_timeline starts no second term.
  UPDATE fencecache.history
     SET confirmed_at = clock_timestamp(), confirmed_server_started_at = pg_postmaster_start_time(), refused_stamp = NULL,
         confirmed_stamp = fencecache.get_timeline_stamp()
   WHERE id IS NOT NULL;
  PERFORM fencecache.accept_timeline(), fencecache.start_term();
END $$;

-- A server that accepts writes under the previous mode keeps accepting them.
CREATE OR REPLACE FUNCTION fencecache.set_failover_mode(mode text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fencecache.accept_timeline() WHERE NOT fencecache.needs_confirmation();
  UPDATE fencecache.history SET failover_mode = mode WHERE failover_mode IS DISTINCT FROM mode;
END $$;

-- Returns true once the server needs no confirmation. It is declared IMMUTABLE so that it runs only
-- when a trigger is planned: a session that can write never sees another timeline.
CREATE OR REPLACE FUNCTION fencecache.require_confirmation() RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- A login trigger that writes a cached table would otherwise lock out the session that confirms.
  IF current_setting('fencecache.is_confirming', true) = 'on' AND EXISTS (
    SELECT FROM pg_namespace WHERE nspname = 'fencecache' AND pg_has_role(session_user, nspowner, 'USAGE')) THEN
    RETURN true;
  END IF;
  FOR attempt IN 1 .. 500 LOOP
    IF NOT fencecache.needs_confirmation() THEN
      RETURN true;
    END IF;
    PERFORM pg_sleep(0.02);
  END LOOP;
  RAISE read_only_sql_transaction USING
    MESSAGE = 'this server was promoted, and fencecache may still serve the old primary''s rows; once the old primary is'
              ' stopped, or if this copy does not replace it, run "SELECT fencecache.confirm_primary()"',
    HINT = 'If this error prevents a login, connect as the schema''s owner with PGOPTIONS=''-c fencecache.is_confirming=on''.';
END $$;

-- In an API commit, this also notes that a round has seen all earlier changes; see require_recorded_changes.
CREATE OR REPLACE FUNCTION fencecache.check_truncate() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fencecache.require_confirmation();
  IF current_setting('fencecache.offset_sum', true) <> '' THEN
    PERFORM set_config('fencecache.truncated_prefixes', (fencecache.list_truncated_prefixes() || key_prefix)::text, true)
       FROM fencecache.cached_table t
      WHERE CASE WHEN key_prefix IN (SELECT s.key_prefix FROM fencecache.source_table s
                                      WHERE (s.schema_name, s.table_name) = (TG_TABLE_SCHEMA, TG_TABLE_NAME))
                 THEN fencecache.is_tracked(t) END;
  END IF;
  RETURN NULL;
END $$;

-- Gives check_truncate to exactly the user's tables whose writes are recorded. A partition inherits no
-- statement trigger and would keep its own when it is detached, so it gets none.
CREATE OR REPLACE FUNCTION fencecache.update_truncate_triggers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    WITH own_trigger AS MATERIALIZED (
      SELECT t.tgrelid, t.tgname, t.tgparentid, t.tgenabled, p.proname = 'check_truncate' AS is_check
        FROM pg_trigger t JOIN pg_proc p ON p.oid = t.tgfoid
       WHERE p.pronamespace = 'fencecache'::regnamespace::oid)
    SELECT CASE WHEN recorded.tgname IS NOT NULL THEN format(
             'CREATE OR REPLACE TRIGGER %1$I BEFORE TRUNCATE ON %2$s EXECUTE FUNCTION fencecache.check_truncate();
              ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$I',
             coalesce(existing.tgname, 'fencecache_check_truncate'), tgrelid::regclass)
           ELSE format('DROP TRIGGER IF EXISTS %I ON %s', existing.tgname, tgrelid::regclass) END
      FROM (SELECT * FROM own_trigger
             WHERE tgname = 'fencecache_record_write' AND tgparentid = 0::oid
               AND tgrelid <> 'fencecache.reserved_row'::regclass::oid) recorded
      FULL JOIN (SELECT * FROM own_trigger WHERE is_check) existing USING (tgrelid)
     WHERE recorded.tgname IS NULL OR existing.tgenabled IS DISTINCT FROM 'A'
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;

-- Raises the versions of the writes that follow head, and of no other: caches keep the earlier ones.
-- Every key with one of changed_prefixes has such a write, whatever its write number.
CREATE OR REPLACE FUNCTION fencecache.fork_history(
  head fencecache.batch, changed_prefixes text[], version_increase bigint)
RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.cached_table SET version_offset = version_offset + version_increase
   WHERE key_prefix = ANY (changed_prefixes);
  UPDATE fencecache.cached_table
     SET fork_numbers = fork_numbers || head.next_write_number,
         fork_offsets =
           fork_offsets || (coalesce(fork_offsets[cardinality(fork_offsets)], 0) + version_increase)
   WHERE key_prefix <> ALL (changed_prefixes);
  -- Of two transactions that were open at head, the one that survived can give a view's key the
  -- highest number and the count that the lost one gave it.
  INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
  SELECT pg_current_xact_id(), head.next_write_number + 1, row_number() OVER (), key, true
    FROM fencecache.outbox
   WHERE transaction_id >= pg_snapshot_xmin(head.snapshot)
     AND NOT pg_visible_in_snapshot(transaction_id, head.snapshot)
     AND is_view AND write_number < head.next_write_number
   GROUP BY key;
  UPDATE fencecache.history
     SET ancestor_ids = (id || ancestor_ids)[:64], fork_positions = (head.position || fork_positions)[:64]
   WHERE true;
$$;

-- Returns the batch appended with the prefixes whose versions a fork cannot keep, and raises those versions.
-- A fork raises the view keys of the transactions that survived, and cannot see a prepared one's. Only our own
-- transactions write a listing's keys.
CREATE OR REPLACE FUNCTION fencecache.invalidate_unforkable_prefixes(INOUT appended fencecache.batch)
LANGUAGE plpgsql AS $$
DECLARE
  max_fork_count CONSTANT integer := 1000;
  invalidated record;
BEGIN
  FOR invalidated IN
    UPDATE fencecache.cached_table t
       SET version_offset = fencecache.compute_version(t, nextval('fencecache.write_number')),
           fork_numbers = '{}', fork_offsets = '{}'
      FROM (SELECT key_prefix, CASE
              WHEN cardinality(fork_numbers) >= max_fork_count
                THEN format('a restart or promotion after fork_count=%s others', max_fork_count)
              WHEN definition::json ->> 'kind' = 'view' AND key_prefix NOT IN (SELECT key_prefix FROM fencecache.listing)
               AND EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())
                THEN 'a restart or promotion with a prepared transaction' END
              FROM fencecache.cached_table) checked (key_prefix, cause)
     WHERE t.key_prefix = checked.key_prefix AND cause IS NOT NULL
    RETURNING t.key_prefix, cause
  LOOP
    appended.changed_prefixes := appended.changed_prefixes || invalidated.key_prefix;
    appended.causes := appended.causes || invalidated.cause;
  END LOOP;
END $$;

-- Starts a log that shares nothing with the previous one, and raises every version.
CREATE OR REPLACE FUNCTION fencecache.reset_history(first_position bigint, version_increase bigint)
RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.cached_table t
     SET version_offset =
           greatest(fencecache.compute_version(t, nextval('fencecache.write_number')) + version_increase,
                    fencecache.get_clock_version()),
         fork_numbers = '{}', fork_offsets = '{}'
   WHERE true;
  UPDATE fencecache.history
     SET ancestor_ids = '{}', fork_positions = '{}',
         checkpoint_position = first_position, checkpoint_at = now(), checkpoint_slot_counts = '{}'
   WHERE true;
  DELETE FROM fencecache.outbox WHERE transaction_id >= pg_snapshot_xmax(pg_current_snapshot());
$$;

-- Returns the batch appended with its history: that of head, or a new one if commits may have been
-- lost. known_history_id and known_position are the last batch that the calling origin has seen, and
-- known_version_base is that history's version_base. The caller holds the log's lock.
CREATE OR REPLACE FUNCTION fencecache.assign_history(
  INOUT appended fencecache.batch, head fencecache.batch,
  known_history_id bigint, known_position bigint, known_version_base bigint)
LANGUAGE plpgsql AS $$
DECLARE
  history record;
  version_increase bigint;
BEGIN
  IF NOT fencecache.has_accepted_timeline() THEN
    IF fencecache.needs_confirmation() THEN
      RAISE read_only_sql_transaction USING MESSAGE = 'this server was promoted and is not confirmed as the primary';
    END IF;
    PERFORM fencecache.accept_timeline();
  END IF;
  IF head.history_id = (SELECT id FROM fencecache.history) AND fencecache.has_current_history()
     AND (known_history_id <> head.history_id OR known_position <= head.position) THEN
    RETURN;
  END IF;
  -- A round that rolled back has set the sequence, but has started no term.
  PERFORM fencecache.accept_timeline();
  -- Only a physical copy has a prefix of the log, with the same transaction ids.
  SELECT id, server_started_at, version_base,
         database_identity = fencecache.get_database_identity() AS is_same_database
    INTO history FROM fencecache.history;

  appended.history_id := (uuid_hash_extended(gen_random_uuid(), 0) & ~(1::bigint << 63)) | 1;
  -- No version may equal one of a lost commit, or a conditional write could match another value.
  -- The elapsed microseconds separate two histories that start from the same copy. Each lost
  -- history has had such an increase too, which only the origin can know.
  version_increase := CASE WHEN history.id = 0 THEN 0 ELSE
    (1::bigint << 32) + abs(extract(epoch FROM now() - history.server_started_at) * 1e6)
    + greatest(0, known_version_base - history.version_base) END;
  IF history.is_same_database AND history.id = head.history_id AND head.next_write_number IS NOT NULL THEN
    appended := fencecache.invalidate_unforkable_prefixes(appended);
    PERFORM fencecache.fork_history(head, appended.changed_prefixes, version_increase);
  ELSE
    PERFORM fencecache.reset_history(appended.position, version_increase);
    appended.is_every_key := true;
  END IF;
  UPDATE fencecache.history
     SET id = appended.history_id, database_identity = fencecache.get_database_identity(),
         server_started_at = pg_postmaster_start_time(), version_base = version_base + version_increase,
         restart_count = CASE WHEN start_stamp = fencecache.get_timeline_stamp() THEN restart_count + 1 ELSE 0 END,
         start_stamp = fencecache.get_timeline_stamp()
   WHERE id IS NOT NULL;
  DELETE FROM fencecache.crash_marker WHERE history_id IS NOT NULL;
  INSERT INTO fencecache.crash_marker VALUES (appended.history_id);
END $$;

-- A copy that is taken before the first round needs a confirmation too.
SELECT fencecache.accept_timeline() WHERE NOT fencecache.needs_confirmation();
