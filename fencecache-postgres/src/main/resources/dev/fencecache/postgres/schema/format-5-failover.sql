-- Format 5 stores the operator's choice of failover, and nothing about other servers.
DROP TABLE fencecache.unlisted_standby;

ALTER TABLE fencecache.history
  DROP primary_id, DROP former_primary_ids, DROP promotable_ids, DROP ending_exclusions,
  DROP timeline_stamp, DROP replaced_server_started_at, DROP confirmation_micros, DROP is_detached,
  DROP observed_declaration_micros, DROP declaration_micros,
  ADD failover_mode text CHECK (failover_mode IN ('manual', 'fenced')),  -- NULL acts as 'manual'.
  ADD confirmed_at timestamptz,                 -- The last confirm_primary(), and
  ADD confirmed_server_started_at timestamptz;  -- the run of the server on which it was called.

-- A transaction that sets it writes WAL and locks no row, and so can wait for the standbys.
CREATE SEQUENCE fencecache.replication_barrier;

-- The table's trigger calls functions that the upgrade has dropped, and no cache holds these rows.
DO $$
BEGIN
  IF EXISTS (SELECT FROM fencecache.reserved_row WHERE name ~ '^(excluded|unpromotable)/') THEN
    ALTER TABLE fencecache.reserved_row DISABLE TRIGGER fencecache_record_write;
    DELETE FROM fencecache.reserved_row WHERE name ~ '^(excluded|unpromotable)/';
    ALTER TABLE fencecache.reserved_row ENABLE ALWAYS TRIGGER fencecache_record_write;
  END IF;
END $$;
