-- Returns the ids of the transactions that have ended in to_snapshot and not in from_snapshot, as
-- disjoint, ascending, inclusive ranges. An index scan of a range visits no row of a transaction that
-- is open in to_snapshot, whereas a filter by pg_visible_in_snapshot visits them all. The ranges also omit
-- each aborted transaction that from_snapshot lists as open, because a scan would visit its dead rows.
CREATE OR REPLACE FUNCTION fencecache.list_ended_ranges(from_snapshot pg_snapshot, to_snapshot pg_snapshot)
RETURNS TABLE (first_id xid8, last_id xid8) LANGUAGE sql STABLE AS $$
  SELECT id, id FROM pg_snapshot_xip(from_snapshot) id WHERE pg_visible_in_snapshot(id, to_snapshot)
     -- A restored dump's snapshot can have future ids, for which pg_xact_status raises an error.
     AND CASE WHEN id < pg_snapshot_xmax(pg_current_snapshot()) THEN pg_xact_status(id) END IS DISTINCT FROM 'aborted'
  UNION ALL
  SELECT first_number::text::xid8, (end_number - 1)::text::xid8
    FROM (SELECT coalesce(lag(id::text::bigint) OVER () + 1, pg_snapshot_xmax(from_snapshot)::text::bigint),
                 id::text::bigint
            FROM unnest(ARRAY(SELECT pg_snapshot_xip(to_snapshot)) || pg_snapshot_xmax(to_snapshot)) id
           WHERE id >= pg_snapshot_xmax(from_snapshot)) gap (first_number, end_number)
   WHERE first_number < end_number
$$;
