-- The objects of format 5 that fingerprints use.

-- The virtual ids of open transactions that can have written without the trigger. See track_open_writers.
ALTER TABLE fencecache.cached_table ADD unrecorded_writers text[] NOT NULL DEFAULT '{}';

-- The versions of pg_class rows that confirm_migration has accepted.
CREATE TABLE fencecache.confirmed_class (class_id oid PRIMARY KEY, row_version xid NOT NULL);
