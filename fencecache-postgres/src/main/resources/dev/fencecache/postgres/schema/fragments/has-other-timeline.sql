(pg_sequence_last_value('fencecache.confirmed_timeline') # INCLUDE(timeline-stamp.sql))
  BETWEEN 1 AND (1::bigint << 32) - 1
