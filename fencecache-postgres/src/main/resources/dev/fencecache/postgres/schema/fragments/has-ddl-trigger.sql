SELECT count(DISTINCT evtevent) = 2 FROM pg_event_trigger
 WHERE evtfoid = to_regproc('fencecache.check_ddl')
   AND evtenabled = 'A' AND CASE evtevent WHEN 'ddl_command_end' THEN evttags IS NULL
                                          WHEN 'ddl_command_start' THEN 'ALTER TABLE' = ANY (evttags) END
