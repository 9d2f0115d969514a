# `import` failed behind a brief row lock

- **Found by:** an independent test of the fixes of the operator's tools.
- **How it showed:** it failed if the application held one of its rows for 1.5 s.
- **Cause:** validation made five attempts of 300 ms.
- **Fix:** it retries until `--timeout`.
- **Test:** `TableImportIT.waitsForRowLockOfApplication`.
- **Cost:** none.
