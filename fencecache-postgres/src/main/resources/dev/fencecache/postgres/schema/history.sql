-- Only a physical copy of the whole server has the same identity.
CREATE OR REPLACE FUNCTION fencecache.get_database_identity() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN INCLUDE(database-identity.sql);
END $$;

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
  RETURN INCLUDE(timeline-stamp.sql);
END $$;

-- Whether this is a promoted physical copy that is not confirmed as the primary. A restart keeps the
-- timeline, and a restored dump or pg_upgrade changes the identity. A data-only restore sets back the
-- sequence, but cannot replace the row of history.
CREATE OR REPLACE FUNCTION fencecache.needs_confirmation() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF INCLUDE(has-other-timeline.sql) THEN
    RETURN NOT EXISTS (SELECT FROM fencecache.history WHERE confirmed_stamp = fencecache.get_timeline_stamp());
  END IF;
  RETURN false;
END $$;

-- States that the old primary answers no more, or that this copy does not replace it.
CREATE OR REPLACE FUNCTION fencecache.confirm_primary() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('synchronous_commit', 'local', true),
          setval('fencecache.confirmed_timeline', fencecache.get_timeline_stamp());
  UPDATE fencecache.history
     SET confirmed_stamp = fencecache.get_timeline_stamp(), is_detached = false,
         confirmation_micros = greatest(fencecache.get_clock_version(), observed_declaration_micros);
END $$;

-- Returns true once the server needs no confirmation. It is declared IMMUTABLE so that it runs only
-- when a trigger is planned: a session that can write never sees another timeline.
CREATE OR REPLACE FUNCTION fencecache.require_confirmation() RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  FOR attempt IN 1 .. 500 LOOP
    IF NOT fencecache.needs_confirmation() THEN
      RETURN true;
    END IF;
    PERFORM pg_sleep(0.02);
  END LOOP;
  INCLUDE(raise-unconfirmed.sql);
END $$;

CREATE OR REPLACE FUNCTION fencecache.check_truncate() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fencecache.require_confirmation();
  RETURN NULL;
END $$;

-- Refuses DDL that can change a cached value on an unconfirmed server, and guards new partitions.
-- It runs in every role's session. If a superuser owns it, it calls no function and reads no table of
-- an ordinary role. It then cannot compare fingerprints, so all DDL waits for the confirmation.
DO $do$
BEGIN
  CREATE OR REPLACE FUNCTION fencecache.check_ddl() RETURNS event_trigger
  LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  DECLARE
    statement text;
  BEGIN
    IF current_setting('fencecache.is_own_write', true) = 'on' THEN
      RETURN;
    ELSIF TG_EVENT = 'ddl_command_start' THEN
      -- DETACH PARTITION CONCURRENTLY commits before its end. It can only be a top-level statement.
      IF current_query() !~* 'detach.*concurrently' THEN
        RETURN;
      ELSIF NOT EXISTS (SELECT FROM pg_trigger WHERE tgname = 'fencecache_record_write' AND tgparentid <> 0) THEN
        RETURN;
      END IF;
    END IF;
    IF INCLUDE(has-other-timeline.sql) THEN
      IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) AND EXISTS (
        SELECT FROM pg_roles WHERE NOT rolsuper AND oid IN (
          SELECT nspowner FROM pg_namespace WHERE nspname = 'fencecache'
          UNION SELECT proowner FROM pg_proc WHERE pronamespace = 'fencecache'::regnamespace
          UNION SELECT relowner FROM pg_class WHERE relnamespace = 'fencecache'::regnamespace
          UNION SELECT typowner FROM pg_type WHERE typnamespace = 'fencecache'::regnamespace)) THEN
        FOR attempt IN 0 .. 500 LOOP
          EXIT WHEN (INCLUDE(has-other-timeline.sql)) IS NOT TRUE;
          IF attempt = 500 THEN
            INCLUDE(raise-unconfirmed.sql);
          END IF;
          PERFORM pg_sleep(0.02);
        END LOOP;
      ELSIF TG_EVENT = 'ddl_command_start'
         OR EXISTS (SELECT FROM fencecache.cached_table WHERE fingerprint <> fencecache.list_facts(key_prefix)) THEN
        PERFORM fencecache.require_confirmation();
      END IF;
    END IF;
    IF TG_EVENT = 'ddl_command_start' THEN
      RETURN;
    ELSIF TG_TAG IN ('CREATE TABLE', 'ALTER TABLE', 'CREATE SCHEMA')
       AND current_setting('fencecache.is_updating_triggers', true) IS DISTINCT FROM 'on' AND EXISTS (
      SELECT FROM pg_event_trigger_ddl_commands()
       WHERE CASE WHEN object_type = 'table' THEN pg_partition_root(objid) IS NOT NULL END) THEN
      INCLUDE(update-truncate-triggers.sql);
    END IF;
  EXCEPTION
    WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR object_in_use OR raise_exception THEN
      NULL;  -- A damaged installation, another role's partition or another event trigger must not block the DDL.
    WHEN internal_error THEN
      -- A sequence that was dropped while this waited for its lock gives this error.
      IF to_regclass('fencecache.confirmed_timeline') IS NOT NULL THEN
        RAISE;
      END IF;
  END $$;
