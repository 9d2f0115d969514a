-- The objects of format 4 that decide whether a promoted server is the primary.

-- Holds the get_timeline_stamp() of the last confirmed primary. A sequence is read without a
-- snapshot, so a waiting writer sees the confirmation at any isolation level.
CREATE SEQUENCE fencecache.confirmed_timeline;

ALTER TABLE fencecache.history
  ADD promotable_ids text[] NOT NULL DEFAULT '{}',     -- As configured in the origin of primary_id.
  ADD ending_exclusions text[] NOT NULL DEFAULT '{}',  -- Each is 'NODE_ID/DECLARATION_ID'.
  ADD timeline_stamp bigint;                           -- As of the history's start.
