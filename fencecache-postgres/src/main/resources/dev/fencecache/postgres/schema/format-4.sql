UPDATE fencecache.installation SET format_version = 4 WHERE true;

-- A copy of the schema without its data must draw even numbers too.
ALTER SEQUENCE fencecache.write_number START WITH 2;

-- Changes whenever a round stores a fingerprint. Origins prepare new statements for each.
ALTER TABLE fencecache.cached_table ADD fingerprint_id uuid NOT NULL DEFAULT gen_random_uuid();

-- key_columns and key_types now end with the columns that hold the keys of references.
ALTER TABLE fencecache.source_table
  ADD field_names text[] NOT NULL DEFAULT '{}',  -- The references and embeds beside the columns.
  ADD allowed_types jsonb NOT NULL DEFAULT '{}',  -- Maps a column to the types that it may have.
  ADD fixed_columns name[] NOT NULL DEFAULT '{}',  -- Equal and not NULL in all rows of one key.
  ADD sort_columns name[] NOT NULL DEFAULT '{}',
  ADD is_writable boolean NOT NULL DEFAULT false,
  ADD had_primary_key boolean NOT NULL DEFAULT false,  -- As of the installation.
  ADD is_schema_altered boolean NOT NULL DEFAULT false;

-- One row. The hashes of our own functions, triggers and sequence; see guard.sql.
CREATE TABLE fencecache.schema_state (
  id boolean PRIMARY KEY DEFAULT true,
  function_names name[],
  definition_hash bytea,    -- As of the installation.
  row_version_hash numeric  -- As of the last round or installation.
);
INSERT INTO fencecache.schema_state DEFAULT VALUES;
