-- What `postgres install --dry-run --views FILE` printed after format-5.sql, in that release. See ViewUpgradeIT.
BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL lock_timeout = '2s';
-- A commit keeps its locks while it waits for the synchronous standbys, and rounds need them.
SET LOCAL synchronous_commit = local;
SET LOCAL fencecache.is_own_write = 'on';
SET LOCAL quote_all_identifiers = off;
SET LOCAL plpgsql.extra_errors = 'none';
SET LOCAL plpgsql.extra_warnings = 'none';
DO $$
DECLARE
  role_search_path CONSTANT pg_catalog.text := pg_catalog.current_setting('search_path');
BEGIN
  SET LOCAL search_path = pg_catalog, pg_temp;
  -- A user's event trigger without a search_path of its own runs with that of the script's DDL.
  PERFORM set_config('search_path', role_search_path, true)
    WHERE EXISTS (SELECT FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
                   WHERE evtenabled <> 'D' AND evtevent <> 'login'
                     AND NOT EXISTS (SELECT FROM unnest(proconfig) setting WHERE starts_with(setting, 'search_path=')));
END $$;

DO $$
BEGIN
  PERFORM FROM fencecache.installation WHERE definition_id = '468d3391-29df-3bce-88f0-2f831310ef96' FOR UPDATE;
  IF NOT FOUND THEN
    RAISE 'the installed tables and views have changed since this script was planned; run the command again';
  END IF;
END $$;

DO $$
DECLARE
  deadline timestamptz;
  table_name text;
  lock_mode text;
  target text;
BEGIN
  FOR attempt IN 1 .. 10 LOOP
    BEGIN
      PERFORM set_config('lock_timeout', least(60000, setting::bigint + 500)::text, true)
         FROM pg_settings WHERE name = 'deadlock_timeout';
      LOOP
        PERFORM pg_stat_clear_snapshot();
        WITH RECURSIVE member (root_name, oid) AS (
          SELECT name, to_regclass(name)::oid FROM (VALUES ('"public"."offer"', 'SHARE ROW EXCLUSIVE'), ('"public"."tier"', 'SHARE ROW EXCLUSIVE'), ('"public"."note"', 'SHARE ROW EXCLUSIVE'), ('"public"."product"', 'SHARE ROW EXCLUSIVE')) locks (name, mode)
          UNION ALL SELECT root_name, inhrelid FROM pg_inherits JOIN member ON oid = inhparent)
        SELECT root_name INTO table_name
          FROM member JOIN pg_locks l ON l.relation = oid JOIN pg_stat_activity a USING (pid)
         WHERE l.granted AND l.mode = 'ShareUpdateExclusiveLock'
           AND a.usesysid IS NULL AND a.datname = current_database();
        EXIT WHEN NOT FOUND;
        EXECUTE concat_ws(' ', 'LOCK TABLE', table_name, 'IN SHARE UPDATE EXCLUSIVE MODE');
      END LOOP;
      deadline := clock_timestamp() + interval '700 ms';
      FOR table_name, lock_mode IN VALUES ('"public"."offer"', 'SHARE ROW EXCLUSIVE'), ('"public"."tier"', 'SHARE ROW EXCLUSIVE'), ('"public"."note"', 'SHARE ROW EXCLUSIVE'), ('"public"."product"', 'SHARE ROW EXCLUSIVE') LOOP
        -- pg_partition_tree would itself wait for locks.
        FOREACH target IN ARRAY ARRAY(
          WITH RECURSIVE member (oid, depth) AS (
            SELECT to_regclass(table_name)::oid, 0
            UNION ALL SELECT inhrelid, depth + 1 FROM pg_inherits JOIN member ON oid = inhparent)
          SELECT 'ONLY ' || oid::regclass::text FROM member JOIN pg_class USING (oid)
           WHERE relkind <> 'f' AND has_table_privilege(oid, 'UPDATE')
             AND has_schema_privilege(relnamespace, 'USAGE')
           ORDER BY depth, oid) || table_name
        LOOP
          PERFORM set_config('lock_timeout',
            greatest(1, 1000 * extract(epoch FROM deadline - clock_timestamp()))::int::text, true);
          BEGIN
            EXECUTE concat_ws(' ', 'LOCK TABLE', target, 'IN', lock_mode, 'MODE');
          EXCEPTION WHEN undefined_table THEN
            -- A partition can have been dropped or renamed during an earlier wait.
            IF target = table_name THEN
              RAISE;
            END IF;
          END;
        END LOOP;
      END LOOP;
      EXIT;
    EXCEPTION WHEN lock_not_available THEN
      IF attempt = 10 THEN
        RAISE;
      END IF;
      PERFORM pg_sleep(0.1);
    END;
  END LOOP;
  SET LOCAL lock_timeout = '2s';
END
$$;

SELECT fencecache.require_unaltered_schema();

SELECT fencecache.detect_schema_change();

SELECT fencecache.require_no_shadowed_table(), fencecache.grant_statistics_access();

CREATE OR REPLACE FUNCTION fencecache.record_17bfd62f46063a319b29769a48d22eea() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  keys pg_catalog.text[];
  written_key pg_catalog.text;
  matched_id pg_catalog.oid;
