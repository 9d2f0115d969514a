-- The body of one listing's refresh function. ListingScripts fills in the placeholders. Its parameters
-- are those of fencecache.refresh_listing, and it returns the listing's next state.
-- A query of users' tables qualifies these variables, since a column can have any name.
#variable_conflict use_column
<<refresh>>
DECLARE
  prefix CONSTANT text := listing.key_prefix;
  is_round CONSTANT boolean := listing.state IN ('ready', 'current');
  is_rebuild CONSTANT boolean := listing.state IN ('pruning', 'scanning');
  -- A round must apply every change, so it takes one more than it accepts.
  chunk_size CONSTANT integer := CASE WHEN is_round THEN max_row_count + 1 ELSE greatest(1, max_row_count / 4) END;
  entry_limit CONSTANT integer := CASE WHEN is_round THEN 4 * max_row_count END;
  outer_lock_timeout CONSTANT text := current_setting('lock_timeout');
  listing_time timestamptz;
  has_more boolean;
  roots text[] := '{}';
  new_entries ${entryTable}[];
  old_entry_count integer;
  removed_ids tid[];
  changed_keys text[];
  count_changes integer[];
  changes_pages boolean[];
  old_summaries fencecache.listing_summary[];
BEGIN
  IF listing.state = 'clearing' THEN
    has_more := fencecache.discard_listing_changes(prefix, 10 * max_row_count);
    WITH deleted AS (
      DELETE FROM ${entryTable} WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM ${entryTable} WHERE root >= coalesce(listing.root_cursor, '')
         ORDER BY root LIMIT 10 * max_row_count)) RETURNING root)
    SELECT max(root), has_more OR count(*) = 10 * max_row_count INTO listing.root_cursor, has_more FROM deleted;
    IF NOT has_more THEN
      DELETE FROM fencecache.listing_summary WHERE key >= prefix AND key < prefix || repeat(E'\U0010FFFF', 256);
      listing.state := 'scanning';
      listing.root_cursor := NULL;
    END IF;
    RETURN;
  END IF;

  PERFORM set_config('lock_timeout', '50ms', true);
  LOCK ${sourceTables}, ${entryTable} IN ACCESS SHARE MODE;
  PERFORM set_config('lock_timeout', outer_lock_timeout, true);
  IF listing.state = 'pruning' THEN
    IF fencecache.discard_listing_changes(prefix, 10 * max_row_count) THEN
      RETURN;
    END IF;
    SELECT ARRAY[]::text[] || array_agg(root) FILTER (WHERE NOT EXISTS (
             SELECT FROM (SELECT root COLLATE "default") w (primary_key), ${rootLookup})),
           CASE WHEN count(*) > chunk_size THEN max(root) END
      INTO roots, listing.root_cursor
      FROM (SELECT DISTINCT root FROM ${entryTable} WHERE root >= coalesce(listing.root_cursor, '')
             ORDER BY root LIMIT chunk_size + 1) stored;
  ELSIF listing.state = 'scanning' THEN
    IF NOT (${collationTest}) THEN
      RAISE 'a column of order_by has another collation; run "fencecache postgres install"';
    ELSIF listing.root_cursor IS NULL THEN
      roots := ARRAY(${firstRoots} LIMIT refresh.chunk_size);
    ELSE
      roots := ARRAY(SELECT r.* FROM (SELECT listing.root_cursor COLLATE "default") w (primary_key),
                            LATERAL (${nextRoots} LIMIT refresh.chunk_size) r);
    END IF;
    listing.root_cursor := roots[chunk_size];
  END IF;

  -- One snapshot shows the changes and the rows, so the entries reflect each transaction entirely.
  listing_time := clock_timestamp();
  WITH change AS (
    DELETE FROM fencecache.listing_change WHERE ctid = ANY (ARRAY(
      SELECT * FROM fencecache.list_listing_changes(prefix, previous_snapshot)
       WHERE NOT is_rebuild LIMIT chunk_size))
    RETURNING source_index, key COLLATE "default" AS key),
  due AS MATERIALIZED (
    SELECT root FROM (SELECT root FROM ${entryTable} WHERE stable_until <= listing_time
                      UNION ALL SELECT root FROM ${entryTable} WHERE stable_from > listing_time) due
     WHERE ${usesClock} AND NOT is_rebuild LIMIT chunk_size),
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
            LIMIT refresh.entry_limit) END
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
     WHERE is_replaced),
  -- A change that follows the last page's last item, which has the sign 0 here, alters no page.
  ranked AS (
    SELECT key, sign, row_number() OVER (PARTITION BY key ORDER BY ${entryOrder}, sign = 0) AS rank
      FROM (SELECT sign, key, item_digest ${sortColumns} FROM changed WHERE key IS NOT NULL
            UNION ALL
            SELECT 0, e.key, item_digest ${sortColumns}
              FROM (SELECT DISTINCT key FROM changed WHERE ${isPaged}) c,
                   LATERAL (SELECT last_root FROM fencecache.listing_summary WHERE key = prefix || c.key OFFSET 0) s,
                   LATERAL (SELECT * FROM ${entryTable} WHERE root = s.last_root OFFSET 0) e
             WHERE e.key = c.key) entries)
  SELECT (SELECT count(*) FROM old_entry), ARRAY(SELECT row_id FROM changed WHERE sign < 0),
         ARRAY(SELECT ROW(root, key, item, item_digest, stable_from, stable_until ${sortColumns})::${entryTable}
                 FROM changed WHERE sign > 0),
         array_agg(key), array_agg(count_change), array_agg(is_on_page)
    INTO old_entry_count, removed_ids, new_entries, changed_keys, count_changes, changes_pages
    FROM (SELECT key, sum(sign) AS count_change,
                 coalesce(min(rank) FILTER (WHERE sign <> 0) < max(rank) FILTER (WHERE sign = 0), true) AS is_on_page
            FROM ranked GROUP BY key) keys
   WHERE is_on_page OR count_change <> 0;
  IF old_entry_count = entry_limit THEN
    RAISE program_limit_exceeded USING MESSAGE = format('more than row_count=%s rows changed', max_row_count);
  END IF;

  IF removed_ids <> '{}' OR cardinality(new_entries) > 0 THEN
    old_summaries := ARRAY(
      SELECT ROW(coalesce(s.item_count, 0), c.key, coalesce(s.page_digests, 
                 CASE WHEN listing.state = 'current' AND c.is_on_page THEN (SELECT page_digests FROM (${pageScan}) scan) END),
               s.last_root)::fencecache.listing_summary
        FROM unnest(changed_keys, changes_pages) c (key, is_on_page)
        LEFT JOIN LATERAL (SELECT * FROM fencecache.listing_summary WHERE key = prefix || c.key OFFSET 0) s ON true);
    DELETE FROM ${entryTable} WHERE ctid = ANY (removed_ids);
    INSERT INTO ${entryTable} SELECT * FROM unnest(new_entries);
    -- An inserted item shifts all later pages, so each page's content is compared.
    WITH list AS MATERIALIZED (
      SELECT prefix || c.key AS key, c.item_count + count_change AS item_count, count_change,
             c.page_digests AS old_digests,
             CASE WHEN is_on_page THEN scan.page_digests ELSE c.page_digests END AS new_digests,
             CASE WHEN is_on_page THEN scan.last_root ELSE c.last_root END AS last_root
        FROM unnest(old_summaries, count_changes, changes_pages)
             c (item_count, key, page_digests, last_root, count_change, is_on_page)
        LEFT JOIN LATERAL (SELECT * FROM (${pageScan} OFFSET 0) scan
                            WHERE listing.state = 'current' AND is_on_page OFFSET 0) scan ON true),
    emptied AS (
      DELETE FROM fencecache.listing_summary
       WHERE key = ANY (ARRAY(SELECT key FROM list WHERE ${isPaged} AND item_count = 0))),
    stored AS (
      INSERT INTO fencecache.listing_summary
      SELECT item_count, key, new_digests, last_root FROM list WHERE ${isPaged} AND item_count <> 0
      ON CONFLICT (key) DO UPDATE
         SET (item_count, page_digests, last_root) = (excluded.item_count, excluded.page_digests, excluded.last_root))
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
    SELECT pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), written_key, true
      FROM list,
           LATERAL (SELECT CASE WHEN ${isPaged} THEN page::text END
                      FROM unnest(old_digests, new_digests) WITH ORDINALITY digests (old_digest, new_digest, page)
                     WHERE old_digest IS DISTINCT FROM new_digest
                    UNION ALL SELECT 'count' WHERE ${isPaged} AND count_change <> 0) p (page),
           concat(list.key, page) written_key
     WHERE listing.state = 'current' AND octet_length(written_key) <= ${maxKeyBytes};
  END IF;

  IF ${usesClock} THEN
    SELECT max(stable_from), min(stable_until) INTO listing.stable_from, listing.stable_until FROM ${entryTable};
  END IF;
  listing.state := CASE WHEN is_round THEN 'current'
                        WHEN is_rebuild AND listing.root_cursor IS NOT NULL THEN listing.state
                        WHEN listing.state = 'pruning' THEN 'scanning'
                        WHEN listing.state = 'scanning' OR has_more THEN 'catching_up'
                        ELSE 'ready' END;
END
