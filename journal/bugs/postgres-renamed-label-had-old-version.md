# A read during the rename of an enum label had the new label under the old version

- **Found by:** an independent test of PostgreSQL tables and views.
- **How it showed:** one version had two values in 94 of 248 renames, and a connection read the new label and then the old one.
- **Cause:** a change to a type locks no table, and values are printed from the current catalog, while the fingerprint was compared in the statement's snapshot. Fields of composite types had the same race.
- **Fix:** a read of a user-defined type compares the fingerprint again in a later statement. The facts of labels and fields include their catalog row's `xmin`, so a change that is undone during the read counts too.
- **Test:** `ConcurrentMigrationIT.discardsRowWhoseTypeChangedAfterSnapshot`.
- **Cost:** a second fingerprint per query, in the same round trip, for tables and views with a user-defined type.