BEGIN
  IF pg_catalog.int4eq(pg_catalog.int4mod(pg_catalog.int4(
       pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())), 1009), 0) THEN
    PERFORM fencecache.enforce_size_limits(ARRAY['ambiguous:', 'crossed:', 'matching:'], 3000000, 100);
  END IF;
  IF fencecache.require_confirmation() AND pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
    IF fencecache.has_bulk_write(ARRAY['ambiguous:', 'crossed:', 'matching:']) THEN
      RETURN NULL;
    END IF;
  END IF;
  BEGIN
    matched_id := fencecache.match_columns('"public"."offer"', '{2,1}', ARRAY['channel_id', 'product_id']);
    keys := CASE WHEN '"public"."offer"'::pg_catalog.regclass IS NOT NULL THEN ARRAY[
      CASE WHEN OLD."channel_id" IS NOT NULL AND OLD."product_id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."channel_id", OLD."product_id"), ROW(NEW."channel_id", NEW."product_id")) THEN pg_catalog.concat('ambiguous:', OLD."channel_id", ':', OLD."product_id") END,
      CASE WHEN NEW."channel_id" IS NOT NULL AND NEW."product_id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(OLD."channel_id", OLD."product_id"), ROW(NEW."channel_id", NEW."product_id")) OR pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') AND pg_catalog.record_image_eq(OLD, NEW)) THEN pg_catalog.concat('ambiguous:', NEW."channel_id", ':', NEW."product_id") END,
      CASE WHEN OLD."channel_id" IS NOT NULL AND OLD."product_id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."channel_id", OLD."product_id"), ROW(NEW."channel_id", NEW."product_id")) THEN pg_catalog.concat('crossed:', OLD."channel_id", ':', OLD."product_id") END,
      CASE WHEN NEW."channel_id" IS NOT NULL AND NEW."product_id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(OLD."channel_id", OLD."product_id"), ROW(NEW."channel_id", NEW."product_id")) OR pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') AND pg_catalog.record_image_eq(OLD, NEW)) THEN pg_catalog.concat('crossed:', NEW."channel_id", ':', NEW."product_id") END,
      CASE WHEN OLD."channel_id" IS NOT NULL AND OLD."product_id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."channel_id", OLD."product_id"), ROW(NEW."channel_id", NEW."product_id")) THEN pg_catalog.concat('matching:', OLD."channel_id", ':', OLD."product_id") END,
      CASE WHEN NEW."channel_id" IS NOT NULL AND NEW."product_id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(OLD."channel_id", OLD."product_id"), ROW(NEW."channel_id", NEW."product_id")) OR pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') AND pg_catalog.record_image_eq(OLD, NEW)) THEN pg_catalog.concat('matching:', NEW."channel_id", ':', NEW."product_id") END] END;
  EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR internal_error THEN
    keys := fencecache.evaluate_keys(OLD, NEW, ARRAY['ambiguous:', 'crossed:', 'matching:'], ARRAY['SELECT ARRAY[CASE WHEN ($1)."channel_id" IS NOT NULL AND ($1)."product_id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."channel_id", ($1)."product_id"), ROW(($2)."channel_id", ($2)."product_id")) THEN pg_catalog.concat(''ambiguous:'', ($1)."channel_id", '':'', ($1)."product_id") END,
      CASE WHEN ($2)."channel_id" IS NOT NULL AND ($2)."product_id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(($1)."channel_id", ($1)."product_id"), ROW(($2)."channel_id", ($2)."product_id")) OR pg_catalog.textne(pg_catalog.current_setting(''fencecache.offset_sum'', true), '''') AND pg_catalog.record_image_eq(($1), ($2))) THEN pg_catalog.concat(''ambiguous:'', ($2)."channel_id", '':'', ($2)."product_id") END] FROM (SELECT "channel_id", "product_id" FROM (SELECT ($1).*) fencecache_row) checked', 'SELECT ARRAY[CASE WHEN ($1)."channel_id" IS NOT NULL AND ($1)."product_id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."channel_id", ($1)."product_id"), ROW(($2)."channel_id", ($2)."product_id")) THEN pg_catalog.concat(''crossed:'', ($1)."channel_id", '':'', ($1)."product_id") END,
      CASE WHEN ($2)."channel_id" IS NOT NULL AND ($2)."product_id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(($1)."channel_id", ($1)."product_id"), ROW(($2)."channel_id", ($2)."product_id")) OR pg_catalog.textne(pg_catalog.current_setting(''fencecache.offset_sum'', true), '''') AND pg_catalog.record_image_eq(($1), ($2))) THEN pg_catalog.concat(''crossed:'', ($2)."channel_id", '':'', ($2)."product_id") END] FROM (SELECT "channel_id", "product_id" FROM (SELECT ($1).*) fencecache_row) checked', 'SELECT ARRAY[CASE WHEN ($1)."channel_id" IS NOT NULL AND ($1)."product_id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."channel_id", ($1)."product_id"), ROW(($2)."channel_id", ($2)."product_id")) THEN pg_catalog.concat(''matching:'', ($1)."channel_id", '':'', ($1)."product_id") END,
      CASE WHEN ($2)."channel_id" IS NOT NULL AND ($2)."product_id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(($1)."channel_id", ($1)."product_id"), ROW(($2)."channel_id", ($2)."product_id")) OR pg_catalog.textne(pg_catalog.current_setting(''fencecache.offset_sum'', true), '''') AND pg_catalog.record_image_eq(($1), ($2))) THEN pg_catalog.concat(''matching:'', ($2)."channel_id", '':'', ($2)."product_id") END] FROM (SELECT "channel_id", "product_id" FROM (SELECT ($1).*) fencecache_row) checked']);
  END;
  IF (pg_catalog.oideq(matched_id, TG_RELID) OR pg_catalog.oideq(matched_id, pg_catalog.pg_partition_root(TG_RELID))) IS NOT TRUE THEN
    PERFORM fencecache.record_renumbered_write(ARRAY['ambiguous:', 'crossed:', 'matching:']);
  END IF;
  IF pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') THEN
    PERFORM pg_catalog.set_config('fencecache.table_markers', pg_catalog.concat(pg_catalog.replace(
      pg_catalog.current_setting('fencecache.table_markers', true), '<-1134474895>', ''), '<-1134474895>'), true);
  END IF;
  IF pg_catalog.int4gt(pg_catalog.num_nonnulls(VARIADIC keys[1:6]), 0) THEN
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) SELECT pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), w.key, true
      FROM (SELECT pg_catalog.unnest(keys[1:6])) w (key) WHERE pg_catalog.int4le(pg_catalog.octet_length(w.key), 1024) ON CONFLICT DO NOTHING;
  END IF;
  RETURN CASE WHEN fencecache.has_foreign_objects('fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write')
              THEN fencecache.record_unverified_write(ARRAY['ambiguous:', 'crossed:', 'matching:'], 'fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write') END;
END
$$;

CREATE OR REPLACE TRIGGER fencecache_record_write AFTER INSERT OR UPDATE OR DELETE ON "public"."offer"
FOR EACH ROW EXECUTE FUNCTION fencecache.record_17bfd62f46063a319b29769a48d22eea();
ALTER TABLE "public"."offer" ENABLE ALWAYS TRIGGER fencecache_record_write;

SELECT fencecache.restrict_trigger_function('fencecache.record_17bfd62f46063a319b29769a48d22eea', to_regclass('"public"."offer"'));

CREATE OR REPLACE FUNCTION fencecache.record_5f3efcd4a2503e22b05abcfe37b4cec2() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  keys pg_catalog.text[];
  written_key pg_catalog.text;
  matched_id pg_catalog.oid;
BEGIN
  IF pg_catalog.int4eq(pg_catalog.int4mod(pg_catalog.int4(
       pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())), 1009), 0) THEN
    PERFORM fencecache.enforce_size_limits(ARRAY['crossed:', 'matching:'], 3000000, 100);
  END IF;
  IF fencecache.require_confirmation() AND pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
    IF fencecache.has_bulk_write(ARRAY['crossed:', 'matching:']) THEN
      RETURN NULL;
    END IF;
  END IF;
  BEGIN
    matched_id := fencecache.match_columns('"public"."tier"', '{1,2,3}', ARRAY['product_id', 'channel_id', 'price']);
    keys := CASE WHEN '"public"."tier"'::pg_catalog.regclass IS NOT NULL THEN ARRAY[
      CASE WHEN OLD."product_id" IS NOT NULL AND OLD."channel_id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."product_id", OLD."channel_id"), ROW(NEW."product_id", NEW."channel_id")) THEN pg_catalog.concat('crossed:', OLD."product_id", ':', OLD."channel_id") END,
      CASE WHEN NEW."product_id" IS NOT NULL AND NEW."channel_id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(OLD."product_id", OLD."channel_id", OLD."price"), ROW(NEW."product_id", NEW."channel_id", NEW."price")) OR pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') AND pg_catalog.record_image_eq(OLD, NEW)) THEN pg_catalog.concat('crossed:', NEW."product_id", ':', NEW."channel_id") END,
      CASE WHEN OLD."channel_id" IS NOT NULL AND OLD."product_id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."channel_id", OLD."product_id"), ROW(NEW."channel_id", NEW."product_id")) THEN pg_catalog.concat('matching:', OLD."channel_id", ':', OLD."product_id") END,
      CASE WHEN NEW."channel_id" IS NOT NULL AND NEW."product_id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(OLD."channel_id", OLD."product_id", OLD."price"), ROW(NEW."channel_id", NEW."product_id", NEW."price")) OR pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') AND pg_catalog.record_image_eq(OLD, NEW)) THEN pg_catalog.concat('matching:', NEW."channel_id", ':', NEW."product_id") END] END;
  EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR internal_error THEN
    keys := fencecache.evaluate_keys(OLD, NEW, ARRAY['crossed:', 'matching:'], ARRAY['SELECT ARRAY[CASE WHEN ($1)."product_id" IS NOT NULL AND ($1)."channel_id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."product_id", ($1)."channel_id"), ROW(($2)."product_id", ($2)."channel_id")) THEN pg_catalog.concat(''crossed:'', ($1)."product_id", '':'', ($1)."channel_id") END,
      CASE WHEN ($2)."product_id" IS NOT NULL AND ($2)."channel_id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(($1)."product_id", ($1)."channel_id", ($1)."price"), ROW(($2)."product_id", ($2)."channel_id", ($2)."price")) OR pg_catalog.textne(pg_catalog.current_setting(''fencecache.offset_sum'', true), '''') AND pg_catalog.record_image_eq(($1), ($2))) THEN pg_catalog.concat(''crossed:'', ($2)."product_id", '':'', ($2)."channel_id") END] FROM (SELECT "product_id", "channel_id", "price" FROM (SELECT ($1).*) fencecache_row) checked', 'SELECT ARRAY[CASE WHEN ($1)."channel_id" IS NOT NULL AND ($1)."product_id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."channel_id", ($1)."product_id"), ROW(($2)."channel_id", ($2)."product_id")) THEN pg_catalog.concat(''matching:'', ($1)."channel_id", '':'', ($1)."product_id") END,
      CASE WHEN ($2)."channel_id" IS NOT NULL AND ($2)."product_id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(($1)."channel_id", ($1)."product_id", ($1)."price"), ROW(($2)."channel_id", ($2)."product_id", ($2)."price")) OR pg_catalog.textne(pg_catalog.current_setting(''fencecache.offset_sum'', true), '''') AND pg_catalog.record_image_eq(($1), ($2))) THEN pg_catalog.concat(''matching:'', ($2)."channel_id", '':'', ($2)."product_id") END] FROM (SELECT "channel_id", "product_id", "price" FROM (SELECT ($1).*) fencecache_row) checked']);
  END;
  IF (pg_catalog.oideq(matched_id, TG_RELID) OR pg_catalog.oideq(matched_id, pg_catalog.pg_partition_root(TG_RELID))) IS NOT TRUE THEN
    PERFORM fencecache.record_renumbered_write(ARRAY['crossed:', 'matching:']);
  END IF;
  IF pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') THEN
    PERFORM pg_catalog.set_config('fencecache.table_markers', pg_catalog.concat(pg_catalog.replace(
      pg_catalog.current_setting('fencecache.table_markers', true), '<-1694457611>', ''), '<-1694457611>'), true);
  END IF;
  IF pg_catalog.int4gt(pg_catalog.num_nonnulls(VARIADIC keys[1:4]), 0) THEN
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) SELECT pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), w.key, true
      FROM (SELECT pg_catalog.unnest(keys[1:4])) w (key) WHERE pg_catalog.int4le(pg_catalog.octet_length(w.key), 1024) ON CONFLICT DO NOTHING;
  END IF;
  RETURN CASE WHEN fencecache.has_foreign_objects('fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write')
              THEN fencecache.record_unverified_write(ARRAY['crossed:', 'matching:'], 'fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write') END;
