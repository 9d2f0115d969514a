-- The body of one listing's refresh function. ListingScripts fills in the placeholders. Its parameters
-- are those of fencecache.refresh_listing, and it returns the listing's next state.
#variable_conflict use_column
DECLARE
  prefix CONSTANT text := listing.key_prefix;
  is_round CONSTANT boolean := listing.state IN ('ready', 'current');
  deadline CONSTANT timestamptz := CASE WHEN is_round THEN clock_timestamp() + '1 s' ELSE 'infinity' END;
  -- A round must apply every change, so it takes one more than it accepts.
  chunk_size CONSTANT integer := CASE WHEN is_round THEN max_row_count + 1 ELSE greatest(1, max_row_count / 4) END;
  entry_limit CONSTANT integer := CASE WHEN is_round THEN 4 * max_row_count END;
  outer_lock_timeout CONSTANT text := current_setting('lock_timeout');
  page_bytes CONSTANT integer := 16 * ${pageSize};
  listing_time timestamptz;
  has_more boolean;
  roots text[] := '{}';
  new_entries ${entryTable}[];
  old_entry_count integer;
  removed_ids tid[];
  changed_keys text[];
  count_changes integer[];
  old_digests bytea[];
BEGIN
  IF listing.state = 'clearing' THEN
    has_more := fencecache.discard_listing_changes(prefix, 10 * max_row_count);
    WITH deleted AS (
      DELETE FROM ${entryTable} WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM ${entryTable} WHERE root >= coalesce(listing.root_cursor, '')
         ORDER BY root LIMIT 10 * max_row_count)) RETURNING root)
    SELECT max(root), has_more OR count(*) = 10 * max_row_count INTO listing.root_cursor, has_more FROM deleted;
    IF NOT has_more THEN
      DELETE FROM fencecache.listing_count WHERE key >= prefix AND key < prefix || repeat(E'\U0010FFFF', 256);
      listing.state := 'scanning';
      listing.root_cursor := NULL;
    END IF;
    RETURN;
  END IF;

  PERFORM set_config('lock_timeout', '50ms', true);
  LOCK ${sourceTables}, ${entryTable} IN ACCESS SHARE MODE;
  PERFORM set_config('lock_timeout', outer_lock_timeout, true);
  IF listing.state = 'scanning' THEN
    IF NOT (${collationTest}) THEN
      RAISE 'a column of order_by has another collation; run "fencecache postgres install"';
    ELSIF listing.root_cursor IS NULL THEN
      roots := ARRAY(${firstRoots} LIMIT chunk_size);
    ELSE
      roots := ARRAY(SELECT r.* FROM (SELECT listing.root_cursor COLLATE "default") w (primary_key),
                            LATERAL (${nextRoots} LIMIT chunk_size) r);
    END IF;
    listing.root_cursor := roots[chunk_size];
  END IF;

  -- One snapshot shows the changes and the rows, so the entries reflect each transaction entirely.
  listing_time := clock_timestamp();
  WITH change AS (
    DELETE FROM fencecache.listing_change WHERE ctid = ANY (ARRAY(
      SELECT * FROM fencecache.list_listing_changes(prefix, previous_snapshot)
       WHERE listing.state <> 'scanning' LIMIT chunk_size))
    RETURNING source_index, key COLLATE "default" AS key),
  due AS MATERIALIZED (
    SELECT root FROM (SELECT root FROM ${entryTable} WHERE stable_until <= listing_time
                      UNION ALL SELECT root FROM ${entryTable} WHERE stable_from > listing_time) due
     WHERE ${usesClock} LIMIT chunk_size),
  reached (root) AS MATERIALIZED (
    SELECT unnest(roots) COLLATE "C"
    UNION ALL TABLE due
    UNION ALL SELECT key COLLATE "C" FROM change WHERE source_index = 0
    ${joinedRoots}
    LIMIT entry_limit),
  affected AS MATERIALIZED (SELECT DISTINCT root FROM reached)
  SELECT chunk_size IN ((SELECT count(*) FROM change), (SELECT count(*) FROM due))
           OR (SELECT count(*) FROM reached) IS NOT DISTINCT FROM entry_limit,
         ARRAY(TABLE affected),
         CASE WHEN (SELECT count(*) FROM affected) <= max_row_count THEN ARRAY(
           SELECT ROW(${entryFields})::${entryTable}
             FROM (SELECT root COLLATE "default" FROM affected WHERE fencecache.check_deadline(deadline) OFFSET 0)
                  w (primary_key),
                  ${entrySource}
            LIMIT entry_limit) END
    INTO has_more, roots, new_entries;
  IF is_round AND (has_more OR new_entries IS NULL OR cardinality(new_entries) = entry_limit) THEN
    RAISE program_limit_exceeded USING MESSAGE = format('more than row_count=%s rows changed', max_row_count);
  ELSIF new_entries IS NULL THEN
    -- A row that many roots share has changed. Later steps take those in chunks.
    INSERT INTO fencecache.listing_change SELECT pg_current_xact_id(), 0, prefix, unnest(roots);
    RETURN;
  END IF;

  -- Keeps the entries of each root and key that are all as they were.
  WITH old_entry AS MATERIALIZED (
    SELECT e.* FROM unnest(roots) r (id),
           LATERAL (SELECT ctid AS row_id, e AS entry FROM ${entryTable} e WHERE root = r.id OFFSET 0) e
     LIMIT entry_limit),
  compared AS (
    SELECT *, sum(sign) OVER (
             PARTITION BY root, key, item_digest, stable_from, stable_until ${sortColumns}) <> 0 AS is_changed
      FROM (SELECT -1 AS sign, row_id, (entry).* FROM old_entry
            UNION ALL SELECT 1, NULL, * FROM unnest(new_entries)) entries),
  changed AS MATERIALIZED (
    SELECT * FROM (SELECT *, bool_or(is_changed) OVER (PARTITION BY root, key) AS is_replaced FROM compared) marked
     WHERE is_replaced)
  SELECT (SELECT count(*) FROM old_entry), ARRAY(SELECT row_id FROM changed WHERE sign < 0),
         ARRAY(SELECT ROW(root, key, item, item_digest, stable_from, stable_until ${sortColumns})::${entryTable}
                 FROM changed WHERE sign > 0),
         array_agg(key), array_agg(count_change)
    INTO old_entry_count, removed_ids, new_entries, changed_keys, count_changes
    FROM (SELECT key, sum(sign) AS count_change FROM changed WHERE key IS NOT NULL GROUP BY key) keys;
  IF old_entry_count = entry_limit THEN
    RAISE program_limit_exceeded USING MESSAGE = format('more than row_count=%s rows changed', max_row_count);
  END IF;

  IF removed_ids <> '{}' OR cardinality(new_entries) > 0 THEN
    IF listing.state = 'current' THEN
      old_digests := ARRAY(SELECT ${itemDigests} FROM unnest(changed_keys) c (key));
    END IF;
    DELETE FROM ${entryTable} WHERE ctid = ANY (removed_ids);
    INSERT INTO ${entryTable} SELECT * FROM unnest(new_entries);
    IF ${isPaged} AND 0 <> ANY (count_changes) THEN
      INSERT INTO fencecache.listing_count AS l
      SELECT count_change, prefix || key FROM unnest(changed_keys, count_changes) c (key, count_change)
       WHERE count_change <> 0
      ON CONFLICT (key) DO UPDATE SET item_count = l.item_count + excluded.item_count;
      DELETE FROM fencecache.listing_count
       WHERE key = ANY (ARRAY(SELECT prefix || unnest(changed_keys))) AND item_count = 0;
    END IF;
    -- An inserted item shifts all later pages, so each page's content is compared.
    IF listing.state = 'current' THEN
      INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
      SELECT pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), written_key, true
        FROM unnest(changed_keys, count_changes, old_digests) c (key, count_change, old_digest),
             LATERAL (SELECT ${itemDigests} OFFSET 0) n (new_digest),
             LATERAL (SELECT CASE WHEN ${isPaged} THEN (start / page_bytes + 1)::text END
                        FROM generate_series(0, greatest(length(old_digest), length(new_digest)) - 1, page_bytes) start
                       WHERE substr(old_digest, start + 1, page_bytes) <> substr(new_digest, start + 1, page_bytes)
                      UNION ALL SELECT 'count' WHERE ${isPaged} AND count_change <> 0) p (page),
             concat(prefix, c.key, page) written_key
       WHERE octet_length(written_key) <= ${maxKeyBytes};
    END IF;
  END IF;

  IF ${usesClock} THEN
    SELECT max(stable_from), min(stable_until) INTO listing.stable_from, listing.stable_until FROM ${entryTable};
  END IF;
  listing.state := CASE WHEN is_round THEN 'current'
                        WHEN listing.state = 'scanning' AND listing.root_cursor IS NOT NULL THEN 'scanning'
                        WHEN listing.state = 'scanning' OR has_more THEN 'catching_up'
                        ELSE 'ready' END;
END
