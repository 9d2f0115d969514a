"""Records and checks what callers see while Patroni manages PostgreSQL through faults."""