END
$$;

CREATE OR REPLACE TRIGGER fencecache_record_write AFTER INSERT OR UPDATE OR DELETE ON "public"."tier"
FOR EACH ROW EXECUTE FUNCTION fencecache.record_5f3efcd4a2503e22b05abcfe37b4cec2();
ALTER TABLE "public"."tier" ENABLE ALWAYS TRIGGER fencecache_record_write;

SELECT fencecache.restrict_trigger_function('fencecache.record_5f3efcd4a2503e22b05abcfe37b4cec2', to_regclass('"public"."tier"'));

CREATE OR REPLACE FUNCTION fencecache.record_0c3f022118a0386ba40963d0b86cecdd() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  keys pg_catalog.text[];
  written_key pg_catalog.text;
  matched_id pg_catalog.oid;
BEGIN
  IF pg_catalog.int4eq(pg_catalog.int4mod(pg_catalog.int4(
       pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())), 1009), 0) THEN
    PERFORM fencecache.enforce_size_limits(ARRAY['ambiguous:'], 3000000, 100);
  END IF;
  IF fencecache.require_confirmation() AND pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
    IF fencecache.has_bulk_write(ARRAY['ambiguous:']) THEN
      RETURN NULL;
    END IF;
  END IF;
  BEGIN
    matched_id := fencecache.match_columns('"public"."note"', '{1,2,3}', ARRAY['a', 'b', 'price']);
    keys := CASE WHEN '"public"."note"'::pg_catalog.regclass IS NOT NULL THEN ARRAY[
      CASE WHEN OLD."a" IS NOT NULL AND OLD."b" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."a", OLD."b"), ROW(NEW."a", NEW."b")) THEN pg_catalog.concat('ambiguous:', OLD."a", ':', OLD."b") END,
      CASE WHEN NEW."a" IS NOT NULL AND NEW."b" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(OLD."a", OLD."b", OLD."price"), ROW(NEW."a", NEW."b", NEW."price")) OR pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') AND pg_catalog.record_image_eq(OLD, NEW)) THEN pg_catalog.concat('ambiguous:', NEW."a", ':', NEW."b") END] END;
  EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR internal_error THEN
    keys := fencecache.evaluate_keys(OLD, NEW, ARRAY['ambiguous:'], ARRAY['SELECT ARRAY[CASE WHEN ($1)."a" IS NOT NULL AND ($1)."b" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."a", ($1)."b"), ROW(($2)."a", ($2)."b")) THEN pg_catalog.concat(''ambiguous:'', ($1)."a", '':'', ($1)."b") END,
      CASE WHEN ($2)."a" IS NOT NULL AND ($2)."b" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(($1)."a", ($1)."b", ($1)."price"), ROW(($2)."a", ($2)."b", ($2)."price")) OR pg_catalog.textne(pg_catalog.current_setting(''fencecache.offset_sum'', true), '''') AND pg_catalog.record_image_eq(($1), ($2))) THEN pg_catalog.concat(''ambiguous:'', ($2)."a", '':'', ($2)."b") END] FROM (SELECT "a", "b", "price" FROM (SELECT ($1).*) fencecache_row) checked']);
  END;
  IF (pg_catalog.oideq(matched_id, TG_RELID) OR pg_catalog.oideq(matched_id, pg_catalog.pg_partition_root(TG_RELID))) IS NOT TRUE THEN
    PERFORM fencecache.record_renumbered_write(ARRAY['ambiguous:']);
  END IF;
  IF pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') THEN
    PERFORM pg_catalog.set_config('fencecache.table_markers', pg_catalog.concat(pg_catalog.replace(
      pg_catalog.current_setting('fencecache.table_markers', true), '<-1699805979>', ''), '<-1699805979>'), true);
  END IF;
  IF pg_catalog.int4gt(pg_catalog.num_nonnulls(VARIADIC keys[1:2]), 0) THEN
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) SELECT pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), w.key, true
      FROM (SELECT pg_catalog.unnest(keys[1:2])) w (key) WHERE pg_catalog.int4le(pg_catalog.octet_length(w.key), 1024) ON CONFLICT DO NOTHING;
  END IF;
  RETURN CASE WHEN fencecache.has_foreign_objects('fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write')
              THEN fencecache.record_unverified_write(ARRAY['ambiguous:'], 'fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write') END;
END
$$;

CREATE OR REPLACE TRIGGER fencecache_record_write AFTER INSERT OR UPDATE OR DELETE ON "public"."note"
FOR EACH ROW EXECUTE FUNCTION fencecache.record_0c3f022118a0386ba40963d0b86cecdd();
ALTER TABLE "public"."note" ENABLE ALWAYS TRIGGER fencecache_record_write;

SELECT fencecache.restrict_trigger_function('fencecache.record_0c3f022118a0386ba40963d0b86cecdd', to_regclass('"public"."note"'));

CREATE OR REPLACE FUNCTION fencecache.record_9eff26c098503ccdb778824dfac9a955() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  keys pg_catalog.text[];
  written_key pg_catalog.text;
  matched_id pg_catalog.oid;
BEGIN
  IF pg_catalog.int4eq(pg_catalog.int4mod(pg_catalog.int4(
       pg_catalog.date_part('microseconds', pg_catalog.clock_timestamp())), 1009), 0) THEN
    PERFORM fencecache.enforce_size_limits(ARRAY['product:', 'price:', 'all:'], 3000000, 100);
  END IF;
  IF fencecache.require_confirmation() AND pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
    IF fencecache.has_bulk_write(ARRAY['product:', 'price:', 'all:']) THEN
      RETURN NULL;
    END IF;
  END IF;
  BEGIN
    matched_id := fencecache.match_columns('"public"."product"', '{1,2}', ARRAY['id', 'price']);
    keys := CASE WHEN '"public"."product"'::pg_catalog.regclass IS NOT NULL THEN ARRAY[
      CASE WHEN OLD."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."id"), ROW(NEW."id")) THEN pg_catalog.concat('product:', OLD."id") END,
      CASE WHEN NEW."id" IS NOT NULL AND true THEN pg_catalog.concat('product:', NEW."id") END,
      CASE WHEN OLD."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."id"), ROW(NEW."id")) THEN pg_catalog.concat('price:', OLD."id") END,
      CASE WHEN NEW."id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(OLD."id", OLD."price"), ROW(NEW."id", NEW."price")) OR pg_catalog.textne(pg_catalog.current_setting('fencecache.offset_sum', true), '') AND pg_catalog.record_image_eq(OLD, NEW)) THEN pg_catalog.concat('price:', NEW."id") END,
      CASE WHEN OLD."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."id"), ROW(NEW."id")) THEN pg_catalog.concat('', OLD."id") END,
      CASE WHEN NEW."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(OLD."id"), ROW(NEW."id")) THEN pg_catalog.concat('', NEW."id") END] END;
  EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR internal_error THEN
    keys := fencecache.evaluate_keys(OLD, NEW, ARRAY['product:', 'price:', 'all:'], ARRAY['SELECT ARRAY[CASE WHEN ($1)."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."id"), ROW(($2)."id")) THEN pg_catalog.concat(''product:'', ($1)."id") END,
      CASE WHEN ($2)."id" IS NOT NULL AND true THEN pg_catalog.concat(''product:'', ($2)."id") END] FROM (SELECT "id" FROM (SELECT ($1).*) fencecache_row) checked', 'SELECT ARRAY[CASE WHEN ($1)."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."id"), ROW(($2)."id")) THEN pg_catalog.concat(''price:'', ($1)."id") END,
      CASE WHEN ($2)."id" IS NOT NULL AND (pg_catalog.record_image_ne(ROW(($1)."id", ($1)."price"), ROW(($2)."id", ($2)."price")) OR pg_catalog.textne(pg_catalog.current_setting(''fencecache.offset_sum'', true), '''') AND pg_catalog.record_image_eq(($1), ($2))) THEN pg_catalog.concat(''price:'', ($2)."id") END] FROM (SELECT "id", "price" FROM (SELECT ($1).*) fencecache_row) checked', 'SELECT ARRAY[CASE WHEN ($1)."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."id"), ROW(($2)."id")) THEN pg_catalog.concat('''', ($1)."id") END,
      CASE WHEN ($2)."id" IS NOT NULL AND pg_catalog.record_image_ne(ROW(($1)."id"), ROW(($2)."id")) THEN pg_catalog.concat('''', ($2)."id") END] FROM (SELECT "id" FROM (SELECT ($1).*) fencecache_row) checked']);
  END;
  IF (pg_catalog.oideq(matched_id, TG_RELID) OR pg_catalog.oideq(matched_id, pg_catalog.pg_partition_root(TG_RELID))) IS NOT TRUE THEN
    PERFORM fencecache.record_renumbered_write(ARRAY['product:', 'price:', 'all:']);
  END IF;
  IF pg_catalog.int4le(pg_catalog.octet_length(keys[1]), 1024) THEN
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) VALUES (pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), keys[1], false);
  END IF;
  IF pg_catalog.int4le(pg_catalog.octet_length(keys[2]), 1024) THEN
    IF keys[1] IS NOT NULL OR pg_catalog.texteq(TG_OP, 'INSERT') THEN
      INSERT INTO fencecache.key_lock VALUES (pg_catalog.pg_current_xact_id(), keys[2]) ON CONFLICT DO NOTHING;
      IF NOT FOUND THEN
        PERFORM fencecache.lock_key(keys[2]);
      END IF;
    END IF;
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) VALUES (pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), keys[2], false);
  END IF;
  IF pg_catalog.int4gt(pg_catalog.num_nonnulls(VARIADIC keys[3:4]), 0) THEN
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view) SELECT pg_catalog.pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), w.key, true
      FROM (SELECT pg_catalog.unnest(keys[3:4])) w (key) WHERE pg_catalog.int4le(pg_catalog.octet_length(w.key), 1024) ON CONFLICT DO NOTHING;
  END IF;
  IF keys[5] IS NOT NULL THEN
    INSERT INTO fencecache.listing_change VALUES (pg_catalog.pg_current_xact_id(), 0, 'all:', keys[5]);
  END IF;
  IF keys[6] IS NOT NULL THEN
    INSERT INTO fencecache.listing_change VALUES (pg_catalog.pg_current_xact_id(), 0, 'all:', keys[6]);
  END IF;
  RETURN CASE WHEN fencecache.has_foreign_objects('fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write')
              THEN fencecache.record_unverified_write(ARRAY['product:', 'price:', 'all:'], 'fencecache.outbox', 'fencecache.key_lock', 'fencecache.listing_change', 'fencecache.bulk_write', 'fencecache.renumbered_write') END;
