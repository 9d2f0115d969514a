UPDATE fencecache.installation SET format_version = 5 WHERE true;

-- The upgrade replaces our functions, which must not end the history. It also changes every
-- fingerprint, so the next round raises each prefix's offset by the sequence's value. That exceeds
-- every version from key_version once the sequence has passed the numbers in the outbox.
UPDATE fencecache.schema_state SET row_version_hash = NULL WHERE true;
SELECT setval('fencecache.write_number', (highest + 1) & ~1)
  FROM (SELECT max(write_number) FROM fencecache.outbox) numbers (highest)
 WHERE highest > pg_sequence_last_value('fencecache.write_number');
DROP TABLE fencecache.key_version;

-- A table's key has a row per write, and a view's key a row per transaction. See versions.sql.
DROP INDEX fencecache.outbox_order;
ALTER TABLE fencecache.outbox
  DROP exceeds_sequence,
  ADD write_id bigint,
  ADD permit_number bigint;  -- That of the commit that wrote this table key.
-- The existing rows keep their order, from which origins number the writes.
UPDATE fencecache.outbox o SET write_id = ordered.write_id
  FROM (SELECT ctid, row_number() OVER (ORDER BY transaction_id, write_number, key) FROM fencecache.outbox)
       ordered (row_id, write_id)
 WHERE o.ctid = row_id;
CREATE INDEX outbox_order ON fencecache.outbox (transaction_id, write_id);
CREATE INDEX outbox_keys ON fencecache.outbox (key, write_number, write_id);

-- Summarizes a key's deleted outbox rows, and those with a write_number below folded_number.
CREATE TABLE fencecache.write_summary (
  write_number bigint NOT NULL,
  write_count bigint NOT NULL,
  edit_number bigint NOT NULL DEFAULT 0,  -- 0 for a view.
  folded_number bigint NOT NULL DEFAULT 0,
  absent_since xid8,  -- See collect_view_summaries.
  key text COLLATE "C" PRIMARY KEY
) WITH (fillfactor = 80);
INSERT INTO fencecache.write_summary (write_number, write_count, absent_since, key)
TABLE fencecache.view_version;
DROP TABLE fencecache.view_version;

-- The table keys that were recently written without the lock of an existing row. See lock_key.
CREATE TABLE fencecache.key_lock (transaction_id xid8 NOT NULL, key text COLLATE "C" PRIMARY KEY)
  WITH (vacuum_truncate = off, autovacuum_vacuum_cost_delay = 0);

-- Permits at or below a floor have expired. This one follows the prefix's unrecorded writes.
ALTER TABLE fencecache.cached_table ADD permit_floor bigint NOT NULL DEFAULT 0;
ALTER TABLE fencecache.forgotten_request
  ADD permit_floor bigint NOT NULL DEFAULT 0,
  ADD next_permit_floor bigint NOT NULL DEFAULT 0,  -- The last draw as of floor_raised_at.
  ADD floor_raised_at timestamptz NOT NULL DEFAULT now();

-- An earlier installation can have committed any id that was generated before this one.
UPDATE fencecache.forgotten_request
   SET generated_seconds = int8multirange(int8range(0, floor(extract(epoch FROM now()))::bigint))
 WHERE (SELECT id = 0 FROM fencecache.history);

-- The arrays are parallel to write_numbers, and NULL in rows of older formats.
ALTER TABLE fencecache.request
  ADD write_ids bigint[], ADD write_counts bigint[],
  ADD permit_number bigint,
  ADD refusal text;  -- The outcome of a refusal other than a conflict or a rejection.
