-- The objects of format 5 that fingerprints use.

-- The virtual ids of open transactions that can have written without the trigger. See record_changes.
ALTER TABLE fencecache.cached_table ADD unrecorded_writers text[] NOT NULL DEFAULT '{}';
