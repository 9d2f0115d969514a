-- A key's version is its highest write number plus its number of writes, over its summary and its
-- outbox rows. It depends only on the set of visible writes, and rises whenever that set grows.
--
-- The writer of an outbox row with is_view, or with an edit key, did not hold the key's lock. Such rows commit
-- in any order, so they count until they are deleted. The others are in the summary once they are below its
-- folded_number.

-- An edit key gives an edit number to the rows and columns that only views cache; see permit.sql. It is never
-- in the log. It has the reserved table's prefix, so its summary is collected like that of an absent row.
CREATE OR REPLACE FUNCTION fencecache.is_edit_key(key text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT pg_catalog.starts_with(key, '__fencecache:edit/')
$$;

-- Returns the prefix of the edit keys of the table with this trigger function.
CREATE OR REPLACE FUNCTION fencecache.get_edit_prefix(trigger_function text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT pg_catalog.textcat('__fencecache:edit/', pg_catalog.right(trigger_function, 8))
$$;

-- A collision of row_hash can only make a write superseded.
CREATE OR REPLACE FUNCTION fencecache.format_edit_key(trigger_function text, row_hash bigint) RETURNS text
LANGUAGE sql IMMUTABLE AS $$
  SELECT pg_catalog.textcat(fencecache.get_edit_prefix(trigger_function), pg_catalog.to_hex(row_hash))
$$;

-- Returns the odd number between the last draw and the next. It draws none, because nextval would
-- replace the lastval() from which an application or its trigger takes the id of the row that it
-- inserted. A schema-only copy has had no draw.
CREATE OR REPLACE FUNCTION fencecache.get_next_write_number() RETURNS bigint LANGUAGE sql AS $$
  SELECT pg_catalog.int8inc(coalesce(pg_catalog.pg_sequence_last_value('fencecache.write_number'), 0))
$$;

-- Returns the WAL position, which every insert into the outbox advances. So write ids rise within a
-- transaction, and among the writes of a table's key, which hold a lock.
CREATE OR REPLACE FUNCTION fencecache.get_next_write_id() RETURNS bigint LANGUAGE sql AS $$
  SELECT pg_catalog.int8(pg_catalog.pg_lsn_mi(pg_catalog.pg_current_wal_insert_lsn(), '0/0'))
$$;

-- Whether a visible row that transaction_id wrote belongs to the batch of batch_snapshot or an
-- earlier one. An id from the future was restored from another server's dump.
CREATE OR REPLACE FUNCTION fencecache.is_sequenced(transaction_id xid8, batch_snapshot pg_snapshot)
RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT pg_visible_in_snapshot(transaction_id, batch_snapshot)
      OR transaction_id >= pg_snapshot_xmax(pg_current_snapshot())
$$;

-- Returns one row. foreign_edit_number leaves out this transaction's writes. unsequenced_id is that
-- of the last write after batch_snapshot, or NULL.
CREATE OR REPLACE FUNCTION fencecache.summarize_writes(written_key text, batch_snapshot pg_snapshot = NULL)
RETURNS TABLE (write_number bigint, write_count bigint, edit_number bigint, foreign_edit_number bigint,
               is_collectable boolean, unsequenced_id bigint) LANGUAGE sql STABLE AS $$
  SELECT greatest(s.write_number, o.write_number, 0), coalesce(s.write_count, 0) + o.write_count,
         greatest(s.edit_number, o.edit_number, 0), greatest(s.edit_number, o.foreign_edit_number, 0),
         s.absent_since IS NOT NULL, o.unsequenced_id
    FROM (SELECT) one_row
    LEFT JOIN (SELECT * FROM fencecache.write_summary WHERE key = written_key LIMIT 1) s ON true, LATERAL (
      SELECT max(write_number) AS write_number, count(*) AS write_count,
             max(coalesce(permit_number, write_number)) AS edit_number,
             max(coalesce(permit_number, write_number))
               FILTER (WHERE transaction_id IS DISTINCT FROM pg_current_xact_id_if_assigned()) AS foreign_edit_number,
             max(write_id) FILTER (WHERE NOT fencecache.is_sequenced(transaction_id, batch_snapshot))
               AS unsequenced_id
        FROM fencecache.outbox
       WHERE key = written_key AND (is_view, write_number) >= (false, coalesce(s.folded_number, 0))) o
$$;

-- Returns the version of a key with one write of this number, less 1. With 0, the key has no write.
CREATE OR REPLACE FUNCTION fencecache.compute_version(
  version_offset bigint, fork_numbers bigint[], fork_offsets bigint[], write_number bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT version_offset + write_number + coalesce(fork_offsets[width_bucket(write_number, fork_numbers)], 0)
$$;

CREATE OR REPLACE FUNCTION fencecache.compute_version(cached fencecache.cached_table, write_number bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT fencecache.compute_version(cached.version_offset, cached.fork_numbers, cached.fork_offsets, write_number)
$$;

CREATE OR REPLACE FUNCTION fencecache.get_version(cached fencecache.cached_table, written_key text)
RETURNS bigint LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT fencecache.compute_version(cached, write_number) + write_count
            FROM fencecache.summarize_writes(written_key));
END $$;

-- Returns, in order, the version that each key of one table will have once the calling transaction,
-- which has written it at READ COMMITTED, commits. There is no row between a crash or promotion and
-- the new history's start. It is inlined, so a caller that prepares it should turn enable_seqscan off.
CREATE OR REPLACE FUNCTION fencecache.find_write_version(VARIADIC written_keys text[])
RETURNS TABLE (history_id bigint, version bigint) LANGUAGE sql STABLE AS $$
  SELECT history_id, fencecache.compute_version(version_offset, fork_numbers, fork_offsets, write_number) + write_count
    FROM (SELECT history_id, version_offset, fork_numbers, fork_offsets, unnest(written_keys) AS written_key
            FROM fencecache.crash_marker, fencecache.cached_table WHERE starts_with(written_keys[1], key_prefix)) t,
         fencecache.summarize_writes(written_key)
$$;

CREATE OR REPLACE FUNCTION fencecache.get_clock_version() RETURNS bigint LANGUAGE sql AS $$
  SELECT (extract(epoch FROM clock_timestamp() - '2025-01-01Z') * 1e6)::bigint
$$;
