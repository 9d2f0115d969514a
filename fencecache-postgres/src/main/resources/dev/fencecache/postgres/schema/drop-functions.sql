-- Waits for the writers of the cached tables, and drops the functions of an older format. Writers
-- lock their table before ours, and rounds lock the log first, so this order cannot deadlock.
DO $$
DECLARE
  target text;
BEGIN
  FOR target IN SELECT to_regclass(format('%I.%I', schema_name, table_name))
                  FROM fencecache.cached_table ORDER BY key_prefix LOOP
    CONTINUE WHEN target IS NULL;
    EXECUTE format('LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE', target);
  END LOOP;
  PERFORM fencecache.lock_log();
  FOR target IN SELECT oid::regprocedure FROM pg_proc
                 WHERE pronamespace = 'fencecache'::regnamespace AND prorettype <> 'trigger'::regtype LOOP
    EXECUTE 'DROP FUNCTION ' || target;
  END LOOP;
END $$;
