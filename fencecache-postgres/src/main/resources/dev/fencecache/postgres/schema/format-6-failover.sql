-- The first replay position that an origin or a command has seen for each WAL sender. See ReplicationBarrier.
-- A sender's id has its start time, so the rows of a copy or a dump match no sender.
CREATE UNLOGGED TABLE fencecache.standby_connection (sender_id text NOT NULL, first_replayed_lsn bigint NOT NULL);
ALTER TABLE fencecache.standby_connection REPLICA IDENTITY FULL;

-- The timeline stamp of this server, while an origin refuses it because another server was promoted.
ALTER TABLE fencecache.history ADD refused_stamp bigint;
