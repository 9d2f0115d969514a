-- Precedes the drop of the schema, in which a role named fencecache creates its objects by default.
DO $$
DECLARE
  other_objects CONSTANT text := (
    SELECT string_agg(o.type || ' ' || o.identity, ', ')
      FROM pg_depend, pg_identify_object(classid, objid, 0) o
     WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'fencecache'::regnamespace
       AND deptype = 'n' AND replace(o.identity, '"', '') !~ 'OWN_IDENTITY_PATTERN');
BEGIN
  IF other_objects IS NOT NULL THEN
    RAISE 'schema fencecache has other programs'' objects=[%]; move them with ALTER ... SET SCHEMA', other_objects;
  END IF;
END $$;
