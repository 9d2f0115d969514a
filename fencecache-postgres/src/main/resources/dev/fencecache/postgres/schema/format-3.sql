UPDATE fencecache.installation SET format_version = 3 WHERE true;

-- Exceeds every version of the tables and views that were uninstalled.
ALTER TABLE fencecache.installation ADD version_floor bigint NOT NULL DEFAULT 0;

-- Even numbers are drawn and unique. Odd ones are not drawn; see choose_write_number.
ALTER SEQUENCE fencecache.write_number INCREMENT BY 2;
SELECT setval('fencecache.write_number', (nextval('fencecache.write_number') | 1) + 1);

-- cached_table has a row for each key prefix, so also for each view, with the view's root table.
-- Its SQL fragments relate a table row t to w.primary_key, the text that follows the prefix.
ALTER TABLE fencecache.cached_table
  ADD key_columns name[],
  ADD key_types text[],
  ADD key_values text,      -- The values of key_columns that w.primary_key denotes.
  ADD key_expression text,  -- The primary_key of t.
  ADD definition text,      -- JSON, from which origins generate their reads.
  ALTER fingerprint TYPE text[] USING ARRAY['the schema format#'],
  DROP key_column, DROP key_type, DROP trigger_function;

-- The tables that the values of a key prefix are read from.
CREATE TABLE fencecache.source_table (
  key_prefix text COLLATE "C",
  source_index integer,
  schema_name name NOT NULL,
  table_name name NOT NULL,
  trigger_function name NOT NULL,
  key_columns name[] NOT NULL,
  key_types text[] NOT NULL,
  column_names name[] NOT NULL,  -- Every column that the definition names.
  has_all_columns boolean NOT NULL,
  -- 'NUMBER:NAME' of each column that the trigger function names, as of its installation.
  trigger_columns text[] NOT NULL DEFAULT '{}',
  PRIMARY KEY (key_prefix, source_index)
);

-- The transactions whose trigger could not confirm trigger_columns. Each round deletes them.
CREATE TABLE fencecache.renumbered_write (LIKE fencecache.bulk_write INCLUDING ALL);

-- A view's key has one row per transaction, so no writer waits for another's.
ALTER TABLE fencecache.outbox
  DROP CONSTRAINT outbox_pkey, REPLICA IDENTITY FULL,
  ALTER key TYPE text COLLATE "C", ADD is_view boolean NOT NULL DEFAULT false,
  ADD exceeds_sequence boolean NOT NULL DEFAULT false;  -- Whether the next draw was below write_number.
CREATE INDEX outbox_high_numbers ON fencecache.outbox (write_number) WHERE exceeds_sequence;
CREATE INDEX outbox_order ON fencecache.outbox (transaction_id, write_number, key);
-- Lookups by key use this collation. While the outbox is empty, the planner could otherwise choose
-- a scan of all of outbox_order, and keep that plan.
CREATE UNIQUE INDEX outbox_view_keys ON fencecache.outbox (key COLLATE "POSIX", transaction_id) WHERE is_view;

-- Sums up the deleted outbox rows of a view's key. Its version is that of the highest write number
-- plus the number of writes, over this row and the outbox, so it rises in any order of commits.
CREATE TABLE fencecache.view_version (
  write_number bigint NOT NULL,
  write_count bigint NOT NULL,
  absent_since xid8,  -- See collect_view_versions.
  key text COLLATE "C" PRIMARY KEY
) WITH (fillfactor = 80);

-- Every key with one of changed_prefixes counts as written. causes is parallel to it.
ALTER TABLE fencecache.batch
  ADD changed_prefixes text[] NOT NULL DEFAULT '{}', ADD causes text[] NOT NULL DEFAULT '{}';
