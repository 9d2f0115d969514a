-- The objects of format 5 that fingerprints use.

-- The virtual ids of open transactions that can have written without the trigger. See track_open_writers.
ALTER TABLE fencecache.cached_table ADD unrecorded_writers text[] NOT NULL DEFAULT '{}';

-- See trust_catalog.
ALTER TABLE fencecache.installation ADD is_catalog_trusted boolean NOT NULL DEFAULT false;

-- Both stay empty. See describe_latest_foreign_objects.
CREATE TABLE fencecache.snapshot_parent (id bigint PRIMARY KEY);
CREATE TABLE fencecache.snapshot_child (id bigint PRIMARY KEY REFERENCES fencecache.snapshot_parent ON UPDATE CASCADE);

-- See digest.sql.
CREATE TABLE fencecache.catalog_digest (
  -- 'prefix=KEY_PREFIX'; 'tables' for all prefixes but omitted_prefixes; or 'schema' for our own objects.
  scope text COLLATE "C" PRIMARY KEY,
  digest text NOT NULL,
  omitted_prefixes text[],
  member_ids oid[] NOT NULL,  -- The tables and their partitions.
  parent_ids oid[] NOT NULL,
  collation_ids oid[] NOT NULL,
  sort_collation_ids oid[] NOT NULL,
  type_ids oid[] NOT NULL,
  composite_ids oid[] NOT NULL,
  namespace_row_ids tid[] NOT NULL,
  class_row_ids tid[] NOT NULL,
  trigger_row_ids tid[] NOT NULL,
  attribute_row_ids tid[] NOT NULL,
  index_row_ids tid[] NOT NULL,
  function_row_ids tid[] NOT NULL
) WITH (toast_tuple_target = 8160);
