-- Drops the functions of an older format, other than the trigger functions.
DO $$
DECLARE
  signature text;
BEGIN
  PERFORM fencecache.lock_log();
  FOR signature IN SELECT oid::regprocedure FROM pg_proc
                    WHERE pronamespace = 'fencecache'::regnamespace AND prorettype <> ALL ('{trigger,event_trigger}'::regtype[])
                      AND 'fencecache.' || proname ~ 'OWN_IDENTITY_PATTERN'
  LOOP
    EXECUTE 'DROP FUNCTION ' || signature;
  END LOOP;
END $$;
