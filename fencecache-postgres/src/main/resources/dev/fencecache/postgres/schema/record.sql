-- The functions that triggers call. They run with the installer's rights.

-- The writes to a table's key take turns. Those to an existing row hold its lock, and the others hold
-- this one. The lock's row remains until the next checkpoint, so that a commit with one snapshot
-- conflicts with a write that it cannot see.
CREATE OR REPLACE FUNCTION fencecache.lock_key(written_key text, may_retry boolean = true) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF may_retry AND current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
    BEGIN
      PERFORM fencecache.lock_key(written_key, false);
      RETURN;
    EXCEPTION WHEN serialization_failure THEN
      NULL;  -- The cleanup can have deleted the row meanwhile. A writer leaves one that fails the retry too.
    END;
  END IF;
  INSERT INTO fencecache.key_lock AS l VALUES (pg_current_xact_id(), written_key)
  ON CONFLICT (key) DO UPDATE SET transaction_id = excluded.transaction_id
   WHERE l.transaction_id <> excluded.transaction_id;
END $$;

-- Returns table_id if each of its column_numbers has the parallel one of column_names, or else NULL.
-- It is declared IMMUTABLE so that it runs when a trigger is planned. The regclass constant makes
-- every ALTER TABLE invalidate that plan. The lookup does not depend on the writer's snapshot.
CREATE OR REPLACE FUNCTION fencecache.match_columns(
  table_id regclass, column_numbers integer[], column_names text[]) RETURNS oid
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN column_names = ARRAY(
    SELECT (pg_identify_object_as_address('pg_class'::regclass, table_id, column_number)).object_names[3]
      FROM unnest(column_numbers) column_number) THEN table_id END;
END $$;

-- Whether value has one of type_ids. With a constant value, this runs only when a trigger is planned.
CREATE OR REPLACE FUNCTION fencecache.has_type(value anyelement, type_ids regtype[]) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN pg_typeof(value) = ANY (type_ids);
END $$;

-- Equal values have equal hashes under all settings. PostgreSQL's hash of a bigint is that of the XOR of its halves,
-- so its text is hashed too. Its hashes of NULL and of empty values ignore a seed, so that is hashed by itself.
CREATE OR REPLACE FUNCTION fencecache.hash_value(value anyelement, seed bigint) RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT pg_catalog.int8xor(pg_catalog.hashint4extended(0, seed), pg_catalog.hash_record_extended(ROW(value,
    CASE WHEN fencecache.has_type(CASE WHEN false THEN value END, '{pg_catalog.int8}') THEN pg_catalog.concat(value) END), 1))
$$;

-- Whether member_id is table_id or one of its partitions, at any depth. table_id can be NULL.
CREATE OR REPLACE FUNCTION fencecache.is_member_table(member_id oid, table_id oid) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF member_id = table_id THEN
    RETURN true;
  END IF;
  RETURN EXISTS (SELECT FROM pg_partition_ancestors(member_id) WHERE relid = table_id);
END $$;

