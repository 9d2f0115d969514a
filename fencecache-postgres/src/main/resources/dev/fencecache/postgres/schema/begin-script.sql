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
