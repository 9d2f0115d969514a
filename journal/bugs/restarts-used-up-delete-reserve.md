# Restarts used up the disk space for deletes

- **Found by:** an independent test of the disk budget.
- **How it showed:** a store without room for a snapshot accepted more overwrites after each restart. After eight, 0.3 MiB were left for the deletes that would free its disks.
- **Cause:** the reserve for deletes was half of the space that was free at the start.
- **Fix:** the reserve is at least a 32nd of the data.
- **Test:** `DiskBudgetTest.keepsSpaceForDeletesAcrossRestarts`.
- **Cost:** with less free space than that, overwrites are refused.
