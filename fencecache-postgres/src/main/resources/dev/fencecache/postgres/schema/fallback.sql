-- Lets an application compute values without the cache, with its own role's privileges.

-- It is STABLE so that all parts have the caller's snapshot.
CREATE OR REPLACE FUNCTION fencecache.expand_value(key text) RETURNS bytea LANGUAGE plpgsql STABLE AS $$
DECLARE
  delimiter_byte CONSTANT bytea := decode('00', 'hex');
  stored fencecache.value_query;
  primary_key text;
  is_canonical boolean;
  remainder bytea;
  expanded bytea := '';
  text_end integer;
  key_length integer;
BEGIN
  SELECT * INTO stored FROM fencecache.value_query WHERE key_prefix <= key ORDER BY key_prefix DESC LIMIT 1;
  IF NOT FOUND OR NOT starts_with(key, stored.key_prefix) THEN
    RAISE invalid_parameter_value USING MESSAGE = format('key=%s has the prefix of no table or view', to_json(key));
  END IF;
  primary_key := substr(key, length(stored.key_prefix) + 1);
  BEGIN
    EXECUTE stored.key_test INTO is_canonical USING primary_key;
  EXCEPTION WHEN data_exception THEN
    RETURN NULL;
  END;
  IF is_canonical IS NOT TRUE THEN
    RETURN NULL;
  END IF;
  EXECUTE stored.query INTO remainder USING primary_key;
  -- A reference is its key between two NUL bytes.
  WHILE stored.has_references AND position(delimiter_byte IN remainder) > 0 LOOP
    text_end := position(delimiter_byte IN remainder);
    key_length := position(delimiter_byte IN substr(remainder, text_end + 1)) - 1;
    expanded := expanded || substr(remainder, 1, text_end - 1) || coalesce(
      fencecache.expand_value(convert_from(substr(remainder, text_end + 1, key_length), 'UTF8')), 'null');
    remainder := substr(remainder, text_end + key_length + 2);
  END LOOP;
  RETURN expanded || remainder;
END $$;

-- Returns each key's value as the cache does, or NULL for "no such row". It needs a transaction of its own,
-- with READ COMMITTED.
-- At most max_reader_count calls run at a time, together with the reads of the Django package, which takes
-- the same locks.
CREATE OR REPLACE FUNCTION fencecache.read_values(keys text[], max_reader_count integer) RETURNS SETOF bytea
LANGUAGE plpgsql SET TimeZone = UTC SET IntervalStyle = iso_8601 SET bytea_output = hex SET extra_float_digits = 1
SET standard_conforming_strings = on SET jit = off SET lock_timeout = '1s' AS $$
BEGIN
  PERFORM fencecache.use_own_settings();
  IF pg_is_in_recovery() THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'the server is a standby, whose rows can be stale';
  END IF;
  PERFORM FROM generate_series(1, max_reader_count) id WHERE pg_try_advisory_xact_lock(1638819832, id) LIMIT 1;
  IF NOT FOUND THEN
    RAISE configuration_limit_exceeded USING MESSAGE = format('max_reader_count=%s reads are running', max_reader_count);
  END IF;
  -- The locks precede the snapshot, in which a table that was rewritten later would be empty.
  PERFORM fencecache.load_indexes(prefix) FROM (
    WITH RECURSIVE used (prefix) AS (
      SELECT key_prefix FROM fencecache.value_query WHERE EXISTS (SELECT FROM unnest(keys) key WHERE starts_with(key, key_prefix))
      UNION SELECT unnest(referenced_prefixes) FROM used JOIN fencecache.value_query ON key_prefix = prefix)
    TABLE used) used;
  RETURN QUERY SELECT fencecache.expand_value(key) FROM unnest(keys) key;
END $$;
