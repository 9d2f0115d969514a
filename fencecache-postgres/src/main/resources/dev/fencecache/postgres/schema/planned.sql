-- A commit of one write runs a prepared statement between two short functions; see PlannedCommit.java.
-- They decide only that a write is applied. Otherwise they change nothing or raise an error, and
-- apply_transactions finds the outcome.

-- Changes with everything that plan_write reads, apart from the fingerprint's facts.
CREATE OR REPLACE FUNCTION fencecache.hash_plan_inputs(table_id oid) RETURNS TABLE (input_hash numeric)
LANGUAGE sql STABLE AS $$
  SELECT sum(hashint8extended(xid_hash, 0)) + current_setting('array_nulls')::boolean::integer
    FROM (SELECT hash_record_extended(ROW(attnum, xmin), 0) FROM pg_attribute WHERE attrelid = table_id AND attnum > 0
          UNION ALL
          -- map_field names these types, and another can take the name of one that is not built in. The
          -- statement finds all other nested types by their OIDs when it runs.
          SELECT hash_record_extended(ROW(attnum, format_type(atttypid, -1),
                                          format_type(fencecache.get_base_type(atttypid, false), -1)), 0)
            FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND atttypid >= 10000::oid
          UNION ALL
          SELECT hash_record_extended(ROW(oid, xmin), 0) FROM pg_trigger WHERE tgrelid = table_id
          UNION ALL
          SELECT hash_record_extended(ROW(oid, xmin), 0) FROM pg_rewrite WHERE ev_class = table_id) inputs (xid_hash)
$$;

-- Returns the statement that writes these fields of one row, or deletes it if field_names is NULL. Its
-- JDBC parameters are the primary key, the value and the expected version. It sets fencecache.planned_result
-- if it has written that row.
--
-- There is no statement if a trigger or rule could tell it from the single UPDATE or INSERT of a write, or
-- if its plan would lock several partitions.
CREATE OR REPLACE FUNCTION fencecache.plan_write(prefix text, field_names text[])
RETURNS TABLE (statement text, plan fencecache.write_plan) LANGUAGE plpgsql STABLE AS $$
DECLARE
  source CONSTANT text := $sql$primary_key, value FROM request
    WHERE pg_catalog.texteq(pg_catalog.current_setting('fencecache.planned_result'), 'pending')$sql$;
  cached fencecache.cached_table;
  mapping fencecache.field_mapping;
  returned_value text;
  statements text[];
BEGIN
  SELECT * INTO cached FROM fencecache.cached_table WHERE key_prefix = prefix;
  SELECT c.oid, cached.fingerprint_id, input_hash,
         cardinality(fencecache.list_affected_tables(c.oid)) > 1
           OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal
                         AND tgname !~ '^fencecache_(record_write|check_truncate[_0-9]*)$')
           -- The OIDs of built-in functions have at most four digits.
           OR fencecache.list_expressions(c.oid, '{}')::text ~ 'funcid [0-9]{5}'
    INTO plan FROM pg_class c, fencecache.hash_plan_inputs(c.oid)
   WHERE c.oid = to_regclass(concat(quote_ident(cached.schema_name), '.', quote_ident(cached.table_name)))
     AND relkind = 'r' AND NOT relhasrules
     -- The bit 1 is FOR EACH ROW, and the bits 28 are INSERT, DELETE and UPDATE.
     AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgtype & 1 = 0 AND tgtype & 28 <> 0);
  IF NOT FOUND OR (plan.runs_user_code AND fencecache.has_deferrable_triggers()) THEN
    RETURN;
  END IF;
  IF field_names IS NULL THEN
    returned_value := ', NULL::pg_catalog.bytea';
    statements := ARRAY[(fencecache.format_write(cached, mapping, source, true, true)).statement || returned_value,
                        'SELECT * FROM changed WHERE false'];
  ELSE
    mapping := fencecache.map_fields(cached, field_names);
    returned_value := ', ' || coalesce('t.' || quote_ident(cached.value_column), 'NULL::pg_catalog.bytea');
    statements := ARRAY[
      (fencecache.format_write(
        cached, mapping, source || ' AND pg_catalog.int8ne(expected_version, 0::bigint)', false, true)
      ).statement || returned_value,
      (fencecache.format_write(cached, mapping, format(
        '%s AND pg_catalog.int8le(expected_version, 0::bigint) AND NOT EXISTS (TABLE changed)
            AND NOT EXISTS (SELECT FROM %I.%I t, request w WHERE %s)',
        source, cached.schema_name, cached.table_name, fencecache.match_key(cached)), false, false)
      ).statement || returned_value];
  END IF;
  statement := format(
    $sql$WITH request (primary_key, value, expected_version) AS NOT MATERIALIZED (
                SELECT ?::pg_catalog.text, ?::pg_catalog.bytea, ?::bigint),
              changed AS (%s), inserted AS (%s)
         SELECT pg_catalog.set_config('fencecache.planned_result', CASE
                  WHEN pg_catalog.int8ne(pg_catalog.count(*) OVER (), 1::bigint)
                    OR pg_catalog.textne(written.primary_key, request.primary_key) THEN 'pending'
                  WHEN request.value IS NULL OR pg_catalog.byteaeq(written.value, request.value) THEN 'exact'
                  ELSE 'inexact' END, true)
           FROM (TABLE changed UNION ALL TABLE inserted) written (primary_key, value), request$sql$,
    statements[1], statements[2]);
  IF statements[1] IS NOT NULL THEN
    RETURN NEXT;
  END IF;
