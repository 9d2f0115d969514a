# After a key column was retyped, every row read as absent

- **Found by:** an independent test of the clients and connectors.
- **How it showed:** after `bigint` became `uuid`, old keys were refused but the rows' new keys gave "no such row".
- **Cause:** a key that does not have the installed form was checked against the reserved table's fingerprint, not its own table's.
- **Fix:** such a key is a lookup of NULL under its own definition.
- **Test:** `ConcurrentMigrationIT.refusesKeyThatHasFormOfRetypedKeyColumn`.
- **Cost:** such a read waits if its table is locked.
