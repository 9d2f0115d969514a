-- Drops the functions of an older format, other than the trigger functions.
DO $$
BEGIN
  PERFORM fencecache.lock_log();
  -- This also drops the event triggers of format 4, even if a superuser owns them.
  DROP FUNCTION IF EXISTS fencecache.check_ddl CASCADE;
  -- One statement, because the default of a parameter can depend on another function.
  EXECUTE 'DROP FUNCTION ' || (
    SELECT string_agg(oid::regprocedure::text, ', ') FROM pg_proc
     WHERE pronamespace = 'fencecache'::regnamespace AND prorettype <> 'trigger'::regtype
       AND 'fencecache.' || proname ~ 'OWN_IDENTITY_PATTERN');
END $$;
