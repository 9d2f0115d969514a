# A new partition hid the deletes of the default partition

- **Found by:** a tester of the unique keys.
- **How it showed:** SQL deleted a row of the default partition, and then created the partition for its key. A late write's trigger restored the row.
- **Cause:** an index's seed has its partition's OID, and a new partition kept the permits.
- **Fix:** the fingerprint of a default partition lists its siblings, so a new one raises the permit floor.
- **Test:** `UniqueKeyIT.expiresPermitIfNewPartitionTakesRowsOfDefaultPartition`.
- **Cost:** the permits of a table with a default partition expire at each new partition.