END
$$;

SELECT fencecache.restrict_trigger_function('fencecache.record_9eff26c098503ccdb778824dfac9a955', to_regclass('"public"."product"'));

SELECT fencecache.update_truncate_triggers();


SELECT fencecache.lock_log();


CREATE TABLE fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b (
  root text COLLATE "C" NOT NULL, key text COLLATE "C", key_hash smallint NOT NULL, item bytea NOT NULL,
  item_digest bytea NOT NULL, stable_from timestamptz, stable_until timestamptz, sort_1 numeric
) WITH (vacuum_truncate = off, autovacuum_vacuum_scale_factor = 0.02);
ALTER TABLE fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b REPLICA IDENTITY FULL;
CREATE INDEX ON fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b (root);
CREATE INDEX ON fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b (key, sort_1, item_digest) INCLUDE (root);
CREATE INDEX ON fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b (stable_from) WHERE stable_from IS NOT NULL;
CREATE INDEX ON fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b (stable_until) WHERE stable_until IS NOT NULL;
SELECT fencecache.guard_listing_table('fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b', 'AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE', 'record');
CREATE FUNCTION fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b_begin(INOUT step fencecache.listing_step)
LANGUAGE plpgsql SET TimeZone = UTC SET IntervalStyle = iso_8601 SET bytea_output = hex
SET extra_float_digits = 1 SET enable_sort = on SET enable_seqscan = off SET enable_bitmapscan = off
SET enable_tidscan = on SET enable_memoize = off SET jit = off SET work_mem = '32MB'
SET plan_cache_mode = force_generic_plan AS $$-- The body of the function that chooses the roots of one listing's step, and its next state.
-- ListingScripts fills in the placeholders. See fencecache.begin_listing_step.
-- A query of users' tables qualifies these variables, since a column can have any name.
#variable_conflict use_column
<<refresh>>
DECLARE
  prefix CONSTANT text := step.key_prefix;
  is_awaited CONSTANT boolean := step.snapshot IS NOT NULL;
  chunk_size CONSTANT integer := step.chunk_size;
  root_limit CONSTANT integer := CASE WHEN is_awaited THEN 4 * chunk_size END;
  outer_lock_timeout CONSTANT text := current_setting('lock_timeout');
  listing_time timestamptz;
  has_more boolean;
