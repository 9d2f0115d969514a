-- Drops the functions of an older format, other than the trigger functions.
DO $$
DECLARE
  signature text;
BEGIN
  PERFORM fencecache.lock_log();
  -- This also drops the event triggers of format 4, even if a superuser owns them.
  DROP FUNCTION IF EXISTS fencecache.check_ddl CASCADE;
  FOR signature IN SELECT oid::regprocedure FROM pg_proc
                    WHERE pronamespace = 'fencecache'::regnamespace AND prorettype <> 'trigger'::regtype
                      AND 'fencecache.' || proname ~ 'OWN_IDENTITY_PATTERN'
  LOOP
    EXECUTE 'DROP FUNCTION ' || signature;
  END LOOP;
END $$;