CREATE OR REPLACE FUNCTION fencecache.record_renumbered_write(prefixes text[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO fencecache.renumbered_write SELECT pg_current_xact_id(), unnest(prefixes)
  ON CONFLICT DO NOTHING;
END $$;

-- Makes this transaction's commit invalidate every key with one of the prefixes.
CREATE OR REPLACE FUNCTION fencecache.record_bulk_write(prefixes text[]) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO fencecache.bulk_write SELECT pg_current_xact_id(), unnest(prefixes) ON CONFLICT DO NOTHING
$$;

-- Ends the recording of this transaction's writes to the prefixes, if it has made too many.
CREATE OR REPLACE FUNCTION fencecache.detect_bulk_write(prefixes text[], max_write_count integer)
RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF EXISTS (SELECT FROM fencecache.outbox WHERE transaction_id = pg_current_xact_id()
             OFFSET max_write_count) THEN
    PERFORM fencecache.record_bulk_write(prefixes), set_config('fencecache.has_bulk_write', 'on', true);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fencecache.get_max_outbox_bytes() RETURNS bigint
LANGUAGE sql IMMUTABLE AS 'SELECT 1073741824';

-- Bounds outbox or listing_change while no cluster cleans it, at the price of a new history.
-- A file does not shrink, so only its growth since the last checkpoint shows that it has filled up.
-- A random range of blocks costs the same however many rows are dead.
CREATE OR REPLACE FUNCTION fencecache.trim_table(table_id regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
DECLARE
  block_count CONSTANT integer := 64;
  table_bytes CONSTANT bigint := pg_relation_size(table_id);
  first_block bigint;
  start_id tid;
  end_id tid;
  row_ids tid[];
BEGIN
  IF table_bytes <= fencecache.get_max_outbox_bytes() THEN
    RETURN;
  ELSIF (SELECT checkpoint_at < now() - interval '10 minutes'
                AND table_bytes - fencecache.get_max_outbox_bytes()
                    > CASE table_id WHEN 'fencecache.outbox'::regclass THEN outbox_bytes ELSE listing_change_bytes END
           FROM fencecache.history) THEN
    first_block := abs(uuid_hash_extended(gen_random_uuid(), 0)
                       % (table_bytes / current_setting('block_size')::integer)) / block_count * block_count;
    start_id := format('(%s,0)', first_block);
    end_id := format('(%s,0)', first_block + block_count);
    EXECUTE format('SELECT ARRAY(SELECT ctid FROM %s WHERE ctid >= $1 AND ctid < $2 AND transaction_id <> pg_current_xact_id()
                                    FOR UPDATE SKIP LOCKED)', table_id) INTO row_ids USING start_id, end_id;
    IF row_ids <> '{}' THEN
      EXECUTE format('DELETE FROM %s WHERE ctid = ANY ($1)', table_id) USING row_ids;
      PERFORM fencecache.record_bulk_write('{""}');
    END IF;
  END IF;
EXCEPTION WHEN serialization_failure THEN
  NULL;  -- Another writer has deleted these rows since this transaction's snapshot.
END $$;

CREATE OR REPLACE FUNCTION fencecache.trim_outbox() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fencecache.trim_table('fencecache.outbox'), fencecache.trim_table('fencecache.listing_change');
END $$;

-- One write in about 1,000 calls this. One call in count_interval counts the transaction's writes.
CREATE OR REPLACE FUNCTION fencecache.enforce_size_limits(
  prefixes text[], max_write_count integer, count_interval integer)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF uuid_hash(gen_random_uuid()) % count_interval = 0 THEN
    PERFORM fencecache.detect_bulk_write(prefixes, max_write_count);
  ELSE
    PERFORM fencecache.trim_outbox();
  END IF;
END $$;

-- One write in about 1,000 to a table of listings calls this. After a transaction's first calls, its changes
-- belong to segments of about 8,000 writes, which rounds and steps find only through a header row.
-- A rollback, also to a savepoint, removes the later headers, so nothing visits their dead changes.
-- The table's setting has the row ids of the current headers, and is rolled back with them.
CREATE OR REPLACE FUNCTION fencecache.renew_change_segment(setting_name text, prefixes text[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- find_change_segment adds a third to a write's cost, and a round visits this many calls' changes in 3 ms.
  first_call_number CONSTANT integer := 16;
  calls_per_segment CONSTANT integer := 8;
  call_number CONSTANT integer := coalesce(nullif(current_setting(setting_name || '_calls', true), ''), '0')::integer + 1;
  new_id CONSTANT bigint := fencecache.get_next_write_id();
  header_ids tid[];
BEGIN
  PERFORM set_config(setting_name || '_calls', call_number::text, true);
  IF call_number >= first_call_number AND call_number % calls_per_segment = 0
     -- A foreign rule would make RETURNING fail; see record_unverified_write.
     AND current_setting('fencecache.has_bulk_write', true) IS DISTINCT FROM 'on' THEN
    WITH header AS (
      INSERT INTO fencecache.listing_change SELECT pg_current_xact_id(), -1, unnest(prefixes), new_id RETURNING ctid)
    SELECT ARRAY(TABLE header) INTO header_ids;
    PERFORM set_config(setting_name, header_ids::text, true);
  END IF;
END $$;

-- Returns the segment of which header_ids has this transaction's header for each of the distinct prefixes, or NULL.
-- Any user can change a setting, so each write checks this. A scan by row id takes no predicate lock on own rows.
CREATE OR REPLACE FUNCTION fencecache.find_change_segment(header_ids text, prefixes text[]) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
SET enable_seqscan = off SET enable_tidscan = on SET jit = off AS $$
BEGIN
  RETURN (SELECT min(key) FROM (SELECT * FROM fencecache.listing_change WHERE ctid = ANY (header_ids::tid[]) OFFSET 0) header
           WHERE transaction_id = pg_current_xact_id() AND source_index = -1 AND key_prefix = ANY (prefixes)
          HAVING count(*) = cardinality(prefixes) AND min(key) = max(key));
END $$;

CREATE OR REPLACE FUNCTION fencecache.has_bulk_write(prefixes text[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN prefixes <@ ARRAY(SELECT key_prefix FROM fencecache.bulk_write
                            WHERE transaction_id = pg_current_xact_id());
END $$;

-- Computes a trigger's keys after a migration, which must not make the user's writes fail. Each
-- query yields two keys of its prefix. If it no longer fits the table, every key counts as written.
-- A query for edit keys has, in place of a prefix, the edit key that all rows then share.
CREATE OR REPLACE FUNCTION fencecache.evaluate_keys(
  old_row anyelement, new_row anyelement, prefixes text[], queries text[]) RETURNS text[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  keys text[];
  pair text[];
BEGIN
  FOR index IN 1 .. cardinality(queries) LOOP
    BEGIN
      EXECUTE queries[index] INTO pair USING old_row, new_row;
    EXCEPTION WHEN undefined_column OR undefined_function THEN
      IF fencecache.is_edit_key(prefixes[index]) THEN
        pair := ARRAY[NULL, prefixes[index]];
      ELSE
        pair := ARRAY[NULL, NULL];
        PERFORM fencecache.record_bulk_write(prefixes[index:index]);
      END IF;
    END;
    keys := keys || pair;
  END LOOP;
  RETURN keys;
END $$;