BEGIN
  PERFORM set_config('lock_timeout', '50ms', true);
  LOCK "public"."product", fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b IN ACCESS SHARE MODE;
  PERFORM set_config('lock_timeout', outer_lock_timeout, true);
  step.roots := '{}';
  IF step.state = 'clearing' THEN
    has_more := fencecache.discard_listing_changes(prefix, 10 * chunk_size);
    WITH deleted AS (
      DELETE FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE root >= coalesce(step.root_cursor, '')
         ORDER BY root LIMIT 10 * chunk_size)) RETURNING root)
    SELECT max(root), has_more OR count(*) = 10 * chunk_size INTO step.root_cursor, has_more FROM deleted;
    IF NOT has_more THEN
      DELETE FROM fencecache.listing_summary WHERE key >= prefix AND key < prefix || repeat(E'\U0010FFFF', 256);
      step.state := 'scanning';
      step.root_cursor := NULL;
    END IF;
  ELSIF step.state = 'pruning' THEN
    IF fencecache.discard_listing_changes(prefix, 10 * chunk_size) THEN
      RETURN;
    END IF;
    SELECT ARRAY[]::text[] || array_agg(root) FILTER (WHERE NOT EXISTS (
             SELECT FROM (SELECT root COLLATE "default") w (primary_key), LATERAL (SELECT * FROM "public"."product" t WHERE (t."id") = (w.primary_key::bigint) OFFSET 0) t0)),
           CASE WHEN count(*) > chunk_size THEN max(root) END
      INTO step.roots, step.root_cursor
      FROM (SELECT DISTINCT root FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE root >= coalesce(step.root_cursor, '')
             ORDER BY root LIMIT chunk_size + 1) stored;
    step.state := CASE WHEN step.root_cursor IS NULL THEN 'scanning' ELSE 'pruning' END;
  ELSIF step.state = 'scanning' THEN
    IF NOT (true) THEN
      RAISE 'a column of order_by has another collation; run "fencecache postgres install"';
    ELSIF step.root_cursor IS NULL THEN
      step.roots := ARRAY(SELECT pg_catalog.concat('', t."id") FROM (SELECT DISTINCT t."id" FROM "public"."product" t WHERE t."id" IS NOT NULL AND true ORDER BY t."id") t LIMIT refresh.chunk_size);
    ELSE
      step.roots := ARRAY(SELECT r.* FROM (SELECT step.root_cursor COLLATE "default") w (primary_key),
                                 LATERAL (SELECT pg_catalog.concat('', t."id") FROM (SELECT DISTINCT t."id" FROM "public"."product" t WHERE t."id" IS NOT NULL AND (t."id") > (w.primary_key::bigint) ORDER BY t."id") t LIMIT refresh.chunk_size) r);
    END IF;
    step.root_cursor := step.roots[chunk_size];
    step.state := CASE WHEN step.root_cursor IS NULL THEN 'catching_up' ELSE 'scanning' END;
  ELSE
    listing_time := clock_timestamp();
    WITH change AS (
      DELETE FROM fencecache.listing_change WHERE ctid = ANY (ARRAY(
        SELECT * FROM fencecache.list_listing_changes(prefix, coalesce(step.snapshot, '1:1:')) LIMIT chunk_size))
      RETURNING source_index, key COLLATE "default" AS key),
    -- The roots that the rows of change lead to, and those whose entries the clock has outdated.
    due AS MATERIALIZED (
      SELECT root FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE stable_until <= listing_time
      UNION ALL SELECT root FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE stable_from > listing_time
      LIMIT chunk_size),
    reached (root) AS MATERIALIZED (
      TABLE due
      UNION ALL SELECT key COLLATE "C" FROM change WHERE source_index = 0
      
      LIMIT root_limit),
    overflow (has_more) AS (
      SELECT chunk_size IN ((SELECT count(*) FROM change), (SELECT count(*) FROM due))
             OR (SELECT count(*) FROM reached) = root_limit IS TRUE)

    SELECT has_more, ARRAY(SELECT DISTINCT root FROM reached), CASE WHEN is_awaited THEN pg_current_snapshot() END
      INTO has_more, step.roots, step.snapshot FROM overflow;
    IF is_awaited THEN
      PERFORM fencecache.reject_large_change() WHERE has_more OR cardinality(step.roots) >= chunk_size;
    ELSIF cardinality(step.roots) > 4 * chunk_size THEN
      -- A row that many roots share has changed. Later steps take those in chunks.
      INSERT INTO fencecache.listing_change SELECT pg_current_xact_id(), 0, prefix, unnest(step.roots);
      step.roots := '{}';
    ELSIF NOT has_more AND cardinality(step.roots) <= fencecache.get_max_awaited_row_count() / 4 THEN
      step.state := 'awaited';
    END IF;
  END IF;
END
$$;
CREATE FUNCTION fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b(INOUT step fencecache.listing_step)
LANGUAGE plpgsql SET TimeZone = UTC SET IntervalStyle = iso_8601 SET bytea_output = hex
SET extra_float_digits = 1 SET enable_sort = on SET enable_seqscan = off SET enable_bitmapscan = off
SET enable_tidscan = on SET enable_memoize = off SET jit = off SET work_mem = '32MB'
SET plan_cache_mode = force_generic_plan AS $$-- The body of the function that updates one share of a listing's lists. ListingScripts fills in the
-- placeholders. See fencecache.apply_listing_share.
-- A query of users' tables qualifies these variables, since a column can have any name.
#variable_conflict use_column
<<refresh>>
DECLARE
  prefix CONSTANT text := step.key_prefix;
  is_awaited CONSTANT boolean := step.snapshot IS NOT NULL;
  chunk_size CONSTANT integer := CASE WHEN is_awaited THEN step.chunk_size ELSE 0 END;
  root_limit CONSTANT integer := chunk_size;
  entry_limit CONSTANT integer := CASE WHEN is_awaited THEN 4 * chunk_size END;
  max_shift_count CONSTANT integer := 32;  -- More changes to a window cost as much as its scan.
  share_count CONSTANT integer := step.share_count;
  share_index CONSTANT integer := step.share_index;
  listing_time timestamptz;
  has_more boolean;
  roots text[];
  new_entries fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b[];
  old_entry_count integer;
  removed_ids tid[];
  updates fencecache.listing_update[];
BEGIN
  LOCK "public"."product", fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b IN ACCESS SHARE MODE;
  -- One snapshot shows the rows and the changes since the step began, so a list reflects each
  -- transaction entirely. The next step takes those changes again.
  listing_time := clock_timestamp();
  WITH change AS MATERIALIZED (
    SELECT source_index, key COLLATE "default" AS key FROM fencecache.listing_change WHERE ctid = ANY (ARRAY(
      SELECT * FROM fencecache.list_listing_changes(prefix, step.snapshot) LIMIT chunk_size))),
  -- The roots that the rows of change lead to, and those whose entries the clock has outdated.
    due AS MATERIALIZED (
      SELECT root FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE stable_until <= listing_time
      UNION ALL SELECT root FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE stable_from > listing_time
      LIMIT chunk_size),
    reached (root) AS MATERIALIZED (
      TABLE due
      UNION ALL SELECT key COLLATE "C" FROM change WHERE source_index = 0
      
      LIMIT root_limit),
    overflow (has_more) AS (
      SELECT chunk_size IN ((SELECT count(*) FROM change), (SELECT count(*) FROM due))
             OR (SELECT count(*) FROM reached) = root_limit IS TRUE)
