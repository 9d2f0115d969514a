-- A permit is a draw of the sequence write_number. A key's edit number is the highest among its
-- writes, each of which has its permit's number or else its write number.
--
-- A write to rows or columns that only views cache has no table key, so the trigger records an edit key for it.
-- That is compared like the key of a row that a cascade wrote, and has the floors of all of its table's prefixes.

-- Whether a write to one of these tables can itself have an edit key.
CREATE OR REPLACE FUNCTION fencecache.has_view_only_columns(key_prefixes text[]) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM fencecache.cached_table t JOIN fencecache.source_table s USING (schema_name, table_name)
     WHERE t.key_prefix = ANY (key_prefixes) AND t.column_names IS NOT NULL
       AND (s.has_all_columns OR NOT s.column_names <@ t.column_names));
END $$;

-- Follows the replacement of a trigger function, whose predecessor can have recorded the same edits under other keys.
CREATE OR REPLACE FUNCTION fencecache.expire_view_permits(function_name name) RETURNS void LANGUAGE sql AS $$
  SELECT fencecache.lock_log();
  UPDATE fencecache.cached_table SET permit_floor = fencecache.get_next_write_number()
   WHERE key_prefix IN (SELECT key_prefix FROM fencecache.source_table WHERE trigger_function = function_name)
     AND definition::json ->> 'kind' = 'view';
$$;

-- A permit ends with its history, so a draw need not be durable. With harmless_ids, there is no row if
-- the next round could expire the permits.
CREATE OR REPLACE FUNCTION fencecache.draw_permits(permit_count integer, harmless_ids xid8[] = NULL)
RETURNS TABLE (history_id bigint, numbers bigint[], harmless_id text) LANGUAGE plpgsql AS $$
BEGIN
  SELECT id, ARRAY(SELECT nextval('fencecache.write_number') FROM generate_series(1, permit_count))
    INTO history_id, numbers FROM fencecache.history
   WHERE harmless_ids IS NULL OR fencecache.has_only_harmless_commits(pg_current_snapshot(), harmless_ids);
  IF FOUND THEN
    harmless_id := pg_current_xact_id_if_assigned();
    RETURN NEXT;
  END IF;
END $$;

-- Returns the transactions that their permits do not allow. Before the writes, this decides the outcome.
-- After them the keys are locked, and it must be repeated with is_applied.
-- One snapshot shows the edit numbers and the floors, which rise before a summary is deleted.
CREATE OR REPLACE FUNCTION fencecache.list_refused_permits(writes fencecache.api_write[], is_applied boolean)
RETURNS TABLE (index integer, outcome text) LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY
    SELECT * FROM (
      SELECT w.transaction_index,
             CASE WHEN bool_or(w.permit_history_id <> (SELECT id FROM fencecache.history)
                               OR w.permit_number <= (SELECT permit_floor FROM fencecache.forgotten_request))
                    THEN 'EXPIRED_PERMIT'
                  WHEN bool_or(w.permit_number % 2 <> 0 OR w.permit_number > fencecache.get_next_write_number())
                    THEN 'UNDRAWN_PERMIT'
                  WHEN bool_or(w.permit_number <= t.permit_floor) THEN 'EXPIRED_PERMIT'
                  WHEN bool_or(w.rejection IS NULL AND w.refusal IS NULL AND w.permit_number
                               < CASE WHEN is_applied THEN s.foreign_edit_number ELSE s.edit_number END)
                    THEN 'SUPERSEDED_PERMIT' END AS outcome
        FROM unnest(writes) w LEFT JOIN fencecache.cached_table t USING (key_prefix),
             fencecache.summarize_writes(w.key_prefix || w.primary_key) s
       WHERE w.permit_number <> -1
       GROUP BY 1) decided
     WHERE decided.outcome IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION fencecache.list_truncated_prefixes() RETURNS text[] LANGUAGE sql STABLE AS $$
  SELECT nullif(current_setting('fencecache.truncated_prefixes', true), '')::text[]
$$;

