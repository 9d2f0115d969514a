-- Lets an application compute values without the cache, with its own role's privileges.

-- It is STABLE so that all parts have the caller's snapshot.
CREATE OR REPLACE FUNCTION fencecache.expand_value(key text, checked_prefixes text[]) RETURNS bytea
LANGUAGE plpgsql STABLE AS $$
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
  ELSIF stored.key_prefix <> ALL (checked_prefixes) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'key_prefix=%s was installed or restored during the read', to_json(stored.key_prefix));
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
      fencecache.expand_value(convert_from(substr(remainder, text_end + 1, key_length), 'UTF8'), checked_prefixes),
      'null');
    remainder := substr(remainder, text_end + key_length + 2);
  END LOOP;
  RETURN expanded || remainder;
END $$;

-- Raises for the conditions under which an origin refuses the prefixes' keys, as far as this server shows them.
-- It cannot use the stored fingerprints, because no round updates them while the cluster is down.
-- It is SECURITY DEFINER so that the caller needs no privilege on the tables that it reads.
CREATE OR REPLACE FUNCTION fencecache.require_readable_prefixes(prefixes text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
  prefix text;
  problem text;
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'the server is a standby, whose rows can be stale';
  ELSIF fencecache.needs_confirmation() THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'this server was promoted and is not confirmed as the primary';
  ELSIF EXISTS (SELECT FROM fencecache.history, fencecache.get_timeline_stamp() stamp
                 WHERE refused_stamp = stamp OR successor_term > term_base + stamp % (1::bigint << 32)) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'an origin has seen that another server was promoted; if that one is stopped, run "SELECT fencecache.confirm_primary()"';
  END IF;
  -- A setting of the caller's own role or session says nothing about the server.
  IF current_setting('default_transaction_read_only')::boolean THEN
    IF (SELECT source IN ('configuration file', 'command line', 'global', 'database')
          FROM pg_settings WHERE name = 'default_transaction_read_only') THEN
      RAISE object_not_in_prerequisite_state USING MESSAGE = 'the database is read-only, so it can be a former primary';
    END IF;
  END IF;
  PERFORM fencecache.require_complete_restore();
  FOREACH prefix IN ARRAY prefixes LOOP
    problem := fencecache.find_problem(fencecache.list_facts(prefix));
    IF problem IS NOT NULL THEN
      RAISE object_not_in_prerequisite_state USING MESSAGE = format(
        'key_prefix=%s is not served, because %s; run "fencecache postgres install"', to_json(prefix), problem);
    END IF;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION fencecache.decode_integer(bytes bytea) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT ('x' || lpad(encode(bytes, 'hex'), 16, '0'))::bit(64)::bigint
$$;

-- Raises if this database lacks a position that a session's token covers, as after a restore or a lossy failover.
-- It follows read_values in its transaction. SessionToken defines the format. A malformed token covers nothing.
CREATE OR REPLACE FUNCTION fencecache.require_token_position(token text) RETURNS void
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  bytes bytea;
  token_history_id bigint;
  highest_floor numeric;
  covering_position bigint;
BEGIN
  IF token !~ '^A[Q-Za-f][A-Za-z0-9_-]+$' OR length(token) < 28 OR length(token) % 16 <> 12 THEN
    RETURN;
  END IF;
  bytes := decode(translate(token, '-_', '+/'), 'base64');
  token_history_id := fencecache.decode_integer(substr(bytes, 2, 8));
  highest_floor := fencecache.decode_integer(substr(bytes, 10, 8))::numeric + (
    SELECT coalesce(max(fencecache.decode_integer(substr(bytes, start, 4))), 0)
      FROM generate_series(26, length(bytes) - 4, 12) start);
  IF length(bytes) = 33 AND fencecache.decode_integer(substr(bytes, 26, 4)) = 0 THEN
    covering_position := fencecache.decode_integer(substr(bytes, 18, 8));
  END IF;
  -- Only a physical copy has a prefix of the log. Until a round has begun its history, it ends at the last batch.
  IF highest_floor > 0 AND NOT EXISTS (
    SELECT FROM fencecache.history, array_position(id || ancestor_ids, token_history_id) history_index
     WHERE database_identity = fencecache.get_database_identity()
       AND ((SELECT max(position) FROM fencecache.batch) || fork_positions)[history_index] >= CASE
             -- Restarts keep the commits that have no position.
             WHEN start_stamp = fencecache.get_timeline_stamp() AND history_index <= restart_count + 1 THEN highest_floor
             ELSE greatest(highest_floor, covering_position) END) THEN
    RAISE SQLSTATE '55H01' USING MESSAGE = 'the database may have lost commits that this session has seen';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.compute_crc32c(bytes bytea) RETURNS bytea LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  remainder bigint := x'ffffffff'::bigint;
BEGIN
  FOR bit_index IN 0 .. 8 * length(bytes) - 1 LOOP
    remainder := (remainder >> 1) # (((remainder # get_bit(bytes, bit_index)) & 1) * x'82f63b78'::bigint);
  END LOOP;
  RETURN substr(int8send(~remainder), 5);
END $$;

-- Returns a token that reveals the loss of a commit that read_values has returned, or NULL if no history has begun in
-- this database. It follows require_token_position, and then covers that token too.
CREATE OR REPLACE FUNCTION fencecache.export_token() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET enable_seqscan = off SET enable_sort = off SET jit = off AS $$
DECLARE
  -- More than append_batch adds to the position.
  max_batch_length CONSTANT integer := fencecache.get_max_page_count() + fencecache.get_max_prefix_count();
  -- The snapshot of a running round can precede the read. That of a later round cannot.
  is_round_running CONSTANT boolean := EXISTS (
    SELECT FROM pg_locks
     WHERE (locktype, database, classid, objid, objsubid)
         = ('advisory', fencecache.get_database_id(), 'fencecache.batch'::regclass::oid, 0, 2));
  bytes bytea;
BEGIN
  SELECT decode('01', 'hex') || int8send(head.history_id) || int8send(head.position) || CASE
           -- Before a promoted server's first round, the promotion that preceded the read would count as its loss.
           WHEN start_stamp = fencecache.get_timeline_stamp()
            AND (EXISTS (SELECT FROM fencecache.list_writes(head.snapshot, pg_current_snapshot(), page_size => 1))
                 OR EXISTS (TABLE fencecache.bulk_write)
                 OR EXISTS (SELECT FROM fencecache.listing l
                             WHERE EXISTS (SELECT FROM fencecache.list_listing_changes(l.key_prefix, head.snapshot) OFFSET 0)
                                OR EXISTS (SELECT FROM fencecache.list_listing_requests(l.key_prefix) OFFSET 0)))
           THEN int8send(head.position + CASE WHEN is_round_running THEN max_batch_length ELSE 1 END) || int4send(0)
           ELSE '' END
    INTO bytes
    FROM fencecache.history, (SELECT * FROM fencecache.batch ORDER BY position DESC LIMIT 1) head
   WHERE id = head.history_id AND database_identity = fencecache.get_database_identity();
  RETURN CASE WHEN bytes IS NOT NULL THEN
    translate(encode(bytes || fencecache.compute_crc32c(bytes), 'base64'), '+/', '-_') END;
END $$;

-- Returns each key's value as the cache does, or NULL for "no such row". Its locks and settings last until the
-- transaction ends, so it needs a transaction of its own, or a savepoint to roll back to.
-- At most max_reader_count calls run at a time. A call with NULL has no limit and is not counted.
CREATE OR REPLACE FUNCTION fencecache.read_values(keys text[], max_reader_count integer) RETURNS SETOF bytea
LANGUAGE plpgsql SET TimeZone = UTC SET IntervalStyle = iso_8601 SET bytea_output = hex SET extra_float_digits = 1
SET standard_conforming_strings = on SET jit = off SET lock_timeout = '1s' AS $$
DECLARE
  prefixes text[];
BEGIN
  PERFORM fencecache.use_own_settings();
  IF current_setting('transaction_isolation') NOT IN ('read committed', 'read uncommitted') THEN
    RAISE invalid_transaction_state USING MESSAGE = format(
      'a snapshot of transaction_isolation=%L can be stale; use read committed', current_setting('transaction_isolation'));
  END IF;
  PERFORM FROM generate_series(1, max_reader_count) id WHERE pg_try_advisory_xact_lock(1638819832, id) LIMIT 1;
  IF NOT FOUND AND max_reader_count IS NOT NULL THEN
    RAISE configuration_limit_exceeded USING MESSAGE = format('max_reader_count=%s reads are running', max_reader_count);
  END IF;
  prefixes := ARRAY(
    WITH RECURSIVE used (prefix) AS (
      SELECT key_prefix FROM fencecache.value_query WHERE EXISTS (SELECT FROM unnest(keys) key WHERE starts_with(key, key_prefix))
      UNION SELECT unnest(referenced_prefixes) FROM used JOIN fencecache.value_query ON key_prefix = prefix)
    TABLE used);
  -- The locks precede the check, which a migration would outdate, and the snapshot, in which a table that was
  -- rewritten later would be empty.
  PERFORM fencecache.load_indexes(prefix) FROM unnest(prefixes) prefix;
  PERFORM fencecache.require_readable_prefixes(prefixes);
  RETURN QUERY SELECT fencecache.expand_value(key, prefixes) FROM unnest(keys) key;
END $$;
