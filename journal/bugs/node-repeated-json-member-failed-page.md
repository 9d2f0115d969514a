# A repeated JSON member name failed a whole page in Node

- **Found by:** a tester with real applications.
- **Symptom:** `SyntaxError: Duplicate key`, for a `json` column.
- **Cause:** That is the default of lossless-json.
- **Fix:** The last value counts, as in `JSON.parse`.
- **Test:** `session.test.js`.
