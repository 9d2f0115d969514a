('x0' || left(encode(sha256(INCLUDE(database-identity.sql)::bytea), 'hex'), 7)
      || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(64)::bigint
