-- The first replay position that an origin or a command has seen for each WAL sender. See ReplicationBarrier.
-- A sender's id has its start time, so the rows of a copy or a dump match no sender.
CREATE UNLOGGED TABLE fencecache.standby_connection (sender_id text NOT NULL, first_replayed_lsn bigint NOT NULL);
ALTER TABLE fencecache.standby_connection REPLICA IDENTITY FULL;

-- The timeline stamp of this server, while an origin refuses it because another server was promoted.
ALTER TABLE fencecache.history ADD refused_stamp bigint;

-- This server's term is term_base plus its timeline; see start_term. It is replaced while successor_term is higher.
ALTER TABLE fencecache.history
  ADD term_base bigint NOT NULL DEFAULT 0,
  ADD known_term bigint NOT NULL DEFAULT 0,         -- The highest term that it had inherited or stored, and
  ADD term_start_micros bigint NOT NULL DEFAULT 0,  -- its clock, when its term started.
  ADD successor_term bigint NOT NULL DEFAULT 0,     -- A term that an origin has seen, and
  ADD successor_id text NOT NULL DEFAULT '';        -- the node id of the server that had it.

-- The last confirmation started a term. The unit is that of get_clock_version.
UPDATE fencecache.history SET term_base = micros, term_start_micros = micros
  FROM (SELECT (extract(epoch FROM confirmed_at - '2025-01-01Z') * 1e6)::bigint AS micros FROM fencecache.history) confirmation
 WHERE micros IS NOT NULL;