EXCEPTION WHEN insufficient_privilege THEN
  NULL;  -- An ordinary role repairs the schema, and a superuser owns this function.
END $do$;

CREATE OR REPLACE FUNCTION fencecache.has_ddl_trigger() RETURNS boolean LANGUAGE sql STABLE AS $$
  INCLUDE(has-ddl-trigger.sql)
$$;

-- The owner of check_ddl runs code in every role's DDL, so the schema's owner must itself have the
-- right to create the triggers, which managed services give to their administrator's role. A superuser
-- gives them to the bootstrap superuser, because any other can be demoted or have its objects reassigned.
CREATE OR REPLACE FUNCTION fencecache.create_ddl_trigger() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  bootstrap_role_id CONSTANT oid := 10;
  statement text;
BEGIN
  IF NOT fencecache.has_ddl_trigger() AND EXISTS (
    SELECT FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner
     WHERE nspname = 'fencecache' AND (rolsuper OR rolname = current_user)) THEN
    DROP EVENT TRIGGER IF EXISTS fencecache_check_ddl, fencecache_check_detach;
    CREATE EVENT TRIGGER fencecache_check_detach ON ddl_command_start WHEN TAG IN ('ALTER TABLE')
      EXECUTE FUNCTION fencecache.check_ddl();
    CREATE EVENT TRIGGER fencecache_check_ddl ON ddl_command_end EXECUTE FUNCTION fencecache.check_ddl();
    ALTER EVENT TRIGGER fencecache_check_ddl ENABLE ALWAYS;
    ALTER EVENT TRIGGER fencecache_check_detach ENABLE ALWAYS;
  END IF;
  FOR statement IN
    SELECT format('ALTER %s OWNER TO %s', object_name, bootstrap_role_id::regrole)
      FROM (SELECT 'FUNCTION fencecache.check_ddl', proowner FROM pg_proc WHERE oid = to_regproc('fencecache.check_ddl')
            UNION ALL SELECT format('EVENT TRIGGER %I', evtname), evtowner FROM pg_event_trigger
                       WHERE evtfoid = to_regproc('fencecache.check_ddl')) objects (object_name, owner_id)
     WHERE owner_id <> bootstrap_role_id AND (
       SELECT bool_and(rolsuper) FROM pg_roles
        WHERE rolname = current_user
           OR oid IN (bootstrap_role_id, owner_id, (SELECT nspowner FROM pg_namespace WHERE nspname = 'fencecache')))
  LOOP
    EXECUTE statement;
  END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
  NULL;  -- "postgres check" reports the consequence.
END $$;

-- Returns the statements that give check_truncate to exactly the user's tables whose writes are
-- recorded. A partition inherits no statement trigger and keeps its own when it is detached, so it
-- gets one only if check_ddl will remove it. That one's name differs from any in a restored dump.
CREATE OR REPLACE FUNCTION fencecache.plan_truncate_triggers() RETURNS SETOF text LANGUAGE sql STABLE AS $$
  INCLUDE(truncate-trigger-plan.sql)
$$;

CREATE OR REPLACE FUNCTION fencecache.update_truncate_triggers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  INCLUDE(update-truncate-triggers.sql);
END $$;

