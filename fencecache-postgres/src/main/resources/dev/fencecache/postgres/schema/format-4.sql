UPDATE fencecache.installation SET format_version = 4;

-- A copy of the schema without its data must draw even numbers too.
ALTER SEQUENCE fencecache.write_number START WITH 2;

-- Changes whenever a round stores a fingerprint. Origins prepare new statements for each.
ALTER TABLE fencecache.cached_table ADD fingerprint_id uuid NOT NULL DEFAULT gen_random_uuid();

-- key_columns and key_types now end with the columns that hold the keys of references.
ALTER TABLE fencecache.source_table
  ADD field_names text[] NOT NULL DEFAULT '{}',  -- The references and embeds beside the columns.
  ADD needs_unique_key boolean NOT NULL DEFAULT false;
