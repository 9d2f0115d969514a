RAISE read_only_sql_transaction USING MESSAGE =
  'this server was promoted, and fencecache may still serve the old primary''s rows; once the old primary is'
  ' stopped, or if this copy does not replace it, run "SELECT fencecache.confirm_primary()"'