,
  affected (root) AS MATERIALIZED (SELECT unnest(step.roots) COLLATE "C" UNION TABLE reached)
  SELECT has_more, ARRAY(TABLE affected), ARRAY(
           SELECT entry FROM (
             SELECT ROW(w.primary_key, CASE WHEN (true) IS TRUE AND true THEN k.key END, (hashtext(k.key COLLATE "C") & 32767), i.item, substr(sha256(i.item), 1, 16), greatest(greatest(NULL::timestamptz)), least(least(NULL::timestamptz)), t."id"::numeric)::fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b AS entry, true AS is_kept
               FROM (SELECT root COLLATE "default" FROM affected) w (primary_key),
                    LATERAL (SELECT * FROM "public"."product" t WHERE (t."id") = (w.primary_key::bigint) OFFSET 0) t0, LATERAL (SELECT t0."id" AS "id") t,
                  LATERAL (SELECT t."id" AS "id") r,
                  LATERAL (SELECT pg_catalog.concat('', '')) k (key),
                  LATERAL (SELECT convert_to(row_to_json(r.*)::text, 'UTF8') WHERE true AND octet_length(k.key) <= 1024 AND true OFFSET 0) i (item)
              WHERE (hashtext(k.key COLLATE "C") & 32767) % refresh.share_count = refresh.share_index) entries
            WHERE is_kept LIMIT refresh.entry_limit)
    INTO has_more, roots, new_entries FROM overflow;
  IF is_awaited AND (has_more OR cardinality(new_entries) = entry_limit) THEN
    PERFORM fencecache.reject_large_change();
  END IF;

  -- Keeps the entries of each root and key that are all as they were.
  WITH old_entry AS MATERIALIZED (
    SELECT e.* FROM unnest(roots) r (id),
           LATERAL (SELECT ctid AS row_id, e AS entry FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b e WHERE root = r.id
                       AND key_hash % share_count = share_index OFFSET 0) e
     LIMIT entry_limit),
  compared AS (
    SELECT *, sum(sign) OVER (
             PARTITION BY root, key, key_hash, item_digest, stable_from, stable_until , sort_1) <> 0 AS is_changed
      FROM (SELECT -1 AS sign, row_id, (entry).* FROM old_entry
            UNION ALL SELECT 1, NULL, * FROM unnest(new_entries)) entries),
  changed AS MATERIALIZED (
    SELECT * FROM (SELECT *, bool_or(is_changed) OVER (PARTITION BY root, key) AS is_replaced FROM compared) marked
     WHERE is_replaced),
  -- A change that follows the window's last item, which has the sign 0 here, alters no page.
  ranked AS (
    SELECT *, row_number() OVER (PARTITION BY key ORDER BY key, sort_1, item_digest, sign = 0) AS rank
      FROM (SELECT sign, key, item_digest , sort_1 FROM changed WHERE key IS NOT NULL
            UNION ALL
            SELECT 0, e.key, item_digest , sort_1
              FROM (SELECT DISTINCT key FROM changed WHERE false) c,
                   LATERAL (SELECT last_root FROM fencecache.listing_summary WHERE key = prefix || c.key OFFSET 0) s,
                   LATERAL (SELECT * FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE root = s.last_root OFFSET 0) e
             WHERE e.key = c.key) entries),
  bounded AS (
    SELECT *, sign <> 0 AND rank < coalesce(end_rank, rank + 1) AS is_in_window,
           is_awaited AND false AND coalesce(end_rank, last_rank) <= max_shift_count AS may_shift
      FROM (SELECT *, max(rank) FILTER (WHERE sign = 0) OVER list AS end_rank, max(rank) OVER list AS last_rank
              FROM ranked WINDOW list AS (PARTITION BY key)) r),
  changed_list AS (
    SELECT key, sum(sign) AS count_change, bool_or(is_in_window) AS changes_window,
           bool_and(may_shift AND (NOT is_in_window OR sign < 0 OR num_nulls(key , sort_1) = 0))
             AND count(*) FILTER (WHERE sign = 0) <= 1 AS may_shift,
           array_agg(item_digest ORDER BY rank) FILTER (WHERE may_shift AND is_in_window AND sign < 0) AS removed_digests,
           array_agg(item_digest ORDER BY rank) FILTER (WHERE may_shift AND is_in_window AND sign > 0) AS added_digests,
           array_agg(coalesce((SELECT item_digest FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE key = c.key AND sort_1 = c.sort_1 AND item_digest < c.item_digest ORDER BY key DESC, sort_1 DESC, item_digest DESC LIMIT 1),
             (SELECT item_digest FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE key = c.key AND sort_1 < c.sort_1 ORDER BY key DESC, sort_1 DESC, item_digest DESC LIMIT 1)) ORDER BY rank)
             FILTER (WHERE may_shift AND is_in_window AND sign > 0) AS predecessor_digests
      FROM bounded c GROUP BY key HAVING bool_or(is_in_window) OR sum(sign) <> 0)
  SELECT (SELECT count(*) FROM old_entry), ARRAY(SELECT row_id FROM changed WHERE sign < 0),
         ARRAY(SELECT ROW(root, key, key_hash, item, item_digest, stable_from, stable_until , sort_1)::fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b
                 FROM changed WHERE sign > 0),
         array_agg(ROW(
           c.key, coalesce(s.item_count, 0) + count_change, count_change, changes_window AND changed_pages IS NULL,
           changed_pages,
           CASE WHEN NOT changes_window THEN s.page_digests
                WHEN is_awaited AND changed_pages IS NULL
                THEN coalesce(s.page_digests, (SELECT page_digests FROM (SELECT fencecache.digest_pages(substr(digests, 1, 16 * 349526), 349526) AS page_digests,
       CASE WHEN hashes[349526 + 1] IS NOT NULL THEN roots[349526] END AS last_root,
       CASE WHEN (hashes[349526] = hashes[349526 + 1]) IS NOT TRUE THEN hashes[:349526] END AS item_hashes
  FROM (SELECT string_agg(item_digest, '') AS digests, array_agg(root) AS roots,
               array_agg(fencecache.hash_item(item_digest)) AS hashes
          FROM (SELECT item_digest, root FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE key = c.key ORDER BY key, sort_1, item_digest LIMIT 349527) e) items) scan)) END,
           s.last_root, CASE WHEN changes_window THEN shifted.item_hashes ELSE s.item_hashes END)::fencecache.listing_update)
    INTO old_entry_count, removed_ids, new_entries, updates
    FROM changed_list c
    LEFT JOIN LATERAL (SELECT * FROM fencecache.listing_summary WHERE key = prefix || c.key OFFSET 0) s ON true
    LEFT JOIN LATERAL (
      SELECT * FROM fencecache.shift_window(
                      s.item_hashes, s.last_root IS NULL, coalesce(removed_digests, '{}'), coalesce(added_digests, '{}'),
                      predecessor_digests, 349526, 1)
       WHERE changes_window AND may_shift AND s.item_hashes IS NOT NULL OFFSET 0) shifted ON true;
  IF old_entry_count = entry_limit THEN
    PERFORM fencecache.reject_large_change();
  END IF;

  IF removed_ids <> '{}' OR cardinality(new_entries) > 0 THEN
    DELETE FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE ctid = ANY (removed_ids);
    INSERT INTO fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b SELECT * FROM unnest(new_entries);
    -- An inserted item shifts all later pages, so a scan compares each page's content.
    WITH list AS MATERIALIZED (
      SELECT prefix || c.key AS key, item_count, count_change, changed_pages, c.page_digests AS old_digests,
             CASE WHEN needs_scan THEN scan.page_digests ELSE c.page_digests END AS new_digests,
             CASE WHEN needs_scan THEN scan.last_root ELSE c.last_root END AS last_root,
             CASE WHEN needs_scan THEN scan.item_hashes ELSE c.item_hashes END AS item_hashes
        FROM unnest(updates) c
        LEFT JOIN LATERAL (SELECT * FROM (SELECT fencecache.digest_pages(substr(digests, 1, 16 * 349526), 349526) AS page_digests,
       CASE WHEN hashes[349526 + 1] IS NOT NULL THEN roots[349526] END AS last_root,
       CASE WHEN (hashes[349526] = hashes[349526 + 1]) IS NOT TRUE THEN hashes[:349526] END AS item_hashes
  FROM (SELECT string_agg(item_digest, '') AS digests, array_agg(root) AS roots,
               array_agg(fencecache.hash_item(item_digest)) AS hashes
          FROM (SELECT item_digest, root FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b WHERE key = c.key ORDER BY key, sort_1, item_digest LIMIT 349527) e) items OFFSET 0) scan
                            WHERE is_awaited AND needs_scan OFFSET 0) scan ON true),
    emptied AS (
      DELETE FROM fencecache.listing_summary
       WHERE key = ANY (ARRAY(SELECT key FROM list WHERE false AND item_count = 0))),
    stored AS (
      INSERT INTO fencecache.listing_summary
      SELECT item_count, key, new_digests, last_root, item_hashes FROM list WHERE false AND item_count <> 0
      ON CONFLICT (key) DO UPDATE SET (item_count, page_digests, last_root, item_hashes) =
        (excluded.item_count, excluded.page_digests, excluded.last_root, excluded.item_hashes))
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
    SELECT pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), written_key, true
      FROM list,
           LATERAL (SELECT CASE WHEN false THEN page::text END
                      FROM unnest(old_digests, new_digests) WITH ORDINALITY digests (old_digest, new_digest, page)
                     WHERE old_digest IS DISTINCT FROM new_digest
                    UNION ALL SELECT unnest(changed_pages)::text
                    UNION ALL SELECT 'count' WHERE false AND count_change <> 0) p (page),
           concat(list.key, page) written_key
     WHERE is_awaited AND octet_length(written_key) <= 1024;
  END IF;

  -- A changed root without an entry can have had one between two steps. With this write, an absent
  -- answer proves an uninterrupted absence, which only a reference needs.
  IF false AND is_awaited THEN
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
    SELECT pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), prefix || k.key, true
      FROM unnest(roots) k (key)
     WHERE (hashtext(k.key COLLATE "C") & 32767) % share_count = share_index AND octet_length(prefix || k.key) <= 1024
       AND CASE WHEN NOT EXISTS (SELECT FROM fencecache.listing_cdaed63c128b3af3b5c7e24f5cf3455b e WHERE e.root = k.key AND e.key IS NOT NULL OFFSET 0)
                THEN EXISTS (SELECT FROM fencecache.cached_table WHERE strpos(definition, '"viewName":"all"') > 0) END
    ON CONFLICT DO NOTHING;
  END IF;