-- Whether a promoted copy changes no cached value before its confirmation. COMMIT PREPARED fires no
-- trigger of any kind.
CREATE OR REPLACE FUNCTION fencecache.guards_all_changes() RETURNS boolean
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
  RETURN fencecache.has_ddl_trigger() AND current_setting('max_prepared_transactions') = '0'
     AND NOT EXISTS (SELECT FROM fencecache.cached_table WHERE fencecache.find_problem(fingerprint) IS NOT NULL)
     AND NOT EXISTS (SELECT FROM fencecache.plan_truncate_triggers());
END $$;

-- The stored node ids can be those of an earlier cluster or configuration.
CREATE OR REPLACE FUNCTION fencecache.store_roles(node_id text, configured_ids text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE fencecache.history SET primary_id = node_id, promotable_ids = configured_ids
   WHERE (primary_id, promotable_ids) IS DISTINCT FROM (node_id, configured_ids);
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
  INSERT INTO fencecache.outbox
  SELECT DISTINCT pg_current_xact_id(), head.next_write_number + 1, key, true
    FROM fencecache.outbox
   WHERE transaction_id >= pg_snapshot_xmin(head.snapshot)
     AND NOT pg_visible_in_snapshot(transaction_id, head.snapshot)
     AND is_view AND write_number < head.next_write_number;
  UPDATE fencecache.history
     SET ancestor_ids = (id || ancestor_ids)[:64], fork_positions = (head.position || fork_positions)[:64];
$$;

-- Starts a log that shares nothing with the previous one, and raises every version.
CREATE OR REPLACE FUNCTION fencecache.reset_history(first_position bigint, version_increase bigint)
RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.cached_table t
     SET version_offset =
           greatest(fencecache.compute_version(t, nextval('fencecache.write_number')) + version_increase,
                    fencecache.get_clock_version()),
         fork_numbers = '{}', fork_offsets = '{}';
  UPDATE fencecache.history
     SET ancestor_ids = '{}', fork_positions = '{}',
         checkpoint_position = first_position, checkpoint_at = now(), slot_counts = '{}';
  DELETE FROM fencecache.outbox WHERE transaction_id >= pg_snapshot_xmax(pg_current_snapshot());
$$;

-- Corrects the records that a restore or a new installation has replaced. snapshot is the calling
-- origin's CandidateSnapshot, and applies only to its own server. This adds candidates and removes none.
CREATE OR REPLACE FUNCTION fencecache.restore_candidates(snapshot jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM fencecache.history
                  WHERE snapshot ->> 'system_id' = split_part(database_identity, ':', 1)
                    AND (snapshot ->> 'timeline')::bigint = timeline_stamp::bit(32)::bigint) THEN
    RETURN;
  END IF;
  -- A standby may have stopped in the middle of the restore, so none is guarded.
  INSERT INTO fencecache.unlisted_standby (id, name, sender_ids, has_slot, timeline)
  SELECT id, name, sender_ids, has_slot, timeline
    FROM jsonb_populate_recordset(NULL::fencecache.unlisted_standby, snapshot -> 'standbys')
      ON CONFLICT DO NOTHING;
  DELETE FROM fencecache.reserved_row
   WHERE starts_with(name, 'unpromotable/') AND NOT snapshot -> 'unpromotable_rows' ? name;
  -- An operator's exclusion stays if it is later than the snapshot.
  DELETE FROM fencecache.reserved_row
   WHERE starts_with(name, 'excluded/') AND NOT EXISTS (
     SELECT FROM fencecache.history, substr(name, length('excluded/') + 1) node_id
      WHERE snapshot -> 'excluded_ids' ? node_id
         OR declaration_micros[node_id] > coalesce(snapshot['declaration_micros'][node_id], '0'));
  UPDATE fencecache.history
     SET former_primary_ids = ARRAY(SELECT node_id FROM unnest(former_primary_ids) node_id
                                     WHERE snapshot -> 'excluded_ids' ? node_id),
         declaration_micros = declaration_micros || (
           SELECT coalesce(jsonb_object_agg(key, greatest(value, declaration_micros[key])), '{}')
             FROM jsonb_each(snapshot -> 'declaration_micros'));
END $$;

-- Returns the batch appended with its history: that of head, or a new one if commits may have been
-- lost. known_history_id and known_position are the last batch that the calling origin has seen, and
-- known_version_base is that history's version_base. The caller holds the log's lock.
CREATE OR REPLACE FUNCTION fencecache.assign_history(
  INOUT appended fencecache.batch, head fencecache.batch,
  node_id text, known_history_id bigint, known_position bigint, known_version_base bigint)
LANGUAGE plpgsql AS $$
DECLARE
  max_fork_count CONSTANT integer := 1000;
  stamp CONSTANT bigint := fencecache.get_timeline_stamp();
  history record;
  version_increase bigint;
BEGIN
  IF EXISTS (SELECT FROM fencecache.history WHERE replaced_server_started_at = pg_postmaster_start_time()) THEN
    RAISE read_only_sql_transaction USING MESSAGE =
      'a promoted server has replaced this one; reconnect any pooler, or restart this server to return to it';
  ELSIF stamp IS DISTINCT FROM pg_sequence_last_value('fencecache.confirmed_timeline') THEN
    IF fencecache.needs_confirmation() THEN
      RAISE read_only_sql_transaction USING MESSAGE = 'this server was promoted and is not confirmed as the primary';
    END IF;
    PERFORM fencecache.confirm_primary();
  END IF;
  IF EXISTS (SELECT FROM fencecache.history WHERE is_detached) THEN
    RAISE read_only_sql_transaction USING MESSAGE =
      'this copy was confirmed while the primary ran; if it now replaces the primary, run "SELECT fencecache.confirm_primary()"';
  END IF;
  IF head.history_id = (SELECT id FROM fencecache.history) AND fencecache.has_current_history()
     AND (known_history_id <> head.history_id OR known_position <= head.position) THEN
    RETURN;
  END IF;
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
  IF history.is_same_database AND history.id = head.history_id AND head.next_write_number IS NOT NULL
     AND (SELECT max(cardinality(fork_numbers)) FROM fencecache.cached_table) < max_fork_count
     -- A fork raises the view keys of the transactions that survived, and cannot see a prepared one's.
     AND NOT EXISTS (SELECT FROM pg_prepared_xacts, fencecache.cached_table
                      WHERE database = current_database() AND definition::json ->> 'kind' = 'view') THEN
    PERFORM fencecache.fork_history(head, appended.changed_prefixes, version_increase);
  ELSE
    PERFORM fencecache.reset_history(appended.position, version_increase);
    appended.is_every_key := true;
  END IF;
  UPDATE fencecache.history
     SET id = appended.history_id, database_identity = fencecache.get_database_identity(),
         server_started_at = pg_postmaster_start_time(), primary_id = node_id,
         version_base = version_base + version_increase,
         timeline_stamp = stamp, ending_exclusions = array_remove(ending_exclusions, node_id || '/'),
         -- Only a promotion replaces a primary. After a restart, primary_id can be of an earlier cluster.
         former_primary_ids = array_remove(array_remove(
           former_primary_ids || CASE WHEN timeline_stamp <> stamp THEN primary_id END, node_id), NULL);
  DELETE FROM fencecache.crash_marker;
  INSERT INTO fencecache.crash_marker VALUES (appended.history_id);
  DELETE FROM fencecache.unlisted_standby WHERE NOT history.is_same_database;
  -- A dump can have an exclusion that has since ended. Without the server's start time, it ends once
  -- that server has caught up as a standby.
  UPDATE fencecache.reserved_row SET value = ''
   WHERE starts_with(name, 'excluded/') AND value <> '' AND history.id <> 0 AND NOT history.is_same_database;
  IF history.id = 0 OR NOT history.is_same_database THEN
    PERFORM fencecache.restore_candidates(nullif(current_setting('fencecache.candidate_snapshot', true), '')::jsonb);
  END IF;
END $$;

-- A copy that is taken before the first round needs a confirmation too.
SELECT setval('fencecache.confirmed_timeline', fencecache.get_timeline_stamp())
 WHERE NOT fencecache.needs_confirmation();

-- An upgrade keeps the history, which began without a timeline_stamp.
UPDATE fencecache.history
   SET timeline_stamp = stamp, confirmed_stamp = stamp, confirmation_micros = fencecache.get_clock_version()
  FROM pg_sequence_last_value('fencecache.confirmed_timeline') stamp
 WHERE timeline_stamp IS NULL;
