-- The roots that the rows of change lead to, and those whose entries the clock has outdated.
    due AS MATERIALIZED (
      SELECT root FROM ${entryTable} WHERE stable_until <= listing_time
      UNION ALL SELECT root FROM ${entryTable} WHERE stable_from > listing_time
      LIMIT chunk_size),
    reached (root) AS MATERIALIZED (
      TABLE due
      UNION ALL SELECT key COLLATE "C" FROM change WHERE source_index = 0
      ${joinedRoots}
      LIMIT root_limit),
    overflow (has_more, has_unknown_roots) AS (
      SELECT is_full OR chunk_size IN ((SELECT count(*) FROM change), (SELECT count(*) FROM due)), is_full
        FROM (SELECT count(*) = root_limit FROM reached) r (is_full))
