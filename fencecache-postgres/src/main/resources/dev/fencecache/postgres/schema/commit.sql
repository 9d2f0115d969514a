-- Applies the settings of ALTER DATABASE and ALTER ROLE that the driver's startup message overrides.
CREATE OR REPLACE FUNCTION fencecache.apply_role_settings() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL DateStyle TO DEFAULT;  -- A pooler's session keeps the date order of its previous client.
  PERFORM set_config(part[1], part[2], true)
     FROM pg_db_role_setting, unnest(setconfig) setting,
          regexp_matches(setting, '^(DateStyle|TimeZone)=(.*)', 'i') part
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      AND setrole IN (0, quote_ident(session_user)::regrole)
    ORDER BY setrole, setdatabase;
END $$;

-- A receipt needs the effects of the deferred triggers before COMMIT. SET CONSTRAINTS IMMEDIATE runs the
-- queued ones, but would also run those that they fire too early. So the first queued event is ours,
-- and defers the triggers again.

-- Queues an event of restore_deferral if is_queued. Returns the transaction's count of writing commands.
CREATE OR REPLACE FUNCTION fencecache.insert_deferral_marker(is_queued boolean, OUT command_id bigint)
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
  row_id tid;
BEGIN
  INSERT INTO fencecache.deferral_marker VALUES (is_queued) RETURNING ctid, cmin::text INTO row_id, command_id;
  DELETE FROM fencecache.deferral_marker WHERE ctid = row_id;
END $$;

CREATE OR REPLACE FUNCTION fencecache.restore_deferral() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- At a greater depth, one of the user's triggers has run SET CONSTRAINTS.
  IF current_setting('fencecache.deferred_names', true) <> '' AND pg_trigger_depth() = 1 THEN
    EXECUTE format('SET CONSTRAINTS %s DEFERRED', current_setting('fencecache.deferred_names'));
    PERFORM fencecache.insert_deferral_marker(true);
  END IF;
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'fencecache.deferral_marker'::regclass) THEN
    DROP TRIGGER IF EXISTS guard_deferral ON fencecache.deferral_marker;
  END IF;
  CREATE CONSTRAINT TRIGGER guard_deferral AFTER INSERT ON fencecache.deferral_marker INITIALLY DEFERRED
  FOR EACH ROW WHEN (NEW.has_event) EXECUTE FUNCTION fencecache.restore_deferral();
  ALTER TABLE fencecache.deferral_marker ENABLE ALWAYS TRIGGER guard_deferral;
END $$;

CREATE OR REPLACE FUNCTION fencecache.has_deferrable_triggers() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger WHERE tgconstraint > 0::oid AND tgdeferrable AND NOT tgisinternal
                    AND tgrelid <> 'fencecache.deferral_marker'::regclass);
END $$;

-- Must precede the writes whose triggers run_deferred_triggers runs.
CREATE OR REPLACE FUNCTION fencecache.prepare_deferred_triggers(OUT has_triggers boolean)
LANGUAGE plpgsql AS $$
BEGIN
  has_triggers := fencecache.has_deferrable_triggers();
  IF has_triggers THEN
    PERFORM fencecache.insert_deferral_marker(true);
  END IF;
END $$;

-- Runs the deferred triggers while foreign keys and unique constraints stay deferred, as in a COMMIT.
CREATE OR REPLACE FUNCTION fencecache.run_deferred_triggers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  own_command_count CONSTANT integer := 4;  -- Two calls of insert_deferral_marker per iteration.
  command_id bigint := fencecache.insert_deferral_marker(false);
  previous_command_id bigint;
  constraint_names text;
  deferred_names text;
BEGIN
  -- A name denotes all constraints that have it in its schema.
  SELECT string_agg(name, ', '), string_agg(name, ', ') FILTER (WHERE is_deferred)
    INTO constraint_names, deferred_names
    FROM (SELECT DISTINCT format('%s.%I', connamespace::regnamespace, conname),
                 (SELECT bool_and(condeferred) FROM pg_constraint other
                   WHERE (other.conname, other.connamespace) = (c.conname, c.connamespace))
            FROM pg_trigger, LATERAL (SELECT * FROM pg_constraint WHERE oid = tgconstraint OFFSET 0) c
           WHERE tgdeferrable AND NOT tgisinternal AND has_schema_privilege(connamespace, 'USAGE')
             AND NOT pg_is_other_temp_schema(connamespace)) constraints (name, is_deferred);
  PERFORM set_config('fencecache.deferred_names', deferred_names, true);
  LOOP
    PERFORM fencecache.check_constraints(constraint_names);
    previous_command_id := command_id;
    command_id := fencecache.insert_deferral_marker(false);
    -- Triggers that wrote nothing have queued no event.
    EXIT WHEN command_id - previous_command_id <= own_command_count;
  END LOOP;
  PERFORM set_config('fencecache.deferred_names', '', true);
