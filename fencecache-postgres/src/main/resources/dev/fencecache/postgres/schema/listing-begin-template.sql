-- The body of the function that chooses the roots of one listing's step, and its next state.
-- ListingScripts fills in the placeholders. See fencecache.begin_listing_step.
-- A query of users' tables qualifies these variables, since a column can have any name.
#variable_conflict use_column
<<refresh>>
DECLARE
  prefix CONSTANT text := step.key_prefix;
  is_awaited CONSTANT boolean := step.snapshot IS NOT NULL;
  chunk_size integer := step.chunk_size;
  root_limit CONSTANT integer := CASE WHEN is_awaited THEN 4 * chunk_size ELSE fencecache.get_max_root_count() END;
  outer_lock_timeout CONSTANT text := current_setting('lock_timeout');
  listing_time timestamptz;
  change_count integer;
  has_more boolean;
  has_unknown_roots boolean;
BEGIN
  PERFORM set_config('lock_timeout', '50ms', true);
  LOCK ${sourceTables}, ${entryTable} IN ACCESS SHARE MODE;
  PERFORM set_config('lock_timeout', outer_lock_timeout, true);
  step.roots := '{}';
  -- Once pruning has passed a root, only its change can remove it: scanning visits no deleted root.
  IF step.state IN ('clearing', 'pruning') AND step.root_cursor IS NULL THEN
    IF fencecache.discard_listing_changes(prefix, 10 * chunk_size) THEN
      RETURN;
    ELSIF step.state = 'clearing' THEN
      IF fencecache.discard_listing_summaries(prefix, 10 * chunk_size) THEN
        RETURN;
      END IF;
    END IF;
  END IF;
  IF step.state = 'clearing' THEN
    WITH deleted AS (
      DELETE FROM ${entryTable} WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM ${entryTable} WHERE root >= coalesce(step.root_cursor, '')
         ORDER BY root LIMIT 10 * chunk_size)) RETURNING root)
    SELECT CASE WHEN count(*) = 10 * chunk_size THEN max(root) END INTO step.root_cursor FROM deleted;
    step.state := CASE WHEN step.root_cursor IS NULL THEN 'scanning' ELSE 'clearing' END;
  ELSIF step.state = 'pruning' THEN
    SELECT ARRAY[]::text[] || array_agg(root) FILTER (WHERE NOT EXISTS (
             SELECT FROM (SELECT root COLLATE "default") w (primary_key), ${rootLookup})),
           CASE WHEN count(*) > chunk_size THEN max(root) END
      INTO step.roots, step.root_cursor
      FROM (SELECT DISTINCT root FROM ${entryTable} WHERE root >= coalesce(step.root_cursor, '')
             ORDER BY root LIMIT chunk_size + 1) stored;
    step.state := CASE WHEN step.root_cursor IS NULL THEN 'scanning' ELSE 'pruning' END;
  ELSIF step.state = 'scanning' THEN
    IF NOT (${collationTest}) THEN
      RAISE 'a column of order_by has another collation; run "fencecache postgres install"';
    ELSIF step.root_cursor IS NULL THEN
      step.roots := ARRAY(${firstRoots} LIMIT refresh.chunk_size);
    ELSE
      step.roots := ARRAY(SELECT r.* FROM (SELECT step.root_cursor COLLATE "default") w (primary_key),
                                 LATERAL (${nextRoots} LIMIT refresh.chunk_size) r);
    END IF;
    step.root_cursor := step.roots[chunk_size];
    step.state := CASE WHEN step.root_cursor IS NULL THEN 'catching_up' ELSE 'scanning' END;
  ELSE
    listing_time := clock_timestamp();
    -- Changes that exceed root_limit only together stay queued, and the step takes fewer. A rebuild would
    -- not end that overflow, because as many changes can be queued while it runs.
    LOOP
      WITH change AS MATERIALIZED (
        SELECT ctid AS row_id, source_index, key COLLATE "default" AS key
          FROM fencecache.listing_change WHERE ctid = ANY (ARRAY(
            SELECT * FROM fencecache.list_listing_changes(prefix, coalesce(step.snapshot, '1:1:')) LIMIT chunk_size))),
      ${reachedRoots},
      deleted AS (
        DELETE FROM fencecache.listing_change
         WHERE ctid = ANY (ARRAY(SELECT row_id FROM change, overflow WHERE NOT has_unknown_roots)))
      SELECT (SELECT count(*) FROM change), has_more, has_unknown_roots,
             ARRAY(SELECT DISTINCT root FROM reached WHERE NOT has_unknown_roots),
             CASE WHEN is_awaited THEN pg_current_snapshot() END
        INTO change_count, has_more, has_unknown_roots, step.roots, step.snapshot FROM overflow;
      EXIT WHEN is_awaited OR NOT has_unknown_roots OR change_count <= 1;
      chunk_size := greatest(1, change_count / 8);
    END LOOP;
    IF is_awaited THEN
      PERFORM fencecache.reject_large_change() WHERE has_more OR cardinality(step.roots) >= chunk_size;
    ELSIF has_unknown_roots THEN
      step.state := 'pruning';
      step.root_cursor := NULL;
    ELSIF cardinality(step.roots) > 4 * step.chunk_size THEN
      -- A row that many roots share has changed. Later steps take those in chunks.
      INSERT INTO fencecache.listing_change SELECT pg_current_xact_id(), 0, prefix, unnest(step.roots);
      step.roots := '{}';
    ELSIF NOT has_more AND cardinality(step.roots) <= fencecache.get_max_awaited_row_count() / 4 THEN
      step.state := 'awaited';
    END IF;
  END IF;
END
