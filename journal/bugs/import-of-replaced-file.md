# `import` reported rows of a replaced file that it had not committed

- **Found by:** an independent test of the operator's tools.
- **Symptom:** "Imported 200,000 rows", with none committed.
- **Cause:** Each pass reopened the path, and the last skipped rows whose line had changed.
- **Fix:** Every input is copied first, as pipes were, and a change during the copy is an error. An open descriptor would not cover a rewrite in place.
- **Test:** `ImportCommandTest.readsOneVersionOfAFileThatChangesBetweenPasses`.
- **Cost:** Temporary space of the file's size.
