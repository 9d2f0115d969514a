-- The functions that give each request id one outcome, and each attempt an end.

CREATE OR REPLACE FUNCTION fencecache.get_head_position() RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT position FROM fencecache.batch ORDER BY position DESC LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION fencecache.has_predecessor(write fencecache.api_write) RETURNS boolean
LANGUAGE sql IMMUTABLE AS $$ SELECT write.predecessor_id <> '00000000-0000-0000-0000-000000000000' $$;

-- Whether one of the writes has a predecessor without an outcome.
CREATE OR REPLACE FUNCTION fencecache.lacks_predecessor(writes fencecache.api_write[]) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM unnest(writes) w WHERE fencecache.has_predecessor(w)
                    AND NOT EXISTS (SELECT FROM fencecache.request WHERE id = w.predecessor_id OFFSET 0));
END $$;

-- Returns the transactions that are superseded, or can have had an outcome
-- although their request ids were not found.
-- It must run after that search, so that it sees a deletion that the search has seen.
CREATE OR REPLACE FUNCTION fencecache.list_late_transactions(writes fencecache.api_write[])
RETURNS TABLE (index integer, outcome text) LANGUAGE plpgsql AS $$
DECLARE
  superseded_indexes CONSTANT integer[] := fencecache.list_superseded_transactions(writes);
  forgotten record;
BEGIN
  SELECT least(max_position, fencecache.get_head_position()) AS max_position, generated_seconds
    INTO STRICT forgotten FROM fencecache.forgotten_request;
  RETURN QUERY
    SELECT DISTINCT transaction_index,
           CASE WHEN is_forgotten THEN 'FORGOTTEN_ID'
                WHEN start_position < forgotten.max_position THEN 'EXPIRED'
                ELSE 'SUPERSEDED' END
      FROM unnest(writes), LATERAL (
             SELECT refusal = 'CANCELLED' AND CASE generated_second WHEN -1 THEN forgotten.max_position > 0
                    ELSE generated_second <@ forgotten.generated_seconds END) f (is_forgotten)
     WHERE is_forgotten OR start_position < forgotten.max_position
        OR transaction_index = ANY (superseded_indexes);
END $$;

-- Returns the transactions whose writers have an outcome with an epoch above writer_max_epoch, whatever its keys.
CREATE OR REPLACE FUNCTION fencecache.list_superseded_transactions(writes fencecache.api_write[])
RETURNS integer[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(
    SELECT transaction_index
      FROM (SELECT DISTINCT transaction_index, writer_id, writer_max_epoch FROM unnest(writes)) w
     WHERE EXISTS (SELECT FROM fencecache.request r
                    WHERE r.writer_id = w.writer_id AND r.writer_epoch > w.writer_max_epoch
                      AND r.writer_epoch > 0 OFFSET 0));
END $$;

-- Returns the epoch second in a request id that a client generated, or NULL. See RequestId.
CREATE OR REPLACE FUNCTION fencecache.get_generated_second(request_id uuid) RETURNS bigint
LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN substr(request_id::text, 20, 7) = 'fcca-c4'
              THEN ('x' || right(request_id::text, 8))::bit(32)::bigint END
$$;

-- Fills the smallest gaps until at most max_range_count ranges remain.
CREATE OR REPLACE FUNCTION fencecache.limit_ranges(ranges int8multirange, max_range_count integer)
RETURNS int8multirange LANGUAGE sql IMMUTABLE AS $$
  SELECT ranges + coalesce(range_agg(gap), '{}')
    FROM (SELECT gap FROM unnest(int8multirange(range_merge(ranges)) - ranges) gap
           ORDER BY upper(gap) - lower(gap) DESC OFFSET max_range_count - 1) gaps
$$;

-- Deletes a chunk of the expired request ids. Returns whether more remain.
CREATE OR REPLACE FUNCTION fencecache.delete_expired_requests(chunk_size integer) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  has_more boolean;
BEGIN
  WITH deleted AS (
    DELETE FROM fencecache.request WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM fencecache.request WHERE expires_at < now() LIMIT chunk_size))
    RETURNING coalesce(position, (SELECT fencecache.get_head_position())) AS position,
              fencecache.get_generated_second(id) AS second, permit_number),
  summarized AS (
    UPDATE fencecache.forgotten_request
       SET max_position = greatest(max_position, (SELECT max(position) FROM deleted)),
           permit_floor = greatest(permit_floor, (SELECT max(permit_number) FROM deleted)),
           generated_seconds = fencecache.limit_ranges(generated_seconds + (
             SELECT coalesce(range_agg(int8range(second, second + 1)), '{}')
               FROM deleted WHERE second IS NOT NULL), 32)
     WHERE EXISTS (TABLE deleted))
  SELECT count(*) = chunk_size INTO has_more FROM deleted;
  PERFORM fencecache.verify_own_writes();
  RETURN has_more;
END $$;