END $$;

-- Enables the statement of plan_write, unless the request has an outcome or its condition fails.
CREATE OR REPLACE FUNCTION fencecache.begin_planned_write(w fencecache.api_write, field_names text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  cached record;
BEGIN
  SELECT key_columns, key_types, set_config('fencecache.offset_sum', version_offset::text, true),
         set_config('fencecache.synchronous_commit', current_setting('synchronous_commit'), true),
         CASE WHEN w.permit_number <> -1 THEN fencecache.set_permit_prefixes(ARRAY[w.key_prefix]) END
    INTO cached FROM fencecache.cached_table
   WHERE key_prefix = w.key_prefix AND current_setting('default_transaction_isolation') = 'read committed'
     AND NOT EXISTS (SELECT FROM fencecache.request WHERE id = w.request_id)
     AND (NOT fencecache.has_predecessor(w) OR EXISTS (SELECT FROM fencecache.request WHERE id = w.predecessor_id))
     AND fencecache.has_current_history();
  IF NOT FOUND OR (w.value IS NULL AND w.expected_version = 0) THEN
    RETURN;
  ELSIF w.expected_version > 0 THEN
    PERFORM set_config('fencecache.earlier_writes', concat(write_count, ' ', edit_number), true)
       FROM fencecache.cached_table t, fencecache.summarize_writes(w.key_prefix || w.primary_key)
      WHERE key_prefix = w.key_prefix AND w.expected_version = fencecache.compute_version(t, write_number) + write_count;
    IF NOT FOUND THEN
      RETURN;
    END IF;
  END IF;
  IF field_names && cached.key_columns::text[] COLLATE "default" THEN
    PERFORM fencecache.list_fields(cached.key_columns, cached.key_types, w.primary_key, w.value);
  END IF;
  PERFORM set_config('fencecache.planned_result', 'pending', true), fencecache.apply_role_settings();
END $$;

-- Records the outcome of a write that the statement of plan_write has applied, and returns it as
-- CommitStatement.java reads it. Returns no row if the transaction has changed nothing. It has the
-- checks of list_late_transactions, list_refused_permits and require_current_tables in one query, because
-- starting a query costs more than running it.
CREATE OR REPLACE FUNCTION fencecache.finish_planned_write(
  w fencecache.api_write, plan fencecache.write_plan, known_definition_id uuid, max_key_count integer)
RETURNS TABLE (outcome text, write_ids bigint[], versions bigint[], has_same_values boolean, detail text,
               keys text[], table_markers text, has_unrecorded_keys boolean, history_id bigint, harmless_id text)
LANGUAGE plpgsql AS $$
DECLARE
  own_key CONSTANT text := w.key_prefix || w.primary_key;
  own record;
  is_exact boolean;
  setting text;
BEGIN
  IF current_setting('fencecache.planned_result') IN ('', 'pending') THEN
    IF pg_current_xact_id_if_assigned() IS NOT NULL THEN
      RAISE serialization_failure USING MESSAGE = 'a trigger or a concurrent write has replaced the planned write';
    END IF;
    SET LOCAL DateStyle = ISO;
    RETURN;
  END IF;
  LOOP
    SELECT (array_agg(key) FILTER (WHERE NOT fencecache.is_edit_key(key)))[:max_key_count] AS keys,
           count(*) FILTER (WHERE key = own_key) AS write_count,
           max(write_id) FILTER (WHERE key = own_key) AS write_id, bool_or(key <> own_key AND NOT is_view) AS has_others
      INTO own FROM fencecache.outbox WHERE transaction_id = pg_current_xact_id();
    EXIT WHEN own.write_count > 0;
    PERFORM fencecache.record_unchanged_row(t, w.primary_key, w.value IS NULL)
       FROM fencecache.cached_table t WHERE key_prefix = w.key_prefix;
    IF NOT FOUND THEN
      RAISE serialization_failure USING MESSAGE = 'the set of cached tables has changed';
    END IF;
    has_unrecorded_keys := fencecache.has_unrecorded_keys();
  END LOOP;
  IF w.permit_number <> -1 THEN
    UPDATE fencecache.outbox SET permit_number = w.permit_number
     WHERE transaction_id = pg_current_xact_id() AND NOT is_view;
  END IF;
  IF plan.runs_user_code OR own.has_others THEN
    has_unrecorded_keys := fencecache.has_unrecorded_keys();
    IF fencecache.has_deferrable_triggers() AND plan.runs_user_code THEN
      RAISE serialization_failure USING MESSAGE = 'a deferrable trigger was created after the plan';
    ELSIF w.permit_number <> -1 AND (
            (own.has_others AND fencecache.find_indirect_refusal(ARRAY[w]) IS NOT NULL)
            OR (has_unrecorded_keys AND fencecache.find_bulk_refusal(w.permit_number) IS NOT NULL)) THEN
      RAISE SQLSTATE '40F01' USING MESSAGE = 'a trigger or cascade wrote a row that has a later edit or permit_floor';
    END IF;
  END IF;
  is_exact := current_setting('fencecache.planned_result') = 'exact' AND own.write_count = 1;
  -- The one recorded write can be a trigger's, if the statement itself changed nothing.
  IF is_exact AND plan.runs_user_code THEN
    is_exact := fencecache.list_inexact_transactions(ARRAY[w], true) = '{}';
  END IF;
  PERFORM fencecache.pin_version_offsets(ARRAY[w.key_prefix]);

  INSERT INTO fencecache.request AS r (id, expires_at, digest, write_numbers, versions, position, writer_id,
                                       writer_epoch, write_ids, write_counts, permit_number)
  SELECT w.request_id, clock_timestamp() + w.request_retention, w.request_digest, ARRAY[s.write_number],
         ARRAY[fencecache.compute_version(t, s.write_number) + s.write_count], head.position + 1, w.writer_id,
         w.writer_epoch, ARRAY[own.write_id], ARRAY[s.write_count], nullif(w.permit_number, -1)
    FROM fencecache.cached_table t, (SELECT max_position, permit_floor FROM fencecache.forgotten_request LIMIT 1) f,
         (SELECT position FROM fencecache.batch ORDER BY position DESC LIMIT 1) head,
         fencecache.summarize_writes(own_key) s
   WHERE t.key_prefix = w.key_prefix AND t.fingerprint_id = plan.fingerprint_id AND fencecache.is_tracked(t)
     AND t.version_offset = current_setting('fencecache.offset_sum')::bigint
     AND plan.input_hash = (SELECT input_hash FROM fencecache.hash_plan_inputs(plan.table_id))
     AND known_definition_id = (SELECT definition_id FROM fencecache.installation)
     AND w.start_position >= least(f.max_position, head.position)
     AND NOT EXISTS (SELECT FROM fencecache.request
                      WHERE writer_id = w.writer_id AND writer_epoch > w.writer_max_epoch AND writer_epoch > 0)
     AND (w.permit_number = -1
          OR (w.permit_history_id = (SELECT id FROM fencecache.history) AND w.permit_number % 2 = 0
              AND w.permit_number > greatest(f.permit_floor, t.permit_floor, s.foreign_edit_number - 1)
              AND w.permit_number <= pg_sequence_last_value('fencecache.write_number')))
     -- The condition was compared before the row was locked.
     AND (w.expected_version <= 0 OR current_setting('fencecache.earlier_writes', true)
                                     = concat(s.write_count - own.write_count, ' ', s.foreign_edit_number))
  ON CONFLICT DO NOTHING
  RETURNING 'APPLIED', r.write_ids, r.versions, own.keys, (SELECT id FROM fencecache.history),
            is_exact,
            concat(current_setting('fencecache.table_markers', true)),
            CASE WHEN NOT plan.runs_user_code THEN pg_current_xact_id()::text END,
            concat(set_config('DateStyle', 'ISO', true),  -- The driver depends on it.
                   -- The round that precedes the receipt flushes this commit too.
                   fencecache.set_commit_durability(
                     CASE WHEN current_setting('synchronous_standby_names') = '' THEN 'off' END))
       INTO outcome, write_ids, versions, keys, history_id, has_same_values, table_markers, harmless_id, setting;
  IF NOT FOUND THEN
    RAISE SQLSTATE '40F01' USING MESSAGE = 'the planned write is refused, or its row or table has changed';
  END IF;
  PERFORM fencecache.verify_own_writes();
  RETURN NEXT;
END $$;
