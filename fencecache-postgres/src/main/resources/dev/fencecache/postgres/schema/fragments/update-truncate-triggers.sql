PERFORM set_config('fencecache.is_updating_triggers', 'on', true);
FOR statement IN INCLUDE(truncate-trigger-plan.sql) LOOP
  EXECUTE statement;
END LOOP;
PERFORM set_config('fencecache.is_updating_triggers', '', true)
