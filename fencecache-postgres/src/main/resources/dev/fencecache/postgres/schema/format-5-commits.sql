-- The tables and types of format 5 that commits use.

ALTER TYPE fencecache.api_write
  DROP ATTRIBUTE deadline_micros,
  ADD ATTRIBUTE permit_history_id bigint, ADD ATTRIBUTE permit_number bigint,  -- -1 without a permit.
  ADD ATTRIBUTE refusal text,  -- If not NULL, this outcome is recorded and nothing is written.
  ADD ATTRIBUTE predecessor_id uuid;  -- A request that must have an outcome first, or all zeros.

-- What a statement of plan_write depends on.
CREATE TYPE fencecache.write_plan AS (
  table_id oid, fingerprint_id uuid, input_hash numeric, runs_user_code boolean);
