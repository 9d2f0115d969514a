-- Returns the version of the write with this number, or with 0 that of a row that has no write.
CREATE OR REPLACE FUNCTION fencecache.compute_version(cached fencecache.cached_table, write_number bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT cached.version_offset + write_number
         + coalesce(cached.fork_offsets[width_bucket(write_number, cached.fork_numbers)], 0)
$$;

CREATE OR REPLACE FUNCTION fencecache.get_clock_version() RETURNS bigint LANGUAGE sql AS $$
  SELECT (extract(epoch FROM clock_timestamp() - '2025-01-01Z') * 1e6)::bigint
$$;
