WITH own_trigger AS MATERIALIZED (
  SELECT t.*, p.proname = 'check_truncate' AS is_check
    FROM pg_depend schema_link JOIN pg_proc p ON p.oid = schema_link.objid, LATERAL (
      SELECT objid FROM pg_depend
       WHERE refclassid = 'pg_proc'::regclass AND refobjid = p.oid AND classid = 'pg_trigger'::regclass OFFSET 0) d,
         LATERAL (SELECT tgrelid, tgname, tgparentid, tgenabled FROM pg_trigger WHERE oid = d.objid OFFSET 0) t
   WHERE schema_link.refclassid = 'pg_namespace'::regclass AND schema_link.refobjid = 'fencecache'::regnamespace
     AND schema_link.classid = 'pg_proc'::regclass AND p.prorettype = 'trigger'::regtype)
SELECT CASE WHEN recorded.tgname IS NOT NULL THEN format(
         'CREATE OR REPLACE TRIGGER %1$I BEFORE TRUNCATE ON %2$s EXECUTE FUNCTION fencecache.check_truncate();
          ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$I',
         coalesce(existing.tgname,
                  concat_ws('_', 'fencecache_check_truncate', CASE WHEN recorded.tgparentid <> 0 THEN tgrelid END)),
         tgrelid::regclass)
       ELSE format('DROP TRIGGER IF EXISTS %I ON %s', existing.tgname, tgrelid::regclass) END
  FROM (SELECT * FROM own_trigger
         WHERE tgname = 'fencecache_record_write' AND tgrelid <> 'fencecache.reserved_row'::regclass
           AND (tgparentid = 0 OR (INCLUDE(has-ddl-trigger.sql)))
           AND (SELECT relkind FROM pg_class WHERE oid = tgrelid) <> 'f') recorded
  FULL JOIN (SELECT * FROM own_trigger WHERE is_check) existing USING (tgrelid)
 WHERE recorded.tgname IS NULL OR existing.tgenabled IS DISTINCT FROM 'A'
