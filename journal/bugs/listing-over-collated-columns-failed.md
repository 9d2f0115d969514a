# Steps of a listing over collated columns always failed

- **Found by:** a tester of listings; the case of `ancestors` by a review.
- **Symptom:** "could not determine which collation to use for string comparison", for an embed or ancestors whose columns have two collations, and for a join with ancestors on a composite text key.
- **Cause:** Two implicit collations other than the default conflict. The keys of descendants had the collation "C" of their encoding.
- **Fix:** `ColumnPairs.createLookup` and the union of changed keys give the compared value the default collation, which yields to that of the indexed column. Key columns have deterministic collations, so the rows are the same. A refusal, as for joins, would also have refused installed views that work, and so their upgrade.
- **Test:** `ViewEvaluationIT.followsEmbedsAndAncestorsAcrossCollations`.
- **Cost:** None.