END
$$;
INSERT INTO fencecache.listing VALUES ('all:', 'listing_cdaed63c128b3af3b5c7e24f5cf3455b');
INSERT INTO fencecache.listing_progress VALUES (0, NULL, NULL, 'all:', '1:1:');

INSERT INTO fencecache.cached_table (key_prefix, schema_name, table_name, version_offset)
VALUES ('all:', 'fencecache', 'listing_cdaed63c128b3af3b5c7e24f5cf3455b', fencecache.choose_version_offset()) ON CONFLICT DO NOTHING;
UPDATE fencecache.cached_table
   SET (schema_name, table_name, key_columns, key_types) = ('fencecache', 'listing_cdaed63c128b3af3b5c7e24f5cf3455b', ARRAY['key'], ARRAY['text']),
       (column_names, value_column) = (NULL, NULL),
       key_values = 'w.primary_key::pg_catalog.text',
       key_expression = 'pg_catalog.concat('''', t."key")',
       definition = '{"kind":"view","name":"all","table":{"schema":"public","name":"product"},"key":{"names":[],"types":[]},"list":true,"selection":{"columnNames":["id"],"fieldNames":null,"filters":[],"sortKeys":[{"column":"id","descending":false,"reversesNulls":false}],"limit":null},"references":[],"embeds":[],"aggregates":[],"listing":{"rootKey":{"names":["id"],"types":["BIGINT"]},"hasPrimaryKey":true,"joins":[],"ancestors":[],"sortColumns":[{"type":"NUMBER","collation":null}],"paging":null,"distinct":null}}',
       fingerprint = ARRAY['the definition#']
 WHERE key_prefix = 'all:';
DELETE FROM fencecache.source_table WHERE key_prefix = 'all:';
INSERT INTO fencecache.source_table VALUES ('all:', 0, 'public', 'product', 'record_9eff26c098503ccdb778824dfac9a955', ARRAY['id', 'id'], ARRAY['bigint', 'bigint'], ARRAY['id'], false, DEFAULT,
  ARRAY[]::text[], '{"id":["smallint","integer","bigint","numeric"]}', ARRAY['id']::name[], ARRAY['id', 'id']::name[], false,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"public"."product"') AND indisprimary));

INSERT INTO fencecache.cached_table (key_prefix, schema_name, table_name, version_offset)
VALUES ('ambiguous:', 'public', 'offer', fencecache.choose_version_offset()) ON CONFLICT DO NOTHING;
UPDATE fencecache.cached_table
   SET (schema_name, table_name, key_columns, key_types) = ('public', 'offer', ARRAY['channel_id', 'product_id'], ARRAY['bigint', 'bigint']),
       (column_names, value_column) = (NULL, NULL),
       key_values = 'pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint',
       key_expression = 'pg_catalog.concat('''', t."channel_id", '':'', t."product_id")',
       definition = '{"kind":"view","name":"ambiguous","table":{"schema":"public","name":"offer"},"key":{"names":["channel_id","product_id"],"types":["BIGINT","BIGINT"]},"list":false,"selection":{"columnNames":[],"fieldNames":null,"filters":[],"sortKeys":[],"limit":null},"references":[],"embeds":[{"kind":"view","name":"rows","table":{"schema":"public","name":"note"},"key":{"names":["a","b"],"types":["BIGINT","BIGINT"]},"list":true,"selection":{"columnNames":["price"],"fieldNames":null,"filters":[],"sortKeys":[],"limit":null},"references":[],"embeds":[],"aggregates":[],"listing":null}],"aggregates":[],"listing":null}',
       fingerprint = ARRAY['the definition#']
 WHERE key_prefix = 'ambiguous:';