-- Aborts the transaction unless the table's edit numbers and floor cover all other transactions' changes. One
-- without outbox rows raises the floor only in the next round, and this transaction's own change to the catalog
-- would hide it. Only a TRUNCATE of the whole table has a trigger that looks between its lock and its change.
-- A view with a recorded problem caches nothing, and must not stop the writes of other tables.
CREATE OR REPLACE FUNCTION fencecache.require_recorded_changes(cached fencecache.cached_table, is_tracked boolean)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF (is_tracked OR cached.key_prefix = ANY (fencecache.list_truncated_prefixes())
      OR (cached.definition::json ->> 'kind' = 'view' AND fencecache.find_problem(cached.fingerprint) IS NOT NULL))
     IS NOT TRUE THEN
    RAISE serialization_failure USING MESSAGE = format(
      'a table of key_prefix=%s was altered or its trigger is not enabled; run "fencecache postgres check". A trigger of a write'
      ' with a permit can truncate a whole cached table, but cannot alter it or its partitions', cached.key_prefix);
  END IF;
END $$;

-- Returns the keys to compare for this transaction's writes under a permit, each once, since many can share one.
CREATE OR REPLACE FUNCTION fencecache.list_permitted_keys() RETURNS TABLE (key text, permit_number bigint)
LANGUAGE sql STABLE AS $$
  SELECT fencecache.get_compared_key(key), min(permit_number) FROM fencecache.outbox
   WHERE transaction_id = pg_current_xact_id_if_assigned() AND permit_number IS NOT NULL
     AND fencecache.get_compared_key(key) IS NOT NULL GROUP BY 1
$$;

-- An insert has no conflict with a delete that its snapshot cannot see, and a migration that it cannot see can have
-- changed the edit keys. This trigger has the latest snapshot; see describe_latest_foreign_objects.
CREATE OR REPLACE FUNCTION fencecache.reject_unseen_edits() RETURNS trigger
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  edit_prefix_length CONSTANT integer := length(fencecache.get_edit_prefix(repeat('0', 32)));
  written record;
BEGIN
  IF EXISTS (SELECT FROM fencecache.list_permitted_keys() own
              WHERE permit_number < (SELECT foreign_edit_number FROM fencecache.summarize_writes(own.key))) THEN
    RAISE serialization_failure USING MESSAGE = 'a later edit was committed during the commit';
  END IF;
  FOR written IN
    SELECT t AS cached, min_number <= t.permit_floor AS is_expired
      FROM (SELECT left(key, edit_prefix_length), min(permit_number) FROM fencecache.list_permitted_keys()
             WHERE fencecache.is_edit_key(key) GROUP BY 1) own (prefix, min_number)
      JOIN fencecache.cached_table t ON t.key_prefix = ANY (ARRAY(
        SELECT key_prefix FROM fencecache.source_table WHERE fencecache.get_edit_prefix(trigger_function) = own.prefix))
  LOOP
    IF written.is_expired THEN
      RAISE serialization_failure USING MESSAGE = 'a permit expired during the commit';
    END IF;
    PERFORM fencecache.require_recorded_changes(written.cached, fencecache.is_tracked(written.cached));
  END LOOP;
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER guard_edits BEFORE UPDATE ON fencecache.snapshot_child
WHEN (current_setting('fencecache.checks_edits', true) = 'on') EXECUTE FUNCTION fencecache.reject_unseen_edits();

-- Returns SUPERSEDED_PERMIT if a trigger or cascade under a permit has written a row that has a later edit,
-- EXPIRED_PERMIT if that row's floor is later, or NULL. It runs after the last trigger, when those rows' keys
-- are locked. In a group, another transaction can have made that edit.
CREATE OR REPLACE FUNCTION fencecache.find_indirect_refusal(writes fencecache.api_write[])
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  edit_prefix_length CONSTANT integer := length(fencecache.get_edit_prefix(repeat('0', 32)));
  written record;
BEGIN
  FOR written IN
    SELECT t AS cached, fencecache.is_tracked(t) AS is_tracked,
           CASE WHEN has_later_edit THEN 'SUPERSEDED_PERMIT' WHEN min_number <= t.permit_floor THEN 'EXPIRED_PERMIT' END
             AS refusal
      FROM (SELECT CASE WHEN fencecache.is_edit_key(own.key) THEN left(own.key, edit_prefix_length)
                        ELSE (SELECT max(key_prefix) FROM fencecache.cached_table WHERE key_prefix <= own.key) END,
                   min(own.permit_number),
                   bool_or(own.permit_number < (SELECT edit_number FROM fencecache.summarize_writes(own.key)))
              FROM fencecache.list_permitted_keys() own
              LEFT JOIN (SELECT key_prefix || primary_key FROM unnest(writes)) named (key) USING (key)
             WHERE named.key IS NULL GROUP BY 1) indirect (prefix, min_number, has_later_edit)
      JOIN fencecache.cached_table t ON t.key_prefix = ANY (indirect.prefix || ARRAY(
        SELECT key_prefix FROM fencecache.source_table WHERE fencecache.get_edit_prefix(trigger_function) = indirect.prefix))
  LOOP
    IF written.refusal IS NOT NULL THEN
      RETURN written.refusal;
    END IF;
    PERFORM fencecache.require_recorded_changes(written.cached, written.is_tracked);
  END LOOP;
  IF FOUND AND current_setting('transaction_isolation') <> 'read committed' THEN
    PERFORM set_config('fencecache.checks_edits', 'on', true), fencecache.describe_latest_foreign_objects('{}'),
            set_config('fencecache.checks_edits', '', true);
  END IF;
  RETURN NULL;
