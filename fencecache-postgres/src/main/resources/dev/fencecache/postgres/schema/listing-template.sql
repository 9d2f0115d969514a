-- The body of the function that updates one share of a listing's lists. ListingScripts fills in the
-- placeholders. See fencecache.apply_listing_share.
-- A query of users' tables qualifies these variables, since a column can have any name.
#variable_conflict use_column
<<refresh>>
DECLARE
  prefix CONSTANT text := step.key_prefix;
  is_awaited CONSTANT boolean := step.snapshot IS NOT NULL;
  chunk_size CONSTANT integer := CASE WHEN is_awaited THEN step.chunk_size ELSE 0 END;
  root_limit CONSTANT integer := chunk_size;
  entry_limit CONSTANT integer := CASE WHEN is_awaited THEN 4 * chunk_size END;
  max_shift_count CONSTANT integer := 32;  -- More changes to a window cost as much as its scan.
  share_count CONSTANT integer := step.share_count;
  share_index CONSTANT integer := step.share_index;
  listing_time timestamptz;
  has_more boolean;
  roots text[];
  new_entries ${entryTable}[];
  old_entry_count integer;
  removed_ids tid[];
  updates fencecache.listing_update[];
BEGIN
  LOCK ${sourceTables}, ${entryTable} IN ACCESS SHARE MODE;
  -- One snapshot shows the rows and the changes since the step began, so a list reflects each
  -- transaction entirely. The next step takes those changes again.
  listing_time := clock_timestamp();
  WITH change AS MATERIALIZED (
    SELECT source_index, key COLLATE "default" AS key FROM fencecache.listing_change WHERE ctid = ANY (ARRAY(
      SELECT * FROM fencecache.list_listing_changes(prefix, step.snapshot) LIMIT chunk_size))),
  ${reachedRoots},
  affected (root) AS MATERIALIZED (SELECT unnest(step.roots) COLLATE "C" UNION TABLE reached)
  SELECT has_more, ARRAY(TABLE affected), ARRAY(
           SELECT entry FROM (
             SELECT ROW(${entryFields})::${entryTable} AS entry, ${distinctTest} AS is_kept
               FROM (SELECT root COLLATE "default" FROM affected) w (primary_key),
                    ${entrySource}
              WHERE ${keyHash} % refresh.share_count = refresh.share_index) entries
            WHERE is_kept LIMIT refresh.entry_limit)
    INTO has_more, roots, new_entries FROM overflow;
  IF is_awaited AND (has_more OR cardinality(new_entries) = entry_limit) THEN
    PERFORM fencecache.reject_large_change();
  END IF;

  -- Keeps the entries of each root and key that are all as they were.
  WITH old_entry AS MATERIALIZED (
    SELECT e.* FROM unnest(roots) r (id),
           LATERAL (SELECT ctid AS row_id, e AS entry FROM ${entryTable} e WHERE root = r.id
                       AND key_hash % share_count = share_index OFFSET 0) e
     LIMIT entry_limit),
  compared AS (
    SELECT *, sum(sign) OVER (
             PARTITION BY root, key, key_hash, item_digest, stable_from, stable_until ${sortColumns}) <> 0 AS is_changed
      FROM (SELECT -1 AS sign, row_id, (entry).* FROM old_entry
            UNION ALL SELECT 1, NULL, * FROM unnest(new_entries)) entries),
  changed AS MATERIALIZED (
    SELECT * FROM (SELECT *, bool_or(is_changed) OVER (PARTITION BY root, key) AS is_replaced FROM compared) marked
     WHERE is_replaced),
  -- A change that follows the window's last item, which has the sign 0 here, alters no page.
  ranked AS (
    SELECT *, row_number() OVER (PARTITION BY key ORDER BY ${entryOrder}, sign = 0) AS rank
      FROM (SELECT sign, key, item_digest ${sortColumns} FROM changed WHERE key IS NOT NULL
            UNION ALL
            SELECT 0, e.key, item_digest ${sortColumns}
              FROM (SELECT DISTINCT key FROM changed WHERE ${isPaged}) c,
                   LATERAL (SELECT last_root FROM fencecache.listing_summary WHERE key = prefix || c.key OFFSET 0) s,
                   LATERAL (SELECT * FROM ${entryTable} WHERE root = s.last_root OFFSET 0) e
             WHERE e.key = c.key) entries),
  bounded AS (
    SELECT *, sign <> 0 AND rank < coalesce(end_rank, rank + 1) AS is_in_window,
           is_awaited AND ${isPaged} AND coalesce(end_rank, last_rank) <= max_shift_count AS may_shift
      FROM (SELECT *, max(rank) FILTER (WHERE sign = 0) OVER list AS end_rank, max(rank) OVER list AS last_rank
              FROM ranked WINDOW list AS (PARTITION BY key)) r),
  changed_list AS (
    SELECT key, sum(sign) AS count_change, bool_or(is_in_window) AS changes_window,
           bool_and(may_shift AND (NOT is_in_window OR sign < 0 OR num_nulls(key ${sortColumns}) = 0))
             AND count(*) FILTER (WHERE sign = 0) <= 1 AS may_shift,
           array_agg(item_digest ORDER BY rank) FILTER (WHERE may_shift AND is_in_window AND sign < 0) AS removed_digests,
           array_agg(item_digest ORDER BY rank) FILTER (WHERE may_shift AND is_in_window AND sign > 0) AS added_digests,
           array_agg(${predecessorDigest} ORDER BY rank)
             FILTER (WHERE may_shift AND is_in_window AND sign > 0) AS predecessor_digests
      FROM bounded c GROUP BY key HAVING bool_or(is_in_window) OR sum(sign) <> 0)
  SELECT (SELECT count(*) FROM old_entry), ARRAY(SELECT row_id FROM changed WHERE sign < 0),
         ARRAY(SELECT ROW(root, key, key_hash, item, item_digest, stable_from, stable_until ${sortColumns})::${entryTable}
                 FROM changed WHERE sign > 0),
         array_agg(ROW(
           c.key, coalesce(s.item_count, 0) + count_change, count_change, changes_window AND changed_pages IS NULL,
           changed_pages,
           CASE WHEN NOT changes_window THEN s.page_digests
                WHEN is_awaited AND changed_pages IS NULL
                THEN coalesce(s.page_digests, (SELECT page_digests FROM (${pageScan}) scan)) END,
           s.last_root, CASE WHEN changes_window THEN shifted.item_hashes ELSE s.item_hashes END)::fencecache.listing_update)
    INTO old_entry_count, removed_ids, new_entries, updates
    FROM changed_list c
    LEFT JOIN LATERAL (SELECT * FROM fencecache.listing_summary WHERE key = prefix || c.key OFFSET 0) s ON true
    LEFT JOIN LATERAL (
      SELECT * FROM fencecache.shift_window(
                      s.item_hashes, s.last_root IS NULL, coalesce(removed_digests, '{}'), coalesce(added_digests, '{}'),
                      predecessor_digests, ${pageSize}, ${pageCount})
       WHERE changes_window AND may_shift AND s.item_hashes IS NOT NULL OFFSET 0) shifted ON true;
  IF old_entry_count = entry_limit THEN
    PERFORM fencecache.reject_large_change();
  END IF;

  IF removed_ids <> '{}' OR cardinality(new_entries) > 0 THEN
    DELETE FROM ${entryTable} WHERE ctid = ANY (removed_ids);
    INSERT INTO ${entryTable} SELECT * FROM unnest(new_entries);
    -- An inserted item shifts all later pages, so a scan compares each page's content.
    WITH list AS MATERIALIZED (
      SELECT prefix || c.key AS key, item_count, count_change, changed_pages, c.page_digests AS old_digests,
             CASE WHEN needs_scan THEN scan.page_digests ELSE c.page_digests END AS new_digests,
             CASE WHEN needs_scan THEN scan.last_root ELSE c.last_root END AS last_root,
             CASE WHEN needs_scan THEN scan.item_hashes ELSE c.item_hashes END AS item_hashes
        FROM unnest(updates) c
        LEFT JOIN LATERAL (SELECT * FROM (${pageScan} OFFSET 0) scan
                            WHERE is_awaited AND needs_scan OFFSET 0) scan ON true),
    emptied AS (
      DELETE FROM fencecache.listing_summary
       WHERE key = ANY (ARRAY(SELECT key FROM list WHERE ${isPaged} AND item_count = 0))),
    stored AS (
      INSERT INTO fencecache.listing_summary
      SELECT item_count, key, new_digests, last_root, item_hashes FROM list WHERE ${isPaged} AND item_count <> 0
      ON CONFLICT (key) DO UPDATE SET (item_count, page_digests, last_root, item_hashes) =
        (excluded.item_count, excluded.page_digests, excluded.last_root, excluded.item_hashes))
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
    SELECT pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), written_key, true
      FROM list,
           LATERAL (SELECT CASE WHEN ${isPaged} THEN page::text END
                      FROM unnest(old_digests, new_digests) WITH ORDINALITY digests (old_digest, new_digest, page)
                     WHERE old_digest IS DISTINCT FROM new_digest
                    UNION ALL SELECT unnest(changed_pages)::text
                    UNION ALL SELECT 'count' WHERE ${isPaged} AND count_change <> 0) p (page),
           concat(list.key, page) written_key
     WHERE is_awaited AND octet_length(written_key) <= ${maxKeyBytes};
  END IF;

  -- A changed root without an entry can have had one between two steps. With this write, an absent
  -- answer proves an uninterrupted absence, which only a reference needs.
  IF ${canRecordAbsence} AND is_awaited THEN
    INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key, is_view)
    SELECT pg_current_xact_id(), fencecache.get_next_write_number(), fencecache.get_next_write_id(), prefix || k.key, true
      FROM unnest(roots) k (key)
     WHERE ${keyHash} % share_count = share_index AND octet_length(prefix || k.key) <= ${maxKeyBytes}
       AND CASE WHEN NOT EXISTS (SELECT FROM ${entryTable} e WHERE e.root = k.key AND e.key IS NOT NULL OFFSET 0)
                THEN EXISTS (SELECT FROM fencecache.cached_table WHERE strpos(definition, ${referenceText}) > 0) END
    ON CONFLICT DO NOTHING;
  END IF;
END
