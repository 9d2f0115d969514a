-- The tables and types of format 4 that commits use.

-- The SQL fragments that write w.value to the row t. All are NULL if the value sets no column.
CREATE TYPE fencecache.field_mapping AS (
  column_list text,
  from_item text,    -- Follows w in the FROM clause, if the lists below need it.
  insert_list text,  -- The columns' values in a new row.
  update_list text   -- The columns' values in an existing row.
);

ALTER TYPE fencecache.api_write
  ADD ATTRIBUTE generated_second bigint,  -- That of a generated request id that a caller repeats, or -1.
  ADD ATTRIBUTE start_position bigint,    -- Precedes every attempt of the call that may have an outcome.
  ADD ATTRIBUTE writer_id bigint,
  ADD ATTRIBUTE writer_epoch bigint,
  ADD ATTRIBUTE rejection text,           -- If not NULL, it is recorded and nothing is written.
  ADD ATTRIBUTE writer_max_epoch bigint,  -- A higher epoch of the writer supersedes the attempt.
  ADD ATTRIBUTE deadline_micros bigint;   -- get_clock_version() reaches it before the call times out.

-- A refusal is an outcome too. It has no write numbers, and is a conflict if rejection is NULL.
ALTER TABLE fencecache.request
  ADD rejection text,
  ADD position bigint,  -- Follows the head of the log as of the outcome. NULL in rows of older formats.
  ADD writer_id bigint, ADD writer_epoch bigint;
CREATE INDEX request_writer ON fencecache.request (writer_id, writer_epoch) WHERE writer_epoch > 0;

-- One row, which summarizes the deleted rows of request.
CREATE TABLE fencecache.forgotten_request (
  max_position bigint PRIMARY KEY,
  generated_seconds int8multirange NOT NULL  -- Includes the epoch second of each generated id.
);
-- A data-only restore must not add a second row.
CREATE UNIQUE INDEX forgotten_request_single_row ON fencecache.forgotten_request ((true));
INSERT INTO fencecache.forgotten_request
SELECT coalesce(max(position), 0),
       int8multirange(int8range(extract(epoch FROM now() - interval '7 days')::bigint,
                                extract(epoch FROM now() - interval '9 minutes')::bigint))
  FROM fencecache.batch;

-- Always empty. An insert queues a deferred trigger; see commit.sql.
CREATE UNLOGGED TABLE fencecache.deferral_marker (has_event boolean NOT NULL);
ALTER TABLE fencecache.deferral_marker REPLICA IDENTITY FULL;