END $$;

-- Raises an error if a write has a value for a GENERATED ALWAYS identity column, which a commit ignores,
-- unless its row has that value already.
CREATE OR REPLACE FUNCTION fencecache.check_identity_fields(writes fencecache.api_write[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  target record;
  has_ignored_value boolean;
  primary_keys text[];
  fields text[];
  statement text;
BEGIN
  FOR target IN
    SELECT key_prefix, schema_name, table_name, attname, fencecache.match_key(t) AS key_condition
      FROM fencecache.cached_table t
      JOIN pg_attribute ON attrelid = to_regclass(format('%I.%I', schema_name, table_name))
     WHERE key_prefix IN (SELECT key_prefix FROM unnest(writes)) AND value_column IS NULL
       AND attidentity = 'a' AND NOT attisdropped AND attname <> ALL (key_columns)
       AND (column_names IS NULL OR attname = ANY (column_names))
  LOOP
    SELECT array_agg(primary_key), array_agg(field) INTO primary_keys, fields
      FROM unnest(writes), btrim(convert_from(CASE WHEN key_prefix = target.key_prefix THEN value END, 'UTF8')::json
                                 ->> target.attname::text) field
     WHERE field <> '';
    statement := format(
      $sql$SELECT EXISTS (
             SELECT FROM ROWS FROM (pg_catalog.unnest($1), pg_catalog.unnest($2)) w (primary_key, field)
              WHERE pg_catalog.texteq(field, (SELECT pg_catalog.concat(t.%I) FROM %I.%I t WHERE %s)) IS NOT TRUE)$sql$,
      target.attname, target.schema_name, target.table_name, target.key_condition);
    PERFORM fencecache.use_role_settings();
    EXECUTE statement INTO has_ignored_value USING primary_keys, fields;
    PERFORM fencecache.use_own_settings();
    IF has_ignored_value THEN
      RAISE invalid_parameter_value USING MESSAGE = format(
        'column=%I of table=%I is GENERATED ALWAYS AS IDENTITY, so this value would be lost; '
          || 'omit the column, or alter it with SET GENERATED BY DEFAULT',
        target.attname, target.table_name);
    END IF;
  END LOOP;
END $$;

-- Applies the writes and checks all constraints, for an import, which commits later. Afterwards each
-- constraint has its initial mode again, so further calls can share the transaction.
CREATE OR REPLACE FUNCTION fencecache.validate_writes(writes fencecache.api_write[]) RETURNS void
LANGUAGE plpgsql SET DateStyle = ISO AS $$
DECLARE
  has_deferred_triggers CONSTANT boolean := fencecache.prepare_deferred_triggers();
  immediate_names CONSTANT text := (
    SELECT string_agg(name, ', ') FROM (
      SELECT format('%s.%I', connamespace::regnamespace, conname) FROM pg_constraint
       WHERE condeferrable AND has_schema_privilege(connamespace, 'USAGE')
         AND NOT pg_is_other_temp_schema(connamespace)
       GROUP BY 1 HAVING NOT bool_or(condeferred)) constraints (name));
BEGIN
  PERFORM fencecache.apply_role_settings();
  PERFORM fencecache.load_function_indexes(ARRAY(SELECT DISTINCT key_prefix FROM unnest(writes)));
  PERFORM fencecache.check_identity_fields(writes);
  PERFORM fencecache.apply_writes(
    writes, (fencecache.classify_prefixes(ARRAY(SELECT DISTINCT key_prefix FROM unnest(writes)))).is_ordered);
  IF has_deferred_triggers THEN
    PERFORM fencecache.run_deferred_triggers();
  END IF;
  PERFORM fencecache.check_constraints('ALL');
  SET CONSTRAINTS ALL DEFERRED;
  IF immediate_names IS NOT NULL THEN
    EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', immediate_names);
  END IF;
END $$;

-- Whether a trigger, rule or cascade of this transaction also wrote a key of these applied writes.
CREATE OR REPLACE FUNCTION fencecache.has_rewritten_key(writes fencecache.api_write[]) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM (SELECT key_prefix || primary_key, true FROM unnest(writes)
                 UNION ALL
                 SELECT key, false FROM fencecache.outbox
                  WHERE transaction_id = pg_current_xact_id_if_assigned()) keys (key, is_requested)
     GROUP BY key
    HAVING bool_or(is_requested)
       AND count(*) FILTER (WHERE NOT is_requested) > count(*) FILTER (WHERE is_requested));
END $$;

-- Returns the indexes of the transactions for which a read would not now yield exactly the written
-- bytes, or "no such row" for a delete. PostgreSQL prints a row's JSON in its own way.
CREATE OR REPLACE FUNCTION fencecache.list_inexact_transactions(
  writes fencecache.api_write[], prunes_partitions boolean) RETURNS integer[] LANGUAGE plpgsql AS $$
DECLARE
  cached fencecache.cached_table;
  part record;
  inexact_indexes integer[] := '{}';
  statement text;
BEGIN
  FOR part IN
    SELECT key_prefix, w.value IS NOT NULL AND t.value_column IS NULL AS is_json,
           CASE WHEN prunes_partitions THEN w.primary_key END AS primary_key,
           array_agg(DISTINCT w.transaction_index) AS indexes, array_agg(w) AS writes
      FROM unnest(writes) w JOIN fencecache.cached_table t USING (key_prefix) GROUP BY 1, 2, 3
  LOOP
    IF NOT part.is_json THEN
      SELECT * INTO STRICT cached FROM fencecache.cached_table WHERE key_prefix = part.key_prefix;
      statement := format(
        $sql$SELECT pg_catalog.array_agg(w.transaction_index) FROM pg_catalog.unnest($1) w
              WHERE pg_catalog.record_image_ne(ROW(w.value), ROW((
                      SELECT coalesce(%s, ''::pg_catalog.bytea) FROM %I.%I t%s WHERE %s)))$sql$,
        coalesce('t.' || quote_ident(cached.value_column), 'NULL'), cached.schema_name, cached.table_name,
        CASE WHEN prunes_partitions THEN ', (SELECT $2) w (primary_key)' END, fencecache.match_key(cached));
      PERFORM fencecache.use_role_settings();
      EXECUTE statement INTO part.indexes USING part.writes, part.primary_key;
      PERFORM fencecache.use_own_settings();
    END IF;
    inexact_indexes := inexact_indexes || part.indexes;
  END LOOP;
  RETURN inexact_indexes;
END $$;

-- Returns the versions of a committed request, whose writes are among writes. A fork can have raised
-- them. After a rise of the whole table's versions they stay, since the values may have changed.
-- So they do if the table was uninstalled, or if the key has a later write, which a reader can have seen
-- with its version from before the fork.
CREATE OR REPLACE FUNCTION fencecache.list_repeated_versions(
  request fencecache.request, writes fencecache.api_write[]) RETURNS bigint[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(
    SELECT CASE WHEN version - write_count < t.version_offset OR raised_version = version THEN version
                WHEN raised_version = fencecache.get_version(t, key) THEN raised_version ELSE version END
      FROM unnest(request.write_numbers, request.write_counts, request.versions,
                  ARRAY(SELECT key_prefix FROM unnest(writes) WHERE request_id = request.id),
                  ARRAY(SELECT key_prefix || primary_key FROM unnest(writes) WHERE request_id = request.id))
           WITH ORDINALITY w (write_number, write_count, version, key_prefix, key)
      LEFT JOIN fencecache.cached_table t USING (key_prefix),
           LATERAL (SELECT fencecache.compute_version(t, write_number) + write_count) raised (raised_version)
     ORDER BY ordinality);
END $$;

-- Returns the highest write number and the number of writes that each applied write leaves its key with.
-- The keys are locked, and only these writes of this transaction follow the parallel write_ids.
CREATE OR REPLACE FUNCTION fencecache.summarize_applied_writes(
  writes fencecache.api_write[], write_ids bigint[], OUT write_numbers bigint[], OUT write_counts bigint[])
LANGUAGE plpgsql AS $$
BEGIN
  SELECT array_agg((SELECT write_number FROM fencecache.outbox
                     WHERE transaction_id = pg_current_xact_id() AND write_id = write_ids[w.index] LIMIT 1)
                   ORDER BY w.index),
         array_agg(s.write_count - (cardinality(keys.indexes) - w.ordinality) ORDER BY w.index)
    INTO write_numbers, write_counts
    FROM (SELECT key_prefix || primary_key, array_agg(ordinality ORDER BY ordinality)
            FROM unnest(writes) WITH ORDINALITY GROUP BY 1) keys (key, indexes),
         fencecache.summarize_writes(keys.key) s,
         unnest(keys.indexes) WITH ORDINALITY w (index, ordinality);
END $$;

-- Applies API transactions with distinct request ids. Only the outcome APPLIED changes a row, so
-- they need no savepoints. The results describe the rows as they will commit. has_same_values is
-- whether reads will yield exactly what the transaction wrote. If some need a transaction of their own,
-- all have the outcome NOT_SHAREABLE, and the detail of those is the key prefix that is the reason,
-- or empty if the prefix's other transactions can share one.
-- The detail of REFUSED is the rejection, or NULL for a conflict.
-- The SET clause restores the DateStyle on which the driver depends.
CREATE OR REPLACE FUNCTION fencecache.apply_transactions(writes fencecache.api_write[])
RETURNS TABLE (index integer, outcome text, write_ids bigint[], versions bigint[],
               has_same_values boolean, detail text) LANGUAGE plpgsql SET DateStyle = ISO AS $$
DECLARE
  large_write_count CONSTANT integer := 64;
  key_prefixes CONSTANT text[] := ARRAY(SELECT DISTINCT key_prefix FROM unnest(writes));
  is_shared CONSTANT boolean := writes[cardinality(writes)].transaction_index > 0;
  has_permits CONSTANT boolean := EXISTS (SELECT FROM unnest(writes) WHERE permit_number <> -1);
  slotless_prefixes CONSTANT text[] :=
    CASE WHEN cardinality(writes) > 1 THEN fencecache.reserve_lock_slots(key_prefixes) END;
  was_blocked CONSTANT boolean := current_setting('fencecache.was_blocked', true) IS NOT DISTINCT FROM 'true';
  -- A statement for one row locks only that row's partition, but must be planned for each row.
  prunes_partitions CONSTANT boolean := NOT is_shared AND CASE
    WHEN cardinality(writes) >= large_write_count THEN was_blocked AND fencecache.has_locked_partition(key_prefixes)
    ELSE cardinality(writes) = 1 OR slotless_prefixes IS NOT NULL OR was_blocked END;
  exclusive_prefixes text[];
  has_only_updates boolean := false;
  exclusive_indexes integer[];
  classified record;
  is_ordered boolean := true;
  has_deferred_triggers boolean := false;
  indirect_refusal text;
  stage_writes fencecache.api_write[];
  refused_indexes integer[];
  skipped_indexes integer[] := '{}';
  inexact_indexes integer[];
  applied_writes fencecache.api_write[];
  stage_start_id bigint;
  stage_ids bigint[];
  applied_ids bigint[];
  applied record;
  superseded_indexes integer[] := '{}';
  refused_writes fencecache.api_write[];
BEGIN
  -- Until a round has raised the versions, a condition from a lost commit could match a new write.
  IF NOT fencecache.has_current_history() THEN
    RAISE serialization_failure USING MESSAGE = 'the restarted or promoted server has no history yet';
  END IF;
  IF current_setting('transaction_isolation') NOT IN ('serializable', current_setting('default_transaction_isolation'))
     AND current_setting('default_transaction_isolation') IN ('serializable', 'repeatable read') THEN
    RAISE serialization_failure USING MESSAGE = 'default_transaction_isolation has changed';
  END IF;
  IF is_shared AND slotless_prefixes IS NOT NULL THEN
    RETURN QUERY
      SELECT transaction_index, 'NOT_SHAREABLE', '{}'::bigint[], '{}'::bigint[], false,
             CASE WHEN bool_or(key_prefix = ANY (slotless_prefixes)) THEN '' END
        FROM unnest(writes) GROUP BY 1;
    RETURN;
  END IF;
  -- A rule's rows fire their triggers at the same depth as those that the writes name.
  PERFORM fencecache.apply_role_settings(), fencecache.load_function_indexes(key_prefixes),
          CASE WHEN has_permits THEN fencecache.set_permit_prefixes(CASE WHEN NOT EXISTS (
            SELECT FROM fencecache.cached_table WHERE key_prefix = ANY (key_prefixes) AND EXISTS (
              SELECT FROM pg_rewrite WHERE ev_class = to_regclass(format('%I.%I', schema_name, table_name)) OFFSET 0))
            THEN key_prefixes END) END;
  IF cardinality(writes) > 1 THEN
    SELECT * INTO exclusive_prefixes, is_ordered FROM fencecache.classify_prefixes(key_prefixes);
    is_ordered := is_ordered OR prunes_partitions;
  END IF;
  IF is_shared AND exclusive_prefixes IS NOT NULL THEN
    classified := fencecache.classify_prefixes(key_prefixes, has_only_updates => true);
    IF classified.exclusive_prefixes IS NOT NULL THEN
      exclusive_prefixes := classified.exclusive_prefixes;
    ELSE
      exclusive_indexes := fencecache.lock_updated_rows(writes);
      has_only_updates := exclusive_indexes = '{}';
    END IF;
    IF has_only_updates THEN
      exclusive_prefixes := NULL;
      is_ordered := classified.is_ordered;
    END IF;
  END IF;
  -- Only an ordered stage gives its permit to other keys than those that it names.
  IF has_permits AND NOT is_ordered THEN
    is_ordered := fencecache.has_view_only_columns(key_prefixes);
  END IF;
  IF is_shared AND exclusive_prefixes IS NOT NULL THEN
    RETURN QUERY
      SELECT transaction_index, 'NOT_SHAREABLE', '{}'::bigint[], '{}'::bigint[], false,
             -- With more inserts, the remaining groups would cost more than single commits.
             CASE WHEN cardinality(exclusive_indexes) * 16 <= writes[cardinality(writes)].transaction_index
                  THEN CASE WHEN transaction_index = ANY (exclusive_indexes) THEN '' END
                  ELSE min(key_prefix) FILTER (WHERE key_prefix = ANY (exclusive_prefixes)) END
        FROM unnest(writes) GROUP BY 1;
    RETURN;
  END IF;
  IF cardinality(writes) = 1 OR exclusive_prefixes IS NOT NULL THEN
    has_deferred_triggers := fencecache.prepare_deferred_triggers();
  END IF;
  FOR stage_writes IN
    SELECT array_agg(write ORDER BY write_index)
      FROM (SELECT *, -- If the order matters, each transaction with a condition starts a stage, and
                     -- with has_permits every transaction does.
                   CASE WHEN is_ordered THEN count(*) FILTER (WHERE (write).expected_version >= 0 OR has_permits)
                                               OVER (ORDER BY (write).transaction_index)
                        ELSE (write).stage END AS stage
              FROM (SELECT unnest(writes), generate_subscripts(writes, 1)) w (write, write_index)) w
     GROUP BY stage ORDER BY stage
  LOOP
    refused_indexes := ARRAY(
      SELECT w.transaction_index FROM unnest(stage_writes) w
       WHERE CASE WHEN w.rejection IS NOT NULL OR w.refusal IS NOT NULL THEN true
                  WHEN w.expected_version >= 0 THEN NOT fencecache.meets_condition(w) END);
    -- After the row locks, so that a retry does not report its own first attempt as a conflict.
    -- That attempt is visible even if its wait for the synchronous standbys was interrupted.
    -- Locking its row writes WAL, so this transaction's commit waits for them instead.
    FOR index, outcome, write_ids, versions, detail IN
      SELECT w.transaction_index,
             CASE WHEN r.digest <> w.request_digest THEN 'REUSED_ID'
                  WHEN r.write_numbers <> '{}' THEN 'REPEATED' ELSE coalesce(r.refusal, 'REFUSED') END,
             coalesce(r.write_ids, array_fill(0::bigint, ARRAY[cardinality(r.write_numbers)])),
             CASE WHEN r.digest = w.request_digest AND r.write_numbers <> '{}'
                  THEN fencecache.list_repeated_versions(r, stage_writes) ELSE '{}' END,
             r.rejection
        FROM (SELECT DISTINCT transaction_index, request_id, request_digest
                FROM unnest(stage_writes)) w,
             LATERAL (SELECT * FROM fencecache.request WHERE id = w.request_id FOR KEY SHARE) r
    LOOP
      skipped_indexes := skipped_indexes || index;
      RETURN NEXT;
    END LOOP;
    FOR index, outcome, write_ids, versions, detail IN
      SELECT late.*, '{}'::bigint[], '{}'::bigint[], NULL
        FROM fencecache.list_late_transactions(stage_writes) late
       WHERE late.index <> ALL (skipped_indexes)
    LOOP
      skipped_indexes := skipped_indexes || index;
      RETURN NEXT;
    END LOOP;
    IF NOT is_shared AND skipped_indexes = '{}' AND fencecache.lacks_predecessor(writes) THEN
      RETURN QUERY VALUES (0, 'MISSING_PREDECESSOR', '{}'::bigint[], '{}'::bigint[], false, NULL);
      RETURN;
    END IF;
    IF has_permits THEN
      FOR index, outcome, write_ids, versions, detail IN
        SELECT refused.*, '{}'::bigint[], '{}'::bigint[], NULL
          FROM fencecache.list_refused_permits(stage_writes, false) refused
         WHERE refused.index <> ALL (skipped_indexes)
      LOOP
        IF outcome = 'SUPERSEDED_PERMIT' THEN
          superseded_indexes := superseded_indexes || index;
          refused_indexes := refused_indexes || index;
        ELSE
          skipped_indexes := skipped_indexes || index;
          RETURN NEXT;
        END IF;
      END LOOP;
    END IF;
    IF skipped_indexes || refused_indexes <> '{}' THEN
      refused_writes := refused_writes || ARRAY(
        SELECT w FROM unnest(stage_writes) w
         WHERE transaction_index = ANY (refused_indexes) AND transaction_index <> ALL (skipped_indexes));
      stage_writes := ARRAY(SELECT w FROM unnest(stage_writes) w
                             WHERE transaction_index <> ALL (skipped_indexes || refused_indexes));
    END IF;
    applied_writes := applied_writes || stage_writes;
    stage_start_id := fencecache.get_next_write_id();
    stage_ids := CASE WHEN is_ordered AND NOT is_shared AND NOT prunes_partitions AND cardinality(stage_writes) >= large_write_count
                      THEN fencecache.apply_large_transaction(stage_writes)
                      ELSE fencecache.apply_writes(stage_writes, is_ordered) END;
    applied_ids := applied_ids || stage_ids;
    IF is_ordered AND stage_writes[1].permit_number <> -1 THEN
      PERFORM fencecache.record_permit_since(stage_writes[1].permit_number, stage_start_id);
    ELSIF has_permits AND NOT is_ordered THEN
      PERFORM fencecache.record_permits(stage_writes, stage_ids);
    END IF;
  END LOOP;

  -- A migration can have committed since the classification. Now the written tables are locked.
  IF is_shared OR NOT is_ordered THEN
    PERFORM FROM fencecache.classify_prefixes(key_prefixes, has_only_updates) c (prefixes, needs_order)
      WHERE (is_shared AND prefixes IS NOT NULL) OR (needs_order AND NOT is_ordered);
    IF FOUND THEN
      RAISE serialization_failure USING MESSAGE = 'a table was altered during the commit';
    END IF;
  END IF;
  IF has_deferred_triggers THEN
    PERFORM fencecache.run_deferred_triggers();
  END IF;
  PERFORM fencecache.check_constraints('ALL');
  IF fencecache.has_rewritten_key(applied_writes) THEN
    IF is_shared THEN
      RAISE serialization_failure USING MESSAGE =
        'a cascade wrote a row of the group, possibly that of another transaction';
    END IF;
    applied_ids := ARRAY(SELECT fencecache.find_write_id(key_prefix || primary_key, 0) FROM unnest(applied_writes));
  END IF;
  IF has_deferred_triggers AND has_permits THEN
    PERFORM fencecache.record_permit_since(writes[1].permit_number, stage_start_id);
  END IF;
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    PERFORM fencecache.lock_key(key) FROM (
      SELECT key_prefix || primary_key FROM unnest(applied_writes)
      UNION
      SELECT key FROM fencecache.outbox
       WHERE transaction_id = pg_current_xact_id_if_assigned() AND permit_number IS NOT NULL) keys (key);
  END IF;
  IF has_permits THEN
    IF is_ordered AND applied_writes <> '{}' THEN
      indirect_refusal := coalesce(fencecache.find_indirect_refusal(applied_writes),
                                   CASE WHEN NOT is_shared THEN fencecache.find_bulk_refusal(writes[1].permit_number) END);
    END IF;
    -- This also sees a floor that rose before the summary of such a row was deleted.
    IF EXISTS (SELECT FROM fencecache.list_refused_permits(applied_writes, true)) THEN
      RAISE SQLSTATE '40F01' USING MESSAGE = 'a later edit was committed, or a permit expired, during the commit';
    ELSIF indirect_refusal = 'EXPIRED_PERMIT' THEN
      RAISE USING ERRCODE = CASE WHEN is_shared THEN '40F01' ELSE '40F03' END,
                  MESSAGE = 'a trigger or cascade wrote a table whose permit_floor is later than the permit';
    ELSIF indirect_refusal IS NOT NULL THEN
      RAISE USING ERRCODE = CASE WHEN is_shared THEN '40F01' ELSE '40F02' END,
                  MESSAGE = 'a trigger or cascade wrote a row that has a later edit';
    END IF;
  END IF;
  -- After the last trigger, so that it sees each commit that a write has seen.
  IF fencecache.list_superseded_transactions(applied_writes) <> '{}' THEN
    RAISE SQLSTATE '40F01' USING MESSAGE = 'an attempt with a higher epoch was applied first';
  END IF;
  inexact_indexes := fencecache.list_inexact_transactions(applied_writes, prunes_partitions);
  applied := fencecache.summarize_applied_writes(applied_writes, applied_ids);

  FOR index, outcome, write_ids, versions, detail IN
    WITH decided AS (
      SELECT w.transaction_index, w.request_id, w.request_digest, w.request_retention, w.rejection,
             w.writer_id, w.writer_epoch, nullif(w.permit_number, -1) AS permit_number,
             CASE WHEN w.transaction_index = ANY (superseded_indexes) THEN 'SUPERSEDED_PERMIT'
                  ELSE w.refusal END AS refusal,
             coalesce(array_agg(write_id ORDER BY ordinality) FILTER (WHERE is_applied), '{}') AS write_ids,
             coalesce(array_agg(write_number ORDER BY ordinality) FILTER (WHERE is_applied), '{}') AS write_numbers,
             coalesce(array_agg(write_count ORDER BY ordinality) FILTER (WHERE is_applied), '{}') AS write_counts,
             coalesce(array_agg(fencecache.compute_version(t, write_number) + write_count ORDER BY ordinality)
                      FILTER (WHERE is_applied), '{}') AS versions
        FROM unnest(applied_writes || refused_writes) WITH ORDINALITY w
        LEFT JOIN fencecache.cached_table t USING (key_prefix),
             LATERAL (SELECT ordinality <= cardinality(applied_writes), applied_ids[ordinality],
                             applied.write_numbers[ordinality], applied.write_counts[ordinality])
               result (is_applied, write_id, write_number, write_count)
       GROUP BY 1, 2, 3, 4, 5, 6, 7, 8, 9),
    inserted AS (
      INSERT INTO fencecache.request
      SELECT d.request_id, clock_timestamp() + d.request_retention, d.request_digest,
             d.write_numbers, d.versions, d.rejection, (SELECT fencecache.get_head_position() + 1),
             d.writer_id, d.writer_epoch, d.write_ids, d.write_counts, d.permit_number, d.refusal FROM decided d
      ON CONFLICT DO NOTHING RETURNING id)
    SELECT d.transaction_index,
           CASE WHEN (SELECT count(*) FROM inserted) < count(*) OVER () THEN NULL
                WHEN d.write_numbers <> '{}' THEN 'APPLIED' ELSE coalesce(d.refusal, 'REFUSED') END,
           d.write_ids, d.versions, d.rejection
      FROM decided d
  LOOP
    IF outcome IS NULL THEN
      RAISE serialization_failure USING MESSAGE = 'a request id was committed concurrently';
    END IF;
    has_same_values := index <> ALL (inexact_indexes);
    RETURN NEXT;
  END LOOP;
  PERFORM fencecache.verify_own_writes();
  -- Only now does a predecessor in the group have its outcome.
  IF is_shared AND fencecache.lacks_predecessor(applied_writes || refused_writes) THEN
    RAISE serialization_failure USING MESSAGE = 'a transaction of the group has a predecessor without an outcome';
  END IF;
END $$;

-- Makes COMMIT wait for the synchronous standbys, whatever the role or a trigger has set, unless a lower
-- level is given. The setting fencecache.synchronous_commit holds the role's.
CREATE OR REPLACE FUNCTION fencecache.set_commit_durability(lower_level text) RETURNS text LANGUAGE sql AS $$
  SELECT concat(
    set_config('client_min_messages', 'warning', true),
    set_config('synchronous_commit', coalesce(lower_level,
      CASE current_setting('fencecache.synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END), true))
$$;

-- Aborts the transaction unless the versions of the tables with these prefixes can be trusted. The
-- setting fencecache.offset_sum holds the sum of their version offsets at the transaction's start.
CREATE OR REPLACE FUNCTION fencecache.require_current_tables(known_definition_id uuid, key_prefixes text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  changed_name name;
BEGIN
  IF known_definition_id <> (SELECT definition_id FROM fencecache.installation) THEN
    RAISE serialization_failure USING MESSAGE = 'the set of cached tables has changed';
  END IF;
  -- Their offsets cannot rise between this lock and the commit.
  PERFORM fencecache.pin_version_offsets(key_prefixes);
  -- With one snapshot, only a row lock detects a later update. A checkpoint must be detected because it
  -- lets the cleanup delete the row of key_lock on which a write would have conflicted.
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    BEGIN
      PERFORM FROM fencecache.cached_table FOR SHARE SKIP LOCKED;
      PERFORM FROM fencecache.installation FOR SHARE SKIP LOCKED;
      PERFORM FROM fencecache.history FOR SHARE SKIP LOCKED;
      RAISE no_data_found;
    EXCEPTION WHEN no_data_found THEN
      NULL;  -- The rollback has released the row locks.
    END;
  END IF;
  IF current_setting('fencecache.offset_sum')::numeric
     <> (SELECT coalesce(sum(version_offset), 0) FROM fencecache.cached_table WHERE key_prefix = ANY (key_prefixes)) THEN
    RAISE serialization_failure USING MESSAGE = 'the versions of a table rose during the commit';
  END IF;
  SELECT table_name INTO changed_name FROM fencecache.cached_table t
   WHERE key_prefix = ANY (key_prefixes)
     AND NOT fencecache.is_tracked(t);
  IF FOUND THEN
    RAISE serialization_failure USING MESSAGE = format(
      'table=%I was altered or its trigger is not enabled; run "fencecache postgres check"',
      changed_name);
  END IF;
END $$;

-- Returns the prefixes whose keys this transaction may have written without outbox rows, as a trigger's
-- TRUNCATE does. The statistics spare most commits the comparison of every fingerprint.
CREATE OR REPLACE FUNCTION fencecache.list_unrecorded_prefixes() RETURNS SETOF text LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY SELECT key_prefix FROM fencecache.bulk_write WHERE transaction_id = pg_current_xact_id_if_assigned();
  IF NOT current_setting('track_counts')::boolean OR EXISTS (
    SELECT FROM unnest('{pg_class,pg_attribute,pg_attrdef,pg_cast,pg_enum,pg_inherits,pg_namespace,
                         pg_trigger}'::regclass[]) catalog_id
     WHERE pg_stat_get_xact_tuples_inserted(catalog_id) + pg_stat_get_xact_tuples_updated(catalog_id)
           + pg_stat_get_xact_tuples_deleted(catalog_id) > 0) THEN
    RETURN QUERY
      SELECT prefix FROM unnest((fencecache.list_unverified_prefixes()).prefixes) prefix
       WHERE (SELECT fingerprint FROM fencecache.cached_table WHERE key_prefix = prefix) <> fencecache.list_facts(prefix);
  END IF;
END $$;

-- Whether a receipt must cover keys that this transaction has not put into the outbox.
CREATE OR REPLACE FUNCTION fencecache.has_unrecorded_keys() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN current_setting('fencecache.has_unknown_view_keys', true) IS NOT DISTINCT FROM 'on'
      OR EXISTS (SELECT fencecache.list_unrecorded_prefixes());
END $$;
