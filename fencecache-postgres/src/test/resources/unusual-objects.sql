-- Objects that a database's owner or a superuser can create, and on which fencecache's SQL must not depend.
CREATE EXTENSION intarray SCHEMA public;
CREATE EXTENSION citext SCHEMA public;
CREATE EXTENSION hstore SCHEMA public;

-- Schema shadow has a failing copy of each built-in function and operator that PL/pgSQL can declare.
CREATE SCHEMA shadow;
DO $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT format('CREATE FUNCTION shadow.%I(%s) RETURNS %s LANGUAGE plpgsql AS %L',
                  proname, oidvectortypes(proargtypes), prorettype::regtype,
                  format('BEGIN RAISE ''function=shadow.%s was called''; END', proname))
      FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND prokind = 'f'
       -- The JDBC driver's own queries use these.
       AND proname NOT IN ('oideq', 'nameeq', 'current_schemas', 'array_upper', 'generate_series')
    UNION ALL
    SELECT format('CREATE OPERATOR shadow.%s (LEFTARG = %s, RIGHTARG = %s, FUNCTION = shadow.%I)',
                  oprname, oprleft::regtype, oprright::regtype, proname)
      FROM pg_operator JOIN pg_proc p ON p.oid = oprcode
     WHERE oprnamespace = 'pg_catalog'::regnamespace AND oprkind = 'b'
  LOOP
    BEGIN
      EXECUTE statement;
    EXCEPTION WHEN feature_not_supported OR invalid_function_definition OR undefined_function THEN
      NULL;
    END;
  END LOOP;
END $$;

-- Applications from MySQL, Oracle and PostgreSQL 8.2 add such casts.
DO $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT format('CREATE CAST (%s AS %s) WITH INOUT AS IMPLICIT', pair[1], pair[2])
      FROM unnest('{int2,int4,int8,numeric,float8,oid,bool,uuid,date,timestamp,timestamptz,interval,json,jsonb}'::regtype[]) a,
           unnest('{text,varchar}'::regtype[]) b, LATERAL (VALUES (ARRAY[a, b]), (ARRAY[b, a])) pairs (pair)
     WHERE NOT EXISTS (SELECT FROM pg_cast WHERE (castsource, casttarget) = (pair[1], pair[2]))
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;
