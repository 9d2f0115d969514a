UPDATE fencecache.installation SET format_version = 6 WHERE true;

-- The upgrade replaces our functions, which must not end the history.
UPDATE fencecache.schema_state SET row_version_hash = NULL WHERE true;

-- Rounds find these rows by transaction id. The upgrade invalidates every prefix, so the old ones are not needed.
DELETE FROM fencecache.renumbered_write WHERE true;
ALTER TABLE fencecache.renumbered_write
  DROP CONSTRAINT renumbered_write_pkey, ADD CONSTRAINT renumbered_write_pkey PRIMARY KEY (transaction_id, key_prefix);

-- The timeline stamp with which the history began, and how many histories in a row before it had the same one.
ALTER TABLE fencecache.history ADD start_stamp bigint, ADD restart_count bigint NOT NULL DEFAULT 0;
UPDATE fencecache.history SET start_stamp = confirmed_stamp WHERE true;

-- For a view, the columns of the primary key that the trigger function can hash for edit keys.
ALTER TABLE fencecache.source_table ADD edit_key_columns name[] NOT NULL DEFAULT '{}';

-- A digest finds indexes by their tables, since a new one is a fact.
ALTER TABLE fencecache.catalog_digest DROP index_row_ids;
