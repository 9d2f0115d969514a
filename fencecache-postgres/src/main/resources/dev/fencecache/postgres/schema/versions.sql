-- Returns the version of the write with this number, or with 0 that of a row that has no write.
CREATE OR REPLACE FUNCTION fencecache.compute_version(cached fencecache.cached_table, write_number bigint)
RETURNS bigint LANGUAGE sql STABLE AS 'SELECT cached.version_offset + write_number';
