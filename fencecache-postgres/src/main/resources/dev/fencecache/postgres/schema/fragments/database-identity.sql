concat_ws(':', (pg_control_system()).system_identifier, 'fencecache.batch'::regclass::oid,
          (SELECT oid FROM pg_database WHERE datname = current_database()))
