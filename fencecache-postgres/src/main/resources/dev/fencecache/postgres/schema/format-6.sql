UPDATE fencecache.installation SET format_version = 6 WHERE true;

-- The upgrade replaces our functions, which must not end the history.
UPDATE fencecache.schema_state SET row_version_hash = NULL WHERE true;
