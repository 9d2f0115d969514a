# The trigger recorded no matching key for some unique indexes

- **Found by:** a tester of [unique keys](../postgres-unique-keys.md), before their release.
- **How it showed:** a late write's trigger restored a deleted row, in three cases.

| Case | Cause | Fix |
|---|---|---|
| An older connection wrote to a partition with a new index | The plan of the keys depended only on the root table. | It contains the partition's id. |
| A partition's index was attached to its parent's | The seed came from the root index. | It comes from the partition's own. |
| The index was on a constant | No change test covered an index without columns. | Such a table takes the general path. |

- **Tests:** `UniqueKeyIT.usesPartitionIndexThatIsNewerThanPlanOfTrigger`, `keepsPermitAcrossAdoptedIndexesAndNewPartition` and `identifiesRowByIndexOnConstant`.
- **Cost:** the plan for a table with only a primary key is unchanged.
