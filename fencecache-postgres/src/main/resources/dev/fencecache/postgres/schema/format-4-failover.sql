-- The objects of format 4 that decide whether a promoted server is the primary.

-- Holds the get_timeline_stamp() of the last confirmed primary. A sequence is read without a
-- snapshot, so a waiting writer sees the confirmation at any isolation level.
CREATE SEQUENCE fencecache.confirmed_timeline;

ALTER TABLE fencecache.history
  ADD promotable_ids text[] NOT NULL DEFAULT '{}',     -- As configured in the origin of primary_id.
  ADD ending_exclusions text[] NOT NULL DEFAULT '{}',  -- Each is 'NODE_ID/DECLARATION_ID'.
  ADD timeline_stamp bigint,                           -- As of the history's start.
  ADD replaced_server_started_at timestamptz,          -- A writer endpoint has left this server.
  ADD confirmed_stamp bigint,                          -- As of the last confirm_primary().
  ADD confirmation_micros bigint NOT NULL DEFAULT 0,   -- Its get_clock_version().
  ADD is_detached boolean NOT NULL DEFAULT false,      -- Confirmed as a copy for other use.
  -- The last exclusion of this server that an origin saw on another. Confirmations and exclusions follow it.
  ADD observed_declaration_micros bigint NOT NULL DEFAULT 0,
  -- Maps a node id to the get_clock_version() of an operator's last exclusion. Each value only rises.
  ADD declaration_micros jsonb NOT NULL DEFAULT '{}';

-- A data-only restore must not add a second row.
CREATE UNIQUE INDEX history_single_row ON fencecache.history ((true));

-- A guarded standby has flushed WAL after which it changes no cached value without a confirmation.
ALTER TABLE fencecache.unlisted_standby
  ADD is_guarded boolean NOT NULL DEFAULT false,
  ADD guarded_definition_id text NOT NULL DEFAULT '',  -- The installation's, as of that WAL.
  ADD has_slot boolean NOT NULL DEFAULT false,
  ADD timeline text;  -- Of the primary that recorded it; NULL in a record of an older format.
ALTER TABLE fencecache.unlisted_standby ALTER timeline SET DEFAULT left(pg_walfile_name(pg_current_wal_lsn()), 8);
