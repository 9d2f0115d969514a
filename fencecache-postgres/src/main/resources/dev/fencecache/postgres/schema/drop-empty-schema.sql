-- Drops a schema that has no installation's rows, as in a database from "pg_dump --schema-only".
DO $$
DECLARE
  table_id regclass;
BEGIN
  LOCK TABLE fencecache.installation;
  IF EXISTS (SELECT FROM fencecache.installation, fencecache.cached_table) THEN
    RAISE 'a table or view has been installed since this script was planned; run the command again';
  ELSIF EXISTS (TABLE fencecache.reserved_row) THEN
    RAISE 'schema fencecache has the rows of a cluster but no installation; finish restoring its data, or drop it';
  END IF;
  -- Writers, too, lock their tables before ours.
  FOR table_id IN SELECT tgrelid FROM pg_trigger WHERE tgname = 'fencecache_record_write' AND tgparentid = 0 LOOP
    EXECUTE format('LOCK TABLE %s', table_id);
  END LOOP;
  DROP SCHEMA fencecache CASCADE;
END $$;