END $$;

-- Like find_indirect_refusal, for all rows of the tables that this transaction may have changed without outbox
-- rows, as a trigger's TRUNCATE does. own_number is the permit's.
CREATE OR REPLACE FUNCTION fencecache.find_bulk_refusal(own_number bigint) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
BEGIN
  FOR cached IN
    SELECT * FROM fencecache.cached_table WHERE key_prefix IN (SELECT fencecache.list_unrecorded_prefixes())
  LOOP
    IF current_setting('transaction_isolation') <> 'read committed' THEN
      RAISE serialization_failure USING MESSAGE = format(
        'a write with a permit can truncate or alter a table of key_prefix=%s only at isolation=read committed',
        cached.key_prefix);
    END IF;
    -- The floor is read after the check, since a round can run in between.
    PERFORM fencecache.require_recorded_changes(cached, fencecache.is_tracked(cached));
    IF own_number <= (SELECT permit_floor FROM fencecache.cached_table WHERE key_prefix = cached.key_prefix) THEN
      RETURN 'EXPIRED_PERMIT';
    ELSIF EXISTS (
         SELECT FROM (SELECT cached.key_prefix WHERE cached.definition::json ->> 'kind' <> 'view'
                      UNION ALL
                      SELECT fencecache.get_edit_prefix(trigger_function) FROM fencecache.source_table
                       WHERE key_prefix = cached.key_prefix) prefixes (prefix),
                     concat(prefix, repeat(E'\U0010FFFF', 256)) end_key, LATERAL (
           SELECT FROM fencecache.outbox WHERE key BETWEEN prefix AND end_key
              AND coalesce(permit_number, write_number) > own_number AND transaction_id <> pg_current_xact_id()
           UNION ALL
           SELECT FROM fencecache.write_summary WHERE key BETWEEN prefix AND end_key AND edit_number > own_number
           LIMIT 1) later_edit) THEN
      RETURN 'SUPERSEDED_PERMIT';
    END IF;
  END LOOP;
  RETURN NULL;
END $$;

-- Gives the applied writes, whose outbox rows have the parallel write_ids, their permits' numbers.
CREATE OR REPLACE FUNCTION fencecache.record_permits(writes fencecache.api_write[], write_ids bigint[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE fencecache.outbox o SET permit_number = w.permit_number
    FROM (SELECT permit_number, write_ids[ordinality] AS write_id FROM unnest(writes) WITH ORDINALITY
           WHERE permit_number <> -1) w,
         LATERAL (SELECT ctid FROM fencecache.outbox
                   WHERE transaction_id = pg_current_xact_id() AND write_id = w.write_id LIMIT 1) own (row_id)
   WHERE o.ctid = own.row_id;
END $$;

-- Gives a permit's number to this transaction's writes from start_id on, including those of triggers
-- and cascades. With their write numbers, those would supersede the later permits of the same draw.
CREATE OR REPLACE FUNCTION fencecache.record_permit_since(edit_number bigint, start_id bigint)
RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
  UPDATE fencecache.outbox SET permit_number = edit_number
   WHERE transaction_id = pg_current_xact_id() AND write_id >= start_id AND NOT is_view AND permit_number IS NULL;
END $$;

-- Expires the permits that are older than retention, or at most twice that. The summaries of absent
-- rows can then be collected. Only how long permits last depends on the clock.
CREATE OR REPLACE FUNCTION fencecache.raise_permit_floor(retention interval) RETURNS void LANGUAGE sql AS $$
  UPDATE fencecache.forgotten_request
     SET permit_floor = greatest(permit_floor, next_permit_floor), floor_raised_at = now(),
         next_permit_floor = fencecache.get_next_write_number() - 1
   WHERE floor_raised_at NOT BETWEEN now() - retention AND now()
$$;
