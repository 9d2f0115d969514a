-- The tables and types of format 3 that commits, histories and failover use.

-- A request id that the caller chose is kept longer than a generated one.
ALTER TABLE fencecache.request RENAME committed_at TO expires_at;
UPDATE fencecache.request SET expires_at = expires_at + interval '10 minutes';

-- The conditions of a stage are checked after the writes of all earlier stages.
ALTER TYPE fencecache.api_write ADD ATTRIBUTE stage integer, ADD ATTRIBUTE request_retention interval;

-- The standbys that have streamed from a listed server and are not listed themselves.
CREATE TABLE fencecache.unlisted_standby (
  id text COLLATE "C" PRIMARY KEY,
  name text NOT NULL,
  sender_ids text[] NOT NULL,  -- One of these WAL senders serves it. Empty while it is disconnected.
  is_excluded boolean NOT NULL DEFAULT false
);
