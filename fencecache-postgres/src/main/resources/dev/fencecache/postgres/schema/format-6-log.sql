-- The objects of format 6 that the log and its cleanup use.

-- An origin of an earlier format can have stored counts that lack writes. Any number that it has handed out
-- must be below those of all later writes, so each count rises by more than an outbox can have held for one slot.
-- With the new name, such an origin cannot store its counts again. The upgrade also invalidates every prefix.
ALTER TABLE fencecache.history RENAME slot_counts TO checkpoint_slot_counts;
UPDATE fencecache.history
   SET checkpoint_slot_counts = ARRAY(SELECT unnest(checkpoint_slot_counts) + (1 << 27)) WHERE true;

-- Rows with is_view are never folded, so one range has them and a key's other unfolded rows.
DROP INDEX fencecache.outbox_keys;
CREATE INDEX outbox_keys ON fencecache.outbox (key, is_view, write_number, write_id);

-- Entries differ in their write_id, so deduplication would only scan each full page in vain.
ALTER INDEX fencecache.outbox_keys SET (deduplicate_items = off);
ALTER INDEX fencecache.outbox_order SET (deduplicate_items = off);

-- A large transaction's later changes have a segment_id. The segment's header has none, and has the source_index -1
-- and that id in key. See renew_change_segment.
ALTER TABLE fencecache.listing_change ADD segment_id bigint;
DROP INDEX fencecache.listing_change_order;
CREATE INDEX listing_change_order ON fencecache.listing_change (key_prefix, segment_id, transaction_id);

-- The sizes of outbox and listing_change as of checkpoint_at. See trim_table.
ALTER TABLE fencecache.history ADD outbox_bytes bigint, ADD listing_change_bytes bigint;
UPDATE fencecache.history
   SET outbox_bytes = pg_relation_size('fencecache.outbox'),
       listing_change_bytes = pg_relation_size('fencecache.listing_change')
 WHERE true;

-- At most one row, which says where truncate_log resumes. No write through from_position remains. Within a large
-- chunk, which ends at to_position, neither does one through last_write.
CREATE TABLE fencecache.cleanup_cursor (
  id boolean PRIMARY KEY DEFAULT true,
  history_id bigint NOT NULL,
  from_position bigint NOT NULL,
  to_position bigint,
  last_write text[] NOT NULL
);

-- A data-only restore must not add a second row. One that did has added rows to other tables too; see guard.sql.
WITH deleted AS (
  DELETE FROM fencecache.crash_marker WHERE history_id <> (SELECT id FROM fencecache.history) RETURNING true)
INSERT INTO fencecache.bulk_write SELECT pg_current_xact_id(), '' FROM deleted LIMIT 1;
CREATE UNIQUE INDEX crash_marker_single_row ON fencecache.crash_marker ((true));

-- A restore refreshes materialized views last, even with several jobs. See require_complete_restore.
CREATE MATERIALIZED VIEW fencecache.restore_marker AS SELECT true AS is_restored;
