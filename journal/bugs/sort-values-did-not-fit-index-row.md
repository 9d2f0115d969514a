# A listing cut its sort values too early, or not enough

- **Found by:** a tester of listings; the long number by a review.
- **Symptom:** With two text ids, titles were compared by only 106 characters. A row with a key of 950 bytes and a long title, or with a number of thousands of digits, exceeded the index row and kept its listing behind.
- **Cause:** All text sort columns shared 320 characters equally, including the primary keys that break ties. That limit left no room for the root, which the index included, and numbers had none.
- **Fix:** Each column gets the bytes that the key and the earlier columns leave, up to 320 characters or digits. A small fixed length for primary keys would have misordered long ids, and a stored definition does not say which sort columns were declared. The index no longer includes the root.
- **Test:** `ViewEvaluationIT.sortsByLongTextAndThenByLongTextIds`, `storesRowsWithLongKeyAndLongSortValues`, `sortsByNumbersOfAnyLength`.
- **Cost:** The scan of a list that exceeds its window passes that window's index entries a second time, to fetch one root: steps that scan every changed list took 0.89 to 1.01 s of CPU instead of 0.72 to 0.81. Ordinary steps took 0.48 to 0.49 s instead of 0.42 to 0.47, and a build as long as before (three runs each). Numbers are compared by 320 digits.