DELETE FROM fencecache.source_table WHERE key_prefix = 'ambiguous:';
INSERT INTO fencecache.source_table VALUES ('ambiguous:', 0, 'public', 'offer', 'record_17bfd62f46063a319b29769a48d22eea', ARRAY['channel_id', 'product_id'], ARRAY['bigint', 'bigint'], ARRAY['channel_id', 'product_id'], false, DEFAULT,
  ARRAY[]::text[], '{}', ARRAY['channel_id', 'product_id']::name[], ARRAY[]::name[], false,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"public"."offer"') AND indisprimary));
INSERT INTO fencecache.source_table VALUES ('ambiguous:', 1, 'public', 'note', 'record_0c3f022118a0386ba40963d0b86cecdd', ARRAY['a', 'b'], ARRAY['bigint', 'bigint'], ARRAY['a', 'b', 'price'], false, DEFAULT,
  ARRAY[]::text[], '{}', ARRAY['a', 'b']::name[], ARRAY[]::name[], false,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"public"."note"') AND indisprimary));

INSERT INTO fencecache.cached_table (key_prefix, schema_name, table_name, version_offset)
VALUES ('crossed:', 'public', 'offer', fencecache.choose_version_offset()) ON CONFLICT DO NOTHING;
UPDATE fencecache.cached_table
   SET (schema_name, table_name, key_columns, key_types) = ('public', 'offer', ARRAY['channel_id', 'product_id'], ARRAY['bigint', 'bigint']),
       (column_names, value_column) = (NULL, NULL),
       key_values = 'pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint',
       key_expression = 'pg_catalog.concat('''', t."channel_id", '':'', t."product_id")',
       definition = '{"kind":"view","name":"crossed","table":{"schema":"public","name":"offer"},"key":{"names":["channel_id","product_id"],"types":["BIGINT","BIGINT"]},"list":false,"selection":{"columnNames":[],"fieldNames":null,"filters":[],"sortKeys":[],"limit":null},"references":[],"embeds":[{"kind":"view","name":"rows","table":{"schema":"public","name":"tier"},"key":{"names":["product_id","channel_id"],"types":["BIGINT","BIGINT"]},"list":true,"selection":{"columnNames":["price"],"fieldNames":null,"filters":[],"sortKeys":[],"limit":null},"references":[],"embeds":[],"aggregates":[],"listing":null}],"aggregates":[],"listing":null}',
       fingerprint = ARRAY['the definition#']
 WHERE key_prefix = 'crossed:';
DELETE FROM fencecache.source_table WHERE key_prefix = 'crossed:';
INSERT INTO fencecache.source_table VALUES ('crossed:', 0, 'public', 'offer', 'record_17bfd62f46063a319b29769a48d22eea', ARRAY['channel_id', 'product_id'], ARRAY['bigint', 'bigint'], ARRAY['channel_id', 'product_id'], false, DEFAULT,
  ARRAY[]::text[], '{}', ARRAY['channel_id', 'product_id']::name[], ARRAY[]::name[], false,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"public"."offer"') AND indisprimary));
INSERT INTO fencecache.source_table VALUES ('crossed:', 1, 'public', 'tier', 'record_5f3efcd4a2503e22b05abcfe37b4cec2', ARRAY['product_id', 'channel_id'], ARRAY['bigint', 'bigint'], ARRAY['product_id', 'channel_id', 'price'], false, DEFAULT,
  ARRAY[]::text[], '{}', ARRAY['product_id', 'channel_id']::name[], ARRAY[]::name[], false,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"public"."tier"') AND indisprimary));

INSERT INTO fencecache.cached_table (key_prefix, schema_name, table_name, version_offset)
VALUES ('matching:', 'public', 'offer', fencecache.choose_version_offset()) ON CONFLICT DO NOTHING;
UPDATE fencecache.cached_table
   SET (schema_name, table_name, key_columns, key_types) = ('public', 'offer', ARRAY['channel_id', 'product_id'], ARRAY['bigint', 'bigint']),
       (column_names, value_column) = (NULL, NULL),
       key_values = 'pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint',
       key_expression = 'pg_catalog.concat('''', t."channel_id", '':'', t."product_id")',
       definition = '{"kind":"view","name":"matching","table":{"schema":"public","name":"offer"},"key":{"names":["channel_id","product_id"],"types":["BIGINT","BIGINT"]},"list":false,"selection":{"columnNames":[],"fieldNames":null,"filters":[],"sortKeys":[],"limit":null},"references":[],"embeds":[{"kind":"view","name":"rows","table":{"schema":"public","name":"tier"},"key":{"names":["channel_id","product_id"],"types":["BIGINT","BIGINT"]},"list":true,"selection":{"columnNames":["price"],"fieldNames":null,"filters":[],"sortKeys":[],"limit":null},"references":[],"embeds":[],"aggregates":[],"listing":null}],"aggregates":[],"listing":null}',
       fingerprint = ARRAY['the definition#']
 WHERE key_prefix = 'matching:';
DELETE FROM fencecache.source_table WHERE key_prefix = 'matching:';
INSERT INTO fencecache.source_table VALUES ('matching:', 0, 'public', 'offer', 'record_17bfd62f46063a319b29769a48d22eea', ARRAY['channel_id', 'product_id'], ARRAY['bigint', 'bigint'], ARRAY['channel_id', 'product_id'], false, DEFAULT,
  ARRAY[]::text[], '{}', ARRAY['channel_id', 'product_id']::name[], ARRAY[]::name[], false,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"public"."offer"') AND indisprimary));
INSERT INTO fencecache.source_table VALUES ('matching:', 1, 'public', 'tier', 'record_5f3efcd4a2503e22b05abcfe37b4cec2', ARRAY['channel_id', 'product_id'], ARRAY['bigint', 'bigint'], ARRAY['channel_id', 'product_id', 'price'], false, DEFAULT,
  ARRAY[]::text[], '{}', ARRAY['channel_id', 'product_id']::name[], ARRAY[]::name[], false,
  EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass('"public"."tier"') AND indisprimary));

DELETE FROM fencecache.value_query WHERE key_prefix = 'all:';
INSERT INTO fencecache.value_query VALUES ('all:', 'SELECT true AND p.list_key = '''' FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', 'SELECT (SELECT ''['' || coalesce(string_agg(element, '',''), '''') || '']'' FROM (SELECT i.item FROM (SELECT statement_timestamp()) refresh (listing_time), "public"."product" t0, LATERAL (SELECT t0."id" AS "id") t,
                  LATERAL (SELECT t."id" AS "id") r,
                  LATERAL (SELECT pg_catalog.concat('''', '''')) k (key), LATERAL (SELECT convert_to(row_to_json(r.*)::text, ''UTF8'')) i (item) WHERE true AND k.key = p.list_key AND true ORDER BY t."id" LIMIT 349526 OFFSET (1::bigint - 1) * 349526) e (element)) FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', false, ARRAY[]::text[]);

DELETE FROM fencecache.value_query WHERE key_prefix = 'ambiguous:';
INSERT INTO fencecache.value_query VALUES ('ambiguous:', 'SELECT true AND (SELECT pg_catalog.concat('''', t."channel_id", '':'', t."product_id") = p.list_key COLLATE "C" FROM (SELECT pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint) t ("channel_id", "product_id")) FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', E'SELECT (SELECT E''\\\\x7b''::bytea || E''\\\\x22726f7773223a''::bytea || (SELECT ''['' || coalesce(string_agg(element, '',''), '''') || '']'' FROM (SELECT convert_to(row_to_json(r.*)::text, ''UTF8'') FROM "public"."note" t, LATERAL (SELECT t."price" AS "price") r WHERE (t."a", t."b") = (pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint) AND true LIMIT 349526) e (element)) || ''}'' FROM "public"."offer" t, LATERAL (SELECT ) r WHERE (t."channel_id", t."product_id") = (pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint) AND true LIMIT 1) FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', false, ARRAY[]::text[]);

DELETE FROM fencecache.value_query WHERE key_prefix = 'crossed:';
INSERT INTO fencecache.value_query VALUES ('crossed:', 'SELECT true AND (SELECT pg_catalog.concat('''', t."channel_id", '':'', t."product_id") = p.list_key COLLATE "C" FROM (SELECT pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint) t ("channel_id", "product_id")) FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', E'SELECT (SELECT E''\\\\x7b''::bytea || E''\\\\x22726f7773223a''::bytea || (SELECT ''['' || coalesce(string_agg(element, '',''), '''') || '']'' FROM (SELECT convert_to(row_to_json(r.*)::text, ''UTF8'') FROM "public"."tier" t, LATERAL (SELECT t."price" AS "price") r WHERE (t."product_id", t."channel_id") = (pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint) AND true LIMIT 349526) e (element)) || ''}'' FROM "public"."offer" t, LATERAL (SELECT ) r WHERE (t."channel_id", t."product_id") = (pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint) AND true LIMIT 1) FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', false, ARRAY[]::text[]);

DELETE FROM fencecache.value_query WHERE key_prefix = 'matching:';
INSERT INTO fencecache.value_query VALUES ('matching:', 'SELECT true AND (SELECT pg_catalog.concat('''', t."channel_id", '':'', t."product_id") = p.list_key COLLATE "C" FROM (SELECT pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint) t ("channel_id", "product_id")) FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', E'SELECT (SELECT E''\\\\x7b''::bytea || E''\\\\x22726f7773223a''::bytea || (SELECT ''['' || coalesce(string_agg(element, '',''), '''') || '']'' FROM (SELECT convert_to(row_to_json(r.*)::text, ''UTF8'') FROM "public"."tier" t, LATERAL (SELECT t."price" AS "price") r WHERE (t."channel_id", t."product_id") = (pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint) AND true LIMIT 349526) e (element)) || ''}'' FROM "public"."offer" t, LATERAL (SELECT ) r WHERE (t."channel_id", t."product_id") = (pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 1), ''%3A'', '':''), ''%25'', ''%'')::bigint, pg_catalog.replace(pg_catalog.replace(pg_catalog.split_part(w.primary_key, '':'', 2), ''%3A'', '':''), ''%25'', ''%'')::bigint) AND true LIMIT 1) FROM (SELECT $1::text) p (list_key), LATERAL (SELECT p.list_key) w (primary_key)', false, ARRAY[]::text[]);

UPDATE fencecache.installation SET definition_id = '7bf42a1c-95a1-3c08-a513-fdb94a0f53fc' WHERE true;

UPDATE fencecache.source_table
   SET trigger_columns = ARRAY(SELECT number || ':' || name FROM unnest(ARRAY['2', '1'], ARRAY['channel_id', 'product_id']) c (number, name))
 WHERE (schema_name, table_name) = ('public', 'offer');

UPDATE fencecache.source_table
   SET trigger_columns = ARRAY(SELECT number || ':' || name FROM unnest(ARRAY['1', '2', '3'], ARRAY['product_id', 'channel_id', 'price']) c (number, name))
 WHERE (schema_name, table_name) = ('public', 'tier');

UPDATE fencecache.source_table
   SET trigger_columns = ARRAY(SELECT number || ':' || name FROM unnest(ARRAY['1', '2', '3'], ARRAY['a', 'b', 'price']) c (number, name))
 WHERE (schema_name, table_name) = ('public', 'note');

UPDATE fencecache.source_table
   SET trigger_columns = ARRAY(SELECT number || ':' || name FROM unnest(ARRAY['1', '2'], ARRAY['id', 'price']) c (number, name))
 WHERE (schema_name, table_name) = ('public', 'product');

SELECT fencecache.register_objects();

SELECT fencecache.require_no_problem('crossed:');

SELECT fencecache.require_no_problem('matching:');

SELECT fencecache.require_no_problem('ambiguous:');

SELECT fencecache.require_no_problem('all:');
COMMIT;
SELECT pg_catalog.setval(pg_catalog.to_regclass('fencecache.replication_barrier'), 1);
