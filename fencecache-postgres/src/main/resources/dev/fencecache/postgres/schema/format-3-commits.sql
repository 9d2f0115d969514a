-- The tables and types of format 3 that commits, histories and failover use.

-- A request id that the caller chose is kept longer than a generated one.
ALTER TABLE fencecache.request RENAME committed_at TO expires_at;
UPDATE fencecache.request
   SET expires_at = expires_at + interval '10 minutes',
       -- The versions are now those of the receipt.
       versions = ARRAY(SELECT unnest(versions) + version_base FROM fencecache.history)
 WHERE true;

-- The conditions of a stage are checked after the writes of all earlier stages.
ALTER TYPE fencecache.api_write ADD ATTRIBUTE stage integer, ADD ATTRIBUTE request_retention interval;

-- The standbys that have streamed from a listed server and are not listed themselves.
CREATE TABLE fencecache.unlisted_standby (
  id text COLLATE "C" PRIMARY KEY,
  name text NOT NULL,
  sender_ids text[] NOT NULL,  -- One of these WAL senders serves it. Empty once it is disconnected.
  is_excluded boolean NOT NULL DEFAULT false
);

-- The identity now includes the database's OID.
UPDATE fencecache.history
   SET database_identity = database_identity || ':'
                           || (SELECT oid::text FROM pg_database WHERE datname = current_database())
 WHERE true;

-- The ancestors of the history, newest first, each with the last position that it shares.
ALTER TABLE fencecache.history
  ADD ancestor_ids bigint[] NOT NULL DEFAULT '{}', ADD fork_positions bigint[] NOT NULL DEFAULT '{}';

-- Exceeds the number of every write in this batch or an earlier one.
ALTER TABLE fencecache.batch ADD next_write_number bigint;

-- From each of the ascending fork_numbers on, a write's version includes the parallel fork_offset.
ALTER TABLE fencecache.cached_table
  ADD fork_numbers bigint[] NOT NULL DEFAULT '{}', ADD fork_offsets bigint[] NOT NULL DEFAULT '{}';
